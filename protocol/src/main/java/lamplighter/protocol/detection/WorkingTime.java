package lamplighter.protocol.detection;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import lamplighter.protocol.bucket.BucketHealth;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;

/**
 * For how long a live box could have got a beat through. After an outage or under a throttle every beat looks late, so
 * silence is measured in this time and not in elapsed time.
 *
 * <p>It runs while this node lists the beats or reads the roster, starts again after each outage, and runs more slowly the more calls fail.
 */
final class WorkingTime {

    private static final int POINTS_KEPT = 512;

    private final BucketHealth health;

    /** The working time up to each answer. */
    private final TreeMap<LocalTick, Duration> totals = new TreeMap<>();

    private LocalTick returnedAt = LocalTick.LONG_AGO;

    WorkingTime(BucketHealth health) {
        this.health = health;
    }

    /** An answer speaks for no more than the second before it, and so not for a pause of our own. */
    void answered(LocalTick now) {
        if (isInterrupted(now)) {
            returnedAt = health.returnedAt();
            totals.clear();
        }
        Map.Entry<LocalTick, Duration> last = totals.lastEntry();
        if (last == null || !last.getKey().isBefore(now)) {
            totals.putIfAbsent(last == null ? now.orLater(returnedAt) : last.getKey(), Duration.ZERO);
            return;
        }

        Duration span = Spans.min(now.since(last.getKey()), Timings.BEAT_SLACK);
        totals.put(now, last.getValue().plus(Spans.times(span, pace())));
        if (totals.size() > POINTS_KEPT) {
            totals.pollFirstEntry();
        }
    }

    Duration between(LocalTick from, LocalTick to, LocalTick now) {
        if (!from.isBefore(to) || isInterrupted(now)) {
            return Duration.ZERO;
        }
        Map.Entry<LocalTick, Duration> first = totals.ceilingEntry(from);
        Map.Entry<LocalTick, Duration> last = totals.floorEntry(to);
        return first == null || last == null
                ? Duration.ZERO
                : Spans.max(Duration.ZERO, last.getValue().minus(first.getValue()));
    }

    /** Chosen so that, whatever share of calls fails, about one live box in 100,000 fails to beat throughout a grace. */
    private double pace() {
        return Math.pow(1 - health.failingShare(), 2);
    }

    private boolean isInterrupted(LocalTick now) {
        return health.isAway(now) || !health.returnedAt().equals(returnedAt);
    }
}
