package lamplighter.operator.backup;

import java.util.Optional;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.roster.RosterHead;

/**
 * What a restore leaves in the bucket of a fleet that it has halted, so that a later restore finds where the fleet went.
 *
 * @param floor of the halted roster. A recovery raises that, and the fleet is then here again.
 */
record Successor(long floor, BucketAddress address) implements Checksum.Required {
    static final String KEY = RosterHead.SNAPSHOTS + "successor";

    static Optional<BucketAddress> in(Optional<GetResult.Found> stored, RosterHead head) {
        return Json.decode(stored.orElse(null), Successor.class)
                .filter(successor -> successor.floor == head.floor())
                .map(Successor::address);
    }
}
