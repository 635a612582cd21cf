package lamplighter.protocol.agent.lease;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.Settings;

/**
 * The short lease that a box asks for: the setting, or more if its vouches have lately been late. It belongs to the
 * agent, so a box that was sealed for a stall does not come back with the same lease.
 */
public final class ShortLease {
    /** The box asks for vouches this many times in a lease. */
    static final int REQUESTS_PER_LEASE = 5;

    private static final Duration REMEMBERED = Duration.ofMinutes(2);
    /** Each change costs a term and a beat, so small ones are not made. */
    private static final long STEP_MILLIS = 250;
    /** The lease must outlast a delay of this many times the worst that was seen. */
    private static final int HEADROOM = 2;

    private Duration needed = Duration.ZERO;
    private LocalTick neededAt = LocalTick.LONG_AGO;

    /** @param delay from when a request was due until its vouches were in, which takes in any stall of the box */
    void observe(Duration delay, LocalTick now) {
        Duration lease = Spans.min(Settings.LONGEST_WITNESS_LEASE, outlasting(delay));
        if (lease.compareTo(needed) >= 0 || now.since(neededAt).compareTo(REMEMBERED) > 0) {
            needed = lease;
            neededAt = now;
        }
    }

    Duration atLeast(Duration setting) {
        return Spans.max(setting, Spans.max(needed, outlasting(Duration.ZERO)));
    }

    static Duration outlasting(Duration delay) {
        Duration span = Lease.STOP_MARGIN.plus(Lease.FREEZE_LEAD).plus(delay.multipliedBy(HEADROOM));
        long millis = span.toMillis() * REQUESTS_PER_LEASE / (REQUESTS_PER_LEASE - 1);
        return Duration.ofMillis(Math.ceilDiv(millis, STEP_MILLIS) * STEP_MILLIS);
    }
}
