package lamplighter.protocol.state.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/**
 * The object that says that a bucket is ours, and in which format. Every node and command reads it as it starts.
 *
 * @param upgrading whether the bucket still holds an older format, whose releases can no longer start
 * @param root for a converted or moved cluster, the prefix under which it lies, with an object like this of its own
 * @param arriving whether it is still on its way here from another bucket
 * @param arrival present once it has come
 * @param raisedFrom the stamp that this object had before its format was raised
 * @param rehearsal as in {@link Settings}, for a recovery that has lost those
 */
public record Cluster(
        int format,
        String id,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean upgrading,

        @Nullable String root,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean arriving,

        @Nullable Arrival arrival,
        @Nullable StoreTime raisedFrom,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean rehearsal) {
    /**
     * A bucket is told from a copy by the stamp on the object under the root. A move is no copy, so while that object has the
     * stamp that the move gave it, it is shown with the one that it had before.
     */
    public record Arrival(StoreTime stamp, StoreTime formerStamp) {}

    public static final String KEY = "cluster";

    /** Every root begins with this. */
    public static final String CONVERTED = "format-3/";

    /** A second copy of an object that names a root. */
    public static final String COPY_KEY = CONVERTED + KEY;

    public Cluster(int format, String id) {
        this(format, id, false, null);
    }

    public Cluster(int format, String id, boolean upgrading, @Nullable String root) {
        this(format, id, upgrading, root, false, null);
    }

    public Cluster(
            int format,
            String id,
            boolean upgrading,
            @Nullable String root,
            boolean arriving,
            @Nullable Arrival arrival) {
        this(format, id, upgrading, root, arriving, arrival, null, false);
    }

    /** @param stamp the one by which the roster knows this object */
    public Cluster raised(int newer, StoreTime stamp) {
        return new Cluster(newer, id, upgrading, root, arriving, arrival, stamp, rehearsal);
    }

    public Cluster withRehearsal(boolean value) {
        return new Cluster(format, id, upgrading, root, arriving, arrival, raisedFrom, value);
    }

    /** Whether the objects beside this one, or under its root, may be used. */
    public boolean isReady() {
        return !needsUpgrade() && !arriving;
    }

    public boolean needsUpgrade() {
        return format < Format.OLDEST || (format <= Format.NEWEST && upgrading);
    }

    /** Why this release must not touch the objects beside this one, or null if it may. */
    public @Nullable String objection() {
        if (format > Format.NEWEST) {
            return tooNew("the bucket", format);
        } else if (format < Format.OLDEST) {
            return "the bucket has format %d, and this release uses format %d: run 'lamplighter cluster upgrade'"
                    .formatted(format, Format.NEWEST);
        } else if (arriving) {
            return "a cluster is being moved to this bucket; if that was interrupted, run 'lamplighter cluster move' again, with the old address";
        } else if (upgrading) {
            return "the bucket is being converted; if that was interrupted, run 'lamplighter cluster upgrade' again";
        }
        return root == null ? null : "the bucket has been given a converted cluster since this started: start it again";
    }

    public static String tooNew(String what, int format) {
        return "%s has format %d, and this release uses format %d: upgrade Lamplighter"
                .formatted(what, format, Format.NEWEST);
    }
}
