package lamplighter.drill.fleet;

import java.util.List;
import java.util.Set;
import lamplighter.drill.scenario.Role;

/**
 * What a node is to be. The fleet adds its addresses, its disk and the bucket.
 *
 * @param label names its log and disk; it differs from {@code name} only for a second agent under a live name
 * @param relayed the paths that go through a relay, and so can be cut
 * @param dialOut whether a box dials out, or an edge takes such boxes
 */
record NodeSpec(
        Role role,
        String label,
        String name,
        String pool,
        long skewMs,
        List<String> flags,
        Set<Link> relayed,
        boolean dialOut) {
    enum Link {
        /** From the node to the store. */
        BUCKET,
        /** Between edges and boxes. It must be asked for at both ends. */
        EDGES
    }

    static NodeSpec store(List<String> flags) {
        return new NodeSpec(Role.STORE, "store", "store", "", 0, flags, Set.of(), false);
    }
}
