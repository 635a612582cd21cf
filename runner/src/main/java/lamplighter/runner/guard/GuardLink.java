package lamplighter.runner.guard;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import lamplighter.apps.AppGuard;
import lamplighter.keeper.FromKeeper;
import lamplighter.node.MessagePipe;
import lamplighter.protocol.agent.slots.ImageLookup;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.runner.cgroups.BoxCgroup;
import lamplighter.runner.linux.Orphans;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.Members;
import lamplighter.runner.run.Reach;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunListener;
import lamplighter.runner.run.VolumeMount;
import lamplighter.runner.volumes.KeeperLink;
import org.jspecify.annotations.Nullable;

/**
 * The agent's end of its guard. If the guard dies, or stops answering while apps run, the agent kills the apps itself and
 * reports the loss; it never goes on unguarded. Only a guard that its own timer has killed, as in a pause, is replaced.
 *
 * <p>Runs are handled on the scheduler's thread. News of the lease may come from any, so that traffic cannot delay it.
 */
public final class GuardLink implements AppGuard {
    private static final System.Logger LOG = System.getLogger(GuardLink.class.getName());
    private static final Duration PING_GAP = Duration.ofMillis(500);

    /** Counted in pings, not in time, so that a pause of the whole machine is not held against the guard. */
    private static final Duration SILENCE = Duration.ofSeconds(3);

    /**
     * A guard is given so many times as long while it is held up by the machine, or has let no run execute and may be loading its code.
     * Its timer still kills the apps as the lease ends, and giving it up sooner would only add their starts to the load (rule 27).
     */
    private static final int SLACK = 20;

    /** A killed process that is stuck in the kernel may never be gone. The lease then ends the box, with no seal of its own. */
    private static final Duration TO_CLEAN_UP = Duration.ofSeconds(20);

    private static final String SILENT = "its guard stopped answering";

    private static final Duration TO_EXIT = Duration.ofSeconds(5);

    private final List<String> command;
    private final @Nullable RunnerSettings runner;
    private final Scheduler scheduler;
    private final Map<Integer, Entry> runs = new ConcurrentHashMap<>();
    private final Map<Integer, Members> members = new HashMap<>();
    private final Senders senders = new Senders();
    private final KeeperLink volumes;
    private final OutputLink output;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final CompletableFuture<String> lost = new CompletableFuture<>();
    private final CompletableFuture<Boolean> cleanedUp = new CompletableFuture<>();

    private int lastRun;
    private boolean pinging;
    private Duration silentFor = Duration.ZERO;
    private boolean wasFrozen;
    private boolean isInherited;
    private boolean isStuck;
    private Consumer<ToAgent> onGone = _ -> {};

    /** Once the agent has retired: takes the questions that its successor puts to the guard for it. */
    private @Nullable IntConsumer successor;

    private volatile @Nullable GuardProcess guard;
    private volatile boolean heard;
    private volatile Runnable frozenChanged = () -> {};
    private volatile Consumer<Boolean> stuckChanged = _ -> {};
    private volatile Consumer<Duration> overrun = _ -> {};

    // What a new guard must be told. This object's lock keeps older news from overtaking newer.
    private ToGuard.@Nullable Lease lease;
    private ToGuard.@Nullable Moved moved;
    private ToGuard.@Nullable KeepImages kept;
    private boolean lapsed;

    /** @param history what the guard has said of its start */
    private record Entry(RunListener listener, Queue<Runnable> ifUnharmed, List<ToAgent> history) {}

    /** The guard and its runs, as an agent passes them to its successor. It is a stored format. */
    public record Saved(
            GuardProcess.Saved process,
            int lastRun,
            Map<Integer, SavedRun> runs,
            @Nullable Map<Integer, Sender> senders,
            KeeperLink.@Nullable Saved volumes,
            OutputLink.@Nullable Saved output) {}

    /** @param questions how many the guard has yet to answer */
    record SavedRun(List<ToAgent> history, int questions) {}

    /**
     * It has no guard until {@link #startGuard} or {@link #restore}.
     *
     * @param runner null for a box whose apps have no processes
     */
    public GuardLink(List<String> command, @Nullable RunnerSettings runner, Scheduler scheduler) {
        this.command = command;
        this.runner = runner;
        this.scheduler = scheduler;
        String data = runner == null ? "" : String.valueOf(runner.data());
        volumes = new KeeperLink(
                () -> guard().send(new ToGuard.StartKeeper(command.getFirst())),
                order -> guard().send(new ToGuard.ForKeeper(order)),
                scheduler,
                data);
        output = new OutputLink(order -> guard().send(order), () -> newestFormat() >= Format.V4, scheduler);
        var _ = lost.thenRun(() -> scheduler.after(TO_CLEAN_UP, () -> cleanedUp.complete(false)));
        if (runner != null) {
            Orphans.adopt(scheduler);
        }
    }

