package lamplighter.box.embed;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lamplighter.apps.AppHost;
import lamplighter.apps.AppTimeouts;
import lamplighter.apps.Machine;
import lamplighter.apps.Preparer;
import lamplighter.apps.StartQueue;
import lamplighter.box.Agent;
import lamplighter.box.AgentSettings;
import lamplighter.box.apps.AppLog;
import lamplighter.box.apps.HttpRun;
import lamplighter.box.apps.TrafficThread;
import lamplighter.node.HostPort;
import lamplighter.node.Logs;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.secrets.SecretKeys;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.state.app.DefinitionKeys;
import lamplighter.runner.meter.LinuxMachine;
import lamplighter.s3.Dialect;
import lamplighter.s3.Location;
import lamplighter.s3.StoreConfig;
import lamplighter.transport.net.EventLoops;
import org.jspecify.annotations.Nullable;

/**
 * A box inside your own program. It joins the fleet, beats, takes its share of the apps, and hands the edges' requests
 * to your code, exactly as {@code lamplighter box} would. Every method may be called from any thread.
 *
 * {@snippet :
 * try (var box = EmbeddedBox.builder("s3://fleet", "box-1", "east")
 *         .listen("10.0.0.5:7000")
 *         .start(ownership -> exchange -> exchange.sendResponseHeaders(204, -1))) {
 *     awaitShutdown();
 * }
 * }
 *
 * <p>The box closes its apps before its lease ends, and halts the JVM if one will not close. A JVM that is paused can
 * do neither, so the kernel kills it if it has an app open as the lease ends.
 */
public final class EmbeddedBox implements AutoCloseable {
    private static final Duration EXIT_POLL = Duration.ofSeconds(1);

    /** For the other apps' handover, once one has called {@link System#exit}. A lease more still fits in 60 s. */
    private static final Duration EXIT_ALLOWANCE = Duration.ofSeconds(15);

    private final EventLoopGroup loops;
    private final LinuxMachine machine;
    private final InProcessLauncher launcher;
    private final LeaseWatch watch;
    private final Agent agent;
    private final @Nullable AdminServer admin;
    private boolean closed;

    /**
     * A live box of the fleet.
     *
     * @param incarnation tells this life of the box from earlier and later ones
     * @param state such as {@code serving} or {@code draining}
     */
    public record Member(String box, String incarnation, String pool, String state) {}

    private EmbeddedBox(
            EventLoopGroup loops,
            LinuxMachine machine,
            InProcessLauncher launcher,
            LeaseWatch watch,
            Agent agent,
            @Nullable AdminServer admin) {
        this.launcher = launcher;
        this.watch = watch;
        this.loops = loops;
        this.machine = machine;
        this.agent = agent;
        this.admin = admin;
    }

    /**
     * Credentials and region come from the usual AWS variables and files.
     *
     * @param bucket {@code s3://NAME[/PREFIX]} or {@code az://CONTAINER[/PREFIX]}, prepared with {@code lamplighter init}
     * @param name unique in the fleet, and the same after a restart
     */
    public static Builder builder(String bucket, String name, String pool) {
        return new Builder(Location.parse(bucket), name, pool);
    }

    /** This box's own view of the fleet; empty until it has read the roster. A box that was declared dead is absent. */
    public List<Member> members() {
        return agent.roster().members().stream()
                .map(m -> new Member(
                        m.box(), m.incarnation(), m.profile().pool(), m.state().text()))
                .toList();
    }

    /** Whether the box may serve at this instant. */
    public boolean leaseRunning() {
        return agent.gate().leaseRunning();
    }

    /** While it is unhealthy, the box asks for its apps to be moved. The reason appears in its log. */
    public void setHealthy(boolean healthy, String why) {
        agent.setHealthy(healthy, why);
    }

