package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import org.jspecify.annotations.Nullable;

/** What one run has lately been doing, and so what it would cost to put it to sleep. */
final class Activity {
    /** A run is owed this many times as long as its start took, within bounds. */
    private static final int RUN_PER_START = 20;

    private static final Duration LEAST_RUN = Duration.ofSeconds(1);
    private static final Duration MOST_RUN = Duration.ofSeconds(30);

    private static final double RARE_PER_MINUTE = 2;

    /** A silence says that traffic has stopped once so many visits have failed to come. */
    private static final int MISSED_VISITS = 5;

    /** A commit outside any request shows work that is taken to go on for so long. */
    private static final Duration WORK_PER_COMMIT = Duration.ofSeconds(10);

    /** In the order in which runs give way. */
    enum Use {
        /** It has a request now and then, or had. */
        IDLE,
        /** It is between two requests. */
        IN_USE,
        /** It has work of its own. */
        AT_WORK,
        /** It has a request, or is starting or stopping. */
        SERVING
    }

    private final Scheduler clock;
    private @Nullable LocalTick readyAt;
    private Duration startTook = Duration.ZERO;
    private LocalTick usedAt = LocalTick.LONG_AGO;

    private LocalTick workedAt = LocalTick.LONG_AGO;
    private LocalTick awakeUntil = LocalTick.LONG_AGO;

    Activity(Scheduler clock) {
        this.clock = clock;
    }

    SavedApp.Times save() {
        return new SavedApp.Times(readyAt, startTook.toMillis(), usedAt, workedAt, awakeUntil);
    }

    void restore(SavedApp.Times saved) {
        readyAt = saved.readyAt();
        startTook = Duration.ofMillis(saved.startMillis());
        usedAt = saved.usedAt();
        workedAt = saved.workedAt();
        awakeUntil = saved.awakeUntil();
    }

    void began(Duration took) {
        readyAt = clock.now();
        startTook = took;
        used();
    }

    /** Whether the run has ever been ready. */
    boolean hasBegun() {
        return readyAt != null;
    }

    void used() {
        usedAt = clock.now();
    }

    void committed(boolean inARequest) {
        used();
        if (!inARequest && hasBegun()) {
            workedAt = usedAt;
        }
    }

    /** Replaces what it asked for before. */
    void keepAwake(Duration span) {
        awakeUntil = clock.now().plus(span);
    }

    boolean asksToStayAwake() {
        return clock.now().isBefore(awakeUntil);
    }

    boolean isAtWork() {
        return asksToStayAwake() || clock.now().isBefore(workedAt.plus(WORK_PER_COMMIT));
    }

    boolean isIdleFor(Duration span) {
        return !asksToStayAwake() && !clock.now().isBefore(usedAt.plus(span));
    }

    /** Of a run that is ready, and has no request. */
    Use use(double visitsPerMinute) {
        if (isAtWork()) {
            return Use.AT_WORK;
        }
        double mostForItsSilence =
                MISSED_VISITS * 60 / Spans.seconds(clock.now().since(usedAt));
        return isResting() && Math.min(visitsPerMinute, mostForItsSilence) <= RARE_PER_MINUTE ? Use.IDLE : Use.IN_USE;
    }

    boolean isResting() {
        return isIdleFor(LEAST_RUN);
    }

    /** Whether it has yet to run for long enough to be worth its start. */
    boolean isFresh() {
        Duration worthAStart = Spans.min(MOST_RUN, Spans.max(LEAST_RUN, startTook.multipliedBy(RUN_PER_START)));
        return clock.now().isBefore(requireNonNull(readyAt).plus(worthAStart));
    }

    Duration startTook() {
        return startTook;
    }
}