    public GuardLink startGuard() throws IOException {
        if (runner != null && runner.cgroup() != null) {
            BoxCgroup.clearLeftovers(runner.cgroup(), runner.box());
        }
        if (runner != null) {
            runner.kind().boxStarts();
            volumes.boxStarts();
        }
        guard = new GuardProcess(command, runner, scheduler);
        watch(guard());
        if (runner != null) {
            var _ = ready().thenRun(volumes::tendCache);
        }
        return this;
    }

    private void watch(GuardProcess watched) {
        watched.open(this::received);
        var _ = watched.broken().thenRun(() -> scheduler.execute(() -> lose(watched, "its guard died")));
    }

    private GuardProcess guard() {
        return requireNonNull(guard);
    }

    /** The pipe that must be held, and its messages handled, before {@link #save}. Empty while the guard is starting, or lost. */
    public Optional<MessagePipe<?>> pipe() {
        return guard().isUp() && !lost.isDone() ? Optional.of(guard().pipe()) : Optional.empty();
    }

    /** @param descriptors is given each that the result names */
    public Saved save(IntConsumer descriptors) {
        var saved = new HashMap<Integer, SavedRun>();
        runs.forEach((run, entry) -> saved.put(
                run,
                new SavedRun(List.copyOf(entry.history()), entry.ifUnharmed().size())));
        return new Saved(guard().save(descriptors), lastRun, saved, senders.all(), volumes.save(), output.save());
    }

    /** It neither reads nor writes the pipe before the scheduler's next task. */
    public void restore(Saved saved, IntUnaryOperator descriptors) {
        var inherited = new GuardProcess(saved.process(), descriptors, scheduler);
        guard = inherited;
        lastRun = saved.lastRun();
        Optional.ofNullable(saved.senders()).ifPresent(all -> all.forEach(senders::add));
        Optional.ofNullable(saved.volumes()).ifPresent(volumes::restore);
        Optional.ofNullable(saved.output()).ifPresent(output::restore);
        isInherited = true;
        ready.complete(null);
        scheduler.execute(() -> {
            watch(inherited);
            tellOfMove(inherited); // The last agent may not have seen it end.
            noteFrozen();
            ping(Duration.ZERO);
            renewIfIdle();
        });
    }

    /** The listener hears again how the run started, and not from within. */
    public void restore(Saved saved, int run, RunListener listener) {
        SavedRun own = requireNonNull(saved.runs().get(run));
        runs.put(
                run,
                new Entry(
                        listener, new ArrayDeque<>(Collections.nCopies(own.questions(), () -> {})), new ArrayList<>()));
        own.history().forEach(this::received);
    }

    /**
     * The guard is another agent's now. Call it again for each later one, since questions that its predecessor had not answered are lost.
     *
     * @param asks is given the run of each {@link #ifUnharmed}. Answers, and the ends of runs, come through {@link #received}.
     */
    public void retire(IntConsumer asks) {
        guard().pipe().close();
        output.retire();
        successor = asks;
        runs.forEach((run, entry) -> entry.ifUnharmed().forEach(_ -> asks.accept(run)));
    }

    /** The listener hears of the end of each run, for the retired agents. */
    public void whenGone(Consumer<ToAgent> listener) {
        onGone = listener;
    }

    /** Only a guard of format 4 has a keeper. */
    public KeeperLink volumes() {
        return volumes;
    }

    public OutputLink output() {
        return output;
    }

    public CompletableFuture<Void> ready() {
        return ready;
    }

    /** Completes, with the cause, as soon as the guard is lost. */
    public CompletableFuture<String> lost() {
        return lost;
    }

    /** Completes after {@link #lost}: with true once every app is confirmed gone, or with false if that takes too long. */
    public CompletableFuture<Boolean> cleanedUp() {
        return cleanedUp;
    }

    /** The newest format of the bucket that the guard knows. An inherited guard's rises once it is replaced. Any thread may ask. */
    @Override
    public int newestFormat() {
        return guard().format();
    }

    /** The one that the guard would seal. */
    public synchronized @Nullable String incarnation() {
        return lease == null ? null : lease.incarnation();
    }

    @Override
    public synchronized void leaseExtended(String current, LocalTick until) {
        lease = new ToGuard.Lease(current, until.nanos());
        guard().send(lease);
    }

