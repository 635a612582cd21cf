package lamplighter.simulator.incident;

import static java.time.Duration.ofSeconds;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.BucketHistory;
import lamplighter.simulator.check.Checker;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Workload;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.kernel.Timeline;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.load.LoadSpec;

/**
 * Boxes of one core whose containers have images of their own, under Zipf traffic. It cuts the power of some, and measures the failover
 * against its limit.
 */
final class PeakFleet {
    /** The lease, the seal and the claim. */
    private static final double REBOUND_SECONDS = 7.5;

    /** No heir can know of a death sooner. */
    private static final double NOTICE_SECONDS = 1;

    private static final Duration SLOW = ofSeconds(2);

    /**
     * @param limit in seconds: the lease, or the longest start, or all the starts on what serving leaves of the survivors' cores
     * @param dark for each orphan, the seconds until it first answered
     * @param heirs for each orphan, the box that answered
     * @param fetches the orphans whose heirs lacked the image at the death
     * @param failed bystanders' requests
     * @param slow those of them that took over 2 s
     * @param startsCut runs that were stopped before they were ready
     */
    record Failover(
            double limit,
            Map<String, Double> dark,
            Map<String, BoxMachine> heirs,
            long fetches,
            int failed,
            int slow,
            int startsCut) {
        double last() {
            return dark.values().stream().max(Double::compare).orElse(0.0);
        }
    }

    final SimulatedFleet fleet;
    final BucketHistory history;
    private final LoadSpec load;
    private final Map<String, AppCost> costs = new HashMap<>();
    private final Map<String, Double> cores = new HashMap<>();
    private final Map<String, RunTenure> orphans = new TreeMap<>();
    private final Map<String, Double> dark = new TreeMap<>();
    private final Map<String, BoxMachine> heirs = new TreeMap<>();
    private long struckAt;
    private int failed;
    private int slow;
    private int startsCut;

    /** Placement has come to rest when this returns. */
    PeakFleet(long seed, LoadSpec load) {
        this.load = load;
        var world = new World(seed, null);
        fleet = new SimulatedFleet(
                world, FleetSpec.of(load.boxes(), 3, load.apps(), load.slots(), Settings.DEFAULT, Set.of()));
        drawCosts(world.forkRandom());
        fleet.waitForTakers();
        fleet.setWorkload(new Workload(
                app -> costs.getOrDefault(app, AppCost.FREE),
                _ -> new BoxSize(load.cores(), load.mebibytes()),
                Duration.ofDays(1)));
        history = Checker.installAll(fleet);
        fleet.open();
        fleet.runFor(ofSeconds(20));
        for (int app = 0; app < load.apps(); app++) {
            String name = SimulatedFleet.hostname(app);
            fleet.operator()
                    .change(new DefinitionCommand(
                            DefinitionCommand.Verb.DEPLOY, name, Map.of("image", name + ":GOOD")));
            fleet.runFor(ofSeconds(3).dividedBy(load.boxes()));
        }
        var everyApp = new Traffic(fleet, load.apps(), load.apps() / 5.0, 0, 0, (_, _) -> {});
        fleet.runFor(ofSeconds(30));
        everyApp.stop();
        // In steps, so that no box begins with a backlog.
        for (double share : List.of(0.6, 0.2, 0.2)) {
            new Traffic(fleet, load.apps(), share * load.rps(), load.zipf(), 0, this::answered);
            fleet.runFor(ofSeconds(30));
        }
        fleet.runFor(ofSeconds(100));
        fleet.watch(new Observer() {
            @Override
            public void neverReady(RunTenure run) {
                startsCut++;
            }
        });
    }

