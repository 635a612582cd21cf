package lamplighter.apps;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.StopTimeout;
import org.jspecify.annotations.Nullable;

/** When a box that was asked to stop exits, whatever is left to do. It leaves each app the time to stop gently. Any thread may ask. */
public final class StopDeadline {
    /** Beyond the apps' own time: two minutes for its turn among the boxes that are shutting down, and the writes. */
    private static final Duration ALLOWANCE = Duration.ofSeconds(125);

    private final AppTimeouts timeouts;
    private final Scheduler clock;
    private volatile @Nullable LocalTick askedAt;

    /** The longest that any run has had since this agent began. */
    private volatile Duration longestStopTimeout = Duration.ZERO;

    StopDeadline(AppTimeouts timeouts, Scheduler clock) {
        this.timeouts = timeouts;
        this.clock = clock;
    }

    public void begin() {
        askedAt = clock.now();
    }

    /** It may grow, since an app with a timeout of its own may wake while the box awaits its turn. */
    public Duration timeLeft() {
        Duration longest = longestStopTimeout;
        Duration all = ALLOWANCE
                .plus(timeToStop(timeouts.stop()))
                .plus(longest.compareTo(timeouts.stop()) > 0 ? timeToStop(longest) : Duration.ZERO);
        LocalTick began = askedAt;
        return began == null ? all : all.minus(clock.now().since(began));
    }

    void noteStopTimeout(Duration timeout) {
        longestStopTimeout = Spans.max(longestStopTimeout, timeout);
    }

    /** Whether an app with that timeout must begin to stop now, or risk being killed with no warning. */
    boolean isNearFor(Duration stopTimeout) {
        return timeLeft().compareTo(timeToStop(Spans.max(stopTimeout, timeouts.stop()))) <= 0;
    }

    private Duration timeToStop(Duration stopTimeout) {
        return timeouts.drain().multipliedBy(2).plus(StopTimeout.longestStop(stopTimeout));
    }
}