    /** The incarnation is over, whatever its lease had left. */
    @Override
    public synchronized void leaseGivenUp() {
        if (lease != null) {
            leaseExtended(lease.incarnation(), LocalTick.LONG_AGO);
        }
    }

    @Override
    public synchronized void setLapsed(boolean lapsed) {
        this.lapsed = lapsed;
        guard().send(new ToGuard.Lapse(lapsed, null));
    }

    @Override
    public synchronized void endSessions() {
        guard().send(new ToGuard.Lapse(lapsed, lapsed));
    }

    public synchronized void follow(BucketMove move) {
        moved = new ToGuard.Moved(move);
        if (guard != null) {
            guard().send(moved);
        }
    }

    private synchronized void tellOfMove(GuardProcess told) {
        Optional.ofNullable(moved).ifPresent(told::send);
    }

    /** Whether it has runs, and has frozen them. That is a moment before the lease ends. */
    @Override
    public boolean isFrozen() {
        return guard().hasFrozen() && !runs.isEmpty();
    }

    /** The listener is called on the scheduler. */
    @Override
    public void whenFrozenChanges(Runnable listener) {
        frozenChanged = listener;
    }

    private void noteFrozen() {
        if (wasFrozen != isFrozen()) {
            wasFrozen = !wasFrozen;
            frozenChanged.run();
        }
    }

    /** The listener is told, on the scheduler, whether the guard can neither start nor stop a run. It still freezes them, so it is not lost. */
    public void whenStuckChanges(Consumer<Boolean> listener) {
        stuckChanged = listener;
    }

    /** The listener is told of each lease that ended with the apps unfrozen, and how long ago they were due to be killed. */
    public void whenOverrun(Consumer<Duration> listener) {
        overrun = listener;
    }

    private void setStuck(boolean stuck) {
        if (isStuck != stuck) {
            isStuck = stuck;
            stuckChanged.accept(stuck);
        }
    }

    /** The id for a new {@link Run}. */
    public int nextRun() {
        return ++lastRun;
    }

    /** The listener is never called from within. */
    public void start(Run run, RunListener listener) {
        start(run, null, listener);
    }

    /** The volume is mounted before the run has started, and the run ends if the mount does. */
    public void start(Run run, @Nullable VolumeMount volume, RunListener listener) {
        if (run.reach() != Reach.OPEN && !guard().knowsReach()) {
            String why = "it must reach nothing outside, and this box's guard is of 0.6.1 or before; restart the box";
            scheduler.execute(() -> listener.gone(run.id(), Ending.unavailable(why)));
        } else {
            begin(run.id(), new ToGuard.Start(run, volume), listener);
        }
    }

    /** False while the guard is of 0.6.1 or before. */
    public boolean canHoldRuns() {
        return guard().knowsReach();
    }

    /** It takes effect a moment later. A run for which it cannot is ended. */
    public void setReach(int run, Reach reach) {
        if (guard().knowsReach()) {
            guard().send(new ToGuard.SetReach(run, reach));
        } else if (reach != Reach.OPEN) {
            kill(run);
        }
    }

    /** From within {@link RunListener#stillSending}: says whose run that is. */
    public void stillSending(int run, Sender sender) {
        senders.add(run, sender);
    }

    @Override
    public CompletableFuture<Void> cut(Predicate<Sender> chosen, boolean atOnce) {
        output.left(chosen);
        return senders.cut(chosen, run -> guard().send(new ToGuard.Cut(run, atOnce)));
    }

    /** Fetches what the app will need. The callbacks get its image's digest, and how that failed, if it did. */
    public void prepare(
            Run run, boolean imageOnly, Consumer<ImageLookup.Found> resolved, Consumer<Optional<String>> ended) {
        begin(run.id(), new ToGuard.Prepare(run, imageOnly, false, false), RunListener.ofPreparation(resolved, ended));
    }

    /** A guard of 0.6.1 does not know this, and gives up the images that it has used least lately. */
    public synchronized void keepImages(List<String> digests) {
        kept = new ToGuard.KeepImages(digests);
        if (newestFormat() >= Format.V4 && !lost.isDone()) {
            guard().send(kept);
        }
    }

    /** A preparation that only gets the digest. */
    public void lookUpTag(Run run, Consumer<ImageLookup.Found> resolved, Consumer<Optional<String>> ended) {
        begin(run.id(), new ToGuard.Prepare(run, true, false, true), RunListener.ofPreparation(resolved, ended));
    }

    /** A preparation that fails where it would have to fetch. */
    public void lookForImage(Run run, Consumer<ImageLookup.Found> resolved, Consumer<Boolean> isAtHand) {
        begin(
                run.id(),
                new ToGuard.Prepare(run, true, true, false),
                RunListener.ofPreparation(resolved, failure -> isAtHand.accept(failure.isEmpty())));
    }

