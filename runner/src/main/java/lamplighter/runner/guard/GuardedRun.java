package lamplighter.runner.guard;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.StopTimeout;
import lamplighter.runner.cgroups.Accounts;
import lamplighter.runner.linux.ProcessStat;
import lamplighter.runner.linux.StopSignal;
import lamplighter.runner.output.KeptOutput;
import lamplighter.runner.output.RunOutput;
import lamplighter.runner.run.Connections;
import lamplighter.runner.run.DiskWork;
import lamplighter.runner.run.Enclosure;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.LiveRun;
import lamplighter.runner.run.Members;
import lamplighter.runner.run.OwnNetwork;
import lamplighter.runner.run.Reach;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunVolume;
import lamplighter.runner.sockets.RunSockets;
import lamplighter.runner.sockets.StrandedSockets;
import lamplighter.volume.Excuse;
import org.jspecify.annotations.Nullable;

/**
 * One run, in the guard. Every end leads through a kill, and only the kernel's word that nothing is left confirms it.
 *
 * <pre>
 * RUNNING -> ASKED    told to stop, after its kind has started it
 * any     -> KILLED   told to, or it has ended, or it has had its time to stop
 * KILLED  -> GONE     its enclosure is empty
 * </pre>
 */
final class GuardedRun implements LiveRun {
    private static final System.Logger LOG = System.getLogger(GuardedRun.class.getName());
    private static final Duration FIRST_PAUSE = Duration.ofMillis(1);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(250);

    /** A process that is still there so long after its threads were seen to exit lives on in one that was missed. */
    private static final Duration EXIT_TIME = Duration.ofSeconds(2);

    private static final Duration MEMORY_LOOK_GAP = Duration.ofSeconds(2);

    private static final Duration DAEMON_LOOK_GAP = Duration.ofSeconds(5);

    /** A held run that has called out is ended this soon, so that its volume is loaded again before the claim. */
    private static final Duration HELD_LOOK_GAP = Duration.ofMillis(200);

    private static final Duration BEGIN_LOOK_GAP = Duration.ofMillis(20);

    private enum Phase {
        RUNNING,
        ASKED,
        KILLED,
        GONE
    }

    private final Run run;
    private final Enclosures enclosures;
    private final Scheduler thread;
    private final Consumer<ToAgent> agent;
    private final List<Runnable> cleanUps = new ArrayList<>();
    private final RunOutput output;
    private final ServerProcess server = new ServerProcess();
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();

    private volatile Phase phase = Phase.RUNNING;
    private Ending ending = Ending.other("stopped");
    private @Nullable Enclosure enclosure;
    private @Nullable OwnNetwork network;
    private Reach reach;
    private BooleanSupplier isFrozen = () -> false;
    private @Nullable RunVolume volume;
    private Runnable whenKilled = () -> {};
    private @Nullable Process main;
    private @Nullable Runnable askToStop;
    private String address = "";
    private @Nullable Termination termination;
    private Supplier<List<Integer>> carriers = List::of;
    private boolean endsWhenOutOfMemory;
    private boolean mayHaveDaemons;
    private boolean isPromoted;
    private boolean isChangingLink;
    private Runnable endReserve;
    private Runnable whenReached = () -> {};
    private Duration stopTimeout = Duration.ZERO;
    private Duration stopEndsBy = Duration.ZERO;
    private Supplier<Duration> stopClock = () -> Duration.ZERO;
    private Timer nextLook = Timer.NONE;
    private Timer deadline = Timer.NONE;

    GuardedRun(Run run, Enclosures enclosures, Scheduler thread, KeptOutput kept, Consumer<ToAgent> agent) {
        this.run = run;
        reach = run.reach();
        this.enclosures = enclosures;
        this.thread = thread;
        this.agent = agent;
        var app = new AppRef(new AppId(run.appId()), run.app());
        CompletableFuture<Boolean> mayAct = reach == Reach.HELD ? released() : CompletableFuture.completedFuture(true);
        output = run.generation()
                .map(generation -> kept.ofRun(app, generation, run.spec().version(), mayAct))
                .orElseGet(() -> kept.ofPreparation(app));
        endReserve = run.urgency() == Urgency.ORPHAN ? enclosures.reserveCpu(run.orphansWeight()) : () -> {};
    }

    @Override
    public Run run() {
        return run;
    }

    @Override
    public Enclosure enclosure() throws IOException {
        if (enclosure == null) {
            if (isEnding()) {
                throw new IOException("the run has ended");
            }
            enclosure = enclosures.open(run.appId());
            enclosure.rank(run.urgency(), run.orphansWeight());
        }
        return enclosure;
    }

