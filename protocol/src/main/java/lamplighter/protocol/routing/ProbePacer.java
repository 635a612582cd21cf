package lamplighter.protocol.routing;

import java.time.Duration;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;

/**
 * Bounds what one edge spends on finding out about its boxes.
 *
 * <p>An overloaded edge or network makes every box look silent. Pings, handshakes and moves would then add to the load
 * that caused them. So the edge grows more patient as its usual round trip grows. A dead box gives no round trips, and so
 * does not slow the search for it. While answers are very slow, the edge cannot tell who is at fault, and accuses nobody.
 */
final class ProbePacer {
    /** A box is pinged no sooner than this many ticks after its last sign of life. */
    private static final int PING_EVERY = 2;
    /** Beyond this, pings are spread out. It takes slow apps on hundreds of boxes, or a dead site. */
    private static final int MOST_PINGS_PER_TICK = 200;

    private static final int MOST_TRIAL_DIALS = 8;

    private static final Duration LONGEST_SAMPLE = Duration.ofSeconds(2);
    /** Round trips up to this are distance, not load. */
    private static final Duration HEALTHY = Duration.ofMillis(40);

    private static final int TIMES_THE_EXCESS = 4;
    private static final double WEIGHT_OF_NEWEST = 1 / 32.0;

    private static final Duration SLOW_ROUND_TRIP = Duration.ofMillis(300);
    private static final Duration SLOW_DIAL = Duration.ofSeconds(1);
    private static final double MOST_SLOW_DIALS = 0.1;
    private static final Duration STRAIN_REMEMBERED = Duration.ofSeconds(10);

    private double roundTripNanos;
    private double slowDialShare;
    private LocalTick strainedUntil = LocalTick.LONG_AGO;
    private int pingEvery = PING_EVERY;
    private int trials;

    void answered(Duration roundTrip, LocalTick now) {
        roundTripNanos +=
                WEIGHT_OF_NEWEST * (Spans.min(roundTrip, LONGEST_SAMPLE).toNanos() - roundTripNanos);
        if (Math.min(roundTripNanos, (double) roundTrip.toNanos()) > SLOW_ROUND_TRIP.toNanos()) {
            strainedUntil = now.plus(STRAIN_REMEMBERED);
        }
    }

    /** A new connection has worked. Handshakes feel a shortage of CPU long before pings do. */
    void dialled(Duration took, LocalTick now) {
        boolean slow = took.compareTo(SLOW_DIAL) > 0;
        slowDialShare += WEIGHT_OF_NEWEST * ((slow ? 1 : 0) - slowDialShare);
        if (slow && slowDialShare > MOST_SLOW_DIALS) {
            strainedUntil = now.plus(STRAIN_REMEMBERED);
        }
    }

    boolean isStrained(LocalTick now) {
        return now.isBefore(strainedUntil);
    }

    void boxesOwingReplies(int count) {
        pingEvery = Math.max(PING_EVERY, Math.ceilDiv(count, MOST_PINGS_PER_TICK));
    }

    /** In ticks. */
    int pingEvery() {
        return pingEvery;
    }

    /** In ticks. */
    long extraTicks() {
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
