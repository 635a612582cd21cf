package lamplighter.edge;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import lamplighter.edge.data.EdgeData;
import lamplighter.node.BucketOptions;
import lamplighter.node.ClockSkewOption;
import lamplighter.node.Durations;
import lamplighter.node.HostPort;
import lamplighter.node.LogOptions;
import lamplighter.node.Node;
import lamplighter.node.Parsing;
import lamplighter.node.Role;
import lamplighter.node.Signals;
import lamplighter.node.admin.AdminOptions;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.doctor.StoreCheck;
import lamplighter.node.upgrade.Predecessor;
import lamplighter.node.upgrade.Succession;
import lamplighter.protocol.kernel.Quantities;
import lamplighter.protocol.routing.EdgeDisk;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.s3.StoreConfig;
import lamplighter.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lamplighter edge}. */
@Command(
        name = "edge",
        description = "Runs an edge, which sends each request to the one box that serves its hostname.",
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = {
            "%nSIGUSR2 upgrades it to the release that is now installed, and keeps its connections.",
            "%nExample:",
            "  lamplighter edge --bucket s3://fleet --name edge-1 --pool dc --listen 0.0.0.0:8080 --admin :9080"
        })
public final class EdgeCommand implements Callable<Integer> {
    private static final Duration STORE_PATIENCE = Duration.ofSeconds(10);

    @Option(
            names = "--name",
            required = true,
            paramLabel = "NAME",
            converter = EdgeName.class,
            description = "Unique among the running edges.")
    private String name;

    @Option(
            names = "--pool",
            required = true,
            paramLabel = "POOL",
            converter = PoolName.class,
            description = "The site that it runs in.")
    private String pool;

    @Option(
            names = "--listen",
            required = true,
            paramLabel = "H:P",
            converter = HostPort.Converter.class,
            description = "Where clients connect, in plain HTTP.")
    private HostPort listen;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Where it keeps its key, routes and withdrawals, so that it can restart without the bucket.")
    private @Nullable Path data;

    @Spec
    private CommandSpec command;

    @Mixin
    private BoxPortOptions boxPort;

    @Mixin
    private AdminOptions adminOptions;

    @Mixin
    private BucketOptions bucket;

    @Mixin
    private ProxyOptions proxy;

    @Option(
            names = "--drain-timeout",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description = "How long requests may go on after SIGTERM (default: 30s).")
    private Duration drainTimeout = Duration.ofSeconds(30);

    @Mixin
    private LogOptions logs;

    @Mixin
    private ClockSkewOption skew;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String boxAddress = boxPort.address();
        logs.install(skew.clock());
        BucketAddress given = bucket.config().bucket();
        var succession = new Succession(command, bucket);
        Predecessor predecessor = succession.predecessor();
        var identity = predecessor == null
                ? CompletableFuture.supplyAsync(Identity::generate)
                : CompletableFuture.completedFuture(Identity.decode(
                        predecessor.offer(EdgeUpgrade.Offer.class).key()));
        var log = System.getLogger(EdgeCommand.class.getName());
        var stop = Signals.stopRequested();
        StoreConfig config = bucket.config();
        try (AdminServer admin = adminOptions.server();
                var _ = new HeapTrimmer();
                var node = new Node(Role.EDGE, name, config, skew.clock());
                var writer = new Node(Role.CLI, name, config, skew.clock());
                EdgeData kept = data == null ? null : EdgeData.in(data, name, config.bucket(), node.context());
                var edge = new Edge(
                        name,
                        pool,
                        kept == null ? identity.join() : kept.identity(),
                        kept == null ? new EdgeDisk.None(node.context().uniqueId()) : kept,
                        node,
                        writer,
                        proxy,
                        boxAddress,
                        admin)) {
            if (predecessor != null) {
                Optional.ofNullable(predecessor.offer(EdgeUpgrade.Offer.class).socket())
                        .ifPresent(edge.dialer::succeed);
            }
            HostPort adminAddress = admin.start();
            node.onMove(writer::follow);
            node.onMove(succession::follow);
            if (kept != null) {
                kept.alsoAt(given); // An upgrade after a move begins elsewhere, and a restart begins here.
                node.onMove(move ->
                        kept.alsoAt(config.at(move.to(), System.getenv()).bucket()));
            }
            var address = new HostPort(
                    listen.host(), edge.start(listen.resolve(), boxPort.listen).getPort());
            log.log(
                    Level.INFO,
                    "edge %s listens on %s for up to %d connections; its status page is http://%s/"
                            .formatted(name, address, proxy.limits().connections(), adminAddress));
            var unfit = edge.control.refused().copy();
            var checked = StoreCheck.ofEdge(writer.wholeBucket(), writer.bucketAdmin()::isMinio)
                    .thenAccept(objection -> objection.ifPresent(unfit::complete));
            var upgrade = new EdgeUpgrade(edge, identity.join(), kept, () -> {
                if (!edge.drain(drainTimeout)) {
                    log.log(Level.WARNING, "closing the connections left after " + Quantities.format(drainTimeout));
                }
            });
            if (predecessor != null) {
                // An edge can also be upgraded while the bucket is away.
                checked.copy()
                        .completeOnTimeout(null, STORE_PATIENCE.toMillis(), MILLISECONDS)
                        .join();
                if (unfit.isDone()) {
                    throw new IllegalStateException(unfit.join());
                }
                upgrade.takeOver(predecessor);
            }
            if (succession.serve(upgrade, CompletableFuture.anyOf(stop, unfit))) {
                if (unfit.isDone()) {
                    throw new IllegalStateException(unfit.join());
                }
                log.log(Level.INFO, "draining");
                var retired = succession.drainRetired().completeOnTimeout(null, drainTimeout.toMillis(), MILLISECONDS);
                upgrade.drainConnections();
                retired.join();
            }
        }
        return succession.exit(0);
    }

    static final class EdgeName extends Parsing<String> {
        EdgeName() {
            super(text -> Profile.checkName("edge", text));
        }
    }

    static final class PoolName extends Parsing<String> {
        PoolName() {
            super(text -> Profile.checkName("pool", text));
        }
    }
}
