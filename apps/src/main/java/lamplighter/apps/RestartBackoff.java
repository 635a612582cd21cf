package lamplighter.apps;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;

/** How long a failing app rests before its next start: from half a second, doubling, up to 32 s. */
final class RestartBackoff {
    private static final Duration FIRST = Duration.ofMillis(500);
    private static final int MOST_DOUBLINGS = 6;

    /** A run that served for this long wipes out the failures before it. */
    static final Duration STABLE = Duration.ofSeconds(30);

    private int failures;
    private LocalTick until = LocalTick.LONG_AGO;

    boolean isWaiting(LocalTick now) {
        return now.isBefore(until);
    }

    /** Returns the pause. One crash of an app that was serving earns none. */
    Duration failed(LocalTick startedAt, LocalTick now, boolean hadListened) {
        if (hadListened && now.since(startedAt).compareTo(STABLE) >= 0) {
            reset();
        }
        Duration pause = failures == 0 && hadListened
                ? Duration.ZERO
                : FIRST.multipliedBy(1L << Math.min(failures, MOST_DOUBLINGS));
        failures++;
        until = now.plus(pause);
        return pause;
    }

    void reset() {
        failures = 0;
        until = LocalTick.LONG_AGO;
    }
}
