package lamplighter.box;

import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.INFO;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import lamplighter.apps.AppGuard;
import lamplighter.apps.AppHost;
import lamplighter.apps.HostedApps;
import lamplighter.box.apps.AppMetrics;
import lamplighter.box.apps.RequestGate;
import lamplighter.box.apps.TrafficThread;
import lamplighter.node.HostPort;
import lamplighter.node.Node;
import lamplighter.node.Role;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.doctor.StoreCheck;
import lamplighter.protocol.agent.Box;
import lamplighter.protocol.agent.FailoverWarmUp;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.Memory;
import lamplighter.protocol.agent.Surroundings;
import lamplighter.protocol.agent.lease.Logbook;
import lamplighter.protocol.agent.lease.OwnSeal;
import lamplighter.protocol.agent.slots.PageCache;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.move.TargetCheck;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.runner.guard.OutputLink;
import lamplighter.transport.BoxPort;
import lamplighter.transport.call.CallServices;
import lamplighter.transport.http.Limits;
import lamplighter.transport.http.Relay;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tls.KeySigner;
import org.jspecify.annotations.Nullable;

/** One box, wired up: the protocol on its own thread, and edges, gate and apps on the traffic thread. */
public final class Agent implements AutoCloseable {
    private static final String STUCK_GUARD = "its guard can neither start nor stop apps";
    private static final System.Logger LOG = System.getLogger(Agent.class.getName());

    /** The least that a box waits for edges to close their connections when told to. */
    private static final Duration FAREWELL = Duration.ofMillis(500);

    /** A retired agent's admin connections get this long for one more answer, which would soon be out of date. */
    private static final Duration LAST_ANSWERS = Duration.ofSeconds(2);

    final Node node;
    final Identity identity;
    final HostedApps apps;
    final AppMetrics metrics;
    final Box box;
    final CallServices calls;

    /** Completes when it may act for the box, which after an upgrade is once the last agent has retired. */
    final CompletableFuture<Void> acting = new CompletableFuture<>();

    final CompletableFuture<Void> retired = new CompletableFuture<>();

    private final AgentSettings settings;

    private final Context side;

    private final Relay relay;

    private final CompletableFuture<String> refused = new CompletableFuture<>();
    private final CompletableFuture<Void> portClosed = new CompletableFuture<>();
    private @Nullable AdminServer admin;
    private volatile @Nullable OutputService output;
    private volatile boolean leaving;
    private volatile @Nullable String illness;
    private volatile boolean guardIsStuck;

    /** Makes the kind of app that the box runs. */
    public interface AppKind {
        AppHost create(AppMetrics metrics, Supplier<Gate> gate) throws IOException;
    }

    /** A box with no data folder, which remembers nothing of the bucket over a restart. */
    public Agent(AgentSettings settings, TrafficThread traffic, AppGuard guard, AppKind kind) throws IOException {
        this(settings, Identity.generate(), traffic, guard, kind, Memory.NONE, Logbook.NONE, PageCache.NONE);
    }

    /** Opens the port for edges. Nothing is written to the bucket until {@link #start}. */
    Agent(
            AgentSettings settings,
            Identity identity,
            TrafficThread traffic,
            AppGuard guard,
            AppKind kind,
            Memory memory,
            Logbook logbook,
            PageCache pages)
            throws IOException {
        this.settings = settings;
        node = new Node(Role.BOX, settings.name(), settings.bucket(), settings.wallClock());
        metrics = new AppMetrics(node.metrics());

        // The box must know its port and its apps, and they their box. None of them acts before the box has started.
        var made = new CompletableFuture<Box>();
        Supplier<Gate> gate = () -> made.join().gate();
        AppHost host = kind.create(metrics, gate);
        apps = new HostedApps(host, settings.timeouts(), guard);
        relay = Relay.toApps(
                traffic.loop(),
                Limits.BOX,
                new RequestGate(
                        gate,
                        apps,
                        metrics,
                        settings.maxRequests(),
                        settings.timeouts().drain()));
        this.identity = identity;
        var port = new BoxPort(
                identity,
                relay,
                node.context().scheduler(),
                (key, verdict) -> made.join().edges().check(key, verdict),
                link -> overheard(link, made.join().accept(link)));
        calls = port.calls();
        Profile profile = settings.profile(settings.open(port), identity.fingerprint());
        side = SideContext.beside(node.context());
        box = new Box(
                node.context(),
                profile,
                new Surroundings(apps, memory, logbook, pages, new CatalogMover(side), new KeySigner(identity)));
        made.complete(box);
        var _ = acting.thenRunAsync(
                () -> TargetCheck.startOnBox(node.context(), node.buckets(), settings.name(), box::roster),
                node.context().scheduler());
        side.scheduler().execute(() -> FailoverWarmUp.run(profile, new KeySigner(identity)));

        var _ = box.refused().thenAccept(this::refuse);
        if (profile.dialsOut()) {
            var dialOut = new DialOut(node.context(), box, port, identity);
            var _ = acting.thenRun(dialOut::start);
            var _ = portClosed.thenRun(dialOut::stop);
            LOG.log(INFO, "box " + settings.name() + " dials out to the edges");
        } else {
            LOG.log(INFO, "box " + settings.name() + " listens for edges on " + profile.address());
        }
    }

    /** Before it starts, or takes over. */
    void serveOutput(OutputLink kept) {
        output = new OutputService(kept, calls, node.context().scheduler());
    }

