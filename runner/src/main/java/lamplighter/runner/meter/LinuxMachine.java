package lamplighter.runner.meter;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import lamplighter.apps.Machine;
import lamplighter.apps.RunUsage;
import lamplighter.protocol.state.app.Resources;
import lamplighter.runner.cgroups.MachineLimits;
import lamplighter.runner.linux.ProcessStat;
import lamplighter.runner.run.Members;
import org.jspecify.annotations.Nullable;

/**
 * The machine and its runs, as last read. A thread of its own does the reading, since the kernel's files and the disk can
 * stall, so every answer comes at once. Any thread may call.
 */
public final class LinuxMachine implements Machine, AutoCloseable {

    /** Of the readings of the machine, and of each run that is starting. */
    private static final Duration GAP = Duration.ofMillis(100);

    /** Once in so many of those, a run that serves is read too. */
    private static final int ROUNDS = 10;

    /** Of one core, or of a smaller quota. */
    private static final double AGENTS_SHARE = 0.1;

    private final MachineLimits limits;
    private final Cores cores;
    private final long memoryBytes;
    private final @Nullable Path disk;
    private final Map<Integer, RunMeter> runs = new ConcurrentHashMap<>();
    private final Set<Integer> starting = ConcurrentHashMap.newKeySet();
    private long runsNanos;
    private volatile double idleCores;
    private volatile Duration agentCpu = Duration.ZERO;
    private volatile long freeMemoryBytes;
    private volatile long freeDiskBytes = Long.MAX_VALUE;
    private volatile long usualLimitBytes;
    private volatile boolean closed;

    /**
     * @param memory what apps may use; null for what the machine has
     * @param disk the data folder, if the box has one
     */
    public LinuxMachine(@Nullable Long memory, @Nullable Path disk) {
        this(MachineLimits.ofThisProcess(), memory, disk);
    }

    LinuxMachine(MachineLimits limits, @Nullable Long memory, @Nullable Path disk) {
        this.limits = limits;
        this.disk = disk;
        cores = new Cores(limits);
        memoryBytes = memory == null ? limits.memoryForApps() : memory;
        read(0, GAP.toNanos());
    }

    /** Sets {@link #usualLimitBytes}. */
    public LinuxMachine limitingRunsTo(long bytes) {
        usualLimitBytes = bytes;
        return this;
    }

    /** Until then it answers from one reading. */
    public LinuxMachine start() {
        Thread.ofPlatform().daemon().name("meter").start(this::keepReading);
        return this;
    }

    /** What the box offers to placement. */
    public Resources capacity() {
        return Resources.of(memoryBytes, cores() - AGENTS_SHARE * Math.min(1, cores()));
    }

    @Override
    public double cores() {
        return cores.count();
    }

    @Override
    public double idleCores() {
        return idleCores;
    }

    @Override
    public Duration agentCpu() {
        return agentCpu;
    }

    @Override
    public long memoryBytes() {
        return memoryBytes;
    }

    @Override
    public long freeMemoryBytes() {
        return freeMemoryBytes;
    }

    @Override
    public long usualLimitBytes() {
        return usualLimitBytes;
    }

    @Override
    public long freeDiskBytes() {
        return freeDiskBytes;
    }

    public void started(int run, Members members) {
        starting.add(run);
        runs.putIfAbsent(run, new RunMeter(members));
    }

    public void startIsOver(int run) {
        starting.remove(run);
    }

    public void gone(int run) {
        starting.remove(run);
        runs.remove(run);
    }

    public RunUsage usage(int run) {
        RunMeter meter = runs.get(run);
        return meter == null ? RunUsage.UNKNOWN : meter.usage();
    }

    private void keepReading() {
        long last = System.nanoTime();
        for (long round = 1; !closed; round++) {
            LockSupport.parkNanos(GAP.toNanos());
            long now = System.nanoTime();
            try {
                read(round, now - last);
            } catch (UncheckedIOException _) {
                idleCores = 0; // As when no descriptor is left. The next round tries again.
            }
            last = now;
        }
    }

    void read(long round, long spanNanos) {
        long held = 0;
        for (var run : runs.entrySet()) {
            RunMeter meter = run.getValue();
            boolean isStarting = starting.contains(run.getKey());
            if (isStarting
                    || (round + run.getKey()) % ROUNDS == 0
                    || meter.usage().memoryBytes() == 0) {
                Duration before = meter.usage().cpu();
                meter.read(isStarting);
                runsNanos += meter.usage().cpu().minus(before).toNanos();
            }
            held += meter.usage().memoryBytes();
        }
        idleCores = cores.idle(spanNanos, runsNanos);
        freeMemoryBytes = Math.max(0, Math.min(limits.freeForApps(), memoryBytes - held));
        if (round % ROUNDS == 0) {
            agentCpu = Duration.ofNanos(
                    ProcessStat.cpuNanos((int) ProcessHandle.current().pid()));
        }
        if (disk != null && round % ROUNDS == 0 && disk.toFile().exists()) {
            freeDiskBytes = disk.toFile().getUsableSpace();
        }
    }

    @Override
    public void close() {
        closed = true;
    }
}