    @Override
    public void limitIfPossible() throws IOException {
        Enclosure inside = enclosure();
        try {
            inside.limit(run.spec().limits());
        } catch (IOException e) {
            LOG.log(WARNING, "app " + run.app() + " runs without its limits: " + e.getMessage());
        }
    }

    @Override
    public void adopt(Enclosure spare) {
        if (enclosure != null || isEnding()) {
            throw new IllegalStateException("the run of app " + run.app() + " can take no enclosure");
        }
        enclosure = spare;
    }

    @Override
    public void rankOnce(BooleanSupplier hasBegun) {
        if (isPromoted || isKilled()) {
            return;
        }
        if (hasBegun.getAsBoolean()) {
            requireNonNull(enclosure).rank(run.urgency(), run.orphansWeight());
        } else {
            thread.after(BEGIN_LOOK_GAP, () -> rankOnce(hasBegun));
        }
    }

    @Override
    public void networkIs(OwnNetwork own, Runnable then) {
        network = own;
        changeLink(own, () -> {
            watchWhileHeld();
            if (!isEnding()) {
                then.run();
            }
        });
    }

    /** Completes with true once it is not {@link Reach#HELD}, or with false if it ends first. */
    CompletableFuture<Boolean> released() {
        return released;
    }

    @Override
    public RunOutput output() {
        return output;
    }

    /** Also while its opening waits for the kernel. */
    private void watchWhileHeld() {
        endIfItCalledOut();
        if (!released.isDone()) {
            thread.after(HELD_LOOK_GAP, this::watchWhileHeld);
        }
    }

    /** It may meet a failure that a start at the right time would not have met, and go on without its database. */
    private void endIfItCalledOut() {
        try {
            if (network != null && !released.isDone() && network.hasCalledOut()) {
                ended(Ending.interrupted(OwnNetwork.CALLED_OUT));
            }
        } catch (IOException e) {
            ended(Ending.interrupted("its packets could not be counted: " + e.getMessage()));
        }
    }

    void setReach(Reach next, BooleanSupplier areAppsFrozen) {
        isFrozen = areAppsFrozen;
        if (isKilled() && reach == Reach.HELD) {
            return; // What it has queued must never leave.
        }
        reach = next;
        if (network == null) {
            hasReach(next);
        } else if (!isChangingLink && phase != Phase.GONE) {
            changeLink(network, () -> {});
        }
    }

    /** On another thread, so that a slow kernel delays this run alone. The run is not gone meanwhile, so no successor can overtake the change. */
    private void changeLink(OwnNetwork own, Runnable then) {
        Reach next = reach;
        isChangingLink = true;
        BooleanSupplier look = isFrozen;
        DiskWork.Work<Reach> change = () -> {
            own.setReach(next, () -> look.getAsBoolean() || isKilled());
            return next;
        };
        Consumer<Reach> done = given -> {
            isChangingLink = false;
            hasReach(given);
            if (isKilled()) {
                watch(FIRST_PAUSE);
            } else if (given != reach) {
                changeLink(own, then);
            } else {
                then.run();
            }
        };
        DiskWork.run(change, thread, done, why -> {
            isChangingLink = false;
            ended(Ending.interrupted("its link could not be changed: " + why));
        });
    }

    private void hasReach(Reach given) {
        if (given != Reach.HELD && released.complete(true) && run.reach() == Reach.HELD) {
            agent.accept(new ToAgent.Released(run.id()));
        }
    }

    /** Once it is gone. Empty if it was no app's run, or if the kernel cannot say which sockets were its own. */
    Optional<Connections> connections(@Nullable StrandedSockets shared) {
        if (network != null) {
            return Optional.of(network.connectionsOf(run.app()));
        }
        return shared != null
                        && run.port() != 0
                        && enclosure != null
                        && enclosure.members() instanceof Members.OfCgroup own
                ? Optional.of(shared.connectionsOf(run, own))
                : Optional.empty();
    }

    void setVolume(RunVolume own) {
        volume = own;
    }

    @Override
    public Optional<RunVolume> volume() {
        return Optional.ofNullable(volume);
    }

    @Override
    public void whenKilled(Runnable task) {
        whenKilled = task;
    }

    @Override
    public boolean isEnding() {
        return phase != Phase.RUNNING;
    }

