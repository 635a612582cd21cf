package lamplighter.operator.volumes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.volume.VolumeStore;

/**
 * Keeps a {@code volume-bucket} to one cluster. An app that is brought from one cluster to another keeps its id, and a deletion sweeps
 * every volume of that id. So in a shared bucket, the first cluster would delete what the second has confirmed.
 */
public final class VolumeBucketClaim {
    /** It holds the cluster's id. No volume's id has a dot. */
    private static final String KEY = AppVolume.KEYS + ".cluster";

    private VolumeBucketClaim() {}

    /** Completes with false if another cluster has it. A restored cluster has another id, and inherits the buckets of its backup. */
    public static CompletableFuture<Boolean> make(Session session, String bucket) {
        return session.roster().thenCompose(roster -> {
            byte[] cluster = requireNonNull(session.rosters().head()).cluster().getBytes(UTF_8);
            return Futures.write(VolumeStore.inBucket(session.context(), bucket), new Write(KEY, null, cluster))
                    .thenApply(outcome -> outcome instanceof ConditionalWrite.Landed
                            || roster.settings().volumeBuckets().contains(bucket));
        });
    }
}
