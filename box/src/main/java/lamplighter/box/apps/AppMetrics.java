package lamplighter.box.apps;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.Locale;
import lamplighter.box.usage.UsageMeter;
import lamplighter.node.Meters;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.transport.http.AnswerCounter;
import org.jspecify.annotations.Nullable;

/** What happens to a box's requests and apps. */
public final class AppMetrics {
    private final Counter requests;
    private final Gauge inFlight;
    private final AnswerCounter answerCounter;
    private final Counter wakes;
    private final Histogram wakeTime;
    private final Counter crashes;
    private final Counter hangs;
    private final Counter displaced;
    private final Counter moves;
    private final Counter commits;
    private final Counter volumeSaves;
    private final Counter volumeFailures;
    private volatile VolumeUse volumes = VolumeUse.NONE;
    private volatile @Nullable UsageMeter usage;

    public AppMetrics(PrometheusRegistry registry) {
        var meters = new Meters(registry, "lamplighter_");
        requests = meters.counter("requests", "Requests that the gate admitted.");
        answerCounter = new AnswerCounter(
                meters.counter("refusals", "Requests that no app saw.", "reason"),
                meters.counter("request_failures", "Requests that an app may have seen, unanswered.", "status"));
        wakes = meters.counter("wakes", "Apps woken.");
        crashes = meters.counter("app_failures", "Apps that crashed or never listened.");
        hangs = meters.counter("app_hangs", "Apps that were restarted for answering nothing.");
        displaced = meters.counter("apps_displaced", "Apps that were put to sleep to make room.");
        moves = meters.counter("moves", "Slots that left this box: handed over, or lost.", "kind");
        commits = meters.counter("commits", "Commits through the state API.", "outcome");
        volumeSaves = meters.counter("volume_saves", "Saves and openings of volumes.");
        volumeFailures =
                meters.counter("volume_failures", "Volumes that were found lost or overtaken, or whose keeper failed.");
        meters.gauge("volumes_open", "Volumes that this box has open.", () -> volumes.open());
        meters.gauge("volume_bytes", "What the open volumes hold.", () -> volumes.bytes());
        meters.gauge("volumes_stuck", "Volumes for whose save a reply has waited 10 s.", () -> volumes.stuck());
        meters.gauge(
                "volumes_nearly_full", "Open volumes that have used 90% of their quota.", () -> volumes.nearlyFull());
        inFlight = Gauge.builder()
                .name("lamplighter_requests_in_flight")
                .help("Admitted requests and streams that have not ended.")
                .withoutExemplars()
                .register(registry);
        wakeTime = meters.seconds("wake", "From an app's first request until it listens.", new double[] {
            0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10
        });
    }

    /** Before the box serves. */
    public void countUsageIn(UsageMeter meter) {
        usage = meter;
    }

    /** Null in a box of the library, or of a group. */
    @Nullable
    UsageMeter usage() {
        return usage;
    }

    void admitted() {
        requests.inc();
        inFlight.inc();
    }

    void ended() {
        inFlight.dec();
    }

    AnswerCounter answerCounter() {
        return answerCounter;
    }

    void woke(long nanos) {
        wakes.inc();
        wakeTime.observe(Unit.nanosToSeconds(nanos));
    }

    void crashed() {
        crashes.inc();
    }

    void gaveWay() {
        displaced.inc();
    }

    void hung() {
        hangs.inc();
    }

    void surveyed(VolumeUse use, long saves) {
        volumes = use;
        volumeSaves.inc(saves);
    }

    void volumeEnded() {
        volumeFailures.inc();
    }

    void handedOver() {
        moves.labelValues("handover").inc();
    }

    void lost() {
        moves.labelValues("lost").inc();
    }

    void committed(AppTenure.Commit outcome) {
        commits.labelValues(outcome.name().toLowerCase(Locale.ROOT)).inc();
    }
}
