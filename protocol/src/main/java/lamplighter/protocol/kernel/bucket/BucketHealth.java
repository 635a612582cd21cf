package lamplighter.protocol.kernel.bucket;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.IntSupplier;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import org.jspecify.annotations.Nullable;

/** How the bucket has treated this node lately. It sets the pace of resends and the length of leases, never safety. */
public final class BucketHealth {
    /** A bucket may answer one kind and not the other. */
    public enum Access {
        READ,
        WRITE
    }

    static final double WEIGHT_OF_NEWEST = 0.25;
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
    public static final Duration OUTAGE = Duration.ofSeconds(2);

    /** Up to this share of the latest calls, refusals are no brown-out. It takes two in a row to pass it. */
    private static final double STRAY_REFUSALS = 0.4;

    /** A round trip from which the usual lease has no room for a new connection. */
    private static final Duration DISTANT = Duration.ofMillis(100);

    private boolean isFound;
    private double latencyNanos = 50e6;
    private Duration lastLatency = Duration.ZERO;
    private @Nullable Duration leastLatency;
    /** Of the answers since the last that came in less time than an outage. */
    private @Nullable LocalTick firstLateAnswer;

    private boolean lagging;
    private boolean sealDue;
    private double throttledShare;
    private double lastingThrottledShare;
    private LocalTick throttledAt = LocalTick.LONG_AGO;
    private LocalTick anyThrottledAt = LocalTick.LONG_AGO;
    private LocalTick writeThrottledAt = LocalTick.LONG_AGO;
    private LocalTick bindingThrottledAt = LocalTick.LONG_AGO;

    private final Moves moves = new Moves();

    private LocalTick spellBegan = LocalTick.LONG_AGO;
    private LocalTick spellEnds = LocalTick.LONG_AGO;
    private LocalTick throttlingUntil = LocalTick.LONG_AGO;
    private LocalTick returnedAt = LocalTick.LONG_AGO;
    private LocalTick surelyReturnedAt = LocalTick.LONG_AGO;
    private boolean lastReadFailed;
    private final Attempts attempts = new Attempts();
    private final Map<Access, LocalTick> waitingSince = new EnumMap<>(Access.class);
    private final Map<Access, LocalTick> askedAt = new EnumMap<>(Access.class);
    private final WorkingTime writes = new WorkingTime(WorkingTime.STEP, Duration.ZERO);

    /** Reads back off, so two in a row would be too rare for the deadlines. */
    private final WorkingTime rosterReads = new WorkingTime(Duration.ofSeconds(1), WorkingTime.STEP);

    private final Borrowing borrowing = new Borrowing();
    private @Nullable Failure lastFailure;
    private Duration longestStuck = Duration.ZERO;
    private IntSupplier callsWaiting = () -> 0;

    /** Start-up code says where {@link #callsWaiting} comes from. */
    public void countWaitingCalls(IntSupplier counter) {
        callsWaiting = counter;
    }

    /** How many of this node's calls have been made, and still wait for a connection. */
    public int callsWaiting() {
        return callsWaiting.getAsInt();
    }

    /** Not for a call that waits for the budget between its copies. Those gaps are this node's own, and show no outage. */
    public void asked(Access access, LocalTick now) {
        waitingSince.putIfAbsent(access, now);
        askedAt.put(access, now);
    }

    /** Some work of this process has had an answer, so the bucket is not misspelt. */
    public void noteFound() {
        isFound = true;
    }

    public boolean isFound() {
        return isFound;
    }

    public Attempts attempts() {
        return attempts;
    }

    public void answered(Access access, LocalTick sent, LocalTick now) {
        heard(access, now);
        lastReadFailed &= access != Access.READ;
        lastingThrottledShare -= LASTING_WEIGHT * lastingThrottledShare;
        attempts.ended(false);
        lastLatency = now.since(sent);
        leastLatency = leastLatency == null ? lastLatency : Spans.min(leastLatency, lastLatency);
        latencyNanos +=
                WEIGHT_OF_NEWEST * (Spans.min(lastLatency, LONGEST_SAMPLE).toNanos() - latencyNanos);
        if (lastLatency.compareTo(OUTAGE) < 0) {
            firstLateAnswer = null;
            lagging = false;
        } else if (firstLateAnswer == null) {
            firstLateAnswer = now;
        } else {
            lagging |= !sent.isBefore(firstLateAnswer);
        }
        throttledShare -= WEIGHT_OF_NEWEST * throttledShare;
        lastFailure = null;
    }

    public void failed(Access access, Failure failure, LocalTick sent, LocalTick now) {
        lastFailure = failure;
        attempts.ended(true);
        lastReadFailed |= access == Access.READ;
        if (failure.kind() != Failure.Kind.THROTTLED) {
            return;
        }
        heard(access, now);
        anyThrottledAt = now;
        writeThrottledAt = access == Access.WRITE ? now : writeThrottledAt;

        if (!borrowing.yieldTo(sent, now)) {
            lastingThrottledShare += LASTING_WEIGHT * (1 - lastingThrottledShare);

            throttledShare += WEIGHT_OF_NEWEST * (1 - throttledShare);
            if (throttledShare > STRAY_REFUSALS) {
                noteThrottling(now);
            }
        }
    }

