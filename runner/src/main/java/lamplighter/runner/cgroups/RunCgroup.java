package lamplighter.runner.cgroups;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.runner.process.ProcessGroups;
import lamplighter.runner.run.Enclosure;
import lamplighter.runner.run.Limits;
import lamplighter.runner.run.Members;
import org.jspecify.annotations.Nullable;

/** One run's cgroup. What the guard starts goes into a child, so that a container runtime can give controllers to another. */
final class RunCgroup implements Enclosure {
    static final String MAIN = Members.OfCgroup.MAIN;

    private static final long CPU_PERIOD_MICROS = 100_000;
    private static final long LEAST_CPU_MICROS = 1000;
    private static final Pattern MEMORY_KILLS = Pattern.compile("(?m)^oom_kill [1-9]");

    private final Cgroup cgroup;
    private final ProcessGroups groups;
    private final Runnable mayWait;
    private final Runnable removal;
    private final @Nullable Strays strays;
    private final List<String> entrances = new ArrayList<>();

    RunCgroup(Cgroup cgroup, int nice, @Nullable Strays strays, Runnable mayWait, Runnable removal) throws IOException {
        this.cgroup = cgroup;
        this.mayWait = mayWait;
        this.removal = removal;
        groups = new ProcessGroups(nice);
        cgroup.setCpuWeight(CpuShares.LEAST);
        entrances.add(Files.createDirectory(Path.of(cgroup.unified(), MAIN)) + "/cgroup.procs");
        entrances.addAll(cgroup.legacyEntrances());
        this.strays = strays;
        if (strays != null) {
            strays.watch(cgroup, groups);
        }
    }

    @Override
    public String name() {
        return cgroup.name();
    }

    @Override
    public Process spawn(List<String> first, ProcessBuilder builder) throws IOException {
        return groups.spawn(first, builder, entrances);
    }

    @Override
    public void limit(Limits limits) throws IOException {
        if (limits.memoryBytes() > 0) {
            limitMemory(limits.memoryBytes());
        }
        if (limits.cores() > 0 && !isHeldTo(limits.cores())) {
            // Both hierarchies begin with that period.
            long quota = Math.max(LEAST_CPU_MICROS, Math.round(limits.cores() * CPU_PERIOD_MICROS));
            cgroup.write(isLegacy("cpu") ? "cpu.cfs_quota_us" : "cpu.max", quota);
        }
        if (limits.processes() > 0) {
            cgroup.write("pids.max", limits.processes());
        }
    }

    /** By a quota above it. Cgroup v1 refuses a child a larger one. */
    private boolean isHeldTo(double cores) {
        return MachineLimits.quotasOver(cgroup).stream()
                .anyMatch(level -> level.cpuQuota().orElse(cores) <= cores);
    }

    private void limitMemory(long bytes) throws IOException {
        boolean legacy = isLegacy("memory");
        cgroup.write(cgroup.memoryLimit(), bytes);
        String swap = legacy ? "memory.memsw.limit_in_bytes" : "memory.swap.max";
        if (Files.exists(cgroup.file(swap))) { // A kernel may have no swap.
            cgroup.write(swap, legacy ? bytes : 0);
        }
    }

    @Override
    public void rank(Urgency urgency, double orphansWeight) {
        cgroup.setCpuWeight(CpuShares.ofStart(urgency, orphansWeight));
    }

    @Override
    public void hurry() {
        cgroup.setCpuWeight(CpuShares.HURRIED);
    }

    @Override
    public void promote() {
        cgroup.setCpuWeight(Cgroup.USUAL_WEIGHT);
        groups.promote(this::processes);
    }

    @Override
    public void mayWaitForKeeper() {
        mayWait.run();
    }

    @Override
    public boolean ranOutOfMemory() {
        return MEMORY_KILLS
                .matcher(Cgroup.read(cgroup.file(isLegacy("memory") ? "memory.oom_control" : "memory.events")))
                .find();
    }

    @Override
    public boolean keptWithinMemory() {
        return cgroup.accounts("memory").keptWithinMemory();
    }

    private boolean isLegacy(String controller) {
        return cgroup.legacy().containsKey(controller);
    }

    @Override
    public List<Integer> processes() {
        return cgroup.processes();
    }

    @Override
    public void tieDaemons() throws IOException {
        groups.tieGroupsOf(cgroup.processes());
    }

    @Override
    public void kill() {
        if (strays != null) {
            strays.gatherOnceMore(cgroup);
        }
        cgroup.kill();
        hurry();
        groups.kill();
    }

    @Override
    public void expectLatecomers(Duration span) throws IOException {
        cgroup.holdFor(span);
    }

    @Override
    public boolean isEmpty() {
        return !groups.hasLeader() && cgroup.isEmpty();
    }

    @Override
    public void remove() {
        removal.run();
    }

    @Override
    public Members members() {
        return new Members.OfCgroup(cgroup.unified(), cgroup.legacy());
    }
}
