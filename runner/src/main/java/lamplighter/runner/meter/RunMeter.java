package lamplighter.runner.meter;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import lamplighter.apps.RunUsage;
import lamplighter.runner.cgroups.Accounts;
import lamplighter.runner.cgroups.Cgroup;
import lamplighter.runner.linux.Counters;
import lamplighter.runner.linux.ProcessStat;
import lamplighter.runner.run.Members;
import org.jspecify.annotations.Nullable;

/**
 * What one run has used, by its cgroup's accounts. Where the kernel keeps none, the run's processes are read one by one. That
 * misses what exits between two readings, and counts memory that they share once for each.
 */
final class RunMeter {
    /** Most runs use less between two readings. Their waits matter to nobody, and each file costs a read. */
    private static final long BUSY_NANOS = 10_000_000;

    private final Members members;
    private final @Nullable Cgroup cgroup;
    private volatile RunUsage usage = RunUsage.UNKNOWN;

    RunMeter(Members members) {
        this.members = members;
        cgroup = members instanceof Members.OfCgroup(String folder, Map<String, String> legacy)
                ? new Cgroup(folder, legacy)
                : null;
    }

    /** As last read. Any thread may ask. */
    RunUsage usage() {
        return usage;
    }

    /** @param isStarting whether its wait for a core is worth reading thread by thread, where its cgroup does not tell */
    void read(boolean isStarting) {
        long cpu = unified()
                .flatMapToLong(accounts -> accounts.cpuNanos().stream())
                .findFirst()
                .orElseGet(() ->
                        processes().stream().mapToLong(ProcessStat::cpuNanos).sum());
        boolean wantsCpu = isStarting || cpu - usage.cpu().toNanos() >= BUSY_NANOS;
        usage = new RunUsage(
                atLeast(usage.cpu(), cpu),
                atLeast(usage.waitedForCore(), wantsCpu ? waitedNanos(isStarting) : 0),
                memory());
    }

    private static Duration atLeast(Duration before, long nanos) {
        return Duration.ofNanos(Math.max(before.toNanos(), nanos));
    }

    private Stream<Accounts> unified() {
        return Stream.ofNullable(cgroup).map(own -> new Accounts(Path.of(own.unified())));
    }

    private long waitedNanos(boolean isStarting) {
        long stalled = unified()
                .flatMapToLong(accounts -> accounts.stalledNanos().stream())
                .findFirst()
                .orElseGet(() -> isStarting ? longestWaitOfAThread() : 0);
        return stalled - (cgroup == null ? 0 : cgroup.accounts("cpu").throttledNanos());
    }

    /** Less what its other threads ran, since it may have waited for those. So an app cannot put off its own deadline. */
    private long longestWaitOfAThread() {
        long ran = 0;
        long longest = 0;
        for (File thread : processes().stream().flatMap(ProcessStat::threads).toList()) {
            String[] fields =
                    Counters.of(thread.toPath(), "schedstat").text().strip().split(" ", -1);
            if (fields.length > 1) {
                ran += Long.parseLong(fields[0]);
                longest = Math.max(longest, Long.parseLong(fields[0]) + Long.parseLong(fields[1]));
            }
        }
        return longest - ran;
    }

    private long memory() {
        OptionalLong held = cgroup == null || cgroup.hasMissedItsProcesses()
                ? OptionalLong.empty()
                : cgroup.accounts("memory").memoryHeld();
        return held.orElseGet(() -> processes().stream()
                .map(pid -> Counters.of(Path.of("/proc/" + pid), "status"))
                .mapToLong(status -> (status.get("RssAnon:") + status.get("RssShmem:")) << 10)
                .sum());
    }

    private List<Integer> processes() {
        return switch (members) {
            case Members.OfCgroup _ -> requireNonNull(cgroup).processes();
            case Members.OfProcessGroups(List<Long> ids) ->
                ids.stream()
                        .flatMap(leader -> ProcessHandle.of(leader).stream())
                        .flatMap(leader -> Stream.concat(Stream.of(leader), ProcessStat.descendants(leader).stream()))
                        .map(process -> (int) process.pid())
                        .toList();
        };
    }
}
