package lamplighter.protocol.cluster;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** The object that says that a bucket is ours, and in which format. It never changes. */
public record Cluster(int format, String id) {
    public static final String KEY = "cluster";
    public static final int FORMAT = 1;

    public Cluster {
        requireNonNull(id);
    }

    /** Why this release must not touch the bucket, or null if it may. */
    public @Nullable String objection() {
        return format == FORMAT
                ? null
                : "the bucket has format %d, and this release reads format %d: upgrade Lamplighter"
                        .formatted(format, FORMAT);
    }
}
