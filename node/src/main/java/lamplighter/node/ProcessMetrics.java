package lamplighter.node;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;

/** The process's memory, threads and descriptors. JMX costs an agent about a megabyte, so nothing touches it before the first scrape. */
final class ProcessMetrics {
    private ProcessMetrics() {}

    static void register(PrometheusRegistry registry) {
        Runtime runtime = Runtime.getRuntime();
        GaugeWithCallback.builder()
                .name("lamplighter_heap_bytes")
                .help("The Java heap: in use, left by the last collections, taken from the system, and its limit.")
                .labelNames("state")
                .callback(report -> {
                    report.call((double) (runtime.totalMemory() - runtime.freeMemory()), "used");
                    report.call((double) liveBytes(), "live");
                    report.call((double) runtime.totalMemory(), "committed");
                    report.call((double) runtime.maxMemory(), "max");
                })
                .register(registry);
        var meters = new Meters(registry, "lamplighter_");
        meters.gauge(
                "direct_bytes", "Network buffers outside the heap, in use or pooled.", ProcessMetrics::directBytes);
        meters.gauge("resident_bytes", "Resident memory, shared pages included.", () -> 1024 * status("VmRSS:"));
        meters.gauge("threads", "Threads, the JVM's own included.", () -> status("Threads:"));
        meters.gauge("open_files", "Open descriptors.", ProcessMetrics::openFiles);
    }

    /** A number from the kernel's account of this process. Like {@link #openFiles}, it is NaN where there is no /proc. */
    private static double status(String field) {
        try (var lines = Files.lines(Path.of("/proc/self/status"))) {
            return lines.filter(line -> line.startsWith(field))
                    .mapToDouble(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .findFirst()
                    .orElse(Double.NaN);
        } catch (IOException _) {
            return Double.NaN;
        }
    }

    private static double openFiles() {
        try (var open = Files.list(Path.of("/proc/self/fd"))) {
            return (double) open.count();
        } catch (IOException _) {
            return Double.NaN;
        }
    }

    /** Each generation counts as its own last collection left it, so garbage that awaits one does not. */
    static long liveBytes() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .mapToLong(ProcessMetrics::liveBytes)
                .sum();
    }

    /** An agent's old generation, the only one with a threshold, may go uncollected for long. Then all of it counts. */
    private static long liveBytes(MemoryPoolMXBean pool) {
        MemoryUsage collected = pool.getCollectionUsage();
        if (collected == null) {
            return 0;
        }
        return collected.getUsed() == 0 && pool.isUsageThresholdSupported()
                ? pool.getUsage().getUsed()
                : collected.getUsed();
    }

    private static double directBytes() {
        return ByteBufAllocator.DEFAULT instanceof ByteBufAllocatorMetricProvider allocator
                ? allocator.metric().usedDirectMemory()
                : Double.NaN;
    }
}
