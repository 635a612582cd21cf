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

    /** Any outage fits into one save, and at a bucket's usual latency all of them take about a quarter of a minute. */
    private static final int FEW_SAVES = 200;

    private final Supplier<Waits> source;
    private final long mostBytes;
    private final long mostSaves;
    private final Waits before;
    private Duration forSaves = Duration.ZERO;
    private Duration soFar = Duration.ZERO;
    private Duration deducted = Duration.ZERO;

    private Excuse(Supplier<Waits> source, long mostBytes, long mostSaves) {
        this.source = source;
        this.mostBytes = mostBytes;
        this.mostSaves = mostSaves;
        before = source.get();
    }

    /** For a run that has no volume. */
    public static Excuse none() {
        return new Excuse(() -> Waits.NONE, 0, 0);
    }

    public static Excuse fromNow(Supplier<Waits> source, long quotaBytes) {
        return new Excuse(source, QUOTAS * quotaBytes, Long.MAX_VALUE);
    }

    public static Excuse forStart(Supplier<Waits> source, long quotaBytes) {
        return new Excuse(source, QUOTAS_AT_A_START * quotaBytes, Long.MAX_VALUE);
    }

    /**
     * Returns one that begins now, and counts held output for only a few saves, whatever the quota. It is for a run that answers nobody: one
     * thread of a hung app may go on logging and sending, so that some output is always held.
     */
    public Excuse withFewSaves() {
        return new Excuse(source, mostBytes, FEW_SAVES);
    }

    public Duration soFar() {
        Waits now = source.get();
        if (now.movedBytes() - before.movedBytes() <= mostBytes) {
            Duration inCalls = now.inCalls().minus(before.inCalls());
            if (now.saves() - before.saves() <= mostSaves) {
                forSaves = now.waited().minus(before.waited()).minus(inCalls);
            }
            soFar = Spans.max(soFar, inCalls.plus(forSaves));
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
