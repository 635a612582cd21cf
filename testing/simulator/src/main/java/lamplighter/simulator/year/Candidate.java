package lamplighter.simulator.year;

import java.time.Duration;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Workload;
import lamplighter.simulator.kernel.Timeline;
import lamplighter.simulator.kernel.World;

/**
 * A fleet to be scored. One hostname in twenty is awake and read evenly, and stands for the rest.
 * Half of those start at once, and half in 2 s.
 */
public record Candidate(int boxes, int edges, Settings settings, long seed) {
    /** Seconds for each hostname in which a read failed or waited, and in which one failed; and both for slow starts. */
    public record Dark(double late, double failed, double slowLate, double slowFailed) {
        static final Dark NONE = new Dark(0, 0, 0, 0);

        Dark plus(Dark other) {
            return new Dark(
                    late + other.late, failed + other.failed, slowLate + other.slowLate, slowFailed + other.slowFailed);
        }

        Dark times(double factor) {
            return new Dark(late * factor, failed * factor, slowLate * factor, slowFailed * factor);
        }
    }

    /** @param lasting what each second cost towards the end of the blow, and so what a longer one would add */
    record Cost(Dark once, Dark lasting) {}

    private static final Duration LATE = Duration.ofMillis(250);
    private static final AppCost SLOW_START =
            new AppCost(0, Duration.ZERO, Duration.ofSeconds(2), Duration.ZERO, Duration.ZERO);
    private static final Duration SETTLE = Duration.ofSeconds(30);
    private static final Duration WAKE = Duration.ofSeconds(15);
    private static final Duration AFTERMATH = Duration.ofSeconds(35);
    private static final int LAST_SECONDS = 20;

    /** The reads that were sent in one second. */
    private record Second(Dark dark, int quick, int slow) {
        Second plus(Second other) {
            return new Second(dark.plus(other.dark), quick + other.quick, slow + other.slow);
        }

        Dark shares() {
            return new Dark(
                    dark.late / Math.max(1, quick),
                    dark.failed / Math.max(1, quick),
                    dark.slowLate / Math.max(1, slow),
                    dark.slowFailed / Math.max(1, slow));
        }
    }

    Cost suffer(Blow blow) {
        SimulatedFleet fleet = open();
        int awake = fleet.spec().hostnames() / 20;
        long struckAt = fleet.world().now() + WAKE.toNanos();
        var seconds = new TreeMap<Long, Second>();
        var _ = new Traffic(fleet, awake, awake, 0, 0, (request, answer) -> {
            int failed = answer instanceof Answer.Served ? 0 : 1;
            int late = fleet.world().now() - request.sentAt() > LATE.toNanos() ? 1 : failed;
            seconds.merge(
                    Math.floorDiv(request.sentAt() - struckAt, Timeline.SECOND),
                    startsSlowly(request.hostname())
                            ? new Second(new Dark(0, 0, late, failed), 0, 1)
                            : new Second(new Dark(late, failed, 0, 0), 1, 0),
                    Second::plus);
        });
        fleet.runFor(WAKE);
        fleet.runFor(blow.strike(fleet).plus(AFTERMATH));
        long end = blow.length().toSeconds();
        Dark last = sum(seconds.subMap(end - LAST_SECONDS, end)).times(1.0 / LAST_SECONDS);
        // The reads of an outage's last seconds are held until it ends. In a longer one they would fail.
        return new Cost(
                sum(seconds.tailMap(0L)).times(1 / blow.events(boxes)),
                blow.kind() == Blow.Kind.OUTAGE ? new Dark(last.late, last.late, last.slowLate, last.slowLate) : last);
    }

    private static boolean startsSlowly(String name) {
        return name.hashCode() % 2 == 0;
    }

    private static Dark sum(SortedMap<Long, Second> seconds) {
        return seconds.values().stream().map(Second::shares).reduce(Dark.NONE, Dark::plus);
    }

    private SimulatedFleet open() {
        var usual = FleetSpec.of(boxes, edges, boxes * 200 / 3, CatalogHead.DEFAULT_SLOTS, settings, Set.of());
        var fleet = new SimulatedFleet(
                new World(seed, null),
                new FleetSpec(
                        usual.pools(),
                        edges,
                        usual.hostnames(),
                        usual.slots(),
                        settings,
                        Set.of(),
                        settings.budget(),
                        1,
                        false));

        fleet.setWorkload(new Workload(
                app -> startsSlowly(app) ? SLOW_START : AppCost.FREE, _ -> BoxSize.BOUNDLESS, Duration.ofHours(1)));
        fleet.makeCluster();
        fleet.startBoxes();
        fleet.runFor(SETTLE.dividedBy(2));
        fleet.importHostnames();
        fleet.startEdges();
        fleet.runFor(SETTLE);
        return fleet;
    }
}
