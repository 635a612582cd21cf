package lamplighter.runner.guard;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.commands.Command;
import lamplighter.runner.output.KeptOutput;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.LiveRun;
import lamplighter.runner.run.Reach;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunKind;
import lamplighter.runner.run.VolumeMount;
import lamplighter.runner.sockets.StrandedSockets;
import lamplighter.runner.volumes.MountedVolume;
import lamplighter.runner.volumes.Volumes;
import org.jspecify.annotations.Nullable;

/** The guard's runs. It starts every one itself, so none can run that it does not know of. All calls are on one thread. */
final class Runs {
    private final RunnerSettings settings;
    private final Enclosures enclosures;
    private final @Nullable StrandedSockets sockets;
    private final Scheduler thread;
    private final Supplier<Duration> thawedTime;
    private final KeptOutput output;
    private final Consumer<ToAgent> agent;
    private final RunKind kind;
    private final EndedRuns ended;
    private final Map<Integer, GuardedRun> runs = new HashMap<>();
    private @Nullable Runnable whenAllGone;

    private interface Step {
        void take(LiveRun run) throws IOException;
    }

    Runs(
            RunnerSettings settings,
            Enclosures enclosures,
            @Nullable StrandedSockets sockets,
            Scheduler thread,
            Supplier<Duration> thawedTime,
            KeptOutput output,
            Consumer<ToAgent> agent) {
        this.settings = settings;
        this.enclosures = enclosures;
        this.sockets = sockets;
        this.thread = thread;
        this.thawedTime = thawedTime;
        this.output = output;
        this.agent = agent;
        ended = new EndedRuns(thread, agent);
        kind = settings.kind().create(enclosures, thread);
    }

    int count() {
        return runs.size();
    }

    /** It need not wait for a lease: without one, it arrives frozen. */
    void start(Run run) {
        start(add(run));
    }

    void start(Run run, VolumeMount volume, Volumes volumes) {
        GuardedRun live = add(run);
        live.setVolume(new MountedVolume(volume, live, volumes, thread));
        if (kind.givesOwnNetworks()) {
            start(live);
        } else {
            live.ended(Ending.unavailable("it has a volume, and this box has no --app-runtime"));
        }
    }

    private void start(GuardedRun live) {
        Run run = live.run();
        if (!suits(live) || !canHave(live, run.reach())) {
            return;
        }
        Runnable begin = () -> {
            if (!live.isEnding()) {
                attempt(live, kind::start);
                live.reportIfSpawned();
            }
        };
        ended.lastOf(run.appId())
                .ifPresentOrElse(
                        last -> {
                            live.heldBack(true);
                            ended.cut(last, false, () -> {
                                live.heldBack(false);
                                begin.run();
                            });
                        },
                        begin);
    }

    /** @param isFrozen whether the apps are. A held run's packets are past the lease's filter already, so it is not opened then. */
    void setReach(int run, Reach reach, BooleanSupplier isFrozen) {
        if (isFrozen.getAsBoolean() && reach == Reach.OPEN) {
            find(run)
                    .ifPresent(
                            live -> live.ended(Ending.interrupted("the lease had lapsed when it was to be let out")));
        }
        find(run).filter(live -> canHave(live, reach)).ifPresent(live -> live.setReach(reach, isFrozen));
    }

    /** If not, it ends the run. */
    private boolean canHave(LiveRun live, Reach reach) {
        boolean can = reach == Reach.OPEN || kind.givesOwnNetworks();
        if (!can) {
            live.ended(Ending.unavailable("it must reach nothing outside, and this box has no --app-runtime"));
        }
        return can;
    }

    /** For a run that is gone, and still sending. */
    void cut(int run, boolean atOnce) {
        ended.cut(run, atOnce, () -> {});
    }

