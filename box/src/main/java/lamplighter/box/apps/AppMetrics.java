package lamplighter.box.apps;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.Locale;
import lamplighter.protocol.ownership.Tenure;

/** What happens to a box's requests and apps. No metric has a label for the app or the hostname. */
public final class AppMetrics {
    private final Counter requests;
    private final Gauge inFlight;
    private final Counter refusals;
    private final Counter failures;
    private final Counter wakes;
    private final Histogram wakeTime;
    private final Counter crashes;
    private final Counter moves;
    private final Counter commits;

    public AppMetrics(PrometheusRegistry registry) {
        requests = counter(registry, "requests", "Requests that the gate admitted.");
        refusals = counter(registry, "refusals", "Requests that no app saw.", "reason");
        failures = counter(registry, "request_failures", "Requests that an app may have seen, unanswered.", "status");
        wakes = counter(registry, "wakes", "Apps woken.");
        crashes = counter(registry, "app_failures", "Apps that crashed or never listened.");
        moves = counter(registry, "moves", "Slots that left this box: handed over, or lost.", "kind");
        commits = counter(registry, "commits", "Commits through the state API.", "outcome");
        inFlight = Gauge.builder()
                .name("lamplighter_requests_in_flight")
                .help("Admitted requests and streams that have not ended.")
                .withoutExemplars()
                .register(registry);
        wakeTime = Histogram.builder()
                .name("lamplighter_wake_seconds")
                .help("From an app's first request until it listens.")
                .classicOnly()
                .classicUpperBounds(0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
                .withoutExemplars()
                .register(registry);
    }

    private static Counter counter(PrometheusRegistry registry, String name, String help, String... labels) {
        return Counter.builder()
                .name("lamplighter_" + name + "_total")
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }

    void admitted(int nowInFlight) {
        requests.inc();
        inFlight.set(nowInFlight);
    }

    void ended(int nowInFlight) {
        inFlight.set(nowInFlight);
    }

    void refused(String reason) {
        refusals.labelValues(reason).inc();
    }

    void failed(int status) {
        failures.labelValues(Integer.toString(status)).inc();
    }

    void woke(long nanos) {
        wakes.inc();
        wakeTime.observe(Unit.nanosToSeconds(nanos));
    }

    void crashed() {
        crashes.inc();
    }

    void handedOver() {
        moves.labelValues("handover").inc();
    }

    void lost() {
        moves.labelValues("lost").inc();
    }

    void committed(Tenure.Commit outcome) {
        commits.labelValues(outcome.name().toLowerCase(Locale.ROOT)).inc();
    }
}
