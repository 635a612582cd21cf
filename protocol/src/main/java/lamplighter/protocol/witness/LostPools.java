package lamplighter.protocol.witness;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.Settings;

/**
 * When a pool is lost, all its heirs have work at the same moment, and some stall. Their seals would make more work (rule 27), so a
 * witness then gives them the usual short lease, however short a one they have asked for. It is always safe to withdraw later.
 */
final class LostPools {
    /** Fewer deaths than this strain nobody. */
    private static final int LEAST_BOXES = 3;
    /** By then the heirs have claimed the slots, and started most of their apps. */
    private static final Duration STRAIN_LASTS = Duration.ofSeconds(20);

    private final Context context;
    private final Map<String, LocalTick> lostAt = new HashMap<>();

    LostPools(Context context) {
        this.context = context;
    }

    /** So many of the pool's boxes that this edge vouches for are silent. */
    void note(String pool, long silent, long all) {
        if (silent >= LEAST_BOXES && silent > all / 2) {
            lostAt.put(pool, context.now());
        }
    }

    boolean isLost(String pool) {
        lostAt.values().removeIf(at -> context.elapsed(at, STRAIN_LASTS));
        return lostAt.containsKey(pool);
    }

    /** For how long a box of that pool may be silent. */
    Duration patience(String pool, Duration lease) {
        return isLost(pool) || lostAt.isEmpty() ? lease : Spans.max(lease, Settings.USUAL_WITNESS_LEASE);
    }
}
