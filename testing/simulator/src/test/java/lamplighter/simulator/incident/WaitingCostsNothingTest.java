package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Workload;
import lamplighter.simulator.kernel.Timeline;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Boxes of one core, whose agents pay for each request, refusal and connection (rule 34). */
class WaitingCostsNothingTest extends Incident {
    /** With the agent's part, a box serves about 950 a second. */
    private static final Duration REQUEST_CPU = seconds(400e-6);

    private static final double PEAK = 950;

    private record Visit(String hostname, long sentAt, long endedAt, boolean served) {
        double seconds() {
            return (double) (endedAt - sentAt) / Timeline.SECOND;
        }
    }

    private final List<Visit> visits = new ArrayList<>();

    @Test
    void theVisitorsOfSixBusyOrphansDoNotKeepThemFromStarting() {
        openWithCosts(2, 12, seconds(2));
        send(12, 600);
        runFor(10);
        BoxMachine victim = owner();
        BoxMachine heir = allBut(victim).getFirst();
        Set<String> orphans = hostnamesOn(victim, 12);
        assertThat(orphans).hasSizeBetween(5, 7);
        long diedAt = fleet.world().now();
        long before = heir.relay().requests();
        victim.powerOff();
        runFor(60);

        List<Visit> later = where(visit -> visit.sentAt() > diedAt);
        double lastBack = orphans.stream()
                .mapToLong(orphan -> later.stream()
                        .filter(visit -> visit.served() && visit.hostname().equals(orphan))
                        .mapToLong(Visit::endedAt)
                        .min()
                        .orElse(fleet.world().now()))
                .max()
                .orElseThrow();
        assertThat(lastBack - diedAt).isLessThan(40 * Timeline.SECOND);
        assertThat(heir.relay().requests() - before).isLessThan(later.size() * 102L / 100);
        assertThat(later)
                .filteredOn(visit -> !orphans.contains(visit.hostname()))
                .allMatch(visit -> visit.served() && visit.seconds() < 2);
    }

    @Test
    void aBoxThatIsOfferedTwiceItsPeakServesMostOfThatAndIsSoonWellAgain() {
        overload(1);
    }

    /** Twenty apps get enough of the core between them, so the queue forms before the agent, and takes none of its places. */
    @Test
    @ExpectedToFail(value = "journal/bugs/overloaded-agent-refuses-late.md", withExceptions = AssertionError.class)
    void evenIfItIsTheAgentThatIsShort() {
        overload(20);
    }

    private void overload(int apps) {
        openWithCosts(1, apps, seconds(0.01));
        BoxMachine box = owner();
        send(apps, PEAK / 2);
        Traffic surplus = send(apps, 1.5 * PEAK);
        runFor(10);
        long from = fleet.world().now();
        long before = box.relay().requests();
        runFor(20);
        surplus.stop();
        long until = fleet.world().now();
        long sent = box.relay().requests() - before;
        runFor(15);

        List<Visit> meanwhile = where(visit -> visit.endedAt() > from && visit.endedAt() <= until);
        long served = meanwhile.stream().filter(Visit::served).count();
        assertThat(served / 20.0).isGreaterThan(0.9 * PEAK);
        assertThat(sent - served).as("the box's own refusals").isLessThan((meanwhile.size() - served) / 4);
        assertThat(where(visit -> visit.sentAt() > until + 5 * Timeline.SECOND))
                .isNotEmpty()
                .allMatch(visit -> visit.served() && visit.seconds() < 0.5);
    }

    private void openWithCosts(int boxes, int apps, Duration startCpu) {
        build(boxes, 3, apps, Settings.DEFAULT, Set.of());
        var cost = new AppCost(50, startCpu, startCpu, REQUEST_CPU, Duration.ZERO);
        fleet.setWorkload(new Workload(_ -> cost, _ -> new BoxSize(1, 3584), FOR_GOOD));
        fleet.open();
        fleet.boxes().forEach(box -> box.relay().charge());
        runFor(20);
        Traffic waking = send(apps, apps);
        runFor(60);
        waking.stop();
    }

    private Traffic send(int apps, double rate) {
        return new Traffic(
                fleet,
                apps,
                rate,
                0,
                0,
                (request, answer) -> visits.add(new Visit(
                        request.hostname(), request.sentAt(), fleet.world().now(), answer instanceof Answer.Served)));
    }

    private List<Visit> where(Predicate<Visit> condition) {
        return visits.stream().filter(condition).toList();
    }

    private Set<String> hostnamesOn(BoxMachine box, int apps) {
        return IntStream.range(0, apps)
                .mapToObj(SimulatedFleet::hostname)
                .filter(hostname -> history.ownerIn(history.binding(
                                        history.catalog().row(hostname).slot()))
                                .agent()
                                .machine()
                        == box)
                .collect(Collectors.toSet());
    }
}
