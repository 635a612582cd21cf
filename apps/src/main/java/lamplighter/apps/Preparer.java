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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.ImageLookup;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the images of apps that the box expects to inherit, or runs the operator's prepare step for them: orphans first, and then the
 * busiest. A step takes only what starts leave of the machine. It never runs while its app does, and the app does not start meanwhile.
 * After a failure, an app that comes here anyway fetches what it lacks.
 */
public final class Preparer {
    /** As long as a box may wait for its turn to shut down, so that this adds nothing to its longest stop. */
    public static final Duration DEFAULT_LEAD = Duration.ofMinutes(2);

    /** Beyond this, apps go unprepared. */
    private static final int MOST_QUEUED = 512;

    private static final Duration QUICK_FAILURE = Duration.ofSeconds(5);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    /** Fetches something that one app needs. */
    @FunctionalInterface
    public interface Step {
        /** Must not block. Later, on the traffic thread and within a time limit, {@code ended} gets any failure. */
        void run(AppRef app, Definition definition, Urgency urgency, Consumer<Optional<String>> ended);
    }

    /** A {@link Step} for an image. Before it ends, {@code resolved} gets the image's digest and folders, if it has a digest. */
    @FunctionalInterface
    public interface Fetch {
        void fetch(
                AppRef app,
                Definition definition,
                Urgency urgency,
                Consumer<ImageLookup.Found> resolved,
                Consumer<Optional<String>> ended);

        /** The same. Running what it returns calls the fetch off, which then ends with a failure unless it has ended already. */
        default Runnable begin(
                AppRef app,
                Definition definition,
                Urgency urgency,
                Consumer<ImageLookup.Found> resolved,
                Consumer<Optional<String>> ended) {
            fetch(app, definition, urgency, resolved, ended);
            return () -> {};
        }

        /** Finds out, without asking a registry, whether a run would need no fetch. It may answer from within. */
        default void look(AppRef app, Definition definition, Consumer<Boolean> isAtHand) {
            isAtHand.accept(true);
        }

        /** The same. If the image is at hand, {@code resolved} is first called as by a fetch. */
        default void look(
                AppRef app, Definition definition, Consumer<ImageLookup.Found> resolved, Consumer<Boolean> isAtHand) {
            look(app, definition, isAtHand);
        }

        /** Has the images with those digests outlast others, the first longest. It replaces the last list, and fetches nothing. */
        default void keep(List<String> digests) {}
    }

    private record Lane(String source, Urgency urgency) {}

    private static final class Job {
        final Notice notice;
        Consumer<Optional<String>> ended;
        boolean awaitsTurn;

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

        Urgency urgency() {
            return notice.planned() ? Urgency.PLANNED : Urgency.ORPHAN;
        }

        Lane lane() {
            return new Lane(definition().imageSource(), urgency());
        }

        int perMinute() {
            return notice.load().perMinute();
        }
    }

    private final @Nullable Step step;
    private final ImageReserve reserve;
    private final Fetch imageOnly;
    private final Duration lead;
    private final Scheduler traffic;
    private final AppEvents events;
    private final Map<AppRef, Job> queued = new LinkedHashMap<>();
    private final Map<AppRef, Job> running = new HashMap<>();
    private final Set<AppRef> awake = new HashSet<>();

    // Both go by the image's source, so that a registry which hangs holds up no other's images.
    private final Map<String, Deque<Runnable>> deploys = new LinkedHashMap<>();
    private final Multiset<String> fetching = HashMultiset.create();
    private final Multiset<String> forOrphans = HashMultiset.create();

    private @Nullable StartQueue starts;
    private Timer nextTurn = Timer.NONE;

    /**
     * @param step fetches an app's code and data. Null if its image is all that it needs.
     * @param imageOnly is for a deploy, during which the app may run or start
     */
    public Preparer(@Nullable Step step, Fetch imageOnly, Duration lead, Scheduler traffic, AppEvents events) {
        this.events = events;
        this.step = step;
        this.imageOnly = imageOnly;
        this.lead = lead;
        this.traffic = traffic;
        reserve = new ImageReserve(imageOnly, this::hasOrphans, traffic, events);
    }

    private boolean hasOrphans() {
        return !forOrphans.isEmpty() || requireNonNull(starts).hasOrphans();
    }

    ImageReserve reserve() {
        return reserve;
    }

    Fetch images() {
        return imageOnly;
    }

    void takeTurnsWith(StartQueue queue) {
        starts = queue;
    }

    /** The longest that this box serves on for its heirs to prepare, once it has been asked to stop. */
    Duration lead() {
        return lead;
    }

    /** @param ended gets any failure, unless the app is called off or has another notice first */
    void prepare(Notice notice, Consumer<Optional<String>> ended) {
        Job begun = running.get(notice.app());
        if (begun != null && begun.definition().equals(notice.definition())) {
            begun.ended = ended;
        } else if (awake.contains(notice.app())) {
            ended.accept(Optional.empty());
        } else if (queued.size() >= MOST_QUEUED) {
            ended.accept(Optional.of("too many others are waiting to be prepared"));
        } else {
            var job = new Job(notice, ended);
            queued.put(job.app(), job);
            if (step == null) {
                imageOnly.look(job.app(), job.definition(), isAtHand -> looked(job, isAtHand));
            } else {
                looked(job, false);
            }
        }
    }