    @Override
    public <T> void afterDisk(DiskWork.Work<T> work, Next<T> then) {
        Consumer<T> done = result -> {
            try {
                if (!isEnding()) {
                    then.take(result);
                }
            } catch (IOException e) {
                ended(Ending.notStarted(e.getMessage()));
            }
        };
        DiskWork.run(work, thread, done, why -> ended(Ending.notStarted(why)));
    }

    boolean isKilled() {
        return phase == Phase.KILLED || phase == Phase.GONE;
    }

    @Override
    public void endWith(Process process) {
        main = process;
        var _ = process.onExit().thenRun(() -> thread.execute(() -> exited(process.exitValue())));
    }

    /** Once it has been asked to stop, its other processes have their time too. */
    private void exited(int status) {
        if (phase == Phase.RUNNING) {
            endIfOutOfMemory(); // A script may exit with 0 all the same.
            ended(Ending.exited(status));
        } else if (phase != Phase.GONE) {
            watch(FIRST_PAUSE);
        }
    }

    @Override
    public void carriedBy(Supplier<List<Integer>> processes) {
        carriers = processes;
    }

    /** The kernel kills one process. An app that lost a worker would limp on, and nobody would be told why. */
    @Override
    public void endWhenOutOfMemory() {
        endsWhenOutOfMemory = true;
        endIfOutOfMemory();
        if (!isEnding()) {
            thread.after(MEMORY_LOOK_GAP, this::endWhenOutOfMemory);
        }
    }

    private void endIfOutOfMemory() {
        if (endsWhenOutOfMemory && !isKilled() && requireNonNull(enclosure).ranOutOfMemory()) {
            ended(Ending.other("the box ended the rest"));
        }
    }

    /** The dead man's switch kills them all, but cannot run while the box's own cgroup is frozen, and may be killed itself. */
    @Override
    public void watchForDaemons() {
        mayHaveDaemons = true;
        if (!isKilled()) {
            thread.after(DAEMON_LOOK_GAP, () -> {
                tieDaemons();
                watchForDaemons();
            });
        }
    }

    private void tieDaemons() {
        try {
            if (mayHaveDaemons && !isKilled()) {
                requireNonNull(enclosure).tieDaemons();
            }
        } catch (IOException _) {
            // No descriptor is free. The next look tries again.
        }
    }

    @Override
    public void endWhenEmpty() {
        if (!isEnding()) {
            ending = Ending.other("its processes have all exited");
            watch(LONGEST_PAUSE);
        }
    }

    @Override
    public void started(String address, Runnable ask) {
        if (!isEnding()) {
            this.address = address;
            askToStop = ask;
            agent.accept(new ToAgent.Started(
                    run.id(), address, requireNonNull(enclosure).members()));
        }
    }

    @Override
    public void heldBack(boolean isHeld) {
        agent.accept(new ToAgent.HeldBack(run.id(), isHeld));
    }

    @Override
    public void imageIs(String digest, List<String> volumes) {
        agent.accept(new ToAgent.Resolved(run.id(), digest, volumes));
    }

    /** So that a start can be measured before its kind says that it has started. */
    void reportIfSpawned() {
        if (enclosure != null && askToStop == null && !isEnding()) {
            agent.accept(new ToAgent.Spawned(run.id(), enclosure.members()));
        }
    }

    /** Its start is over. */
    void promote() {
        endReserve();
        isPromoted = true;
        if (enclosure != null && !isKilled()) {
            enclosure.promote();
            tieDaemons(); // Most are started with their app.
        }
    }

    private void endReserve() {
        endReserve.run();
        endReserve = () -> {};
    }

    @Override
    public void whenReached(Runnable task) {
        whenReached = task;
    }

    void reached() {
        if (isEnding()) {
            ended(ending); // Nothing of it has run, so it has nothing to save.
        } else {
            whenReached.run();
        }
    }

    @Override
    public void whenGone(Runnable cleanUp) {
        if (phase == Phase.GONE) {
            cleanUp.run();
        } else {
            cleanUps.add(cleanUp);
        }
    }

    /** @param thawedTime stands still while the run is frozen, since it cannot save its state then */
    void stop(Duration timeout, Supplier<Duration> thawedTime) {
        if (askToStop == null) {
            ended(Ending.other("stopped as it started"));
        } else if (phase == Phase.RUNNING) {
            promote(); // Its time to stop is short.
            phase = Phase.ASKED;
            ending = Ending.other("stopped");
            stopTimeout = timeout;
            stopClock = new StopClock(
                    thawedTime, volume().map(RunVolume::excuseFromNow).orElseGet(Excuse::none));
            stopEndsBy = stopClock.get().plus(StopTimeout.longestStop(timeout));
            giveTimeToStop();
            askToStop.run();
            if (phase == Phase.ASKED) {
                watch(FIRST_PAUSE);
            }
        }
    }

