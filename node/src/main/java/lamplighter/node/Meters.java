package lamplighter.node;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.DoubleSupplier;

/** Registers metrics under one prefix, such as {@code lamplighter_edge_}. */
public record Meters(PrometheusRegistry registry, String prefix) {
    public Counter counter(String name, String help, String... labels) {
        return Counter.builder()
                .name(prefix + name + "_total")
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }

    /** The value is asked for at each scrape, on the admin thread. */
    public void gauge(String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name(prefix + name)
                .help(help)
                .callback(report -> report.call(value.getAsDouble()))
                .register(registry);
    }

    public Histogram seconds(String name, String help, double[] bounds, String... labels) {
        return Histogram.builder()
                .name(prefix + name + "_seconds")
                .help(help)
                .labelNames(labels)
                .classicOnly()
                .classicUpperBounds(bounds)
                .withoutExemplars()
                .register(registry);
    }
}
