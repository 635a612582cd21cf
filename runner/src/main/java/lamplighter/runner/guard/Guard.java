package lamplighter.runner.guard;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.node.MessagePipe;
import lamplighter.node.ProtocolThread;
import lamplighter.protocol.agent.lease.OwnSeal;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.link.OutputQuery;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.runner.cgroups.Cgroup;
import lamplighter.runner.cgroups.OwnCgroup;
import lamplighter.runner.cgroups.RunCgroups;
import lamplighter.runner.linux.KillTimer;
import lamplighter.runner.linux.Orphans;
import lamplighter.runner.linux.Priority;
import lamplighter.runner.linux.Secrets;
import lamplighter.runner.output.KeptOutput;
import lamplighter.runner.output.OutputReaders;
import lamplighter.runner.plain.PlainEnclosures;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.run.Pulse;
import lamplighter.runner.run.Reach;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.VolumeMount;
import lamplighter.runner.sockets.StrandedSockets;
import lamplighter.runner.volumes.KeeperLink;
import lamplighter.runner.volumes.Volumes;
import org.jspecify.annotations.Nullable;

/**
 * Obeys the agent for as long as it lives. When it dies: kill the apps, confirm that, and only then seal its
 * incarnation (rule 6), so that a crash costs no lease.
 *
 * <p>Runs are started and stopped on a thread of their own, so that no number of them delays a freeze.
 */
final class Guard {
    private static final System.Logger LOG = System.getLogger(Guard.class.getName());

    /** By then the lease is over, and wardens need no help. */
    private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(25);

    private final Context context;
    private final String box;
    private final Consumer<BucketMove> moves;
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private final MessagePipe<ToAgent> agent;
    private final Scheduler runsThread = new ProtocolThread("runs");
    private final Pulse pulse = new Pulse(runsThread);
    private final KeptOutput output = new KeptOutput();
    private final OutputReaders readers = new OutputReaders(output, new ProtocolThread("readers"));
    private final List<String> keeperArguments;
    private @Nullable Volumes volumes;
    private @Nullable Fence fence;
    private @Nullable Runs runs;
    private @Nullable StrandedSockets stranded;
    private @Nullable String incarnation;
    private @Nullable String preparedFor;
    private boolean wasFrozen = true;
    private boolean ending;

    /** Made, like all the rest, on the context's thread. */
    Guard(
            Context context,
            String box,
            MessagePipe<ToAgent> agent,
            Consumer<BucketMove> moves,
            List<String> keeperArguments) {
        this.keeperArguments = keeperArguments;
        this.moves = moves;
        this.context = context;
        this.box = box;
        this.agent = agent;
        agent.open(ToGuard.class, order -> context.scheduler().execute(() -> obey(order)));
        var _ = agent.broken().thenRunAsync(() -> end(incarnation), context.scheduler());
    }

    /** Completes once the apps are gone: with false if a seal was due and could not be written. */
    CompletableFuture<Boolean> finished() {
        return finished.whenComplete((_, _) -> {
            Optional.ofNullable(runs).ifPresent(Runs::guardExits);
            Optional.ofNullable(stranded).ifPresent(StrandedSockets::close);
        });
    }

    private void obey(ToGuard order) {
        if (ending) {
            return;
        }
        switch (order) {
            case ToGuard.Setup setup -> setUp(setup.runner(), setup.cgroup());
            case ToGuard.Lease lease -> follow(lease);
            case ToGuard.Lapse(boolean lapsed, Boolean cutOff) -> {
                setLapsed(lapsed);
                if (fence != null && Boolean.TRUE.equals(cutOff)) {
                    withRuns(Runs::endSessions);
                }
            }
            case ToGuard.Start(Run run, VolumeMount volume)
            when volume != null -> withVolumes(kept -> withRuns(all -> all.start(run, volume, kept)));
            case ToGuard.Start start -> withRuns(all -> all.start(start.run()));
            case ToGuard.StartKeeper(String launcher) -> withVolumes(all -> all.startKeeper(launcher));
            case ToGuard.ForKeeper passed -> withVolumes(all -> all.obey(passed.order()));
            case ToGuard.Prepare look
            when Boolean.TRUE.equals(look.lookOnly()) -> withRuns(all -> all.lookForImage(look.run()));
            case ToGuard.Prepare look
            when Boolean.TRUE.equals(look.tagOnly()) -> withRuns(all -> all.lookUpTag(look.run()));
            case ToGuard.Prepare(Run run, Boolean imageOnly, Boolean _, Boolean _) ->
                withRuns(all -> all.prepare(run, Boolean.TRUE.equals(imageOnly)));
            case ToGuard.KeepImages keep -> withRuns(all -> all.keepImages(keep.digests()));
            case ToGuard.Reached(int run) -> withRuns(all -> all.reached(run));
            case ToGuard.Promote(int run) -> withRuns(all -> all.promote(run));
            case ToGuard.Stop(int run) -> withRuns(all -> all.stop(run));
            case ToGuard.Kill(int run) -> withRuns(all -> all.kill(run));
            case ToGuard.SetReach(int run, Reach reach) ->
                withRuns(all -> all.setReach(run, reach, requireNonNull(fence)::isFrozen));
            case ToGuard.Cut(int run, boolean atOnce) -> withRuns(all -> all.cut(run, atOnce));
            case ToGuard.AskUnharmed(int run) -> withRuns(all -> all.askUnharmed(run));
            case ToGuard.Moved(BucketMove move) -> {
                moves.accept(move);
                if (move.hasBegun()) {
                    withVolumes(all -> all.follow(move.to()));
                }
            }
            case ToGuard.ReadOutput(String question, OutputQuery query) ->
                readers.read(query, page -> agent.send(new ToAgent.Output(question, page)));
            case ToGuard.InheritOutput old -> output.inherit(old.app(), old.lines(), old.missed());
            case ToGuard.Left left -> runsThread.execute(() -> left.apps().forEach(output::left));
            case ToGuard.Ping _ -> agent.send(new ToAgent.Alive(pulse.hasStopped()));
            case ToGuard.Dismiss _ -> {
                Optional.ofNullable(fence).ifPresent(Fence::dismissed);
                end(null);
            }
        }
    }