    /** Returns the id of a run that never begins. The listener is not called from within. */
    public int refuse(RunListener listener, Ending why) {
        int run = nextRun();
        scheduler.execute(() -> listener.gone(run, why));
        return run;
    }

    private void begin(int run, ToGuard order, RunListener listener) {
        if (lost.isDone()) {
            scheduler.execute(() -> listener.gone(run, Ending.other("never started")));
            return;
        }
        runs.put(run, new Entry(listener, new ArrayDeque<>(), new ArrayList<>()));
        guard().send(order);
        scheduler.execute(this::noteFrozen);
        if (!pinging) {
            ping(Duration.ZERO);
        }
    }

    /** Only for a run that has started, and is not gone. */
    public Members membersOf(int run) {
        return requireNonNull(members.get(run));
    }

    /** Lets a run with a network of its own begin, now that the state API listens there. */
    public void reached(int run) {
        guard().send(new ToGuard.Reached(run));
    }

    /** Its start is over, so it gets its full share of the CPU. */
    public void promote(int run) {
        guard().send(new ToGuard.Promote(run));
    }

    public void stop(int run) {
        guard().send(new ToGuard.Stop(run));
    }

    public void kill(int run) {
        guard().send(new ToGuard.Kill(run));
    }

    /** Calls back unless, after this call, the run is being killed or is seen to be dying. If it is, its end follows. */
    public void ifUnharmed(int run, Runnable then) {
        Entry entry = runs.get(run);
        if (entry != null) {
            entry.ifUnharmed().add(then);
            if (successor != null) {
                successor.accept(run);
            } else {
                guard().send(new ToGuard.AskUnharmed(run));
            }
        }
    }

    /** Lets the guard go without a seal, and waits a little for it to exit. From any thread but the scheduler's. */
    public void dismiss() throws InterruptedException {
        guard().send(new ToGuard.Dismiss());
        guard().awaitExit(TO_EXIT);
    }

    /** From any thread. */
    public void received(ToAgent message) {
        heard = true;
        scheduler.execute(() -> {
            switch (message) {
                case ToAgent.Alive alive -> {
                    ready.complete(null);
                    setStuck(Boolean.TRUE.equals(alive.isStuck()) && !runs.isEmpty());
                }
                case ToAgent.Thawed _, ToAgent.Frozen _ -> noteFrozen();
                case ToAgent.HeldBack(int run, boolean isHeld) ->
                    record(run, message).ifPresent(entry -> entry.listener().heldBack(run, isHeld));
                case ToAgent.Resolved(int run, String digest, List<String> volumes) ->
                    record(run, message)
                            .ifPresent(entry -> entry.listener()
                                    .resolved(
                                            run,
                                            new ImageLookup.Found(
                                                    digest, Objects.requireNonNullElse(volumes, List.of()))));
                case ToAgent.Spawned news ->
                    record(news.run(), news).ifPresent(entry -> entry.listener().spawned(news.run(), news.members()));
                case ToAgent.Started news ->
                    record(news.run(), news).ifPresent(entry -> {
                        members.put(news.run(), news.members());
                        entry.listener().started(news.run(), news.address());
                    });
                case ToAgent.Released(int run) ->
                    find(run).ifPresent(entry -> entry.listener().released(run));
                case ToAgent.Unharmed(int run) ->
                    find(run).ifPresent(entry -> entry.ifUnharmed().remove().run());
                case ToAgent.StillSending(int run) ->
                    find(run).ifPresent(entry -> entry.listener().stillSending(run));
                case ToAgent.Silent(int run) -> {
                    senders.silent(run);
                    renewIfIdle();
                }
                case ToAgent.OfKeeper(FromKeeper news) -> {
                    volumes.received(news);
                    renewIfIdle();
                }
                case ToAgent.Output answer -> output.received(answer);
                case ToAgent.Gone(int run, Ending ending) -> gone(run, ending);
            }
        });
    }

    private Optional<Entry> find(int run) {
        return Optional.ofNullable(runs.get(run));
    }

    private Optional<Entry> record(int run, ToAgent news) {
        find(run).ifPresent(entry -> entry.history().add(news));
        return find(run);
    }

    private void gone(int run, Ending ending) {
        onGone.accept(new ToAgent.Gone(run, ending));
        setStuck(false); // No ping may follow.
        members.remove(run);
        Entry entry = runs.remove(run);
        if (entry != null) {
            entry.listener().gone(run, ending);
        }
        noteFrozen();
        noteCleanedUp();
        renewIfIdle();
    }

