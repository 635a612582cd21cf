package lamplighter.protocol.bucket;

import java.time.Duration;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;
import org.jspecify.annotations.Nullable;

/** How the bucket has treated this node lately. It sets the pace of resends and the length of leases, never safety. */
public final class BucketHealth {
    private static final double WEIGHT_OF_NEWEST = 0.25;
    private static final Duration LEAST_RESEND = Duration.ofMillis(500);
    private static final Duration LONGEST_SAMPLE = Duration.ofMillis(2500);
    /** Throttling that is over sooner is a burst, which retries absorb. Longer leases would only slow the next failover. */
    private static final Duration SUSTAINED = Duration.ofSeconds(2);

    private static final Duration LATELY = Duration.ofSeconds(5);
    private static final Duration SHORTEST_MEMORY = Duration.ofSeconds(8);
    private static final Duration LONGEST_MEMORY = Duration.ofSeconds(30);

    private static final double LASTING_WEIGHT = 0.06;
    private static final double CHOKED = 0.55;
    private static final Duration SLOW = Duration.ofMillis(300);
    /** Calls and their copies that get neither an answer nor a throttle for this long have met an outage. */
    private static final Duration OUTAGE = Duration.ofSeconds(3);

    private double latencyNanos = 50e6;
    private double throttledShare;
    private double lastingThrottledShare;
    private LocalTick throttledAt = LocalTick.LONG_AGO;
    private LocalTick spellBegan = LocalTick.LONG_AGO;
    private LocalTick spellEnds = LocalTick.LONG_AGO;
    private LocalTick throttlingUntil = LocalTick.LONG_AGO;
    private LocalTick returnedAt = LocalTick.LONG_AGO;
    private LocalTick answeredAt = LocalTick.LONG_AGO;
    private @Nullable LocalTick waitingSince;
    private @Nullable Failure lastFailure;

    public void asked(LocalTick now) {
        if (waitingSince == null) {
            waitingSince = now;
        }
    }

    public void answered(Duration latency, LocalTick now) {
        heard(now);
        answeredAt = now;
        lastingThrottledShare -= LASTING_WEIGHT * lastingThrottledShare;
        latencyNanos += WEIGHT_OF_NEWEST * (Spans.min(latency, LONGEST_SAMPLE).toNanos() - latencyNanos);
        throttledShare -= WEIGHT_OF_NEWEST * throttledShare;
        lastFailure = null;
    }

    public void failed(Failure failure, LocalTick now) {
        lastFailure = failure;
        if (failure.kind() == Failure.Kind.THROTTLED) {
            heard(now);
            lastingThrottledShare += LASTING_WEIGHT * (1 - lastingThrottledShare);
            throttledShare += WEIGHT_OF_NEWEST * (1 - throttledShare);
            if (throttledShare > 0.3) { // One stray refusal is no brown-out.
                noteThrottling(now);
            }
        }
    }

    private void heard(LocalTick now) {
        if (waitingSince != null && now.since(waitingSince).compareTo(OUTAGE) >= 0) {
            returnedAt = now;
        }
        waitingSince = null;
    }

    /** The longer a spell has lasted, the longer it is remembered. */
    private void noteThrottling(LocalTick now) {
        throttledAt = now;
        if (!now.isBefore(spellEnds)) {
            spellBegan = now;
        }
        Duration lasted = now.since(spellBegan);
        Duration memory = Spans.min(LONGEST_MEMORY, Spans.max(SHORTEST_MEMORY, lasted.multipliedBy(2)));
        if (lasted.compareTo(SUSTAINED) >= 0) {
            throttlingUntil = now.plus(memory);
        }
        spellEnds = throttlingUntil.orLater(now).plus(SHORTEST_MEMORY);
    }

    public Duration latency() {
        return Duration.ofNanos((long) latencyNanos);
    }

    /** How long an unanswered call waits before a copy goes out on another connection. */
    public Duration resendAfter() {
        return Spans.max(LEAST_RESEND, Spans.times(latency(), 2));
    }

    public boolean throttling(LocalTick now) {
        return now.isBefore(throttlingUntil);
    }

    /** Whether it has throttled in the last few seconds, even in a burst. Work that is only a precaution should stop. */
    public boolean throttledLately(LocalTick now) {
        return now.isBefore(throttledAt.plus(LATELY));
    }

    /** Whether it is slow or throttling, as in a brown-out. */
    public boolean strained(LocalTick now) {
        return throttling(now) || latency().compareTo(SLOW) > 0;
    }

    /** Whether it has been refusing most calls. What room there is then belongs to the beats. */
    public boolean choked() {
        return lastingThrottledShare > CHOKED;
    }

    /** When a call last got a verdict, which a throttle is not. */
    public LocalTick answeredAt() {
        return answeredAt;
    }

    /** When the bucket was first heard from after its latest outage. */
    public LocalTick returnedAt() {
        return returnedAt;
    }

    /** Why the latest call failed, or null if it was answered. */
    public @Nullable Failure lastFailure() {
        return lastFailure;
    }
}
