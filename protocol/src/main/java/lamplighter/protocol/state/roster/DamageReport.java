package lamplighter.protocol.state.roster;

import lamplighter.protocol.kernel.Format;

/**
 * A node's proof that the bucket went backwards. It holds until {@code recover} has raised the floor, so a report that
 * arrives late cannot halt a recovered fleet.
 *
 * @param cluster the one to halt, which is the node's own unless the bucket has come to hold another
 * @param floor of the newest roster that the node had seen, and {@code revision} that roster's revision
 * @param newestFormat the newest that the node knows
 */
public record DamageReport(
        String cluster,
        long floor,
        long revision,
        String reason,
        @Format.Stated int newestFormat) {
    public DamageReport {
        newestFormat = Format.of(newestFormat);
    }

    /** Whether it still stands against that roster. A node that does not know its format takes sound objects for corrupt. */
    boolean concerns(RosterHead head) {
        return cluster.equals(head.cluster()) && floor >= head.floor() && newestFormat >= head.format();
    }

    /** The same proof, for the boxes of the cluster that has taken the place of the node's own. */
    DamageReport against(RosterHead found) {
        return new DamageReport(found.cluster(), floor, revision, reason, newestFormat);
    }

    /** Whether the other report adds nothing to this one. */
    public boolean covers(DamageReport other) {
        return cluster.equals(other.cluster)
                && floor >= other.floor
                && revision >= other.revision
                && newestFormat >= other.newestFormat;
    }
}