    /** A beat whose reply was lost must be read back, so writes prove nothing while reads fail. */
    public void wrote(LocalTick sent, LocalTick now) {
        if (!lastReadFailed && !isAway(now)) {
            writes.answered(sent, now);
        }
    }

    public Moves moves() {
        return moves;
    }

    /** Of beats, seals and the roster. Bindings are left out, since a store may throttle their prefix alone. */
    public WorkingTime writes() {
        return writes;
    }

    /** They are timed apart, since a warden's listings may all succeed while these fail. */
    public WorkingTime rosterReads() {
        return rosterReads;
    }

    /** One call has failed again and again for that long, whatever became of the others. */
    public void stuck(Duration span) {
        longestStuck = Spans.max(longestStuck, span);
    }

    public Duration longestStuck() {
        return longestStuck;
    }

    private void heard(Access access, LocalTick now) {
        if (isAway(now)) {
            returnedAt = now;
        }
        if (isAway(isSlow() ? now.minus(OUTAGE) : now)) {
            surelyReturnedAt = now;
        }

        waitingSince.remove(access);
        // A call that is still wanted is sent again sooner. One that was abandoned must not be an outage for ever.
        askedAt.forEach((kind, at) -> {
            if (at.plus(OUTAGE.multipliedBy(2)).isBefore(now)) {
                waitingSince.remove(kind);
            }
        });
    }

    /** The one meaning of an outage: reads, or writes, have had neither a verdict nor a throttle for 2 s. */
    public boolean isAway(LocalTick now) {
        return isAway(Access.READ, now) || isAway(Access.WRITE, now);
    }

    public boolean isAway(Access access, LocalTick now) {
        LocalTick since = waitingSince.get(access);
        return since != null && !now.isBefore(since.plus(OUTAGE));
    }

    /** About what share of the latest attempts had to be repeated, for whatever reason. */
    public double failingShare(LocalTick now) {
        // On a slow bucket the retries of a burst are sent together, and would look like a run of failures.
        return isSlow() && !throttledLately(now) ? attempts.failedShare() : attempts.repeatedShare();
    }

    /** About what share of the latest calls was refused, once commits had given back what they could. */
    public double throttledShare() {
        return throttledShare;
    }

    public Borrowing borrowing() {
        return borrowing;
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

    /** The fleet is about to fill a slow bucket with moves, so beats slow down without waiting to be refused. */
    public void expectThrottling(LocalTick now) {
        throttlingUntil = throttlingUntil.orLater(now.plus(SHORTEST_MEMORY));
    }

    /** While a seal is due, every box polls the roster closely, and that leaves less for claims. */
    public void setSealDue(boolean due) {
        sealDue = due;
    }

    public boolean isSealDue() {
        return sealDue;
    }

    public Duration latency() {
        return Duration.ofNanos((long) latencyNanos);
    }

    /** Four round trips, to connect, shake hands and call, if the store is distant. Only distance slows even the quickest answer. */
    public Duration toReconnect() {
        return leastLatency == null || leastLatency.compareTo(DISTANT) < 0
                ? Duration.ZERO
                : leastLatency.multipliedBy(4);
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

    /** Of a volume, in the keeper. That only cuts what this node borrows. */
    public void saveThrottled(LocalTick sent, LocalTick now) {
        var _ = borrowing.yieldTo(sent, now);
    }

    public void bindingThrottled(LocalTick now) {
        bindingThrottledAt = now;
    }

    /** When it last throttled a claim, a commit or a release, as it may do for that prefix alone. */
    public LocalTick bindingThrottledAt() {
        return bindingThrottledAt;
    }

    /** When it last throttled any call, even a stray one. */
    public LocalTick anyThrottledAt() {
        return anyThrottledAt;
    }

    /** When it last throttled any write. */
    public LocalTick writeThrottledAt() {
        return writeThrottledAt;
    }

    /** Whether it is slow or throttling, as in a brown-out. */
    public boolean strained(LocalTick now) {
        return throttling(now) || isSlow();
    }

    /** One stall raises the average for many calls. A brown-out slows every call, so one prompt answer rules it out. */
    public boolean isSlow() {
        return Spans.min(latency(), lastLatency).compareTo(SLOW) > 0;
    }

    /** Whether call after call takes as long as an outage. Calls that waited out one stall together count once. */
    public boolean isLagging() {
        return lagging;
    }

    /** Whether it has been refusing most calls. What room there is then belongs to the beats. */
    public boolean choked() {
        return lastingThrottledShare > CHOKED;
    }

    /** When the bucket was last heard from while it counted as {@linkplain #isAway away}. */
    public LocalTick returnedAt() {
        return returnedAt;
    }

    /** The same, but a slow bucket must have been silent for twice as long. There, two calls that fail by chance look like an outage. */
    public LocalTick surelyReturnedAt() {
        return surelyReturnedAt;
    }

    /** Why the latest call failed, or null if it was answered. */
    public @Nullable Failure lastFailure() {
        return lastFailure;
    }
}
