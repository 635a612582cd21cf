package lamplighter.volume;

import java.time.Duration;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.Waits;

/**
 * The time that one limit on a run stands still, because the run waits for its volume (rule 29). It grows only until the run has moved
 * a multiple of its quota, so a run that reads or writes for ever still meets its limit.
 */
public final class Excuse {
    /** Enough to read every file and write it anew. */
    private static final int QUOTAS = 2;

    /** A database that replays its log rewrites each page many times, and begins again if it is cut short. */
    private static final int QUOTAS_AT_A_START = 16;

    private final Supplier<Waits> source;
    private final long mostBytes;
    private final Waits before;
    private Duration soFar = Duration.ZERO;
    private Duration deducted = Duration.ZERO;

    private Excuse(Supplier<Waits> source, long mostBytes) {
        this.source = source;
        this.mostBytes = mostBytes;
        before = source.get();
    }

    /** For a run that has no volume. */
    public static Excuse none() {
        return new Excuse(() -> Waits.NONE, 0);
    }

    public static Excuse fromNow(Supplier<Waits> source, long quotaBytes) {
        return new Excuse(source, QUOTAS * quotaBytes);
    }

    public static Excuse forStart(Supplier<Waits> source, long quotaBytes) {
        return new Excuse(source, QUOTAS_AT_A_START * quotaBytes);
    }

    public Duration soFar() {
        Waits now = source.get();
        if (now.movedBytes() - before.movedBytes() <= mostBytes) {
            soFar = Spans.max(soFar, now.waited().minus(before.waited()));
        }
        return soFar;
    }

    /**
     * Returns the run's own share of the time that it could run since the last call. A wait that went on while the run was frozen is
     * not carried over.
     */
    public Duration deductFrom(Duration passed) {
        Duration lately = soFar().minus(deducted);
        deducted = soFar;
        return Spans.max(Duration.ZERO, passed.minus(lately));
    }
}
