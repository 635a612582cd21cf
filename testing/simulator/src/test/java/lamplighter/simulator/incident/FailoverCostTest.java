package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Load;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/**
 * Bounds what a failover costs: the time until visitors are served by the very last slot, and the requests that the bucket gets. Virtual
 * time is exact, so a change that makes failovers slower or dearer fails here. The fleet, its slots and the store's throttle are a tenth of
 * the reference size. Each bound is a little above the worst, or the median, of several seeds (journal/one-pace.md).
 */
class FailoverCostTest extends Incident {
    private static final int BOXES = 60;
    private static final int SLOTS = CatalogHead.DEFAULT_SLOTS / 10;
    private static final int BUDGET = Settings.DEFAULT.budget() / 10;

    private static final Settings QUICK = WITNESSED.withWitnessLeaseMillis(1000).withRideOut(true);

    /** Requests are counted for this long from the loss. */
    private static final double WINDOW = 12;

    private record Cost(double darkSeconds, long requests, long throttled) {
        static Cost medianOf(List<Cost> costs) {
            return new Cost(
                    median(costs.stream().map(Cost::darkSeconds)),
                    median(costs.stream().map(Cost::requests)),
                    median(costs.stream().map(Cost::throttled)));
        }

        void isWithin(Cost most, String event, SoftAssertions costs) {
            costs.assertThat(darkSeconds).as("dark time of " + event).isLessThanOrEqualTo(most.darkSeconds);
            costs.assertThat(requests).as("requests of " + event).isLessThanOrEqualTo(most.requests);
            costs.assertThat(throttled).as("throttled requests of " + event).isLessThanOrEqualTo(most.throttled);
        }
    }

    @Test
    void byDefault() {
        openATenth(Settings.DEFAULT);
        long quiet = quietRequests();
        Cost death = lose(List.of(lastInRank()));
        runFor(20);
        Cost site = lose(site());

        var costs = new SoftAssertions();
        costs.assertThat(quiet).as("requests when quiet").isLessThan(990);
        death.isWithin(new Cost(8.0, 1100, 0), "one death", costs);
        site.isWithin(new Cost(9.3, 1500, 0), "a site", costs);
        costs.assertAll();
    }

    /** About one seed in fifteen has a dearer loss of a site. So this holds the median of five, to bounds that are closer. */
    @Test
    void withWitnesses() {
        var quiet = new ArrayList<Long>();
        var deaths = new ArrayList<Cost>();
        var sites = new ArrayList<Cost>();
        for (int runs = 0; runs < 5; runs++, seed++) {
            openATenth(QUICK);
            quiet.add(quietRequests());
            deaths.add(lose(List.of(lastInRank())));
            runFor(20);
            sites.add(lose(site()));
        }

        var costs = new SoftAssertions();
        costs.assertThat(median(quiet.stream())).as("requests when quiet").isLessThan(655);
        Cost.medianOf(deaths).isWithin(new Cost(1.5, 735, 0), "one death", costs);
        Cost.medianOf(sites).isWithin(new Cost(4.0, 1340, 5), "a site", costs);
        costs.assertAll();
    }

    @Test
    void aLostSiteIsReplacedWithinTheBudgetThoughWitnessesSealItAtOnce() {
        settle(100, 3, 819, WITNESSED.withWitnessLeaseMillis(1000).withBudget(300));
        fleet.store().throttle(300, FOR_GOOD);
        runFor(20);
        long throttled = count(Load.THROTTLED);
        pool(1).forEach(Machine::powerOff);
        runFor(40);

        assertThat(slotsServed()).isEqualTo(819);
        assertThat(count(Load.THROTTLED))
                .as("the bucket refuses nothing, and so no app's commit")
                .isEqualTo(throttled);
    }

    private static <T extends Comparable<T>> T median(Stream<T> values) {
        List<T> sorted = values.sorted().toList();
        return sorted.get(sorted.size() / 2);
    }

    private void openATenth(Settings settings) {
        Settings tenth = settings.withBudget(BUDGET);
        var usual = FleetSpec.of(BOXES, 3, SLOTS, SLOTS, tenth, Set.of());
        build(new FleetSpec(usual.pools(), 3, SLOTS, SLOTS, tenth, Set.of(), BUDGET, 1, false));
        fleet.open();
        runFor(50);
    }

    private long quietRequests() {
        long before = count(Load.REQUESTS);
        runFor(WINDOW);
        return count(Load.REQUESTS) - before;
    }

    /** That of the leading warden, with its edge. */
    private List<Machine> site() {
        String pool = wardens().getFirst().pool();
        return Stream.<Machine>concat(fleet.boxes().stream(), fleet.edges().stream())
                .filter(machine -> machine.pool().equals(pool) && machine.isPowered())
                .toList();
    }

    /** Cuts their power, and has a visitor ask for each of their slots, again and again, until it is served. */
    private Cost lose(List<? extends Machine> machines) {
        List<String> hostnames = IntStream.range(0, SLOTS)
                .mapToObj(SimulatedFleet::hostname)
                .filter(name -> machines.contains(ownerOf(name)))
                .toList();
        assertThat(hostnames).hasSizeGreaterThan(10 * (machines.size() - 1)).isNotEmpty();
        long requests = count(Load.REQUESTS);
        long throttled = count(Load.THROTTLED);
        long began = fleet.world().now();
        machines.forEach(Machine::powerOff);
        EdgeMachine edge =
                fleet.edges().stream().filter(Machine::isPowered).findFirst().orElseThrow();
        var darkSeconds = new TreeMap<String, Double>();
        runFor(0.5);
        hostnames.forEach(hostname -> visitUntilServed(edge, hostname, began, darkSeconds));
        runFor(WINDOW - 0.5);
        requests = count(Load.REQUESTS) - requests;
        runUntil(() -> darkSeconds.size() == hostnames.size());
        return new Cost(
                darkSeconds.values().stream().max(Double::compare).orElseThrow(),
                requests,
                count(Load.THROTTLED) - throttled);
    }

    private BoxMachine ownerOf(String hostname) {
        return history.owner(history.catalog().row(hostname).slot()).agent().machine();
    }

    private void visitUntilServed(EdgeMachine edge, String hostname, long began, Map<String, Double> darkSeconds) {
        edge.request(hostname, false, answer -> {
            if (answer instanceof Answer.Served) {
                darkSeconds.put(hostname, secondsSince(began));
            } else {
                fleet.world()
                        .timeline()
                        .after(seconds(0.1), () -> visitUntilServed(edge, hostname, began, darkSeconds));
            }
        });
    }
}
