package lamplighter.apps;

import java.time.Duration;
import java.util.function.DoubleSupplier;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.volume.Excuse;

/**
 * One run, from its launch until it is ready. It is charged only for its own time: not while it waits for a core, for its
 * image, for its volume or for the lease (rules 20 and 29). So however many starts share a core, each is finished.
 */
final class Start {
    static final Duration SAMPLE_GAP = Duration.ofMillis(100);

    /** A kernel reports a wait only once it is over, so one sample says little. */
    private static final double SAMPLE_WEIGHT = 0.15;

    final Urgency urgency;

    /** As {@link Demand#worth}. */
    final DoubleSupplier worth;

    private final AppRun run;
    private final Excuse excuse;
    private final Cores cores;
    private final Scheduler traffic;
    private final Duration limit;
    private final Runnable overdue;
    private final LocalTick launchedAt;
    private Timer nextSample;
    private LocalTick sampledAt;
    private LocalTick changedAt;
    private RunUsage usage = RunUsage.UNKNOWN;
    private Duration running = Duration.ZERO;
    private Duration guessedWait = Duration.ZERO;
    private double wantedCores = 1;
    private double usedCores = 1;
    private long peakBytes;
    private boolean held;
    private boolean lapsed;

    Start(AppRun run, Urgency urgency, DoubleSupplier worth, Excuse excuse, AppHost host, Runnable overdue) {
        this.worth = worth;
        this.excuse = excuse;
        this.urgency = urgency;
        this.run = run;
        this.overdue = overdue;
        cores = host.starts().cores();
        traffic = host.traffic();
        limit = host.startTimeout();
        sampledAt = traffic.now();
        changedAt = sampledAt;
        launchedAt = sampledAt;
        nextSample = traffic.after(SAMPLE_GAP, this::sample);
        cores.add(this);
    }

    void setHeld(boolean isHeld) {
        passTime();
        held = isHeld;
        changedAt = traffic.now();
    }

    void setLapsed(boolean isLapsed) {
        passTime();
        lapsed = isLapsed;
    }

    void end() {
        passTime();
        nextSample.cancel();
        cores.remove(this);
    }

    /** Whether it waits for its image. */
    boolean isHeld() {
        return held;
    }

    /** Whether it has spent most of its time in waiting for the box. */
    boolean hasWaited() {
        return ownTime().multipliedBy(2).compareTo(traffic.now().since(launchedAt)) < 0;
    }

    /** When it began to fetch, or to run. */
    LocalTick changedAt() {
        return changedAt;
    }

    /** How many cores it would lately have kept busy. */
    double wantedCores() {
        return wantedCores;
    }

    /** Whether it has lately had only what its weight takes from busy neighbours. Another start would cost it little. */
    boolean isOutweighed() {
        return usedCores < wantedCores / 3;
    }

    /** Read afresh, as the machine's free memory is, so that no growth counts both as taken and as still to come. */
    long peakBytes() {
        peakBytes = Math.max(peakBytes, run.usage().memoryBytes());
        return peakBytes;
    }

    /** With several threads, one may wait while another works. */
    Duration ownTime() {
        return Spans.max(running.minus(usage.waitedForCore()).minus(guessedWait), Spans.min(running, usage.cpu()));
    }

    private void sample() {
        RunUsage before = usage;
        usage = run.usage();
        peakBytes = Math.max(peakBytes, usage.memoryBytes());
        Duration passed = passTime();
        if (runnable(usage).isZero()) {
            guessedWait = guessedWait.plus(Spans.times(passed, cores.crowding()));
        } else if (passed.isPositive()) {
            double gap = Spans.seconds(Spans.max(passed, SAMPLE_GAP));
            wantedCores += SAMPLE_WEIGHT * (Spans.seconds(runnable(usage).minus(runnable(before))) / gap - wantedCores);
            usedCores += SAMPLE_WEIGHT * (Spans.seconds(usage.cpu().minus(before.cpu())) / gap - usedCores);
        }
        if (ownTime().compareTo(limit) >= 0) {
            overdue.run();
        } else {
            nextSample = traffic.after(SAMPLE_GAP, this::sample);
        }
    }

    /** Returns for how long it could run since the last call. */
    private Duration passTime() {
        LocalTick now = traffic.now();
        Duration passed = excuse.deductFrom(held || lapsed ? Duration.ZERO : now.since(sampledAt));
        running = running.plus(passed);
        sampledAt = now;
        return passed;
    }

    private static Duration runnable(RunUsage usage) {
        return usage.cpu().plus(usage.waitedForCore());
    }
}
