package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import org.jspecify.annotations.Nullable;

/**
 * Runs the prepare step for apps that the box expects to inherit, the busiest first, with what its starts leave of the
 * machine. An app is never prepared while it runs here, and never starts while it is being prepared. A failure is only
 * logged: the app fetches what it lacks.
 */
public final class Preparer {
    /** Long enough for the heir to hear of a planned move, and for a quick fetch. */
    public static final Duration DEFAULT_HEAD_START = Duration.ofSeconds(3);

    /** Beyond this, apps go unprepared. */
    private static final int MOST_QUEUED = 512;

    /** Fetches something that one app needs. */
    @FunctionalInterface
    public interface Step {
        /** Must not block. Later, on the traffic thread and within a time limit, {@code ended} gets any failure. */
        void run(AppRef app, Definition definition, Consumer<Optional<String>> ended);
    }

    /** A {@link Step} for an image. Before it ends, {@code resolved} gets the image's digest, if that has one. */
    @FunctionalInterface
    public interface Fetch {
        void fetch(AppRef app, Definition definition, Consumer<String> resolved, Consumer<Optional<String>> ended);

        /** Finds out, without asking a registry, whether a run would need no fetch. It may answer from within. */
        default void look(AppRef app, Definition definition, Consumer<Boolean> isAtHand) {
            isAtHand.accept(true);
        }
    }

    private static final class Job {
        final Notice notice;
        Consumer<Optional<String>> ended;

        Job(Notice notice, Consumer<Optional<String>> ended) {
            this.notice = notice;
            this.ended = ended;
        }

        AppRef app() {
            return notice.app();
        }

        Definition definition() {
            return notice.definition();
        }

        int perMinute() {
            return notice.load().perMinute();
        }
    }

    private final Step step;
    private final Fetch imageOnly;
    private final Duration headStart;
    private final Scheduler traffic;
    private final AppEvents events;
    private final Map<AppRef, Job> queued = new LinkedHashMap<>();
    private final Map<AppRef, Job> running = new HashMap<>();
    private final Set<AppRef> awake = new HashSet<>();

    // Both go by the image's source, so that a registry which hangs holds up no other's images.
    private final Map<String, Deque<Runnable>> deploys = new LinkedHashMap<>();
    private final Multiset<String> fetching = HashMultiset.create();

    private @Nullable StartQueue starts;
    private Timer nextTurn = Timer.NONE;

    /**
     * @param step fetches an app's code and data
     * @param imageOnly is for a deploy, during which the app may run or start
     */
    public Preparer(Step step, Fetch imageOnly, Duration headStart, Scheduler traffic, AppEvents events) {
        this.events = events;
        this.step = step;
        this.imageOnly = imageOnly;
        this.headStart = headStart;
        this.traffic = traffic;
    }

    Fetch images() {
        return imageOnly;
    }

    void takeTurnsWith(StartQueue queue) {
        starts = queue;
    }

    /** How long this box goes on serving an awake app before a planned move, so that its heir can prepare. */
    Duration headStart() {
        return headStart;
    }

    /** @param ended gets any failure, unless the app is called off, has another notice, or is woken first */
    void prepare(Notice notice, Consumer<Optional<String>> ended) {
        Job begun = running.get(notice.app());
        if (begun != null && begun.definition().equals(notice.definition())) {
            begun.ended = ended;
        } else if (awake.contains(notice.app())) {
            ended.accept(Optional.empty());
        } else if (queued.size() >= MOST_QUEUED) {
            ended.accept(Optional.of("too many others are waiting to be prepared"));
        } else {
            queued.put(notice.app(), new Job(notice, ended));
            runQueued();
        }
    }

    /** A step that has begun runs to its end. */
    void callOff(AppRef app) {
        queued.remove(app);
    }

    /** Goes before any preparation, since somebody waits for it. An image that is at hand needs no turn at its registry. */
    void fetchForDeploy(AppRef app, Definition definition, Consumer<Optional<String>> ended) {
        Runnable fetch = () -> {
            fetching.add(definition.imageSource());
            imageOnly.fetch(app, definition, _ -> {}, failure -> {
                fetched(definition);
                ended.accept(failure);
            });
        };
        imageOnly.look(app, definition, isAtHand -> {
            if (isAtHand) {
                fetch.run();
            } else {
                deploys.computeIfAbsent(definition.imageSource(), _ -> new ArrayDeque<>())
                        .add(fetch);
                runQueued();
            }
        });
    }

    boolean isIdle() {
        return running.isEmpty();
    }

    boolean isPreparing(AppRef app) {
        return running.containsKey(app);
    }

    void setAwake(AppRef app, boolean isAwake) {
        if (isAwake) {
            queued.remove(app);
            awake.add(app);
        } else {
            awake.remove(app);
        }
    }

    private void runQueued() {
        StartQueue turns = requireNonNull(starts);
        deploys.forEach((source, waiting) -> {
            while (!waiting.isEmpty() && turns.cores().mayFetch(source, fetching.count(source))) {
                waiting.remove().run();
            }
        });
        deploys.values().removeIf(Deque::isEmpty);
        for (Job job = busiest(turns); job != null; job = busiest(turns)) {
            queued.remove(job.app());
            if (turns.hasDiskForFetch(fetching.size())) {
                run(job);
            } else {
                end(job, "found no room on the disk");
            }
        }
        nextTurn.cancel();
        if (!queued.isEmpty() || !deploys.isEmpty()) {
            nextTurn = traffic.after(Start.SAMPLE_GAP, this::runQueued);
        }
    }

    /** Of those that may begin now. */
    private @Nullable Job busiest(StartQueue turns) {
        Map<String, Boolean> hasPlace = new HashMap<>();
        return queued.values().stream()
                .filter(job -> !isPreparing(job.app()))
                .filter(job -> hasPlace.computeIfAbsent(
                        job.definition().imageSource(), source -> turns.mayPrepare(source, fetching.count(source))))
                .max(Comparator.comparingInt(Job::perMinute))
                .orElse(null);
    }

    private void run(Job job) {
        AppRef app = job.app();
        LocalTick began = traffic.now();
        running.put(app, job);
        fetching.add(job.definition().imageSource());
        step.run(app, job.definition(), failure -> {
            running.remove(app);
            if (failure.isPresent()) {
                end(job, failure.get());
            } else {
                events.prepared(app.name(), traffic.now().since(began));
                job.ended.accept(failure);
            }
            fetched(job.definition());
        });
    }

    private void end(Job job, String failure) {
        events.notPrepared(job.app().name(), failure);
        job.ended.accept(Optional.of(failure));
    }

    private void fetched(Definition definition) {
        fetching.remove(definition.imageSource());
        runQueued();
    }
}