    private void withRuns(Consumer<Runs> task) {
        runsThread.execute(() -> task.accept(requireNonNull(runs, "this box runs no app processes")));
    }

    private void withVolumes(Consumer<Volumes> task) {
        Optional.ofNullable(volumes).ifPresent(task);
    }

    private void setUp(@Nullable RunnerSettings runner, @Nullable Cgroup cgroup) {
        if (runner == null) {
            agent.send(new ToAgent.Alive(false));
            return;
        }
        Secrets.hide();
        Priority.raiseGuard();
        Optional.ofNullable(runner.cgroup()).ifPresent(OwnCgroup::rankBySession);
        Orphans.adopt(runsThread);
        LOG.log(INFO, cgroup != null ? "each run gets a cgroup under " + cgroup.unified() : "apps run without cgroups");
        Scheduler scheduler = context.scheduler();
        Enclosures enclosures = cgroup != null
                ? new RunCgroups(cgroup, runner.appNice(), runner.kind().mayStray(), runsThread)
                : new PlainEnclosures(runner.appNice());
        var timer = new KillTimer();
        fence = new Fence(scheduler, enclosures, due -> {
            timer.set(due);
            report(due, enclosures.sendFilter());
        });
        Path data = Path.of(requireNonNullElse(runner.data(), "/dev/null"));
        stranded = cgroup != null ? StrandedSockets.watch(cgroup, data, fence::isFrozen, fence::sendsFreely) : null;
        var arguments = new ArrayList<>(keeperArguments);
        arguments.add("--cache=" + data.resolve(KeeperLink.CACHE));
        volumes = new Volumes(enclosures, arguments, news -> agent.send(new ToAgent.OfKeeper(news)));
        Supplier<Duration> thawedTime = fence::thawedTime;
        runsThread.execute(() -> {
            runs = new Runs(runner, enclosures, stranded, runsThread, thawedTime, output, agent::send);
            agent.send(new ToAgent.Alive(false));
        });
    }

    private void report(@Nullable LocalTick killAt, @Nullable Integer sendFilter) {
        agent.send(killAt == null ? new ToAgent.Frozen() : new ToAgent.Thawed(killAt.nanos(), sendFilter));
        boolean isFrozen = killAt == null;
        if (isFrozen != wasFrozen && !ending) {
            wasFrozen = isFrozen;
            withRuns(all -> all.setFrozen(isFrozen));
        }
        if (isFrozen && !ending) {
            withRuns(all -> {
                if (all.count() > 0) {
                    LOG.log(WARNING, "the guard froze " + all.count() + " apps: the lease was not renewed in time");
                }
            });
        }
    }

    private void setLapsed(boolean lapsed) {
        if (fence != null) {
            fence.setLapsed(lapsed);
        }
        withVolumes(all -> all.setLapsed(lapsed));
    }

    private void follow(ToGuard.Lease lease) {
        var until = new LocalTick(lease.untilNanos());
        boolean isNew = !lease.incarnation().equals(incarnation);
        incarnation = lease.incarnation();
        if (!incarnation.equals(preparedFor) && context.now().isBefore(until)) {
            preparedFor = incarnation;
            OwnSeal.prepare(context, box); // Before the first thaw, since the timer would not wait for it.
        }
        withVolumes(all -> all.leaseEnds(until));
        if (fence != null) {
            fence.leaseEnds(lease.incarnation(), until);
            if (isNew) {
                withRuns(Runs::incarnationBegan);
            }
        }
    }

    private void end(@Nullable String toSeal) {
        if (ending) {
            return;
        }
        ending = true;
        Runnable afterApps = toSeal == null ? () -> finished.complete(true) : () -> seal(toSeal);
        if (fence == null) {
            afterApps.run();
        } else {
            fence.setLapsed(true);
            withVolumes(kept -> kept.close(
                    () -> withRuns(all -> all.killAll(() -> context.scheduler().execute(afterApps)))));
        }
    }

    private void seal(String toSeal) {
        OwnSeal.seal(
                context, box, toSeal, "its agent died, and its guard stopped the apps", () -> finished.complete(true));
        context.after(SEAL_TIMEOUT, () -> {
            LOG.log(WARNING, "the agent died and its apps are gone, but the bucket did not take the seal");
            finished.complete(false);
        });
    }
}
