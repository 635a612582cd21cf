package lamplighter.simulator.scenario;

import static lamplighter.simulator.kernel.World.seconds;

import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.drill.scenario.Scenario;
import lamplighter.protocol.cluster.Settings;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.time.Spans;
import lamplighter.simulator.check.BucketHistory;
import lamplighter.simulator.check.Checker;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.StoreQuirk;
import org.jspecify.annotations.Nullable;

/** One run of a scenario on virtual time: a model of its timing, in which computing costs nothing. */
public final class ScenarioRun {
    /** @param violation the first broken promise, if any; the run goes on, for its figures */
    public record Report(
            Map<String, String> figures, @Nullable String violation) {}

    private static final double REFERENCE_PUT_MILLIS = 50;
    private static final Duration LONGEST_STEP = Duration.ofMinutes(5);
    private static final Duration EDGES_SETTLE = Duration.ofSeconds(15);

    private final Scenario scenario;
    private final World world;
    private final SimulatedFleet fleet;
    private final BucketHistory history;
    private final Map<String, String> report = new LinkedHashMap<>();
    private @Nullable String violation;

    public ScenarioRun(Scenario scenario, long seed, int slots, Settings settings, @Nullable Consumer<String> trace) {
        this.scenario = scenario;
        this.world = new World(seed, trace);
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
                        : "at %s s, %s".formatted(seconds(world.now()), broken.complaint()));
    }

    public Report run() {
        if (bringUp()) {
            world.trace("SCENARIO", () -> "time starts");
            perform();
        }
        return new Report(report, violation);
    }

    /** In the order of a drill: the boxes, the hostnames, and then the edges. False if the fleet never got going. */
    private boolean bringUp() {
        fleet.makeCluster();
        long poweredOn = world.now();
        fleet.startBoxes();
        if (!await("boxes up", poweredOn, () -> history.roster().members().size() == scenario.boxes())) {
            return false;
        }
        fleet.runFor(Timings.LONGEST_POLL);
        long importBegan = world.now();
        fleet.importHostnames();
        report.put(
                "import",
                seconds(world.now() - importBegan) + " s, into "
                        + history.roster().slots() + " slots");
        int[] bound = {0};
        if (!await("cold start", importBegan, () -> {
            while (bound[0] < history.roster().slots() && history.owner(bound[0]) != null) {
                bound[0]++;
            }
            return bound[0] == history.roster().slots();
        })) {
            return false;
        }
        fleet.startEdges();
        fleet.runFor(EDGES_SETTLE);
        return true;
    }

    private boolean await(String step, long began, BooleanSupplier done) {
        boolean inTime = fleet.runUntil(done, LONGEST_STEP);
        String took = seconds(world.now() - began) + " s";
        report.put(step, inTime ? took : "given up after " + took);
        if (!inTime && violation == null) {
            violation = "the fleet did not start";
        }
        return inTime;
    }

    private void perform() {
        var figures = new Figures(fleet, history);
        var darkTimes = new DarkTimes(fleet, history);
        Scenario.Traffic load = scenario.traffic();
        var traffic =
                new Traffic(fleet, scenario.hostnames(), load.rps(), load.zipf(), load.writeShare(), figures::answered);
        if (load.hotSetShiftsEveryS() != null) {
            world.timeline().every(Spans.ofSeconds(load.hotSetShiftsEveryS()), traffic::shiftHotSet);
        }
        var player = new EventPlayer(fleet, history, traffic, darkTimes);
        scenario.events()
                .forEach(event -> world.timeline().after(Spans.ofSeconds(event.atS()), () -> player.perform(event)));
        fleet.runFor(Spans.ofSeconds(scenario.durationS()));
        report.put("dark time", darkTimes.dark().toString());
        report.put("until rebound", darkTimes.rebound().toString());
        figures.addTo(report);
    }
}
