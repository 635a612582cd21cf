package lamplighter.protocol.state.app;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.Optional;
import lamplighter.protocol.kernel.Context;
import org.jspecify.annotations.Nullable;

/**
 * Which volume an app has, and how far it is known to have come. This is stored before the app first runs with it, so a volume whose
 * head is missing or older is seen to be lost, and the app never starts empty.
 *
 * @param id begins with the app's id, and is never used again
 * @param bucket null for the cluster's own
 * @param mark of the first opening, or of the last save before the app's latest sleep
 */
public record AppVolume(
        String id,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String bucket,
        long mark) {
    /** How the keys of all volumes begin. They lie at the top of their bucket, even if the cluster has a root. */
    public static final String KEYS = "volumes/";

    /** How the keys of deletions' notes begin, which go on as the app's volumes' ids do. No volume's id has a dot. */
    public static final String DELETIONS = KEYS + ".deleted/";

    /** At least. No put that is on its way, and no box that has yet to hear of the deletion, takes as long. */
    public static final Duration DELETION_NOTED_FOR = Duration.ofHours(1);

    /** A mark that no head reaches. It is recorded for a volume that was written to after it had gone back, and so is lost for good. */
    public static final long FORKED = 1L << 52;

    /** How the id of every volume of that app begins. */
    public static String idPrefix(AppId app) {
        return app.text() + "-";
    }

    /** The reverse of {@link #idPrefix}. */
    public static Optional<AppId> appOf(String id) {
        return Optional.of(id.split("-", 2)[0]).filter(AppId::isValid).map(AppId::new);
    }

    public static String newId(AppId app, Context context) {
        return idPrefix(app) + context.uniqueId();
    }

    /** A mark never falls. */
    public AppVolume savedUpTo(long later) {
        return new AppVolume(id, bucket, Math.max(mark, later));
    }
}