    void prepare(Run run, boolean imageOnly) {
        GuardedRun live = add(run);
        if (!suits(live)) {
            return;
        }
        kind.prepare(live, () -> {
            Command program = settings.prepare();
            // The program must not change an app's files under it. An agent of 0.6.0 does not say that it is deploying.
            if (program == null || imageOnly || isRunning(run.appId())) {
                live.ended(Ending.exited(0));
            } else if (!live.isEnding()) {
                Duration limit = settings.startTimeout();
                live.killAt(
                        thawedTime.get().plus(limit),
                        thawedTime,
                        Ending.other("did not finish within " + limit.toMillis() + " ms"));
                attempt(live, step -> program.runToItsEnd(step, kind instanceof Command));
            }
        });
    }

    void keepImages(List<String> digests) {
        kind.keepImages(digests);
    }

    void lookUpTag(Run run) {
        GuardedRun live = add(run);
        if (suits(live)) {
            kind.lookUpTag(live);
        }
    }

    void lookForImage(Run run) {
        kind.lookForImage(add(run));
    }

    private boolean isRunning(String appId) {
        return runs.values().stream()
                .map(GuardedRun::run)
                .anyMatch(run -> run.port() != 0 && run.appId().equals(appId));
    }

    /** If not, it ends the run: an app must not run as something that it is not. */
    private boolean suits(LiveRun live) {
        Optional<String> objection = kind.objectionTo(live.run().spec());
        objection.ifPresent(why -> live.ended(Ending.unavailable(why)));
        return objection.isEmpty();
    }

    void incarnationBegan() {
        kind.incarnationBegan();
    }

    void setFrozen(boolean isFrozen) {
        kind.setFrozen(isFrozen);
    }

    /** The frozen runs may have heirs, which need the locks of their sessions. */
    void endSessions() {
        if (kind.givesOwnNetworks()) {
            kind.endSessions();
        } else if (sockets != null) {
            sockets.endSessions();
        }
    }

    void reached(int run) {
        with(run, GuardedRun::reached);
    }

    void promote(int run) {
        with(run, GuardedRun::promote);
        kind.startIsOver();
    }

    void stop(int run) {
        with(run, live -> live.stop(stopTimeoutOf(live.run()), thawedTime));
    }

    private Duration stopTimeoutOf(Run run) {
        return Optional.ofNullable(run.spec().stopTimeoutMillis())
                .map(Duration::ofMillis)
                .orElse(settings.stopTimeout());
    }

    void kill(int run) {
        find(run).ifPresent(live -> live.ended(Ending.other("killed")));
    }

    void askUnharmed(int run) {
        with(run, live -> live.ifUnharmed(() -> agent.accept(new ToAgent.Unharmed(run))));
    }

    /** No run may be started afterwards. */
    void killAll(Runnable done) {
        Optional.ofNullable(sockets).ifPresent(StrandedSockets::guardIsEnding);
        List.copyOf(runs.keySet()).forEach(this::kill);
        whenAllGone = done;
        closeIfAllGone();
    }

    /** After {@link #killAll} is done, on any thread. */
    void guardExits() {
        kind.guardExits();
    }

    private Optional<GuardedRun> find(int run) {
        return Optional.ofNullable(runs.get(run));
    }

    private void with(int run, Consumer<GuardedRun> task) {
        find(run).ifPresent(live -> RunTasks.confine(live, () -> task.accept(live)));
    }

    private GuardedRun add(Run run) {
        var tasks = new RunTasks(thread);
        var live = new GuardedRun(run, enclosures, tasks, output, this::report);
        tasks.belongTo(live);
        runs.put(run.id(), live);
        live.whenGone(() -> live.connections(sockets).ifPresent(left -> ended.add(run, left, stopTimeoutOf(run))));
        return live;
    }

    private static void attempt(GuardedRun live, Step step) {
        RunTasks.confine(live, () -> {
            try {
                step.take(live);
            } catch (IOException e) {
                live.ended(Ending.notStarted(e.getMessage()));
            }
        });
    }

    private void report(ToAgent news) {
        agent.accept(news);
        if (news instanceof ToAgent.Gone gone) {
            runs.remove(gone.run());
            closeIfAllGone();
        }
    }

    private void closeIfAllGone() {
        if (whenAllGone != null && runs.isEmpty()) {
            kind.close();
            enclosures.close();
            whenAllGone.run();
        }
    }
}
