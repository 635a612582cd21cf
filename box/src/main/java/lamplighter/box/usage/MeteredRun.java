package lamplighter.box.usage;

import java.time.Duration;
import lamplighter.apps.AppRun;
import lamplighter.apps.RunTenure;
import lamplighter.apps.RunUsage;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppRef;

/** Turns the readings of one run into differences. No time is counted in which an heir may have been running the app. */
final class MeteredRun {
    private final RunTenure tenure;
    private final AppRun run;
    private final Gate gate;
    private UsageMeter.Mark mark;
    private long memoryBytes;

    /** How long after the mark the run was sure to be allowed to go on. */
    private Duration leaseAtMark;

    MeteredRun(RunTenure tenure, AppRun run, Gate gate, UsageMeter.Mark from) {
        this.tenure = tenure;
        this.run = run;
        this.gate = gate;
        mark = from;
        leaseAtMark = leaseLeft();
    }

    AppRef app() {
        return tenure.app();
    }

    UsageMeter.Mark mark() {
        return mark;
    }

    /** Adds what it has used since the last time. */
    void sample(Account account, LocalTick now, long nowMillis) {
        RunUsage usage = run.usage();
        // An inherited run shows nothing until this agent has read its cgroup, and one that is gone shows no memory.
        memoryBytes = usage.memoryBytes() > 0 ? usage.memoryBytes() : memoryBytes;
        long cpu = usage.cpu().toNanos();
        Long before = mark.cpuNanos();
        long used = before == null ? 0 : Math.max(0, cpu - before);

        Duration passed = now.since(mark.at());
        Duration lease = leaseLeft();
        // Without a lease the run is frozen or dead, however late this agent hears of it.
        Duration awake = leaseAtMark.isPositive() && lease.isPositive() ? passed : Spans.min(passed, leaseAtMark);
        account.ran(awake, nowMillis - passed.toMillis(), used, memoryBytes);

        boolean hasRisen = cpu > (before == null ? 0 : before);
        mark = new UsageMeter.Mark(mark.app(), mark.launchedAt(), now, hasRisen ? Long.valueOf(cpu) : before);
        leaseAtMark = lease;
    }

    private Duration leaseLeft() {
        return gate.mayReply(tenure.slot()) ? gate.leaseLeft() : Duration.ZERO;
    }
}
