package lamplighter.protocol.routing;

import java.time.Duration;
import lamplighter.protocol.time.Spans;

/**
 * Bounds what one edge spends on finding out about its boxes.
 *
 * <p>An overloaded edge or network makes every box look silent. Pings, handshakes and moves would then add to the load
 * that caused them. So the edge grows more patient as its usual round trip grows. A dead box gives no round trips, and so
 * does not slow the search for it.
 */
final class ProbePacer {
    /** A box that has traffic, and has answered none of it for this many ticks, is pinged. */
    private static final int PING_EVERY = 3;
    /** Beyond this, pings are spread out. Only a fleet whose leases are longer has that many busy boxes. */
    private static final int MOST_PINGS_PER_TICK = 200;

    private static final int MOST_TRIAL_DIALS = 8;

    private static final Duration LONGEST_SAMPLE = Duration.ofSeconds(2);
    /** Round trips up to this are distance, not load. */
    private static final Duration HEALTHY = Duration.ofMillis(40);

    private static final int TIMES_THE_EXCESS = 4;
    private static final double WEIGHT_OF_NEWEST = 1 / 32.0;

    private double roundTripNanos;
    private int pingEvery = PING_EVERY;
    private int trials;

    void answered(Duration roundTrip) {
        roundTripNanos +=
                WEIGHT_OF_NEWEST * (Spans.min(roundTrip, LONGEST_SAMPLE).toNanos() - roundTripNanos);
    }

    void boxesWithTraffic(int count) {
        pingEvery = Math.max(PING_EVERY, Math.ceilDiv(count, MOST_PINGS_PER_TICK));
    }

    /** In ticks. */
    int pingEvery() {
        return pingEvery;
    }

    /** In ticks. */
    long extraPatience() {
        return (long)
                (TIMES_THE_EXCESS * Math.max(0, roundTripNanos - HEALTHY.toNanos()) / SilenceDetector.TICK.toNanos());
    }

    /** If true, the caller owes a {@link #trialEnded}. */
    boolean mayStartTrial() {
        if (trials == MOST_TRIAL_DIALS) {
            return false;
        }
        trials++;
        return true;
    }

    void trialEnded() {
        trials--;
    }
}
