package lamplighter.simulator.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.BucketHistory;
import lamplighter.simulator.check.Checker;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Workload;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.kernel.World;

/** A running fleet whose apps have costs, with every checker and a {@link LoadMeter} on it. */
public record LoadedFleet(SimulatedFleet fleet, BucketHistory history, Traffic traffic, LoadMeter meter) {
    private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);
    private static final Duration BETWEEN_FIRST_VISITS = Duration.ofSeconds(3);

    /** Each app has had one visit when this returns, and the traffic begins. */
    public static LoadedFleet open(World world, LoadSpec load, Settings settings) {
        var fleet =
                new SimulatedFleet(world, FleetSpec.of(load.boxes(), 3, load.apps(), load.slots(), settings, Set.of()));
        Map<String, AppCost> costs = drawCosts(world.forkRandom(), load);
        fleet.waitForTakers();
        fleet.setWorkload(new Workload(
                app -> costs.getOrDefault(app, AppCost.FREE),
                _ -> new BoxSize(load.cores(), load.mebibytes()),
                IDLE_TIMEOUT));
        BucketHistory history = Checker.installAll(fleet);
        var meter = new LoadMeter(fleet);
        fleet.open();
        fleet.runFor(Duration.ofSeconds(20));
        for (int app = 0; app < load.apps(); app++) {
            fleet.edges().getFirst().request(SimulatedFleet.hostname(app), false, _ -> {});
            fleet.runFor(BETWEEN_FIRST_VISITS.dividedBy(load.boxes()));
        }
        return new LoadedFleet(
                fleet, history, new Traffic(fleet, load.apps(), load.rps(), load.zipf(), 0.01, meter), meter);
    }

    /** They are scaled to the fill, but none is larger than half a box. */
    private static Map<String, AppCost> drawCosts(SeededRandom random, LoadSpec load) {
        Duration requestCpu = Spans.ofSeconds(load.cpuFill() * load.boxes() * load.cores() / load.rps());
        List<AppCost> drawn = new ArrayList<>();
        IntStream.range(0, load.apps()).forEach(_ -> drawn.add(AppCost.container(random, 1000, requestCpu)));
        double scale = load.memoryFill()
                * load.boxes()
                * load.mebibytes()
                / drawn.stream().mapToLong(AppCost::mebibytes).sum();
        var costs = new HashMap<String, AppCost>();
        for (AppCost cost : drawn) {
            long size = Math.min(load.mebibytes() / 2, Math.round(scale * cost.mebibytes()));
            costs.put(SimulatedFleet.hostname(costs.size()), cost.withMebibytes(size));
        }
        return costs;
    }
}
