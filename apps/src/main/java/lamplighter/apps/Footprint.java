package lamplighter.apps;

import java.time.Duration;
import java.util.Map;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Resources;
import org.jspecify.annotations.Nullable;

/**
 * How much one app is used, and what it takes of the machine. What was measured here comes first, then what its last owner
 * said, and then what it declares, which is a limit and often far too high. What one version took is only a guess for another.
 */
final class Footprint {
    private static final Duration LEAST_SAMPLE_GAP = Duration.ofMillis(900);

    private static final Duration ONE_VISIT = Duration.ofSeconds(1);

    /** What a run takes in this time after it is ready counts as part of its start. */
    private static final Duration WARM_UP = Duration.ofSeconds(10);

    /** CPU is averaged over about this long. */
    private static final Duration CPU_SPAN = Duration.ofSeconds(10);

    final RecentCount perMinute = new RecentCount(Duration.ofMinutes(1));

    final UsualRate usual = new UsualRate();

    /** The requests of one page count once. */
    final UsualRate visits = new UsualRate();

    private final RelayCost relay;

    private Resources remembered = Resources.NONE;

    /** The last version to have become ready under this agent. */
    private long measuredVersion;

    private long peakInStart;
    private long interruptedVersion;
    private long reachedInVain;
    private Duration startCpu = Duration.ZERO;
    private RunUsage last = RunUsage.UNKNOWN;
    private LocalTick sampledAt = LocalTick.LONG_AGO;
    private double rateWhenServed;
    private LocalTick visitedAt = LocalTick.LONG_AGO;
    private LocalTick readyAt = LocalTick.LONG_AGO;
    private @Nullable Double cores;
    private double wantedCores;

    Footprint(RelayCost relay) {
        this.relay = relay;
    }

    void asked(LocalTick now) {
        relay.asked(now);
        perMinute.add(1, now);
        usual.add(1, now);
        if (visitedAt.plus(ONE_VISIT).isBefore(now)) {
            visitedAt = now;
            visits.add(1, now);
        }
    }

    /** A request that its edge will send again is counted only then. */
    void gaveBack(LocalTick now) {
        perMinute.add(-1, now);
        usual.add(-1, now);
    }

    void served(LocalTick now) {
        rateWhenServed = usual.at(now);
    }

    /** Clients that are refused try again, so their requests keep its rate up, but do not raise it. */
    void refused(LocalTick now) {
        if (rateWhenServed > 0 && usual.at(now) > rateWhenServed) {
            gaveBack(now);
        }
    }

    void expect(int rate, Resources cost, LocalTick now) {
        expect(rate, now);
        remembered = cost;
    }

    /** @param cpu what its start took on its last owner, or zero */
    void expectStart(Duration cpu) {
        startCpu = cpu.isPositive() ? cpu : startCpu;
    }

    void expect(int rate, LocalTick now) {
        perMinute.raiseTo(rate, now);
        usual.expect(rate, now);
        visits.expect(rate, now);
        rateWhenServed = Math.max(rateWhenServed, rate);
    }

    void started(Definition run, Start start, RunUsage usage, LocalTick now) {
        measuredVersion = run.version();
        peakInStart = Math.max(start.peakBytes(), usage.memoryBytes());
        reachedInVain = 0;
        startCpu = usage.cpu();
        last = usage;
        sampledAt = now;
        readyAt = now;
        wantedCores = 0;
    }

    void sample(AppRun run, LocalTick now) {
        Duration gap = now.since(sampledAt);
        if (gap.compareTo(LEAST_SAMPLE_GAP) < 0) {
            return;
        }
        RunUsage usage = run.usage();
        // An inherited run has used CPU for longer than this has watched.
        if (usage.cpu().isPositive() && (last.cpu().isPositive() || !readyAt.equals(LocalTick.LONG_AGO))) {
            double lately = Math.max(0, Spans.seconds(usage.cpu().minus(last.cpu()))) / Spans.seconds(gap);
            double waited = Spans.seconds(usage.waitedForCore().minus(last.waitedForCore())) / Spans.seconds(gap);
            double weight = Math.min(1, Spans.seconds(gap) / Spans.seconds(Spans.min(CPU_SPAN, now.since(readyAt))));
            cores = cores == null ? lately : cores + weight * (lately - cores);
            // A run that has just become busy reports all the waits of its quiet time at once.
            wantedCores += weight * (Math.min(2, lately + waited) - wantedCores);
        }
        if (now.isBefore(readyAt.plus(WARM_UP))) {
            peakInStart = Math.max(peakInStart, usage.memoryBytes());
        }
        last = usage;
        sampledAt = now;
    }

    /** The kernel may have killed it for memory, so the next of that version is given more than this one reached. */
    void startWasInterrupted(Definition run, long peakBytes) {
        reachedInVain = Math.max(reachedInVain(run), peakBytes);
        interruptedVersion = run.version();
    }

    /** The next run will probably grow as this one did. But what this one leaked must not keep that one out. */
    void ended() {
        peakInStart = Math.clamp(heldBytes(), peakInStart, 2 * peakInStart);
        last = RunUsage.UNKNOWN;
    }

    SavedApp.Size save(AppId app) {
        return new SavedApp.Size(
                app, neededBytes(Definition.NONE.with(measuredVersion, Map.of())), startCpu.toMillis());
    }

    void restore(SavedApp.Size saved) {
        peakInStart = saved.neededBytes();
        startCpu = Duration.ofMillis(saved.startCpuMillis());
    }

    /** By its run alone, on average. */
    double usedCores() {
        return cores == null ? 0 : cores;
    }

    /** How many its run would have kept busy, had it never waited for one. */
    double wantedCores() {
        return wantedCores;
    }

    Duration startCpu() {
        return startCpu;
    }

    /** What its run holds, or 0 if that is not known. */
    long heldBytes() {
        return last.memoryBytes();
    }

    /** What its next run is expected to take, or 0 if nobody knows. */
    long neededBytes(Definition definition) {
        long reached = reachedInVain(definition);
        return Math.max(withinLimit(reached + reached / 4, definition), leastBytes(definition));
    }

    /** The same with no margin for a start that was cut short. */
    long leastBytes(Definition definition) {
        long measured = Math.max(peakInStart, heldBytes());
        long expected = measured > 0 ? measured : unmeasured(definition).mebibytes() << 20;
        boolean isOwn = measured > 0 && measuredVersion == definition.version();
        return Math.max(reachedInVain(definition), isOwn ? expected : withinLimit(expected, definition));
    }

    private long reachedInVain(Definition definition) {
        return interruptedVersion == definition.version() ? reachedInVain : 0;
    }

    private static long withinLimit(long bytes, Definition definition) {
        return Math.min(bytes, definition.memoryBytes().orElse(Long.MAX_VALUE));
    }

    Resources uses(Definition definition, LocalTick now) {
        return Resources.of(
                heldBytes() > 0 ? heldBytes() : neededBytes(definition),
                cores != null
                        ? cores + relay.coresFor(perMinute.at(now), now)
                        : unmeasured(definition).milliCores() / 1000.0);
    }

    private Resources unmeasured(Definition definition) {
        return remembered.equals(Resources.NONE) ? definition.declared() : remembered;
    }
}
