package lamplighter.protocol.state.move;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Moves;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.roster.RosterHead;

/**
 * The source's record of a move. Once it says {@link Stage#BEGUN} it never changes, and there is no way back.
 *
 * @param began by the source's clock
 * @param clockLeadMillis how far the target's clock is ahead
 * @param spreadMillis each box takes its beat across at a random moment within so long, or they would meet the throttle together
 * @param silent the nodes that did not answer the proposal, for whichever run ends the move to name
 */
public record BucketMove(
        String id,
        BucketAddress to,
        Stage stage,
        StoreTime began,
        long clockLeadMillis,
        long spreadMillis,
        List<String> silent)
        implements Checksum.Carried {
    /** Keys that begin with this are about the move, and are not moved themselves. */
    public static final String KEY = RosterHead.SNAPSHOTS + "move";

    /** This lies in the target from the proposal until all has been carried. It also shows a node that the address leads it to the same bucket. */
    public static final String MARKER_KEY = KEY + "-marker";

    /** Longer than any beat's period. Live beats must not look old, or the wardens would read them all at once. */
    private static final Duration SILENT = Duration.ofSeconds(8);

    public enum Stage {
        PROPOSED,
        WITHDRAWN,
        BEGUN
    }

    public BucketMove {
        silent = List.copyOf(silent);
    }

    public static Optional<BucketMove> in(GetResult result) {
        return result instanceof GetResult.Found found ? Json.decode(found.body(), BucketMove.class) : Optional.empty();
    }

    public boolean hasBegun() {
        return stage == Stage.BEGUN;
    }

    BucketMove withdrawn() {
        return new BucketMove(id, to, Stage.WITHDRAWN, began, clockLeadMillis, spreadMillis, silent);
    }

    /** Where the cluster lies in the target. No two moves share a root, so no late write of one reaches another. */
    public String root() {
        return Cluster.CONVERTED + id + "/";
    }

    public String markerKey() {
        return root() + MARKER_KEY;
    }

    /** Whether that object at the top of the target is this move's. */
    public boolean isNamedBy(Cluster top) {
        return root().equals(top.root());
    }

    /**
     * A stamp of the source, by the target's clock. That of a beat which was already silent stays as it is, as in any step of the clock:
     * if it rose, the beat would look like a copy, and its lease would be waited out again.
     */
    StoreTime translate(StoreTime stamp) {
        return clock().keeps(stamp) ? stamp : new StoreTime(stamp.epochMillis() + clockLeadMillis);
    }

    Moves.Clock clock() {
        return new Moves.Clock(Duration.ofMillis(clockLeadMillis), began.minus(SILENT));
    }
}
