package lamplighter.runner.output;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;

/** Counts the lines of all a box's apps in each second. Any thread may use it. */
final class BoxRate {
    static final int LINES = 10_000;

    private LocalTick secondEnds = LocalTick.LONG_AGO;
    private long spent;

    /** Returns whether more may follow. */
    synchronized boolean spend(int lines, LocalTick now) {
        if (secondEnds.isBefore(now)) {
            secondEnds = now.plus(Duration.ofSeconds(1));
            spent = 0;
        }
        spent += lines;
        return spent < LINES;
    }
}
