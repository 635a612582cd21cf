package lamplighter.protocol.bucket;

import java.time.Duration;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;
import org.jspecify.annotations.Nullable;

/** How the bucket has treated this node lately. It sets the pace of resends and the length of leases, never safety. */
public final class Climate {
    private static final double WEIGHT_OF_NEWEST = 0.25;
    private static final Duration LEAST_RESEND = Duration.ofMillis(500);
    private static final Duration LONGEST_SAMPLE = Duration.ofMillis(2500);
    private static final Duration THROTTLE_MEMORY = Duration.ofSeconds(30);

    private double latencyNanos = 50e6;
    private double throttledShare;
    private LocalTick throttledAt = LocalTick.LONG_AGO;
    private @Nullable Failure lastFailure;

    public void answered(Duration latency) {
        latencyNanos += WEIGHT_OF_NEWEST * (Spans.min(latency, LONGEST_SAMPLE).toNanos() - latencyNanos);
        throttledShare -= WEIGHT_OF_NEWEST * throttledShare;
        lastFailure = null;
    }

    public void failed(Failure failure, LocalTick now) {
        lastFailure = failure;
        if (failure.kind() == Failure.Kind.THROTTLED) {
            throttledShare += WEIGHT_OF_NEWEST * (1 - throttledShare);
            if (throttledShare > 0.3) { // One stray refusal is no brown-out.
                throttledAt = now;
            }
        }
    }

    public Duration latency() {
        return Duration.ofNanos((long) latencyNanos);
    }

    /** How long an unanswered call waits before a copy goes out on another connection. */
    public Duration resendAfter() {
        return Spans.max(LEAST_RESEND, Spans.times(latency(), 2));
    }

    public boolean throttling(LocalTick now) {
        return now.isBefore(throttledAt.plus(THROTTLE_MEMORY));
    }

    /** Why the latest call failed, or null if it was answered. */
    public @Nullable Failure lastFailure() {
        return lastFailure;
    }
}
