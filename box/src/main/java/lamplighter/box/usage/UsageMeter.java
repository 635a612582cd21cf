package lamplighter.box.usage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import lamplighter.apps.AppRun;
import lamplighter.apps.RunTenure;
import lamplighter.node.Meters;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import org.jspecify.annotations.Nullable;

/**
 * Counts what each app uses, in rounds of ten seconds. At the end of each, its accounts go to the {@link AppSeries metrics} and the
 * {@link UsageRecords records}. While no app uses anything it has no timer. On the traffic thread, unless a method says otherwise.
 */
public final class UsageMeter {
    private static final Duration SAMPLE_GAP = Duration.ofSeconds(1);
    private static final Duration ROUND = Duration.ofSeconds(10);

    /** So many records are made between two turns of the requests. */
    private static final int RECORDS_AT_ONCE = 32;

    private static final Duration RECORDS_GAP = Duration.ofMillis(1);
    private static final Duration LAST_ROUND = Duration.ofSeconds(1);

    private final Gate gate;
    private final Scheduler traffic;
    private final InstantSource clock;
    private final LocalTick madeAt;
    private final AppSeries series;
    private final UsageRecords records;
    private final Map<AppRun, MeteredRun> runs = new LinkedHashMap<>();

    /** Until each run is {@linkplain #running heard of}. */
    private final Map<AppId, Mark> inherited = new HashMap<>();

    /** By the text of the app's id, whose hash each request has needed already. */
    private Map<String, Account> accounts = new HashMap<>();

    private volatile int unwritten;
    private boolean isTicking;
    private boolean isWriting;
    private boolean isRetired;

    /**
     * How far a run has been counted. An agent passes it to its successor, so it is a stored format.
     *
     * @param cpuNanos null until the first reading of a run whose earlier agent counted nothing
     */
    public record Mark(
            AppId app,
            LocalTick launchedAt,
            LocalTick at,
            @Nullable Long cpuNanos) {}

    /** @param listedApps how many apps may have metrics of their own */
    public record Settings(String box, Path folder, int listedApps, InstantSource clock) {}

    public UsageMeter(Settings settings, Gate gate, Scheduler traffic, PrometheusRegistry registry) {
        this.gate = gate;
        this.traffic = traffic;
        clock = settings.clock();
        madeAt = traffic.now();
        series = new AppSeries(settings.listedApps(), traffic);
        registry.register(series);
        var meters = new Meters(registry, "lamplighter_usage_");
        var dropped = meters.counter("dropped", "Records of usage that were lost, since the disk took none for long.");
        meters.gauge("unwritten", "Apps whose usage waits in memory, since the disk is behind.", () -> unwritten);
        records = new UsageRecords(settings.folder(), settings.box(), dropped::inc);
    }

    /** @param status 0 if the request ended with no reply */
    public void answered(AppRef app, int status, long nanos) {
        accountOf(app).answered(status, nanos);
    }

    public void carried(AppRef app, long bytesIn, long bytesOut) {
        Account account = accountOf(app);
        account.bytesIn += bytesIn;
        account.bytesOut += bytesOut;
    }

    /** @param saves since the last time */
    public void usedVolume(AppRef app, OptionalLong bytes, long saves) {
        Account account = accountOf(app);
        account.volumeBytes = bytes.orElse(account.volumeBytes);
        account.volumeSaves += saves;
    }

    /** The run is counted from the first call until it is {@link #gone}, or from where an earlier agent left off. */
    public void running(RunTenure tenure, AppRun run, LocalTick launchedAt) {
        if (isRetired || runs.containsKey(run)) {
            return;
        }
        Mark mark = inherited.remove(tenure.app().id());
        if (mark == null || !mark.launchedAt().equals(launchedAt)) {
            mark = new Mark(tenure.app().id(), launchedAt, traffic.now(), launchedAt.isBefore(madeAt) ? null : 0L);
        }
        runs.put(run, new MeteredRun(tenure, run, gate, mark));
        keepTicking();
    }

    public void gone(AppRun run) {
        MeteredRun metered = runs.remove(run);
        if (metered != null) {
            sample(metered);
        }
    }

    /** While the traffic thread stands still. If this agent then {@linkplain #retire retires}, its successor counts on from these. */
    public List<Mark> save() {
        return runs.values().stream().map(MeteredRun::mark).toList();
    }

    /** Before the runs are restored, while the traffic thread stands still. */
    public void restore(List<Mark> marks) {
        marks.forEach(mark -> inherited.put(mark.app(), mark));
    }

    /** From now on it counts only the requests that this agent still carries. */
    public void retire() {
        isRetired = true;
        runs.clear();
    }

    /** For a process that is ending: writes all that has been counted, unless the disk is stuck. From any other thread. */
    public void flush() {
        boolean hasMore = true;
        for (int left = Integer.MAX_VALUE; hasMore; ) {
            int now = CompletableFuture.supplyAsync(this::writeAll, traffic)
                    .completeOnTimeout(0, LAST_ROUND.toMillis(), MILLISECONDS)
                    .join();
            records.flush();
            hasMore = now > 0 && now < left;
            left = now;
        }
    }

    /** Returns how many records there was no room for. */
    private int writeAll() {
        runs.values().forEach(this::sample);
        endRound();
        var _ = records.writeUpTo(Integer.MAX_VALUE);
        return records.unwritten();
    }

    private Account accountOf(AppRef app) {
        Account account = accounts.get(app.id().text());
        if (account == null) {
            account = new Account(app, clock.millis());
            accounts.put(app.id().text(), account);
            keepTicking();
        }
        return account;
    }

    private void sample(MeteredRun run) {
        run.sample(accountOf(run.app()), traffic.now(), clock.millis());
    }

    private void keepTicking() {
        if (!isTicking) {
            isTicking = true;
            LocalTick roundEnds = traffic.now().plus(ROUND);
            traffic.after(SAMPLE_GAP, () -> tick(roundEnds));
        }
    }

    private void tick(LocalTick roundEnds) {
        runs.values().forEach(this::sample);
        Duration left = roundEnds.leftAt(traffic.now());
        if (left.isPositive()) {
            traffic.after(Spans.min(SAMPLE_GAP, left), () -> tick(roundEnds));
            return;
        }
        endRound();
        isTicking = false;
        if (!runs.isEmpty()) {
            keepTicking();
        }
        if (!isWriting) {
            writeSome();
        }
    }

    private void endRound() {
        var round = accounts.values();
        accounts = new HashMap<>();
        long now = clock.millis();
        round.forEach(account -> account.close(now));
        series.add(round);
        round.forEach(records::add);
    }

    private void writeSome() {
        boolean keepsUp = records.writeUpTo(RECORDS_AT_ONCE);
        unwritten = keepsUp ? 0 : records.unwritten();
        isWriting = records.unwritten() > 0;
        if (isWriting) {
            traffic.after(keepsUp ? RECORDS_GAP : SAMPLE_GAP, this::writeSome);
        }
    }
}
