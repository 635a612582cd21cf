package lamplighter.apps;

import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.cluster.Deadlines;

/**
 * Knows whether an orphan that the box has woken may still be waiting for its start. A failover counts as over at its deadline, so that an
 * orphan which never starts holds up nothing for good.
 */
final class DarkOrphans {
    private final Scheduler clock;
    private volatile LocalTick wokenAt = LocalTick.LONG_AGO;
    private volatile LocalTick noneSince = LocalTick.LONG_AGO;
    private LocalTick surveyedAt = LocalTick.LONG_AGO;

    DarkOrphans(Scheduler clock) {
        this.clock = clock;
    }

    /** On the protocol thread, once the wake has been queued for the traffic thread. */
    void woken() {
        wokenAt = clock.now();
    }

    /** A survey may overtake a wake that was being queued, so it speaks only for those before the previous survey. */
    void surveyed(boolean foundOne) {
        noneSince = foundOne ? noneSince : surveyedAt;
        surveyedAt = clock.now();
    }

    /** Any thread may ask. */
    boolean mayBeLeft() {
        LocalTick last = wokenAt;
        return !last.isBefore(noneSince) && clock.now().isBefore(last.plus(Deadlines.REBOUND));
    }
}