    private void giveTimeToStop() {
        deadline.cancel();
        killAt(Spans.min(stopClock.get().plus(stopTimeout), stopEndsBy), stopClock, Ending.outstayedItsStop());
    }

    @Override
    public void terminate(StopSignal signal) {
        List<Integer> spared = carriers.get();
        List<ProcessHandle> processes = requireNonNull(enclosure).handles().stream()
                .filter(process -> !spared.contains((int) process.pid()))
                .toList();
        termination = new Termination(processes, signal, stopTimeout, () -> RunSockets.listenersAt(address));
        whenGone(termination::release);
        follow(termination);
    }

    private void follow(Termination begun) {
        if (phase == Phase.ASKED && !begun.isDone()) {
            if (begun.look(stopClock.get())) {
                giveTimeToStop(); // The wait was not that process's time.
            }
            thread.after(Termination.LOOK_GAP, () -> follow(begun));
        }
    }

    void killAt(Duration due, Supplier<Duration> clock, Ending cause) {
        Duration left = due.minus(clock.get());
        deadline = thread.after(left, () -> {
            if (clock.get().compareTo(due) < 0) {
                deadline = thread.after(LONGEST_PAUSE, () -> killAt(due, clock, cause));
            } else if (termination != null && due.compareTo(stopEndsBy) < 0 && termination.extend()) {
                giveTimeToStop();
            } else {
                ended(cause);
            }
        });
    }

    @Override
    public void ended(Ending cause) {
        if (isKilled()) {
            return;
        }
        phase = Phase.KILLED;
        released.complete(run.reach() != Reach.HELD);
        deadline.cancel();
        ending = cause;
        whenKilled.run();
        if (enclosure != null) {
            if (cause.kind() == Ending.Kind.OTHER && enclosure.ranOutOfMemory()) {
                ending = enclosure.keptWithinMemory()
                        ? Ending.interrupted("the box ran out of memory, and the kernel killed a process of it")
                        : Ending.other("ran out of memory, and the kernel killed a process of it; " + cause.why());
            }
            ending = enclosure.isEmpty() ? ending : ending.withProcessesLeft();
        }
        watch(FIRST_PAUSE);
    }

    private void watch(Duration pause) {
        nextLook.cancel();
        if (enclosure != null && phase == Phase.KILLED) {
            enclosure.kill(); // Each time, since a latecomer would sit there frozen.
        }
        if (isChangingLink || (enclosure != null && !enclosure.isEmpty() && !hasOnlyCarriersLeft(enclosure))) {
            nextLook = thread.after(pause, () -> watch(Spans.min(LONGEST_PAUSE, pause.multipliedBy(2))));
        } else if (phase == Phase.KILLED) {
            phase = Phase.GONE;
            endReserve();
            cleanUps.forEach(Runnable::run);
            if (enclosure != null) {
                if (enclosure.members() instanceof Members.OfCgroup own) {
                    // The agent reads it once a second, so a run's last moments would be free.
                    new Accounts(Path.of(own.folder())).cpuNanos().ifPresent(cpu -> ending = ending.withCpu(cpu));
                }
                enclosure.remove();
            }
            output.end(ending.why());
            agent.accept(new ToAgent.Gone(run.id(), ending));
        } else {
            ended(ending);
        }
    }

    private boolean hasOnlyCarriersLeft(Enclosure inside) {
        return phase == Phase.ASKED
                && !carriers.get().isEmpty()
                && carriers.get().containsAll(inside.processes());
    }

    /** Calls back unless the run is being killed or is seen to be dying. If it is, its end follows. */
    void ifUnharmed(Runnable then) {
        Runnable unlessKilled = () -> {
            if (!isKilled()) {
                then.run();
            }
        };
        endIfOutOfMemory();
        if (seemsWell()) {
            unlessKilled.run();
        } else {
            thread.after(EXIT_TIME, unlessKilled);
        }
    }

    private boolean seemsWell() {
        return (main == null || ProcessStat.livesOn((int) main.pid()))
                && carriers.get().stream().allMatch(ProcessStat::livesOn)
                && server.livesOn(this::appsProcesses);
    }

    private List<Integer> appsProcesses() {
        List<Integer> processes = new ArrayList<>(enclosure == null ? List.of() : enclosure.processes());
        processes.removeAll(carriers.get());
        return processes;
    }
}