    /** Every request takes the same CPU, and no app is larger than a third of a box. */
    private void drawCosts(SeededRandom random) {
        double serving = load.cpuFill() * load.boxes() * load.cores();
        List<AppCost> drawn = IntStream.range(0, load.apps())
                .mapToObj(_ -> AppCost.container(random, 1000, Duration.ZERO))
                .toList();
        double scale = load.memoryFill()
                * load.boxes()
                * load.mebibytes()
                / drawn.stream().mapToLong(AppCost::mebibytes).sum();
        double weights = IntStream.rangeClosed(1, load.apps())
                .mapToDouble(rank -> Math.pow(rank, -load.zipf()))
                .sum();
        for (int rank = 0; rank < load.apps(); rank++) {
            AppCost cost = drawn.get(rank);
            String app = SimulatedFleet.hostname(rank);
            long size = Math.min(load.mebibytes() / 3, Math.round(scale * cost.mebibytes()));
            costs.put(
                    app,
                    new AppCost(
                            size,
                            cost.startCpu(),
                            cost.startWait(),
                            Spans.ofSeconds(serving / load.rps()),
                            cost.fetch()));
            cores.put(app, serving * Math.pow(rank + 1, -load.zipf()) / weights);
        }
    }

    /** @param rank 0 for the busiest app */
    BoxMachine boxOf(int rank) {
        return boxOf(SimulatedFleet.hostname(rank));
    }

    private BoxMachine boxOf(String app) {
        return history.owner(history.catalog().app(app).slot()).agent().machine();
    }

    /** What the requests of its apps take. */
    double coresOf(BoxMachine box) {
        return box.agent().apps().awake().stream()
                .mapToDouble(run -> cores.get(run.app().name()))
                .sum();
    }

    /** Runs for that long after the victims have lost their power. An orphan that is not back by then counts at that length. */
    Failover lose(List<BoxMachine> victims, int seconds) {
        orphans.clear();
        dark.clear();
        heirs.clear();
        failed = slow = startsCut = 0;
        struckAt = fleet.world().now();
        victims.forEach(box ->
                box.agent().apps().awake().forEach(run -> orphans.put(run.app().name(), run)));
        victims.forEach(BoxMachine::powerOff);
        List<BoxMachine> survivors =
                fleet.boxes().stream().filter(box -> box.process().isAlive()).toList();
        double limit = limit(survivors);
        var withImage = new HashMap<String, List<BoxMachine>>();
        orphans.forEach((app, run) -> withImage.put(
                app,
                survivors.stream()
                        .filter(box -> box.agent().apps().hasImage(run.app(), run.definition()))
                        .toList()));
        orphans.keySet().forEach(this::probe);
        fleet.runFor(ofSeconds(seconds));
        orphans.keySet().forEach(app -> dark.putIfAbsent(app, (double) seconds));
        long fetches = heirs.entrySet().stream()
                .filter(heir -> !withImage.get(heir.getKey()).contains(heir.getValue()))
                .count();
        return new Failover(limit, new TreeMap<>(dark), new TreeMap<>(heirs), fetches, failed, slow, startsCut);
    }

    private double limit(List<BoxMachine> survivors) {
        double free = survivors.stream()
                .mapToDouble(box -> Math.max(0, load.cores() - coresOf(box)))
                .sum();
        List<AppCost> starts = orphans.keySet().stream().map(costs::get).toList();
        double cpu = starts.stream()
                .mapToDouble(cost -> Spans.seconds(cost.startCpu()))
                .sum();
        Duration longest = starts.stream()
                .map(AppCost::start)
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
        return Math.max(REBOUND_SECONDS, NOTICE_SECONDS + Math.max(Spans.seconds(longest), cpu / free));
    }

    /** One request waits for each orphan, until one has been served. */
    private void probe(String app) {
        fleet.world().timeline().after(ofSeconds(1), () -> {
            var request = new Traffic.Request(
                    fleet.edges().getFirst(), app, false, fleet.world().now());
            request.edge().request(app, false, answer -> {
                answered(request, answer);
                if (orphans.containsKey(app) && !dark.containsKey(app)) {
                    probe(app);
                }
            });
        });
    }

    private void answered(Traffic.Request request, Answer answer) {
        String app = request.hostname();
        long now = fleet.world().now();
        if (request.sentAt() < struckAt) {
            return;
        } else if (!orphans.containsKey(app)) {
            failed += answer instanceof Answer.Served ? 0 : 1;
            slow += now - request.sentAt() > SLOW.toNanos() ? 1 : 0;
        } else if (answer instanceof Answer.Served && !dark.containsKey(app)) {
            dark.put(app, (double) (now - struckAt) / Timeline.SECOND);
            heirs.put(app, boxOf(app));
        }
    }
}
