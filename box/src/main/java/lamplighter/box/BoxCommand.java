package lamplighter.box;

import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import lamplighter.box.apps.DemoApp;
import lamplighter.box.apps.GuardedLauncher;
import lamplighter.box.apps.StateApi;
import lamplighter.box.apps.TrafficThread;
import lamplighter.box.usage.UsageMeter;
import lamplighter.node.HeapKeeper;
import lamplighter.node.Signals;
import lamplighter.node.upgrade.Predecessor;
import lamplighter.node.upgrade.Succession;
import lamplighter.runner.guard.GuardLink;
import lamplighter.runner.guard.RunnerSettings;
import lamplighter.runner.linux.Secrets;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The agent's process. It joins the fleet only once its guard is up, and it does not outlive that guard. */
@Command(
        name = "box",
        description = "Serves apps on this machine, as one box of the fleet.",
        sortOptions = false,
        footer = {
            "",
            "SIGTERM hands the apps over to other boxes, and exits.",
            "SIGUSR2 upgrades it to the release that is now installed, and keeps its apps running.",
            "",
            "Example:",
            "  lamplighter box --bucket s3://fleet --name box-1 --pool east \\",
            "    --listen 10.0.0.5:7000 --admin 127.0.0.1:7001 \\",
            "    --data /var/lib/lamplighter --app-command /opt/bin/run-app"
        })
public final class BoxCommand implements Callable<Integer> {
    private static final System.Logger LOG = System.getLogger(BoxCommand.class.getName());
    private static final int SEAL_SECONDS = 10;

    @Spec
    private CommandSpec command;

    @Mixin
    private BoxOptions options;

    private @Nullable GuardedLauncher launcher;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Optional<RunnerSettings> runner = options.check();
        options.log.install(options.skew.clock());
        CompletableFuture<Void> stop = Signals.stopRequested();
        var succession = new Succession(command, options.bucket);
        Predecessor predecessor = succession.predecessor();
        HeapKeeper.start(Duration.ofSeconds(5), 0);
        CompletableFuture<Void> mayJoin = options.cloud.watch(predecessor != null, Signals::requestStop);

        var traffic = new TrafficThread(EventLoops.create("traffic", 1).next());
        var guard = new GuardLink(options.guardCommand(), runner.orElse(null), traffic);
        if (predecessor == null) {
            options.checkFreezer();
            guard.startGuard();
        } else {
            options.checkKernelForVolumes();
        }
        runner.ifPresent(_ -> Secrets.hide());
        Identity identity = predecessor == null
                ? Identity.generate()
                : Identity.decode(predecessor.offer(BoxUpgrade.Offer.class).key());
        var retired = new RetiredAgents(guard, traffic);
        Agent agent = options.open(identity, traffic, retired, appKind(runner, guard, traffic));
        var usage = new UsageMeter(options.usage(), agent.gate(), traffic, agent.node.metrics());
        agent.metrics.countUsageIn(usage);
        Runtime.getRuntime().addShutdownHook(new Thread(usage::flush));
        agent.serveOutput(guard.output());
        var upgrade = new BoxUpgrade(agent, usage, traffic, guard, launcher);
        var _ = guard.lost().thenRun(agent::halt);
        guard.whenOverrun(agent::reportOverrun);
        guard.whenStuckChanges(agent::setGuardStuck);
        agent.node.onMove(guard::follow);
        agent.node.onMove(succession::follow);

        if (predecessor != null) {
            upgrade.takeOver(predecessor, retired);
        }
        CompletableFuture<Void> ready = CompletableFuture.allOf(guard.ready(), mayJoin);
        CompletableFuture.anyOf(ready, guard.lost(), stop).join();
        if (!ready.isDone() && !guard.lost().isDone()) {
            return succession.exit(0); // It has joined no fleet, so it has nothing to hand over.
        }
        CompletableFuture<String> refused =
                guard.lost().isDone() || predecessor != null ? new CompletableFuture<>() : agent.start();
        if (!succession.serve(upgrade, CompletableFuture.anyOf(stop, refused, guard.lost()))) {
            return succession.exit(0);
        }

        boolean drained = leave(agent, guard, refused.isDone());
        if (guard.lost().isDone() && runner.isPresent()) {
            runner.get().kind().guardHasDied();
        }
        succession
                .drainRetired()
                .completeOnTimeout(null, agent.delivery().toMillis(), MILLISECONDS)
                .join();
        return succession.exit(drained ? 0 : 1);
    }

    /** Returns whether it handed every app over. */
    private static boolean leave(Agent agent, GuardLink guard, boolean refused) throws InterruptedException {
        var drained = CompletableFuture.completedFuture(false);
        if (!refused && !guard.lost().isDone()) {
            LOG.log(INFO, "asked to stop: handing every app over");
            drained = agent.drain();
            CompletableFuture.anyOf(drained, guard.lost()).join();
        }
        if (guard.lost().isDone()) {
            leaveUnguarded(agent, guard);
            return false;
        }
        if (refused || drained.join()) {
            guard.dismiss();
        } else {
            LOG.log(WARNING, "the handover did not finish; exiting, so the guard kills the apps and seals");
        }
        return drained.join();
    }

    private Agent.AppKind appKind(Optional<RunnerSettings> runner, GuardLink guard, TrafficThread traffic) {
        if (runner.isEmpty()) {
            return (metrics, _) -> DemoApp.on(options.name, traffic, metrics);
        }
        return (metrics, _) -> {
            var stateApi = new StateApi(options.apps.stateAddress, traffic.loop(), metrics);
            launcher = new GuardedLauncher(
                    guard,
                    runner.get(),
                    options.apps.ports,
                    stateApi,
                    options.apps.maxAwake,
                    options.machine()
                            .limitingRunsTo(runner.get().kind().usualLimits().memoryBytes())
                            .start(),
                    options.secrets.keys());
            return options.wakes.host(launcher, runner.get(), traffic, metrics, options.uploads());
        };
    }

    private static void leaveUnguarded(Agent agent, GuardLink guard) {
        String cause = guard.lost().join();
        LOG.log(ERROR, "the agent is stopping its apps and exiting, because " + cause);
        if (!guard.cleanedUp().join()) {
            LOG.log(WARNING, "the apps have been killed, but some are not gone; the box is left to its lease");
            return;
        }
        String incarnation = guard.incarnation();
        if (incarnation != null) {
            agent.seal(incarnation, cause)
                    .completeOnTimeout(false, SEAL_SECONDS, SECONDS)
                    .join();
        }
    }
}
