package lamplighter.protocol.kernel.bucket;

import java.time.Duration;
import java.util.Arrays;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;

/**
 * A clock that runs only while one kind of this node's own calls gets through: from one answer to the next, if no call failed
 * or stalled between them. When calls fail a live box can look dead, so a warden measures silence by it.
 *
 * <p>Where calls fail at random, a step takes two successes in a row, and a box that tries as often needs only one. At the worst
 * rate of failures, the step comes first 28 times in 100. The steps add up, so no bucket that works at times puts a seal off for ever.
 */
public final class WorkingTime {
    /** The clock's grain. A warden that waits for it writes this often. */
    public static final Duration STEP = Duration.ofMillis(250);

    /** An answer speaks for no more, and so not for a pause of our own. */
    private static final Duration LONGEST_SPAN = Duration.ofMillis(1500);

    private final Duration gap;
    private final Duration afterAFailure;

    /** When the latest steps ended, newest first. No rule asks for more. */
    private final long[] steps = new long[64];

    private Duration rest = Duration.ZERO;
    private LocalTick answeredAt = LocalTick.LONG_AGO;
    private LocalTick failedAt = LocalTick.LONG_AGO;

    /** One bit for each of the latest sixteen calls, set if it failed. */
    private char failures = 1;

    /**
     * @param gap the longest pause before a call that still counts
     * @param afterAFailure what an answer counts for by itself
     */
    WorkingTime(Duration gap, Duration afterAFailure) {
        this.gap = gap;
        this.afterAFailure = afterAFailure;
        Arrays.fill(steps, LocalTick.LONG_AGO.nanos());
    }

    public void answered(LocalTick sent, LocalTick now) {
        Duration span = Spans.min(LONGEST_SPAN, now.since(answeredAt.orLater(sent.minus(gap))));
        rest = rest.plus((failures & 1) == 0 ? span : afterAFailure);
        answeredAt = now;
        failures = (char) (failures << 1);
        while (rest.compareTo(STEP) >= 0) {
            rest = rest.minus(STEP);
            System.arraycopy(steps, 0, steps, 1, steps.length - 1);
            steps[0] = now.minus(rest).nanos();
        }
    }

    public void failed(LocalTick now) {
        failedAt = now;
        failures = (char) (failures << 1 | 1);
    }

    public boolean mostlyFails() {
        return Integer.bitCount(failures) > Character.SIZE / 2;
    }

    public LocalTick failedAt() {
        return failedAt;
    }

    /** At most 16 s. */
    public Duration between(LocalTick from, LocalTick to) {
        int count = 0;
        for (int i = 0; i < steps.length && steps[i] > from.nanos(); i++) {
            count += steps[i] <= to.nanos() ? 1 : 0;
        }
        return Duration.ofNanos(STEP.toNanos() * count);
    }
}
