package lamplighter.node;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import org.jspecify.annotations.Nullable;

/** Counts and times every call to the bucket. */
final class MeteredBucket implements Bucket {
    private final Bucket bucket;
    private final Counter requests;
    private final Histogram latency;

    MeteredBucket(Bucket bucket, PrometheusRegistry registry) {
        this.bucket = bucket;
        var meters = new Meters(registry, "lamplighter_bucket_");
        requests = meters.counter("requests", "Calls to the bucket, by kind and outcome.", "kind", "outcome");
        latency = meters.seconds(
                "request",
                "How long calls to the bucket took, failed ones included.",
                new double[] {0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5},
                "kind");
        // Starting at zero, so that an alert sees the first failure.
        for (String kind : List.of("get", "put", "list", "delete")) {
            for (Failure.Kind failure : Failure.Kind.values()) {
                requests.initLabelValues(kind, name(failure));
            }
        }
    }

    private MeteredBucket(Bucket bucket, MeteredBucket meters) {
        this.bucket = bucket;
        requests = meters.requests;
        latency = meters.latency;
    }

    /** Counts the calls to another bucket with these. */
    Bucket also(Bucket other) {
        return new MeteredBucket(other, this);
    }

    @Override
    public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
        bucket.get(key, known, metered("get", reply));
    }

    @Override
    public void put(Write write, Consumer<PutResult> reply) {
        bucket.put(write, metered("put", reply));
    }

    @Override
    public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
        bucket.list(prefix, continuation, metered("list", reply));
    }

    @Override
    public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
        bucket.delete(key, version, metered("delete", reply));
    }

    private <R> Consumer<R> metered(String kind, Consumer<R> reply) {
        long sentNanos = System.nanoTime();
        return result -> {
            latency.labelValues(kind).observe((System.nanoTime() - sentNanos) / 1e9);
            requests.labelValues(kind, outcome(result)).inc();
            reply.accept(result);
        };
    }

    private static String name(Failure.Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }

    private static String outcome(Object result) {
        return switch (result) {
            case Failure failure -> name(failure.kind());
            case PutResult.Refused _ -> "refused";
            case GetResult.Unchanged _ -> "unchanged";
            case GetResult.Missing _ -> "missing";
            default -> "ok";
        };
    }
}
