package lamplighter.node;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** The heap, read without JMX, which would add megabytes to every agent. */
final class ProcessMetrics {
    private ProcessMetrics() {}

    static void register(PrometheusRegistry registry) {
        Runtime runtime = Runtime.getRuntime();
        GaugeWithCallback.builder()
                .name("lamplighter_heap_bytes")
                .help("The Java heap: in use, taken from the system, and its limit.")
                .labelNames("state")
                .callback(report -> {
                    report.call((double) (runtime.totalMemory() - runtime.freeMemory()), "used");
                    report.call((double) runtime.totalMemory(), "committed");
                    report.call((double) runtime.maxMemory(), "max");
                })
                .register(registry);
    }
}
