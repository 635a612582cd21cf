package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site is lost with its edge, under witnessed leases of a second. Then, as the claims begin, the work stalls others (rule 27). */
class StallInALostSiteTest extends Incident {
    private List<BoxMachine> heirs;
    private List<IncarnationHistory> lives;
    private int slots;

    /** A turn comes every four seconds, so about half of the boxes have one in the two that are counted. */
    @ParameterizedTest
    @CsvSource({"0.4, 1", "0.8, 1.5", "2, 1.5"})
    void anEdgeThatStallsCostsABoxOneBeatAtMost(double stall, double beatsEach) {
        loseASiteOf(10);
        assertThat(beatsAsAnEdgeStalls(stall)).isLessThan(beatsEach);
    }

    @Test
    @Wide
    void andSoAtTheReferenceSize() {
        loseASiteOf(1);
        assertThat(beatsAsAnEdgeStalls(0.4)).isLessThan(1);
    }

    @Test
    void heirsThatStallAreNotSealedButOneThatDiesIs() {
        loseASiteOf(10);
        heirs.subList(0, 5).forEach(box -> box.pause(seconds(1.5)));
        heirs.getLast().powerOff();

        assertThat(runUntil(lives.getLast()::isSealed)).isLessThan(4.5);
        runFor(5);
        assertThat(lives).filteredOn(IncarnationHistory::isSealed).hasSize(1);
        assertThat(count(Event.SEALED_BY_WITNESS)).isEqualTo(21);
    }

    private double beatsAsAnEdgeStalls(double stall) {
        long before = beats();
        fleet.edges().getLast().pause(seconds(stall));
        runFor(2);
        double each = (double) (beats() - before) / heirs.size();

        runUntil(() -> slotsServed() == slots);
        runFor(12);
        assertThat(lives).noneMatch(IncarnationHistory::isSealed);
        assertThat(lives)
                .as("each has both witnesses again")
                .allMatch(life -> life.lastBeat().witnesses().edges().size() == 3
                        && !life.lastBeat().witnesses().onlyToRide());
        return each;
    }

    private long beats() {
        return lives.stream().mapToLong(life -> life.lastBeat().sequence()).sum();
    }

    /** Of that part of the reference fleet, with its slots and its throttle. */
    private void loseASiteOf(int divisor) {
        slots = CatalogHead.DEFAULT_SLOTS / divisor;
        Settings settings = WITNESSED
                .withWitnessLeaseMillis(1000)
                .withRideOut(true)
                .withBudget(Settings.DEFAULT.budget() / divisor);
        var usual = FleetSpec.of(600 / divisor, 3, slots, slots, settings, Set.of());
        build(new FleetSpec(usual.pools(), 3, slots, slots, settings, Set.of(), settings.budget(), 1, false));
        fleet.open();
        runFor(40);

        String lost = pool(1).getFirst().pool();
        Stream.<Machine>concat(fleet.boxes().stream(), fleet.edges().stream())
                .filter(machine -> machine.pool().equals(lost))
                .forEach(Machine::powerOff);
        heirs = fleet.boxes().stream().filter(Machine::isPowered).toList();
        lives = heirs.stream().map(this::lifeOf).toList();
        runFor(1.2);
    }
}
