package lamplighter.keeper.bucket;

import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.Scheduler;
import org.jspecify.annotations.Nullable;

/** Where volumes are stored. Any thread may call. */
public interface Buckets {
    /**
     * For one volume, whose replies come on that scheduler.
     *
     * @param bucket its URL, or null for the cluster's own
     * @param throttled run on that scheduler when a request is refused for want of capacity
     * @throws IllegalArgumentException if the URL is bad
     */
    Context context(@Nullable String bucket, Scheduler scheduler, Runnable throttled);

    /** The cluster's own bucket from now on. */
    default void moveTo(String bucket, @Nullable String endpoint) {}
}
