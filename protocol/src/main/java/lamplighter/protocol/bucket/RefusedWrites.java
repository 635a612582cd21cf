package lamplighter.protocol.bucket;

import java.time.Duration;
import lamplighter.protocol.time.LocalTick;

/**
 * Notices a bucket that answers reads, and throttles or fails most writes of beats and of the roster. The reads then say
 * nothing of any box's chance to beat, and neither does one write that lands, which may be luck.
 */
public final class RefusedWrites {
    private static final int FAILURES = 4;
    private static final int VERDICTS_IN_A_ROW = 3;

    /** Calls that were sent together may fail together. */
    private static final Duration LONGEST_BURST = Duration.ofSeconds(1);

    private int failures;
    private LocalTick firstFailure = LocalTick.LONG_AGO;
    private int verdicts;
    private int failedReads;
    private boolean likely;
    private LocalTick endedAt = LocalTick.LONG_AGO;

    public void failed(LocalTick now) {
        verdicts = 0;
        firstFailure = failures++ == 0 ? now : firstFailure;
        likely |= failures >= FAILURES && !now.isBefore(firstFailure.plus(LONGEST_BURST));
    }

    public void answered(LocalTick now) {
        if (++verdicts >= VERDICTS_IN_A_ROW) {
            end(now);
        }
    }

    public boolean areLikely() {
        return likely;
    }

    LocalTick endedAt() {
        return endedAt;
    }

    /** When reads fail as well they are the better measure, since a warden makes many more of them. */
    void read(boolean answered, LocalTick now) {
        failedReads = answered ? 0 : failedReads + 1;
        if (failedReads > 1) {
            end(now);
        }
    }

    private void end(LocalTick now) {
        endedAt = likely ? now : endedAt;
        likely = false;
        failures = 0;
    }
}