    /**
     * Hands every app over to other boxes and leaves the fleet. It gives up after about two and a half minutes, or 15 s
     * after an app has called {@link System#exit}. What is left then moves when the lease has run out.
     *
     * <p>The handover waits for an app's {@code open}, handlers and {@code close}, so called from one of them it only begins.
     */
    @Override
    public void close() {
        if (launcher.isCalledByARun()) {
            Thread.ofPlatform().daemon(false).name("close").start(this::handOver);
        } else {
            handOver();
        }
    }

    private synchronized void handOver() {
        if (!closed) {
            closed = true;
            CompletableFuture<Boolean> drained = agent.drain();
            while (!drained.isDone() && !launcher.hasExitingRun()) {
                await(drained, EXIT_POLL);
            }
            await(drained, EXIT_ALLOWANCE);
            release();
        }
    }

    private static void await(CompletableFuture<Boolean> drained, Duration limit) {
        drained.copy().completeOnTimeout(false, limit.toMillis(), MILLISECONDS).join();
    }

    private void release() {
        agent.close();
        watch.boxClosed();
        machine.close();
        if (admin != null) {
            admin.close();
        }
        var _ = loops.shutdownGracefully(0, 1, SECONDS);
        Logs.flush();
    }

    /** To close an app frees no memory that the kernel could see, so only the cores count. */
    private static Machine coresOf(Machine whole) {
        return new Machine() {
            @Override
            public double cores() {
                return whole.cores();
            }

            @Override
            public double idleCores() {
                return whole.idleCores();
            }
        };
    }

    /** The options of {@code lamplighter box} that apply, with the same defaults. Bad values throw {@link IllegalArgumentException}. */
    public static final class Builder {
        private final Location bucket;
        private final String name;
        private final String pool;
        private @Nullable URI endpoint;
        private Dialect dialect = Dialect.PLAIN;
        private HostPort listen = new HostPort("127.0.0.1", 0);
        private @Nullable HostPort advertise;
        private @Nullable AdminServer admin;
        private EmbeddedApp.@Nullable PrepareById prepare;
        private @Nullable LastResort lastResort;
        private final Map<String, String> labels = new TreeMap<>();
        private SecretKeys secretKeys = SecretKeys.NONE;
        private double weight = 1;
        private Duration idleTimeout = AppTimeouts.DEFAULT.idle();
        private Duration drainTimeout = AppTimeouts.DEFAULT.drain();

        private Builder(Location bucket, String name, String pool) {
            this.bucket = bucket;
            this.name = name;
            this.pool = pool;
        }

        /** The store's URL, unless it is AWS. */
        public Builder endpoint(String url) {
            endpoint = StoreConfig.parseEndpoint(url);
            return this;
        }

        /** What {@code --bare-etags}, {@code --virtual-host}, {@code --sse} and {@code --sse-kms-key-id} say. */
        public Builder dialect(Dialect value) {
            dialect = value;
            return this;
        }

        /** Where edges connect, as {@code HOST:PORT}. By default a free port on loopback. */
        public Builder listen(String address) {
            listen = HostPort.parse(address);
            return this;
        }

        /** That address as edges see it, if it differs. */
        public Builder advertise(String address) {
            advertise = HostPort.parse(address);
            return this;
        }

        /** Serves health checks, metrics and a box's admin API. Off loopback, all but the checks need the token. */
        public Builder admin(String address, @Nullable String token) {
            admin = new AdminServer(HostPort.parse(address).resolve(), token);
            return this;
        }

        /** This box's share of the apps, relative to the others. */
        public Builder weight(double share) {
            weight = share;
            return this;
        }

        /** What {@code --label} says: apps can require it. */
        public Builder label(String key, String value) {
            DefinitionKeys.check(Map.of(DefinitionKeys.LABEL + key, value));
            labels.put(key, value);
            return this;
        }

        /** What {@code --secret-key-file} says. Without it, an app that has secrets does not open. */
        public Builder secretKeyFile(Path file) {
            secretKeys = SecretKeys.read(file);
            return this;
        }

