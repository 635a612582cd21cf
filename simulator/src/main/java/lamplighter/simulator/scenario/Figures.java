package lamplighter.simulator.scenario;

import static lamplighter.simulator.kernel.Timeline.MILLISECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import lamplighter.protocol.Event;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.ownership.Binding;
import lamplighter.simulator.check.BucketHistory;
import lamplighter.simulator.check.History;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.kernel.Counters;
import lamplighter.simulator.store.Call;
import lamplighter.simulator.store.Load;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/** What a scenario cost, counted from the moment when every hostname was bound. */
final class Figures implements History {
    /** A request that took longer than this has waited for more than the network and a commit. */
    private static final long WAITED = 100 * MILLISECOND;

    private final SimulatedFleet fleet;
    private final BucketHistory history;
    private final Counters atStart = new Counters();
    private final Map<Load, List<Long>> eachSecond = new TreeMap<>();
    private final Map<String, Long> failures = new TreeMap<>();
    private final List<Long> readWaits = new ArrayList<>();
    private final int[] hostnamesInSlot;
    private long answered;
    private long moves;
    private long hostnamesMoved;
    private long deaths;
    private long falseDeaths;

    Figures(SimulatedFleet fleet, BucketHistory history) {
        this.fleet = fleet;
        this.history = history;
        atStart.addAll(fleet.world().counters());
        hostnamesInSlot = new int[history.roster().slots()];
        history.catalog().liveRows().forEach(row -> hostnamesInSlot[row.slot()]++);
        history.tell(this);
        fleet.world().timeline().every(Duration.ofSeconds(1), () -> {
            for (Load load : Load.values()) {
                eachSecond.computeIfAbsent(load, _ -> new ArrayList<>()).add(count(load));
            }
        });
    }

    void answered(boolean write, long sentAt, Answer answer) {
        answered++;
        long took = fleet.world().now() - sentAt;
        switch (answer) {
            case Answer.Refused(var refusal) -> failures.merge(refusal.text(), 1L, Long::sum);
            case Answer.Failed _ -> failures.merge(write ? "502 on a write" : "502 on a read", 1L, Long::sum);
            case Answer.Served _ -> {
                if (!write && took > WAITED) {
                    readWaits.add(took);
                }
            }
        }
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        if (before.generation() > 0 && after.generation() > before.generation()) {
            moves++;
            hostnamesMoved += after.slot() < hostnamesInSlot.length ? hostnamesInSlot[after.slot()] : 1;
        }
    }

    @Override
    public void beatWritten(Uplink writer, @Nullable Beat before, @Nullable Beat after) {
        IncarnationHistory life = after != null && after.isSealed() ? history.life(after.incarnation()) : null;
        if (life != null && !life.isSealed() && writer != life.agent().machine().uplink()) {
            Machine machine = life.agent().machine();
            boolean atFault = !life.agent().process().isRunning()
                    || Math.max(
                                    machine.process().runningSince(),
                                    machine.uplink().openSince())
                            > life.lastBeatAt();
            deaths++;
            falseDeaths += atFault ? 0 : 1;
        }
    }

    /** Each figure's name and its text. */
    void addTo(Map<String, String> report) {
        long failed = failures.values().stream().mapToLong(Long::longValue).sum();
        long claims = count(Event.CLAIMED) + count(Event.CLAIM_LOST);
        report.put("requests", text("%,d answered, %,d failed %s", answered, failed, failed == 0 ? "" : failures));
        report.put("reads that waited", Percentiles.of(readWaits.stream()).toString());
        report.put("moves", text("%,d slots, %,d hostnames", moves, hostnamesMoved));
        report.put("lost races", text("%,d of %,d claims", count(Event.CLAIM_LOST), claims));
        report.put("deaths", text("%,d sealed by others, %,d of them false", deaths, falseDeaths));
        report.put("lapses", text("%,d", count(Event.LAPSED)));
        report.put("bucket requests/s", rate(Load.REQUESTS, 1) + text("; %,d throttled in all", count(Load.THROTTLED)));
        report.put(
                "bucket calls",
                Arrays.stream(Call.values())
                        .map(call -> text("%,d %s", count(call), call.name().toLowerCase(Locale.ROOT)))
                        .collect(Collectors.joining(", ")));
        report.put("bucket kB/s read", rate(Load.BYTES_READ, 1000));
        report.put("bucket kB/s written", rate(Load.BYTES_WRITTEN, 1000));
        report.put("fullest box", text("%.2f times the mean", fullestOverMean()));
    }

    private double fullestOverMean() {
        var held = new HashMap<IncarnationHistory, Long>();
        for (int slot = 0; slot < hostnamesInSlot.length; slot++) {
            held.merge(history.owner(slot), (long) hostnamesInSlot[slot], Long::sum);
        }
        double mean = Arrays.stream(hostnamesInSlot).asDoubleStream().sum()
                / history.roster().members().size();
        return held.values().stream().mapToLong(Long::longValue).max().orElse(0) / mean;
    }

    private String rate(Load load, int unit) {
        List<Long> totals = eachSecond.getOrDefault(load, List.of());
        long[] rates = new long[Math.max(1, totals.size() - 1)];
        for (int second = 1; second < totals.size(); second++) {
            rates[second - 1] = (totals.get(second) - totals.get(second - 1)) / unit;
        }
        Arrays.sort(rates);
        return text("median %,d, peak %,d", rates[rates.length / 2], rates[rates.length - 1]);
    }

    private long count(Enum<?> kind) {
        return fleet.world().counters().of(kind) - atStart.of(kind);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    static String text(String format, Object... values) {
        return String.format(Locale.ROOT, format, values);
    }
}
