package lamplighter.edge;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import lamplighter.edge.admin.EdgeApi;
import lamplighter.edge.admin.ExecCall;
import lamplighter.edge.admin.LogCalls;
import lamplighter.edge.logs.FormerBoxes;
import lamplighter.edge.proxy.AccessLog;
import lamplighter.edge.proxy.ErrorsAsJson;
import lamplighter.edge.proxy.Proxy;
import lamplighter.node.BootClock;
import lamplighter.node.HostPort;
import lamplighter.node.Meters;
import lamplighter.node.Node;
import lamplighter.node.admin.AdminServer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.routing.ControlPlane;
import lamplighter.protocol.routing.EdgeDisk;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.protocol.state.move.TargetCheck;
import lamplighter.protocol.state.roster.Member;
import lamplighter.transport.call.BoxCalls;
import lamplighter.transport.http.Relay;
import lamplighter.transport.link.TlsLinks;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tunnel.EdgePort;
import org.jspecify.annotations.Nullable;

/**
 * A running edge: the control plane on the protocol thread, its links on threads of their own so that traffic delays no box's
 * word, the proxy on the rest, and the admin API.
 */
final class Edge implements AutoCloseable {
    private static final int LINK_THREADS = 2;
    private static final Duration DRAIN_POLL = Duration.ofMillis(20);

    final ControlPlane control;
    final EdgePort dialer;

    private final Node node;
    private final AdminServer admin;
    private final EventLoopGroup linkLoops = EventLoops.create("link", LINK_THREADS);
    private final EventLoopGroup proxyLoops;

    private final @Nullable AccessLog accessLog;
    private final Relay relay;
    private final CatalogChanges changes;
    private final EdgeApi api;
    private volatile boolean draining;

    /** @param writer where the API's changes to the catalog run */
    Edge(
            String name,
            String pool,
            Identity identity,
            EdgeDisk disk,
            Node node,
            Node writer,
            ProxyOptions options,
            @Nullable String boxAddress,
            AdminServer admin) {
        FailureClasses.initialise();
        this.node = node;
        this.admin = admin;
        var profile = new EdgeProfile(
                name,
                pool,
                identity.fingerprint(),
                Format.NEWEST,
                !(disk instanceof EdgeDisk.None),
                boxAddress,
                admin.advertised());
        dialer = new EdgePort(identity, new ForBoxPort());
        Context context = node.context();
        var former = new FormerBoxes();
        control = new ControlPlane(
                context,
                profile,
                former.overhear(new TlsLinks(linkLoops, context.scheduler(), identity, dialer), this::isInRoster),
                new Upstreams(),
                disk);
        context.scheduler().execute(control::preload);
        context.scheduler().execute(() -> TargetCheck.startOnEdge(context, node.buckets(), name, control::roster));
        var view = new FleetView(control);
        proxyLoops = EventLoops.create("proxy", options.threads());
        accessLog = options.accessLog(name, this::appOf, node.metrics());
        var proxy = new Proxy(control.router(), options.trusted(), options.heldRequests(), node.metrics(), accessLog);
        relay = Relay.toBoxes(proxyLoops, options.limits(), identity, dialer, proxy);
        changes = new CatalogChanges(
                writer, control.catalog(), slot -> context.scheduler().execute(() -> control.tellOwner(slot)));
        admin.metrics(node.metrics()).readiness(() -> Optional.ofNullable(draining ? "draining" : view.trouble()));
        var logs = new LogCalls(view, new BoxOutputs(control, new BoxCalls(dialer, identity)), former);
        api = new EdgeApi(admin, node.metrics(), profile, view, changes, logs);
        ExecCall.addTo(
                admin,
                (connection, call) ->
                        relay.adopt(connection, call.head(), proxy.forExec(call.app(), call.id()), new ErrorsAsJson()));
        var meters = new Meters(node.metrics(), "lamplighter_edge_");
        meters.gauge("ready", "1 while this edge is fit for traffic.", () -> control.isReady() ? 1 : 0);
        meters.gauge("unreachable_boxes", "Boxes that this edge's requests cannot reach.", control::unreachableBoxes);
        meters.gauge(
                "slow_boxes",
                "Boxes that are far slower than the others of their pools.",
                () -> (double) control.roster().members().stream()
                        .filter(box -> box.state() == BoxState.SLOW)
                        .count());
        PoolMetrics.register(node.metrics(), control::pools);
        meters.gauge("connections", "Open client connections.", relay::connections);
        meters.gauge("box_connections", "Connections for requests to boxes, busy or idle.", relay::upstreamConnections);
    }

    private boolean isInRoster(String box) {
        return control.roster().named(box) != null;
    }

    private @Nullable AppRef appOf(String hostname) {
        Mapping mapping = control.catalog().lookup(hostname);
        return mapping == null ? null : mapping.app().ref();
    }

    /** Listens before it publishes its key, so that a second start on a taken port leaves the first undisturbed. */
    InetSocketAddress start(InetSocketAddress address, @Nullable HostPort forBoxes) throws IOException {
        InetSocketAddress bound = relay.listen(address);
        if (forBoxes != null) {
            dialer.listen(forBoxes.resolve());
        }
        node.context().scheduler().execute(control::start);
        changes.startUpkeep();
        return bound;
    }

    /** Takes no more visitors, and waits for their requests and the API's changes. False if some were left after the timeout. */
    boolean drain(Duration timeout) {
        draining = true;
        LocalTick deadline = BootClock.now().plus(timeout);
        boolean drained = relay.drain()
                .thenApply(_ -> true)
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        flushAccessLog();
        while (admin.hasChanges() && BootClock.now().isBefore(deadline)) {
            Uninterruptibles.sleepUninterruptibly(DRAIN_POLL);
        }
        return drained && !admin.hasChanges();
    }

    private void flushAccessLog() {
        if (accessLog != null) {
            accessLog.flush();
        }
    }

    /** Another process has its ports. */
    void retire() {
        relay.retire();
        admin.retire();
    }

    boolean hasConnections() {
        return relay.isInUse() || admin.hasConnections();
    }

    private final class ForBoxPort implements EdgePort.Host {
        @Override
        public boolean isPublished() {
            return control.isPublished();
        }

        @Override
        public boolean isMember(String key) {
            return membersWith(key).findAny().isPresent();
        }

        @Override
        public void connected(String key, boolean lastSeemsOpen) {
            membersWith(key).map(Proxy::upstream).forEach(relay::closeIdle);
            if (lastSeemsOpen) {
                membersWith(key).forEach(control::replaceLink);
            }
        }

        @Override
        public long edgeAddresses() {
            return control.edgeAddresses();
        }

        private Stream<Member> membersWith(String key) {
            return control.roster().members().stream()
                    .filter(box -> box.profile().key().equals(key));
        }
    }

    private final class Upstreams implements ControlPlane.Upstreams {
        @Override
        public void recall(Member box) {
            relay.recall(Proxy.upstream(box));
        }

        @Override
        public void closeIdle(Member box) {
            relay.closeIdle(Proxy.upstream(box));
        }

        @Override
        public void abandon(Member box) {
            relay.abandon(Proxy.upstream(box));
        }
    }

    @Override
    public void close() {
        api.close();
        relay.close();
        flushAccessLog();
        dialer.close();
        node.close(); // Before the threads that its tasks use.
        var _ = linkLoops.shutdownGracefully();
        var _ = proxyLoops.shutdownGracefully();
    }
}
