package lamplighter.box.usage;

import static java.util.Comparator.comparingDouble;

import com.google.common.collect.Comparators;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Exemplars;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;

/**
 * Each app's metrics, for a bounded number of apps. Those that answer with 5xx come first, so that busy neighbours cannot hide one,
 * and then the busiest. All others are added up in the series whose {@code app} is empty. So every count is in exactly one series.
 */
final class AppSeries implements MultiCollector {
    private static final String PREFIX = "lamplighter_app_";
    private static final double[] BOUNDS = DoubleStream.concat(
                    DoubleStream.of(Account.BOUNDS), DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();

    /** In requests. One failure outweighs a busy neighbour for some minutes. */
    private static final double FAILURE_WEIGHT = 1e6;

    /** What a listed app keeps of its weight in each round. A newcomer has only one round's, so equals do not change places. */
    private static final double KEPT = 0.9;

    private static final Duration UNUSED_FOR = Duration.ofMinutes(5);

    private final int mostApps;
    private final Scheduler clock;
    private final Account others = new Account(new AppRef(new AppId("0".repeat(32)), ""), 0);
    private final Map<AppId, Listed> listed = new HashMap<>();

    private static final class Listed {
        final Account total;
        double weight;
        LocalTick usedAt = LocalTick.LONG_AGO;

        Listed(Account first) {
            total = new Account(first.app, 0);
            weight = weightOf(first);
        }
    }

    private record Row(Labels labels, Account total) {}

    AppSeries(int mostApps, Scheduler clock) {
        this.mostApps = mostApps;
        this.clock = clock;
    }

    private static double weightOf(Account round) {
        return 1 + round.requests() + FAILURE_WEIGHT * round.failures();
    }

    /** The accounts of one round, which it neither keeps nor changes. */
    synchronized void add(Collection<Account> round) {
        dropUnused();
        listed.values().forEach(app -> app.weight *= KEPT);
        var unlisted = new ArrayList<Account>();
        for (Account account : round) {
            Listed own = listed.get(account.app.id());
            if (own == null) {
                unlisted.add(account);
            } else {
                own.weight += weightOf(account);
                own.total.add(account);
                own.usedAt = clock.now();
            }
        }
        unlisted.stream()
                .collect(Comparators.greatest(mostApps, comparingDouble(AppSeries::weightOf)))
                .forEach(this::offerPlace);
        for (Account account : unlisted) {
            Listed own = listed.get(account.app.id());
            (own == null ? others : own.total).add(account);
        }
    }

    private void offerPlace(Account newcomer) {
        if (listed.size() == mostApps) {
            listed.values().stream()
                    .min(comparingDouble(app -> app.weight))
                    .filter(lightest -> lightest.weight < KEPT * weightOf(newcomer))
                    .ifPresent(lightest -> listed.remove(lightest.total.app.id()));
        }
        if (listed.size() < mostApps) {
            var app = new Listed(newcomer);
            app.usedAt = clock.now();
            listed.put(newcomer.app.id(), app);
        }
    }

    private void dropUnused() {
        LocalTick now = clock.now();
        listed.values().removeIf(app -> app.usedAt.plus(UNUSED_FOR).isBefore(now));
    }

    /** Copies, so that a scrape never holds up the traffic thread for long. */
    private synchronized List<Row> rows() {
        dropUnused();
        return Stream.concat(
                        Stream.of(new Row(Labels.of("app", "", "app_id", ""), copyOf(others))),
                        listed.values().stream().map(app -> {
                            AppRef ref = app.total.app;
                            return new Row(
                                    Labels.of(
                                            "app",
                                            ref.name(),
                                            "app_id",
                                            ref.id().text()),
                                    copyOf(app.total));
                        }))
                .toList();
    }

    private static Account copyOf(Account account) {
        var copy = new Account(account.app, 0);
        copy.add(account);
        return copy;
    }

    @Override
    public MetricSnapshots collect() {
        List<Row> rows = rows();
        return MetricSnapshots.of(
                responses(rows),
                responseTimes(rows),
                volumeSizes(rows),
                counter(rows, "received_bytes", "Of requests' bodies, and WebSocket frames.", app -> app.bytesIn),
                counter(rows, "sent_bytes", "Of replies' bodies, and WebSocket frames.", app -> app.bytesOut),
                counter(rows, "awake_seconds", "For how long the app has run.", app -> app.awakeNanos / 1e9),
                counter(rows, "cpu_seconds", "The CPU time of its runs.", app -> app.cpuNanos / 1e9),
                counter(rows, "memory_byte_seconds", "Its rate is the memory held.", app -> app.memoryByteSeconds),
                counter(rows, "volume_saves", "Saves and openings of its volume.", app -> app.volumeSaves));
    }

    private static MetricSnapshot counter(List<Row> rows, String name, String help, ToDoubleFunction<Account> value) {
        var counter = CounterSnapshot.builder().name(PREFIX + name).help(help);
        rows.forEach(row -> counter.dataPoint(point(row.labels(), value.applyAsDouble(row.total()))));
        return counter.build();
    }

    private static CounterDataPointSnapshot point(Labels labels, double value) {
        return CounterDataPointSnapshot.builder().labels(labels).value(value).build();
    }

    private static MetricSnapshot responses(List<Row> rows) {
        var counter = CounterSnapshot.builder()
                .name(PREFIX + "responses")
                .help("Requests that reached the app. The series with no app are of all that have none of their own.");
        for (Row row : rows) {
            for (int i = 0; i < Account.STATUSES.size(); i++) {
                counter.dataPoint(
                        point(row.labels().add("status", Account.STATUSES.get(i)), (double) row.total().byStatus[i]));
            }
        }
        return counter.build();
    }

    private static MetricSnapshot responseTimes(List<Row> rows) {
        var histogram = HistogramSnapshot.builder()
                .name(PREFIX + "response_seconds")
                .help("From a request's arrival at the box until its reply began.");
        rows.forEach(row -> histogram.dataPoint(new HistogramDataPointSnapshot(
                ClassicHistogramBuckets.of(BOUNDS, row.total().byTime),
                row.total().responseNanos / 1e9,
                row.labels(),
                Exemplars.EMPTY,
                0)));
        return histogram.build();
    }

    /** Sizes do not add up over time, so the series of all the others is always 0. */
    private static MetricSnapshot volumeSizes(List<Row> rows) {
        var gauge = GaugeSnapshot.builder()
                .name(PREFIX + "volume_bytes")
                .help("What the app's volume held when last measured here. The series with no app is always 0.");
        gauge.dataPoint(new GaugeDataPointSnapshot(0, rows.getFirst().labels(), null));
        rows.stream()
                .skip(1)
                .filter(row -> row.total().volumeBytes != Account.UNMEASURED)
                .forEach(row -> gauge.dataPoint(
                        new GaugeDataPointSnapshot((double) row.total().volumeBytes, row.labels(), null)));
        return gauge.build();
    }
}