        /** An app without requests for this long is closed, unless its definition says otherwise. */
        public Builder idleTimeout(Duration timeout) {
            idleTimeout = timeout;
            return this;
        }

        /** How long requests may take to finish when their app moves. */
        public Builder drainTimeout(Duration timeout) {
            drainTimeout = timeout;
            return this;
        }

        /** Is called for each awake app that this box expects to inherit, while the app's owner is dying or draining. */
        public Builder prepare(EmbeddedApp.Prepare step) {
            return prepareById((app, _) -> step.prepare(app));
        }

        /** The same, for a cache that goes by the app's id. */
        public Builder prepareById(EmbeddedApp.PrepareById step) {
            prepare = step;
            return this;
        }

        /**
         * Replaces the halt of the JVM, for when the lease ends and some apps have not closed. The action gets their names,
         * on a thread of its own. A JVM that is paused past its lease is then not killed either, and closes its apps when it wakes.
         * That spares the rest of your program, but those apps then run beside their next owners: use it only if every
         * effect of theirs is fenced. See journal/library-lease.md.
         */
        public Builder whenAppsDoNotClose(Consumer<List<String>> action) {
            lastResort = LastResort.of(requireNonNull(action));
            return this;
        }

        /**
         * Opens the ports and returns. The box joins in the background, and keeps trying while the bucket is away.
         *
         * @throws IOException if a port cannot be opened
         */
        public EmbeddedBox start(EmbeddedApp.Factory apps) throws IOException {
            var timeouts =
                    new AppTimeouts(AppTimeouts.DEFAULT.start(), idleTimeout, drainTimeout, AppTimeouts.DEFAULT.stop());
            StoreConfig store = StoreConfig.of(bucket, endpoint, dialect, System.getenv());
            var machine = new LinuxMachine(null, null);
            var allLabels = new TreeMap<>(labels);
            allLabels.putAll(secretKeys.labels());
            var settings = new AgentSettings(
                    name,
                    pool,
                    weight,
                    allLabels,
                    machine.capacity(),
                    listen,
                    advertise,
                    store,
                    Clock.systemUTC(),
                    timeouts,
                    AgentSettings.DEFAULT_MAX_REQUESTS);
            LastResort resort = requireNonNullElseGet(lastResort, LastResort.Halt::new);
            Logs.installForLibrary();
            EventLoopGroup loops = EventLoops.create("traffic", 1);
            var traffic = new TrafficThread(loops.next());
            var gateOfAgent = new CompletableFuture<Gate>();
            var launcher = new InProcessLauncher(apps, gateOfAgent::join, traffic, timeouts.stop(), secretKeys);
            var watch = new LeaseWatch(launcher, traffic, resort);
            var agent = new Agent(
                    settings,
                    traffic,
                    watch,
                    (metrics, _) -> new AppHost(
                            HttpRun.startedBy(launcher, traffic, null),
                            new StartQueue(coresOf(machine), traffic),
                            prepare == null
                                    ? null
                                    : new Preparer(
                                            InProcessLauncher.preparing(prepare, timeouts.start(), traffic),
                                            (_, _, _, _, ended) -> traffic.execute(
                                                    () -> ended.accept(Optional.empty())), // It has no images.
                                            Preparer.DEFAULT_LEAD,
                                            traffic,
                                            new AppLog(metrics)),
                            timeouts.start(),
                            AppHost.DEFAULT_HANG_TIMEOUT,
                            traffic,
                            new AppLog(metrics)));
            gateOfAgent.complete(agent.gate());
            var box = new EmbeddedBox(loops, machine.start(), launcher, watch, agent, admin);
            try {
                if (admin != null) {
                    agent.serveAdmin(admin);
                }
            } catch (IOException e) {
                box.release();
                throw e;
            }
            watch.start();
            var _ = agent.start();
            return box;
        }
    }
}