    /** An image that is at hand needs no turn, so a registry that hangs delays no failover that does not need it. */
    private void looked(Job job, boolean isAtHand) {
        job.awaitsTurn = true;
        if (isAtHand && queued.remove(job.app(), job)) {
            run(job);
        } else {
            runQueued();
        }
    }

    /** A step that has begun runs to its end. */
    void callOff(AppRef app) {
        queued.remove(app);
    }

    /** Goes before any preparation, since somebody waits for it. An image that is at hand needs no turn at its registry. It fails once it is not wanted. */
    void fetchForDeploy(AppRef app, Definition definition, BooleanSupplier isWanted, Consumer<Optional<String>> ended) {
        Runnable fetch = () -> {
            fetching.add(definition.imageSource());
            var isOver = new AtomicBoolean();
            Runnable callOff = imageOnly.begin(app, definition, Urgency.PLANNED, _ -> {}, failure -> {
                isOver.set(true);
                fetched(definition);
                ended.accept(failure);
            });
            watch(isOver::get, isWanted, callOff);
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

    /** An app whose image the box lacks waits for a fetch in any case, and may never wake. */
    void fetchAhead(AppRef app, Definition last, Definition next, BooleanSupplier isWanted, Runnable done) {
        imageOnly.look(app, last, isAtHand -> {
            if (isAtHand) {
                fetchForDeploy(app, next, isWanted, failure -> {
                    failure.ifPresent(why -> events.notPrepared(app.name(), why));
                    done.run();
                });
            } else {
                done.run();
            }
        });
    }

    private void watch(BooleanSupplier isOver, BooleanSupplier isWanted, Runnable callOff) {
        if (isOver.getAsBoolean()) {
            return;
        }
        if (isWanted.getAsBoolean()) {
            traffic.after(LOOK_EVERY, () -> watch(isOver, isWanted, callOff));
        } else {
            callOff.run();
        }
    }

    boolean isIdle() {
        return running.isEmpty();
    }

    boolean isPreparing(AppRef app) {
        return running.containsKey(app);
    }

    void setAwake(AppRef app, boolean isAwake) {
        if (isAwake) {
            Optional.ofNullable(queued.remove(app))
                    .ifPresent(job -> traffic.execute(() -> job.ended.accept(Optional.empty())));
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
        Map<Lane, Boolean> hasPlace = new HashMap<>();
        return queued.values().stream()
                .filter(job -> job.awaitsTurn && !isPreparing(job.app()))
                .filter(job -> hasPlace.computeIfAbsent(job.lane(), lane -> hasPlace(lane, turns)))
                .min(Comparator.comparing(Job::urgency).thenComparingInt(job -> -job.perMinute()))
                .orElse(null);
    }

    /**
     * An orphan's image waits for no less urgent one, since the guard gives it the right of way. A move's waits for the orphans' starts,
     * since its app serves meanwhile.
     */
    private boolean hasPlace(Lane lane, StartQueue turns) {
        String source = lane.source();
        if (lane.urgency() == Urgency.PLANNED && turns.cores().startsAnOrphan()) {
            return false;
        } else if (step != null) {
            return turns.mayPrepare(source, fetching.count(source));
        }
        return turns.cores().mayFetch(source, (lane.urgency() == Urgency.ORPHAN ? forOrphans : fetching).count(source));
    }

    private void run(Job job) {
        AppRef app = job.app();
        LocalTick began = traffic.now();
        fetching.add(job.definition().imageSource());
        int forOrphan = job.urgency() == Urgency.ORPHAN ? 1 : 0;
        forOrphans.add(job.lane().source(), forOrphan);
        Consumer<Optional<String>> ended = failure -> {
            forOrphans.remove(job.lane().source(), forOrphan);
            running.remove(app, job);
            if (failure.isPresent()) {
                end(job, failure.get());
            } else {
                events.prepared(app.name(), traffic.now().since(began));
                job.ended.accept(failure);
            }
            fetched(job.definition());
        };
        if (step == null) {
            imageOnly.fetch(
                    app, job.definition(), job.urgency(), _ -> {}, failure -> fallBack(job, began, failure, ended));
        } else {
            running.put(app, job);
            step.run(app, job.definition(), job.urgency(), ended);
        }
    }

    /**
     * An app whose next version cannot be had starts the last that served, so that one's image will do. Not so after a slow failure, since
     * the start tries the next version first, and its visitors would wait as long.
     */
    private void fallBack(Job job, LocalTick began, Optional<String> failure, Consumer<Optional<String>> ended) {
        Definition fallback = job.notice.state().fallback();
        if (failure.isEmpty() || fallback == null) {
            ended.accept(failure);
        } else {
            boolean wasSlow = began.plus(QUICK_FAILURE).isBefore(traffic.now());
            imageOnly.fetch(
                    job.app(),
                    fallback,
                    job.urgency(),
                    _ -> {},
                    again -> ended.accept(wasSlow || again.isPresent() ? failure : again));
        }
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
