package lamplighter.keeper;

import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import lamplighter.keeper.fuse.Delays;
import lamplighter.protocol.kernel.time.Scheduler;

/** Adds a volume's delays up in its {@link Counters}. It is for the volume's thread. */
final class WaitClock implements Delays {
    /** So that calls which move no data use an excuse up too. */
    private static final long LEAST_CALL_BYTES = 4 << 10;

    /** About one object. A run that does nothing but small trips to the bucket uses its excuse up in minutes. */
    private static final long TRIP_BYTES = 1 << 20;

    /** What the kernel takes to bring a call here and its answer back, which the keeper cannot see. */
    private static final long ROUND_TRIP_NANOS = Duration.ofMillis(1).toNanos() / 5;

    private final Counters counters;
    private final Scheduler clock;
    private final Set<For> reasons = EnumSet.noneOf(For.class);
    private final Sum all;
    private final Sum inCalls;
    private long saves;
    private long movedBytes;

    WaitClock(Counters counters, Scheduler clock) {
        this.counters = counters;
        this.clock = clock;
        all = new Sum(false);
        inCalls = new Sum(true);
    }

    @Override
    public void set(For reason, boolean isWaiting) {
        if (!(isWaiting ? reasons.add(reason) : reasons.remove(reason))) {
            return;
        }
        if (isWaiting && (reason == For.FETCH || reason == For.SAVE)) {
            moved(TRIP_BYTES);
        }
        if (isWaiting && reason == For.SAVE) {
            counters.setSaves(++saves);
        }
        long now = clock.now().nanos();
        all.set(!reasons.isEmpty(), reason, now);
        inCalls.set(reasons.size() > (reasons.contains(For.SAVE) ? 1 : 0), reason, now);
    }

    @Override
    public void moved(long bytes) {
        movedBytes += Math.max(bytes, LEAST_CALL_BYTES);
        counters.setMoved(movedBytes);
    }

    /** The run has gone, or the volume has ended. */
    void stop() {
        for (For reason : For.values()) {
            set(reason, false);
        }
    }

    private final class Sum {
        private final boolean onlyInCalls;
        private long nanos;
        private long changedAt = clock.now().nanos();
        private boolean goesOn;

        Sum(boolean onlyInCalls) {
            this.onlyInCalls = onlyInCalls;
        }

        void set(boolean isWaiting, For reason, long now) {
            if (isWaiting != goesOn) {
                long passed = now - changedAt;
                nanos += goesOn ? passed : reason == For.CALL ? Math.min(passed, ROUND_TRIP_NANOS) : 0;
                changedAt = now;
                goesOn = isWaiting;
                counters.setWaited(onlyInCalls, nanos, goesOn, now);
            }
        }
    }
}
