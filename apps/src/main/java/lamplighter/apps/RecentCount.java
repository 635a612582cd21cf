package lamplighter.apps;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;

/** About how many times something has happened lately. Older times fade away. */
final class RecentCount {
    private final double spanNanos;
    private double count;
    private LocalTick at = LocalTick.LONG_AGO;

    RecentCount(Duration span) {
        spanNanos = (double) span.toNanos();
    }

    double at(LocalTick now) {
        return count * Math.exp(-now.since(at).toNanos() / spanNanos);
    }

    void add(double more, LocalTick now) {
        count = Math.max(0, at(now) + more);
        at = now;
    }

    void raiseTo(double least, LocalTick now) {
        count = Math.max(at(now), least);
        at = now;
    }
}
