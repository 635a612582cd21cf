package lamplighter.runner.cgroups;

import java.nio.file.Path;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import lamplighter.runner.linux.Counters;

/** What the kernel counts and allows for one folder of a cgroup, in v1 or v2. Empty where it does not say, or sets no limit. */
public record Accounts(Path folder) {
    /** Cgroup v1 shows no limit as a vast one. */
    private static final long VAST = 1L << 60;

    /** Above {@code memory.high} nothing is killed, but everything crawls, the agent included. */
    public OptionalLong memoryLimit() {
        long legacy = number("memory.limit_in_bytes");
        return (legacy >= 0 ? LongStream.of(legacy) : LongStream.of(number("memory.max"), number("memory.high")))
                .filter(bytes -> bytes >= 0 && bytes < VAST)
                .min();
    }

    /**
     * Without the caches of files and of their names, which the kernel gives up before it kills. Cgroup v1 does not tell the names from the
     * rest of the kernel's memory, so there none of that counts.
     */
    public OptionalLong memoryHeld() {
        long legacy = number("memory.usage_in_bytes");
        long all = legacy >= 0 ? legacy : number("memory.current");
        if (all < 0) {
            return OptionalLong.empty();
        }
        Counters stat = read("memory.stat");
        String prefix = legacy >= 0 ? "total_" : "";
        long names = legacy >= 0 ? Math.max(0, number("memory.kmem.usage_in_bytes")) : stat.get("slab_reclaimable");
        return OptionalLong.of(
                Math.max(0, all - names - stat.get(prefix + "active_file") - stat.get(prefix + "inactive_file")));
    }

    /** Whether it has a limit on memory, and has never come up against it. */
    boolean keptWithinMemory() {
        return memoryLimit().isPresent()
                && read("memory.events").get("oom") == 0
                && number("memory.failcnt") <= 0
                && number("memory.max_usage_in_bytes") < 0.99 * memoryLimit().orElse(0);
    }

    /** In cores. */
    public OptionalDouble cpuQuota() {
        Counters max = read("cpu.max");
        long quota = max.first().orElse(number("cpu.cfs_quota_us"));
        long period = max.last().orElse(number("cpu.cfs_period_us"));
        return quota > 0 && period > 0 ? OptionalDouble.of((double) quota / period) : OptionalDouble.empty();
    }

    public OptionalLong cpuNanos() {
        OptionalLong micros = read("cpu.stat").find("usage_usec");
        return micros.isPresent() ? nanos(micros) : read("cpuacct.usage").first();
    }

    /** For how long something in it could have run and nothing did, be that for its own quota. */
    public OptionalLong stalledNanos() {
        Counters pressure = read("cpu.pressure");
        return pressure.text().contains("\nfull") ? nanos(pressure.last()) : OptionalLong.empty();
    }

    public long throttledNanos() {
        Counters stat = read("cpu.stat");
        return stat.find("throttled_time").orElse(1000 * stat.get("throttled_usec"));
    }

    private static OptionalLong nanos(OptionalLong micros) {
        return micros.stream().map(value -> 1000 * value).findFirst();
    }

    private long number(String file) {
        return read(file).first().orElse(-1);
    }

    private Counters read(String file) {
        return Counters.of(folder, file);
    }
}
