package lamplighter.box;

import static java.lang.System.Logger.Level.INFO;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.box.apps.App;
import lamplighter.box.apps.AppMetrics;
import lamplighter.box.apps.Entrance;
import lamplighter.box.apps.HostedApps;
import lamplighter.box.apps.TrafficThread;
import lamplighter.box.guard.GuardLink;
import lamplighter.node.HostPort;
import lamplighter.node.Node;
import lamplighter.node.Role;
import lamplighter.protocol.box.Box;
import lamplighter.protocol.cluster.Profile;
import lamplighter.protocol.membership.OwnSeal;
import lamplighter.transport.BoxPort;
import lamplighter.transport.http.Limits;
import lamplighter.transport.http.Relay;
import lamplighter.transport.tls.Identity;
import org.jspecify.annotations.Nullable;

/** One box, wired up: the protocol on its own thread, and edges, gate and apps on the traffic thread. */
final class Agent {
    private static final System.Logger LOG = System.getLogger(Agent.class.getName());

    /** Beyond the apps' own time, how long a drain may wait for the bucket and for heirs. */
    private static final Duration DRAIN_ALLOWANCE = Duration.ofSeconds(45);

    /** Edges close their idle connections when told to; this is for those that do not. */
    private static final Duration FAREWELL = Duration.ofMillis(500);

    private final BoxOptions options;
    private final TrafficThread traffic;
    private final Node node;
    private final HostedApps apps;
    private final Relay relay;
    private final Box box;
    private volatile boolean leaving;
    private volatile @Nullable String illness;

    /** Makes the kind of app that the box runs. */
    interface AppKind {
        App.Factory create(AppMetrics metrics) throws IOException;
    }

    /** Opens the ports. Nothing is written to the bucket until {@link #start}. */
    Agent(BoxOptions options, TrafficThread traffic, @Nullable GuardLink guard, AppKind kind) throws IOException {
        this.options = options;
        this.traffic = traffic;
        node = new Node(Role.BOX, options.name, options.bucket.config(), options.skew.clock());
        var metrics = new AppMetrics(node.metrics());
        apps = new HostedApps(kind.create(metrics), options.apps.patience(), traffic, guard, metrics);

        // The box must know its port, and the port its box. No edge can know the key before the box has started.
        var made = new CompletableFuture<Box>();
        var identity = Identity.generate();
        var entrance = new Entrance(() -> made.join().gate(), apps, traffic, metrics, options.maxRequests);
        relay = Relay.toApps(traffic.loop(), Limits.BOX, entrance);
        var port = new BoxPort(
                identity,
                relay,
                node.context().scheduler(),
                (key, verdict) -> made.join().edges().check(key, verdict),
                link -> made.join().accept(link));
        InetSocketAddress bound = port.listen(options.listen.resolve());
        Profile profile = options.profile(bound, identity.fingerprint());
        box = new Box(node.context(), profile, apps);
        made.complete(box);

        HostPort admin = new AdminRoutes(node, box, apps)
                .addTo(options.admin.server())
                .readiness(this::whyUnfit)
                .start();
        LOG.log(INFO, "box " + options.name + " listens for edges on " + profile.address() + ", admin on " + admin);
    }

    void start() {
        onProtocolThread(box::start);
        Map<String, String> environment = options.apps.environment(options.name);
        options.healthCommand()
                .map(program -> new HealthCheck(program, environment, options.healthInterval, traffic, this::judged))
                .ifPresent(HealthCheck::start);
    }

    private void judged(boolean healthy, String why) {
        illness = healthy ? null : why;
        onProtocolThread(() -> box.healthy(healthy, why));
    }

    private Optional<String> whyUnfit() {
        return leaving
                ? Optional.of("it is shutting down")
                : Optional.ofNullable(box.unfit()).or(() -> Optional.ofNullable(illness));
    }

    /** Hands every app over and leaves the fleet. Completes with false if the bucket did not allow that in time. */
    CompletableFuture<Boolean> drain() {
        leaving = true;
        Duration patience = options.apps.longestHandover().plus(DRAIN_ALLOWANCE);
        return node.<Boolean>start(done -> box.drain(() -> done.accept(true)))
                .completeOnTimeout(false, patience.toMillis(), MILLISECONDS)
                .thenCompose(left ->
                        relay.drain().thenApply(_ -> left).completeOnTimeout(left, FAREWELL.toMillis(), MILLISECONDS));
    }

    /** Stops serving for good. */
    void halt() {
        leaving = true;
        apps.halt();
    }

    /** Only once the apps are confirmed gone. */
    CompletableFuture<Boolean> seal(String incarnation, String cause) {
        return node.start(
                done -> OwnSeal.seal(node.context(), options.name, incarnation, cause, () -> done.accept(true)));
    }

    private void onProtocolThread(Runnable task) {
        node.context().scheduler().execute(task);
    }
}
