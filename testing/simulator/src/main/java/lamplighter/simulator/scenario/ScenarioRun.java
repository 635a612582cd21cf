package lamplighter.simulator.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import lamplighter.drill.fleet.DrillFailure;
import lamplighter.drill.observe.Observer;
import lamplighter.drill.record.Exchange.Kind;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.record.Time;
import lamplighter.drill.report.Report;
import lamplighter.drill.scenario.Scenario;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.simulator.check.BucketHistory;
import lamplighter.simulator.check.Checker;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.kernel.Counters;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.Load;
import lamplighter.simulator.store.StoreQuirk;
import org.jspecify.annotations.Nullable;

/** One run of a scenario on virtual time: a model of its timing, in which computing costs nothing. */
public final class ScenarioRun {
    private static final double REFERENCE_PUT_MILLIS = 50;
    private static final Duration LONGEST_STEP = Duration.ofMinutes(5);
    private static final Duration EDGES_SETTLE = Duration.ofSeconds(15);

    /** A larger fleet is started in waves, after its edges. It would otherwise overload the bucket as it joins. */
    private static final int MOST_AT_ONCE = 3000;

    private static final int WAVE = 250;

    private final Scenario scenario;
    private final World world;
    private final SimulatedFleet fleet;
    private final BucketHistory history;
    private final Counters atStart = new Counters();
    private Note.@Nullable Trouble violation;

    public ScenarioRun(Scenario scenario, int slots, Settings settings, @Nullable Consumer<String> trace) {
        this.scenario = scenario;
        this.world = new World(scenario.seed(), trace);
        var pools = scenario.pools().entrySet().stream()
                .map(pool -> new FleetSpec.Pool(pool.getKey(), pool.getValue()))
                .toList();
        this.fleet = new SimulatedFleet(
                world,
                new FleetSpec(
                        pools,
                        scenario.edges(),
                        scenario.hostnames(),
                        slots,
                        settings,
                        EnumSet.noneOf(StoreQuirk.class),
                        scenario.store().maxRps(),
                        scenario.store().latencyP50Ms() / REFERENCE_PUT_MILLIS,
                        false));
        this.history = Checker.installAll(
                fleet,
                broken -> violation = violation != null
                        ? violation
                        : new Note.Trouble(ScenarioRecord.micros(world.now()), broken.complaint()));
    }

    /** Leaves the record in {@code dir}. The run goes on after a broken promise, for its figures. */
    public Report run(RecordDir dir) throws IOException {
        try (var record = new ScenarioRecord(world, dir)) {
            fleet.store().table().logTo(record);
            bringUp(record);
            world.trace("SCENARIO", () -> "time starts");
            atStart.addAll(world.counters());
            perform(record);
            if (violation != null) {
                record.note(violation);
            }
        }
        Report report = Report.of(dir, dir.audit(), List.of());
        report.json()
                .put("lapses", count(Event.LAPSED))
                .putObject("bucket_bytes")
                .put("read", count(Load.BYTES_READ))
                .put("written", count(Load.BYTES_WRITTEN));
        return report;
    }

    private long count(Enum<?> kind) {
        return world.counters().of(kind) - atStart.of(kind);
    }

    /** In the order of a drill: the boxes, the hostnames, and then the edges. */
    private void bringUp(ScenarioRecord record) {
        fleet.makeCluster();
        boolean inWaves = scenario.boxes() > MOST_AT_ONCE;
        if (inWaves) {
            fleet.startEdges();
        }
        long poweredOn = record.now();
        for (FleetSpec.Pool pool : fleet.spec().pools()) {
            for (int i = 0; i < pool.boxes(); i++) {
                fleet.addBox(pool.name(), 1);
                int started = fleet.boxes().size();
                if (started == scenario.boxes() || (inWaves && started % WAVE == 0)) {
                    await("every box to join", () -> history.roster().members().size() == started);
                }
            }
        }
        record.note(new Note.Step(Note.Step.BOXES_UP, poweredOn, record.now()));
        fleet.runFor(Timings.LONGEST_POLL);
        long importBegan = record.now();
        fleet.importHostnames();
        record.note(new Note.Step(Note.Step.IMPORT, importBegan, record.now()));
        int[] bound = {0};
        await("every hostname to be bound", () -> {
            while (bound[0] < history.roster().slots() && history.owner(bound[0]) != null) {
                bound[0]++;
            }
            return bound[0] == history.roster().slots();
        });
        if (!inWaves) {
            fleet.startEdges();
        }
        fleet.runFor(EDGES_SETTLE);
        record.note(new Note.Slots(
                history.catalog().grantedRows().stream().collect(Collectors.toMap(Row::name, Row::slot))));
    }

    private void await(String what, BooleanSupplier done) {
        if (!fleet.runUntil(done, LONGEST_STEP)) {
            throw new DrillFailure("waited %d s for %s".formatted(LONGEST_STEP.toSeconds(), what));
        }
    }

    private void perform(ScenarioRecord record) {
        Scenario.Traffic load = scenario.traffic();
        double surveyRps = Observer.surveyRps(load);
        List<String> edges = fleet.edges().stream().map(Machine::name).toList();
        record.note(new Note.Setup(
                scenario.about(),
                scenario.seed(),
                scenario.settings(),
                scenario.boxes(),
                scenario.hostnames(),
                edges,
                /* attached= */ false,
                /* simulated= */ true,
                0,
                0,
                1,
                surveyRps,
                0,
                Time.MILLISECOND));
        record.note(new Note.Started(record.now()));
        record.meterStore();
        world.timeline().every(Duration.ofSeconds(1), record::meterStore);
        var traffic = new Traffic(
                fleet,
                scenario.hostnames(),
                load.rps(),
                load.zipf(),
                load.writeShare(),
                (request, answer) -> record.answered(request.write() ? Kind.WRITE : Kind.READ, request, answer));
        var _ = new Traffic(
                fleet,
                scenario.hostnames(),
                surveyRps,
                0,
                0,
                (request, answer) -> record.answered(Kind.SURVEY, request, answer));
        if (load.hotSetShiftsEveryS() != null) {
            world.timeline().every(Spans.ofSeconds(load.hotSetShiftsEveryS()), traffic::shiftHotSet);
        }
        var player = new EventPlayer(fleet, history, traffic, record);
        for (int i = 0; i < scenario.events().size(); i++) {
            int index = i;
            Scenario.Event event = scenario.events().get(i);
            world.timeline().after(Spans.ofSeconds(event.atS()), () -> player.perform(index, event));
        }
        fleet.runFor(Spans.ofSeconds(scenario.durationS()));
        record.note(new Note.Ended(record.now(), 0));
    }
}
