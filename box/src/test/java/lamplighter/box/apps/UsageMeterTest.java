package lamplighter.box.apps;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import lamplighter.apps.AppRun;
import lamplighter.apps.RunUsage;
import lamplighter.box.usage.UsageMeter;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run holds 100 bytes, on a box whose lease always has a second left while it runs. */
class UsageMeterTest implements Scheduler {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int LISTED = 5;
    private static final AppRef SHOP = FakeTenure.ref("shop");

    private record Due(long at, Runnable task) {}

    private final FakeTenure tenure = new FakeTenure();
    private final Queue<Due> timers = new PriorityQueue<>(Comparator.comparingLong(Due::at));
    private final List<UsageMeter> meters = new ArrayList<>();
    private PrometheusRegistry registry;
    private UsageMeter meter;
    private LocalTick now = new LocalTick(0);
    private RunUsage reading = holding(0);
    private Path folder;

    private final AppRun run = (AppRun) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {AppRun.class}, (_, method, _) -> switch (method.getName()) {
                case "hashCode" -> 0;
                case "equals" -> true; // There is only the one.
                default -> reading;
            });

    @BeforeEach
    void startAnAgent(@TempDir Path dir) {
        folder = dir.resolve("usage");
        nextAgent();
    }

    @Test
    void aPausedBoxBillsUntilItsLeaseEnded() throws IOException {
        launch();
        pass(2);
        tenure.leaseRunning = false;
        pause(40);

        assertBilledSeconds(3);
    }

    @Test
    void aBoxThatIsCutOffBillsNothingUntilItHasItsLeaseAgain() throws IOException {
        launch();
        tenure.leaseRunning = false;
        pass(30);
        tenure.leaseRunning = true;
        pass(2);

        assertBilledSeconds(2);
    }

    @Test
    void aLateSampleUnderALeaseThatWasRenewedLosesNothing() throws IOException {
        launch();
        pause(5);

        assertBilledSeconds(5);
    }

    @Test
    void aRunThatEndsBetweenTwoSamplesIsBilledToItsEnd() throws IOException {
        launch();
        pass(1);
        now = now.plus(Duration.ofMillis(500));
        reading = new RunUsage(Duration.ofMillis(400), Duration.ZERO, 0);
        meter.gone(run);
        pass(60);

        assertBilledSeconds(1.5);
        assertThat(sum("cpu_seconds")).isEqualTo(0.4);
    }

    @Test
    void anUpgradeCountsNothingTwiceAndLosesNothing() throws IOException {
        LocalTick launchedAt = launch();
        reading = holding(3);
        pass(4);
        List<UsageMeter.Mark> marks = meter.save();
        meter.retire();
        now = now.plus(Duration.ofSeconds(2));
        nextAgent();
        meter.restore(marks);
        meter.running(tenure.run("shop"), run, launchedAt);
        reading = RunUsage.UNKNOWN;
        meter.flush();
        reading = holding(5);
        pass(20);

        assertThat(sum("awake_seconds")).isEqualTo(26);
        assertThat(sum("cpu_seconds")).isEqualTo(5);
        assertThat(records()).extracting(record -> record.path("id")).doesNotHaveDuplicates();
    }

    @Test
    void whatARunUsedUnderAReleaseThatCountedNothingIsNotBilled() throws IOException {
        LocalTick launchedAt = now;
        pass(1000);
        nextAgent();
        reading = RunUsage.UNKNOWN;
        meter.running(tenure.run("shop"), run, launchedAt);
        pass(1);
        reading = holding(700);
        pass(1);
        reading = holding(701);
        pass(1);

        assertThat(sum("awake_seconds")).isEqualTo(3);
        assertThat(sum("cpu_seconds")).isEqualTo(1);
    }

    @Test
    void aBoxWhoseAppsSleepHasNoTimerAndWritesNothingMore() throws IOException {
        assertThat(timers).isEmpty();
        launch();
        pass(3);
        meter.gone(run);
        pass(10);

        assertThat(timers).isEmpty();
        assertThat(records()).hasSize(1);
    }

    @Test
    void lateTimersDoNotLengthenARound() throws IOException {
        launch();
        for (int i = 0; i < 6; i++) {
            pause(5);
        }
        meter.gone(run);

        assertThat(records().subList(0, 3))
                .extracting(record -> record.path("to").asText().substring(17, 19))
                .containsExactly("10", "20", "30");
    }

    @Test
    void aRecordHasStatusesTimesAndTheLatestSizeOfTheVolume() throws IOException {
        List.of(0, 101, 200, 204, 404, 500, 999).forEach(status -> meter.answered(SHOP, status, 1_000_000L * status));
        meter.carried(SHOP, 7, 8);
        meter.usedVolume(SHOP, OptionalLong.of(900), 2);
        meter.usedVolume(SHOP, OptionalLong.of(0), 1);
        meter.usedVolume(SHOP, OptionalLong.empty(), 1);
        pass(10);

        assertThat(records().getFirst().toString())
                .contains("\"app_id\":\"" + SHOP.id())
                .endsWith("""
                "requests":7,"status_none":1,"status_1xx":1,"status_2xx":2,"status_4xx":1,"status_5xx":2,\
                "response_seconds":2.408,"response_peak_seconds":0.999,"bytes_in":7,"bytes_out":8,\
                "volume_saves":4,"volume_bytes":0}""");
        assertThat(total("lamplighter_app_response_seconds_bucket{app=\"shop\".*le=\"0.5\""))
                .isEqualTo(6);
    }

    @Test
    void whileTheDiskTakesNothingMetricsGoOnAndLaterRecordsCoverTheTime() throws IOException {
        Files.createFile(folder);
        int apps = 10_000;
        for (int round = 1; round <= 5; round++) {
            IntStream.range(0, apps).forEach(i -> meter.answered(app(i), 500, 1));
            pass(11);
        }
        assertThat(total("lamplighter_usage_unwritten")).isEqualTo(apps);
        assertThat(total("lamplighter_app_responses_total.*5xx")).isEqualTo(5 * apps);

        Files.delete(folder);
        assertThat(sum("requests")).isEqualTo(5 * apps);
        assertThat(total("lamplighter_usage_dropped_total")).isZero();
    }

    @Test
    void metricsAreBoundedAndNoCrowdHidesAnAppThatFails() throws IOException {
        for (int round = 0; round < 3; round++) {
            IntStream.range(0, 100_000).forEach(i -> meter.answered(app(i % 1000), 200, 1));
            IntStream.range(0, 1000).forEach(i -> meter.usedVolume(app(i), OptionalLong.of(1), 0));
            pass(11);
        }
        assertThat(series("lamplighter_app_")).hasSize(21 * (LISTED + 1));
        assertThat(total("lamplighter_app_responses_total")).isEqualTo(300_000);

        meter.answered(SHOP, 500, 1);
        for (int round = 0; round < 3; round++) {
            IntStream.range(0, 100_000).forEach(i -> meter.answered(app(1000 + i % 10), 200, 1));
            pass(11);
        }
        assertThat(total("lamplighter_app_responses_total{app=\"shop\".*5xx")).isOne();
        assertThat(series("lamplighter_app_responses_total.*5xx")).hasSize(LISTED + 1);

        pass(301);
        assertThat(series("lamplighter_app_")).hasSize(21).allMatch(line -> line.contains("app=\"\""));
    }

    private static AppRef app(int number) {
        return new AppRef(new AppId("%032x".formatted(number)), "app" + number);
    }

    private static RunUsage holding(int cpuSeconds) {
        return new RunUsage(Duration.ofSeconds(cpuSeconds), Duration.ZERO, 100);
    }

    private void nextAgent() {
        registry = new PrometheusRegistry();
        var settings = new UsageMeter.Settings("a", folder, LISTED, () -> Instant.EPOCH.plusNanos(now.nanos()));
        meter = new UsageMeter(settings, tenure.gate(), this, registry);
        meters.add(meter);
    }

    private LocalTick launch() {
        meter.running(tenure.run("shop"), run, now);
        return now;
    }

    private void pass(int seconds) {
        long until = now.plus(Duration.ofSeconds(seconds)).nanos();
        while (!timers.isEmpty() && timers.peek().at() <= until) {
            Due due = timers.remove();
            now = new LocalTick(Math.max(now.nanos(), due.at()));
            due.task().run();
        }
        now = new LocalTick(until);
    }

    private void pause(int seconds) {
        now = now.plus(Duration.ofSeconds(seconds));
        pass(0);
    }

    private void assertBilledSeconds(double seconds) throws IOException {
        assertThat(sum("awake_seconds")).isEqualTo(seconds);
        assertThat(sum("memory_byte_seconds")).isEqualTo(100 * seconds);
    }

    private double sum(String field) throws IOException {
        return records().stream()
                .mapToDouble(record -> record.path(field).asDouble())
                .sum();
    }

    private List<JsonNode> records() throws IOException {
        meters.forEach(UsageMeter::flush);
        var records = new ArrayList<JsonNode>();
        for (File file : folder.toFile().listFiles()) {
            for (String line : Files.readAllLines(file.toPath())) {
                records.add(JSON.readTree(line));
            }
        }
        return records;
    }

    private List<String> series(String pattern) {
        String whole = pattern.replace("{", "\\{") + ".*";
        return PrometheusTextFormatWriter.create()
                .toDebugString(registry.scrape())
                .lines()
                .filter(line -> line.matches(whole))
                .toList();
    }

    private double total(String pattern) {
        assertThat(series(pattern)).isNotEmpty();
        return series(pattern).stream()
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    @Override
    public LocalTick now() {
        return now;
    }

    @Override
    public Timer after(Duration delay, Runnable task) {
        timers.add(new Due(now.plus(delay).nanos(), task));
        return Timer.NONE;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }
}