    private LinkListener<ToBox> overheard(Link<ToEdge> link, LinkListener<ToBox> session) {
        OutputService service = output;
        return service == null ? session : service.follow(link, session);
    }

    public void serveAdmin(AdminServer server) throws IOException {
        admin = server;
        HostPort address = new AdminRoutes(node, side, box, apps)
                .addTo(server)
                .readiness(this::whyUnfit)
                .start();
        LOG.log(INFO, "box " + settings.name() + " has its admin port on " + address);
    }

    /** Joins the fleet, if the store passes its {@link StoreCheck}. The future completes only if it does not, with why. */
    public CompletableFuture<String> start() {
        acting.complete(null);
        var _ = objectionToStore()
                .thenAcceptAsync(
                        objection -> {
                            if (objection.isPresent()) {
                                refuse(objection.get());
                            } else if (!leaving) {
                                box.start();
                            }
                        },
                        node.context().scheduler());
        return refused;
    }

    private void refuse(String why) {
        LOG.log(ERROR, "box " + settings.name() + " will not join: " + why);
        refused.complete(why);
    }

    CompletableFuture<Optional<String>> objectionToStore() {
        return StoreCheck.ofBox(node.wholeBucket(), node.bucketAdmin()::isMinio);
    }

    public Roster roster() {
        return box.roster();
    }

    public Gate gate() {
        return box.gate();
    }

    /** An unhealthy box asks for its apps to be moved. */
    public void setHealthy(boolean healthy, String why) {
        illness = healthy ? null : why;
        reportHealth();
    }

    /** No program can tell a pause of the kernel, which lets the apps run on, from one of the box's processes, which does not. */
    void reportOverrun(Duration late) {
        Context context = node.context();
        context.scheduler()
                .execute(() -> context.report(
                        Event.LEASE_OVERRUN,
                        "the lease ended with the apps unfrozen, and the box noticed %s late. If the machine itself was paused, they ran for an instant beside their successors"
                                .formatted(Spans.text(late))));
    }

    void setGuardStuck(boolean isStuck) {
        guardIsStuck = isStuck;
        reportHealth();
    }

    /** What its predecessor complained of. A guard that is still stuck says so again. */
    void inheritComplaint(String why) {
        if (!why.equals(STUCK_GUARD)) {
            setHealthy(false, why);
        }
    }

    boolean isHealthy() {
        return illness == null;
    }

    private void reportHealth() {
        node.context().scheduler().execute(() -> {
            Optional<String> complaint = complaint();
            box.healthy(complaint.isEmpty(), complaint.orElse(""));
        });
    }

    private Optional<String> complaint() {
        return Optional.ofNullable(illness == null && guardIsStuck ? STUCK_GUARD : illness);
    }

    private Optional<String> whyUnfit() {
        return leaving
                ? Optional.of("it is shutting down")
                : Optional.ofNullable(refused.getNow(box.unfit())).or(this::complaint);
    }

    /** Hands every app over and leaves the fleet. Completes with false if that did not finish, or lost writes to a volume. */
    public CompletableFuture<Boolean> drain() {
        leaving = true;
        List<VolumeUse.Loss> lostBefore = lostWrites();
        apps.stopDeadline().begin();
        var left = node.<Boolean>start(done -> box.drain(() -> done.accept(box.drainFinished())));
        giveUpAtTheDeadline(left);
        return left.thenCompose(finished -> {
            if (!finished && apps.useVolumes()) {
                apps.halt(); // So that the log names each app whose writes are given up.
            }
            return drainConnections().thenApply(_ -> finished && lostBefore.containsAll(lostWrites()));
        });
    }

    private List<VolumeUse.Loss> lostWrites() {
        VolumeUse volumes = apps.usage().volumes();
        return volumes == null ? List.of() : volumes.lost();
    }

    private void giveUpAtTheDeadline(CompletableFuture<Boolean> left) {
        long millis = apps.stopDeadline().timeLeft().toMillis();
        if (millis > 0) {
            CompletableFuture.delayedExecutor(millis, MILLISECONDS).execute(() -> giveUpAtTheDeadline(left));
        } else {
            left.complete(false);
        }
    }

    CompletableFuture<Void> drainConnections() {
        portClosed.complete(null);
        return relay.drain().completeOnTimeout(null, delivery().toMillis(), MILLISECONDS);
    }

    /** An edge reads a box's farewell only after the reply before it, which may still be on its way to a slow client. */
    Duration delivery() {
        return Spans.max(FAREWELL, settings.timeouts().drain());
    }

    /** Another agent has its ports. */
    void retire() {
        retired.complete(null);
        portClosed.complete(null);
        relay.retire();
        if (admin != null) {
            admin.retire();
            CompletableFuture.delayedExecutor(LAST_ANSWERS.toMillis(), MILLISECONDS)
                    .execute(admin::close);
        }
    }

    boolean hasConnections() {
        return relay.isInUse() || (admin != null && admin.hasConnections());
    }

    /** Stops serving for good. */
    void halt() {
        leaving = true;
        apps.halt();
        node.context().scheduler().execute(box::halt);
    }

    /** Only once the apps are confirmed gone. */
    CompletableFuture<Boolean> seal(String incarnation, String cause) {
        return node.start(done -> {
            box.halt(); // The gate shuts before anyone may replace the box (rule 7).
            OwnSeal.seal(node.context(), settings.name(), incarnation, cause, () -> done.accept(true));
        });
    }

    /** Without a drain first, the fleet sees a silent death. */
    @Override
    public void close() {
        halt();
        portClosed.complete(null);
        relay.close();
        node.close();
    }
}
