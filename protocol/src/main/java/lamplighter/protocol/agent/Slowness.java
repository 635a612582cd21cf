package lamplighter.protocol.agent;

import java.util.Collections;
import java.util.List;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.routing.SlowBoxes;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.link.ToBox.Pace;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a box that edges find slow is to blame for that. Its own load would be as slow on any box, and emptying it would only add
 * restarts to that load (rule 27). Edges judge by several rounds, so a load excuses a verdict for as long as those may include it.
 *
 * <p>Apps that use up the CPU excuse slow apps for good, since placement levels them. Orphans and refusals excuse any slowness, but on
 * cores that are not used up only for as long as a failover may take. A box that is truly slow never gets through its orphans.
 */
final class Slowness {
    private static final double BUSY = 0.75;

    private LocalTick busyAt = LocalTick.LONG_AGO;
    private LocalTick burdenedAt = LocalTick.LONG_AGO;
    private LocalTick clearAt = LocalTick.LONG_AGO;
    private @Nullable String found;

    /**
     * How the box is slower than its peers, or null. Call it for each beat.
     *
     * @param paces what each edge has found. One can show that the apps are slow. A slow link may be that edge's own, so it takes most.
     */
    @Nullable
    String judge(List<Pace> paces, Usage usage, boolean hasOrphans, LocalTick now) {
        long limit = usage.limits().milliCores();
        busyAt = limit > 0 && usage.total().milliCores() > BUSY * limit ? now : busyAt;
        burdenedAt = hasOrphans || usage.refused() > 0 ? now : burdenedAt;
        boolean slowApps = paces.contains(Pace.SLOW_APPS);
        boolean slowLink = 2 * Collections.frequency(paces, Pace.SLOW_LINK) > paces.size();
        boolean wasBusy = now.isBefore(busyAt.plus(SlowBoxes.CLEARED_WITHIN));
        clearAt = wasBusy || !(slowApps || slowLink) ? now : clearAt;
        boolean isExcused = found == null
                && now.isBefore(
                        burdenedAt.orEarlier(clearAt.plus(Deadlines.REBOUND)).plus(SlowBoxes.CLEARED_WITHIN));
        if (!isExcused && slowApps && !wasBusy) {
            found = "most of its apps answer far more slowly than those of other boxes in its pool";
        } else {
            found = !isExcused && slowLink ? "it answers the edges far more slowly than other boxes in its pool" : null;
        }
        return found;
    }
}