    /** Runs are their guard's children, and die with it. So a guard gives way to one of this release only when it has none. */
    private void renewIfIdle() {
        if (!isInherited
                || !runs.isEmpty()
                || !senders.all().isEmpty()
                || !volumes.isIdle()
                || successor != null
                || lost.isDone()
                || !leaseRuns()) {
            return;
        }
        GuardProcess last = guard();
        if (replaceGuard()) {
            GuardProcess next = guard();
            last.send(new ToGuard.Lapse(true, null)); // Its keeper is to send nothing more.
            var lines = last.format() >= Format.V4
                    ? output.copyFrom(last::send)
                    : CompletableFuture.completedFuture(List.<ToGuard>of());
            var _ = lines.thenAccept(copies -> {
                next.pipe().sendFirst(copies);
                dismissFor(last, next);
            });
            volumes.guardGivesWay();
        }
    }

    private void dismissFor(GuardProcess last, GuardProcess next) {
        last.send(new ToGuard.Dismiss());
        // They share the folder of images, so the next is set up only when the last is gone.
        var gone = new CompletableFuture<Void>();
        var _ = (runner == null ? ready : gone).thenRun(() -> watch(next));
        var _ = last.broken()
                .copy()
                .completeOnTimeout(null, TO_EXIT.toMillis(), MILLISECONDS)
                .thenRunAsync(() -> last.kill(List.of(), () -> gone.complete(null)), scheduler);
    }

    private void noteCleanedUp() {
        if (lost.isDone() && runs.isEmpty() && senders.all().isEmpty()) {
            cleanedUp.complete(true);
        }
    }

    private void ping(Duration silence) {
        silentFor = silence;
        pinging = !runs.isEmpty() && !lost.isDone() && successor == null;
        if (pinging && silence.compareTo(SILENCE) >= 0) {
            pinging = false;
            lose(guard(), SILENT);
        } else if (pinging) {
            heard = false;
            guard().send(new ToGuard.Ping());
            boolean isWarm = guard().isUp() && guard().hasThawed();
            scheduler.after(
                    PING_GAP,
                    () -> ping(
                            heard
                                    ? Duration.ZERO
                                    : silence.plus(
                                            isWarm && !guard().isBusy() ? PING_GAP : PING_GAP.dividedBy(SLACK))));
        }
    }

    private void lose(GuardProcess dead, String why) {
        if (!dead.equals(guard) || lost.isDone() || successor != null) {
            return;
        }
        List<Integer> itsRuns = List.copyOf(runs.keySet());
        if (!itsRuns.isEmpty()) {
            dead.overdueBy().ifPresent(overrun);
        }
        int itsLastRun = lastRun;
        if (dead.isOverdue() && silentFor.compareTo(PING_GAP) > 0 && leaseRuns()) {
            // Under a short lease its timer comes before the silence is over. A pause of the machine costs one ping at
            // most.
            lost.complete(SILENT);
        } else if (!dead.isOverdue() || !replaceGuard()) {
            lost.complete(why);
        } else {
            LOG.log(
                    WARNING,
                    "the guard could not freeze the apps as the lease ended, so the kernel killed them and it;"
                            + " the box was paused or starved. Starting a new guard");
            watch(guard());
        }
        volumes.guardEnds(!lost.isDone(), why);
        // Behind the halt that the loss has queued, or a request would get 502 before it is cut off for the next owner.
        List<Members> itsMembers = List.copyOf(members.values());
        scheduler.execute(() -> dead.kill(itsMembers, () -> {
            senders.all().keySet().stream().filter(run -> run <= itsLastRun).forEach(senders::silent);
            itsRuns.forEach(run -> gone(run, Ending.interrupted("killed with its guard")));
            noteCleanedUp();
        }));
    }

    private synchronized boolean leaseRuns() {
        return lease != null && scheduler.now().isBefore(new LocalTick(lease.untilNanos()));
    }

    /** The caller is to {@link #watch} the new one. */
    private boolean replaceGuard() {
        isInherited = false;
        try {
            var next = new GuardProcess(command, runner, scheduler);
            synchronized (this) {
                guard = next;
                heard = true; // The last one's silence is not held against it.
                next.send(new ToGuard.Lapse(lapsed, null));
                next.send(requireNonNull(lease));
                tellOfMove(next);
                Optional.ofNullable(kept).ifPresent(next::send);
            }
            return true;
        } catch (IOException e) {
            LOG.log(WARNING, "no new guard could be started: " + e.getMessage());
            return false;
        }
    }
}
