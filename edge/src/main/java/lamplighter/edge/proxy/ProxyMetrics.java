package lamplighter.edge.proxy;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.List;
import lamplighter.protocol.link.Refusal;
import lamplighter.transport.http.Answers;

/** What the proxy counts. No label names a hostname. */
final class ProxyMetrics {
    private final Counter requests;
    private final Counter refusals;
    private final Counter failures;
    private final Counter reroutes;
    private final Histogram holds;

    ProxyMetrics(PrometheusRegistry registry, WaitingRoom room) {
        requests = counter("requests", "Well-formed requests received.").register(registry);
        refusals = counter("refusals", "Requests refused without reaching an app.")
                .labelNames("reason")
                .register(registry);
        failures = counter("failures", "Requests that this edge ended after an app may have seen them.")
                .labelNames("status")
                .register(registry);
        reroutes = counter("reroutes", "Requests routed again because a box refused them or took no connection.")
                .register(registry);
        holds = Histogram.builder()
                .name("lamplighter_edge_hold_seconds")
                .help("How long each held request waited.")
                .classicOnly()
                .classicUpperBounds(0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 25)
                .withoutExemplars()
                .register(registry);
        GaugeWithCallback.builder()
                .name("lamplighter_edge_held_requests")
                .help("Requests waiting for a route.")
                .callback(report -> report.call(room.seated()))
                .register(registry);
        for (Refusal refusal : Refusal.values()) {
            refusals.initLabelValues(refusal.text());
        }
        List.of(Answers.OVERLOADED, Answers.UNREACHABLE).forEach(refusals::initLabelValues);
        List.of("502", "504").forEach(failures::initLabelValues);
    }

    private static Counter.Builder counter(String name, String help) {
        return Counter.builder()
                .name("lamplighter_edge_" + name + "_total")
                .help(help)
                .withoutExemplars();
    }

    void received() {
        requests.inc();
    }

    void refused(String reason) {
        refusals.labelValues(reason).inc();
    }

    void failed(int status) {
        failures.labelValues(Integer.toString(status)).inc();
    }

    void rerouted() {
        reroutes.inc();
    }

    void heldFor(long nanos) {
        holds.observe(Unit.nanosToSeconds(nanos));
    }
}
