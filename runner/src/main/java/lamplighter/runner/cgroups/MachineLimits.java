package lamplighter.runner.cgroups;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import lamplighter.runner.linux.Counters;

/**
 * All that bounds a process: the machine's memory, and each cgroup from its own upward that sets a limit.
 *
 * @param proc where {@code /proc} is
 */
public record MachineLimits(Path proc, List<Accounts> memory, List<Accounts> cpu) {
    private static final long LEAST_RESERVE = 192L << 20;
    private static final long LARGEST_RESERVE = 2L << 30;

    public static MachineLimits ofThisProcess() {
        try {
            return of(Path.of("/proc"), OwnCgroup.anywhere());
        } catch (IOException _) {
            return new MachineLimits(Path.of("/proc"), List.of(), List.of());
        }
    }

    public static MachineLimits of(Path proc, Cgroup own) {
        return new MachineLimits(
                proc,
                upward(own.accounts("memory"))
                        .filter(level -> level.memoryLimit().isPresent())
                        .toList(),
                quotasOver(own));
    }

    static List<Accounts> quotasOver(Cgroup own) {
        return upward(own.accounts("cpu"))
                .filter(level -> level.cpuQuota().isPresent())
                .toList();
    }

    private static Stream<Accounts> upward(Accounts own) {
        return Stream.iterate(own.folder(), Objects::nonNull, Path::getParent)
                .takeWhile(folder -> Files.exists(folder.resolve("cgroup.procs")))
                .map(Accounts::new);
    }

    /** The rest is kept for the agent, the guard and their code, so that they do not stall when apps fill theirs. */
    public long memoryForApps() {
        long total = memory.stream()
                .flatMapToLong(level -> level.memoryLimit().stream())
                .reduce(bytes(meminfo(), "MemTotal:"), Math::min);
        return total - reserveOf(total);
    }

    /** Agent and guard have taken about half of the reserve already. It is asked ten times a second, so it reads each file once. */
    public long freeForApps() {
        Counters meminfo = meminfo();
        long total = bytes(meminfo, "MemTotal:");
        long free = bytes(meminfo, "MemAvailable:");
        for (Accounts level : memory) {
            long limit = level.memoryLimit().orElse(Long.MAX_VALUE);
            total = Math.min(total, limit);
            free = Math.min(free, limit - level.memoryHeld().orElse(0));
        }
        return free - reserveOf(total) / 2;
    }

    private static long reserveOf(long total) {
        return Math.min(total / 2, Math.clamp(total / 32, LEAST_RESERVE, LARGEST_RESERVE));
    }

    private Counters meminfo() {
        return Counters.of(proc, "meminfo");
    }

    private static long bytes(Counters meminfo, String name) {
        return meminfo.find(name).orElse(1L << 40) << 10;
    }
}
