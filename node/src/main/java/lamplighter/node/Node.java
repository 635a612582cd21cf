package lamplighter.node;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.security.SecureRandom;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Events;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.ClusterBucket;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.protocol.state.move.Buckets;
import lamplighter.protocol.state.move.MovingBucket;
import lamplighter.s3.BucketAdmin;
import lamplighter.s3.HttpBucket;
import lamplighter.s3.StoreConfig;
import org.jspecify.annotations.Nullable;

/**
 * The real world behind a {@link Context}: a protocol thread, an S3 bucket, logs and metrics. A process may hold
 * several; each costs one daemon thread.
 */
public final class Node implements AutoCloseable {
    private final ProtocolThread thread = new ProtocolThread("protocol");
    private final PrometheusRegistry metrics = new PrometheusRegistry();
    private final String name;
    private final StoreConfig config;
    private final Clock wallClock;
    private final HttpBucket store;
    private final Context wholeBucket;
    private final Context context;
    private final Buckets buckets;
    private final MovingBucket cluster;
    private final List<Consumer<BucketMove>> moveListeners = new ArrayList<>();
    private @Nullable BucketMove lastMove;

    /** @param wallClock dates signatures; no decision depends on it */
    public Node(Role role, String name, StoreConfig config, Clock wallClock) {
        var opened = new ArrayList<HttpBucket>();
        Function<StoreConfig, HttpBucket> connect = to -> {
            var http = new HttpBucket(to, role.userAgent(name), wallClock, thread.loop(), thread);
            http.favour(Beat.key(name));
            opened.add(http);
            return http;
        };
        this.name = name;
        this.config = config;
        this.wallClock = wallClock;
        store = connect.apply(config);
        Bucket bucket = store;
        UnaryOperator<Bucket> meter = UnaryOperator.identity();
        Events events = (event, message) -> Logs.event(name, event, message);
        if (role.hasMetrics()) {
            var metered = new MeteredBucket(bucket, metrics);
            bucket = metered;
            meter = metered::also;
            events = new MeteredEvents(events, metrics);
            ProcessMetrics.register(metrics);
        }
        wholeBucket = new Context(thread, bucket, new SecureRandom(), events);
        wholeBucket
                .bucketHealth()
                .countWaitingCalls(
                        () -> opened.stream().mapToInt(HttpBucket::callsWaiting).sum());
        buckets = new OpenBuckets(config, connect.andThen(meter), thread);
        cluster = new MovingBucket(wholeBucket.on(new ClusterBucket(bucket)), buckets, this::moved);
        context = wholeBucket.on(new VolumeBuckets(cluster, buckets, this::address));
    }

    /** Where the cluster is, or is moving to. For the protocol thread. */
    public BucketAddress address() {
        return cluster.destination().orElse(config.bucket());
    }

    /** A node for a command's work on another bucket, with the same credentials. The caller closes it. */
    public Node another(BucketAddress address) {
        return new Node(Role.CLI, name, config.at(address, System.getenv()), wallClock);
    }

    public Buckets buckets() {
        return buckets;
    }

    /** The listener hears, on the protocol thread, of the last move to another bucket that this node has followed to its end, and of each later one. */
    public void onMove(Consumer<BucketMove> listener) {
        thread.execute(() -> {
            moveListeners.add(listener);
            Optional.ofNullable(lastMove).ifPresent(listener);
        });
    }

    private void moved(BucketMove move) {
        lastMove = move;
        moveListeners.forEach(listener -> listener.accept(move));
    }

    /** Follows a move that another node has found. */
    public void follow(BucketMove move) {
        thread.execute(() -> cluster.follow(move));
    }

    /** See {@link MovingBucket#refuseOldAddress}. */
    public void refuseOldAddress() {
        thread.execute(cluster::refuseOldAddress);
    }

    /** As {@link #context}, for work on the store itself, whatever cluster it holds and in whichever format. */
    public Context wholeBucket() {
        return wholeBucket;
    }

    public Context context() {
        return context;
    }

    public PrometheusRegistry metrics() {
        return metrics;
    }

    /** Starts work on the protocol thread; the future completes when the work calls back. */
    public <T> CompletableFuture<T> start(Consumer<Consumer<T>> work) {
        var result = new CompletableFuture<T>();
        thread.execute(() -> work.accept(result::complete));
        return result;
    }

    /** Reads something that only the protocol thread may touch. */
    public <T> CompletableFuture<T> ask(Supplier<T> question) {
        return start(reply -> reply.accept(question.get()));
    }

    public BucketAdmin bucketAdmin() {
        return store.admin();
    }

    @Override
    public void close() {
        thread.close();
    }
}
