package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.incident.KnownGapsTest.Gap;
import lamplighter.simulator.kernel.Cores;
import lamplighter.simulator.store.Load;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Every box loses power for 30 s. Their agents start again within 2 s of each other, and times count from the last. Every slot has a
 * visitor, so none is served sooner for being wanted.
 */
class PowerCutTest extends Incident {
    private static final double USUAL_BOOT = 10;
    private static final double SPREAD = 2;

    private int slots;
    private int served;
    private long requestsBefore;
    private long wardensBefore;

    @Test
    void aFifthOfTheReferenceFleetIsServedWithinTwelveSeconds() {
        openAPart(5);

        itIsServedWithinTwelveSeconds();
    }

    @Test
    @Wide
    void andSoIsAllOfIt() {
        openAPart(1);

        itIsServedWithinTwelveSeconds();
    }

    @Test
    void boxesWithEmptyDisksWaitForAFewWardens() {
        openAPart(5);
        fleet.boxes().forEach(Machine::powerOff);
        fleet.boxes().forEach(BoxMachine::wipe);

        bringBack(fleet.boxes(), USUAL_BOOT);

        assertThat(secondsUntilServed()).isLessThan(20);
        assertThat(count(Event.SEALED_PREDECESSOR)).isZero();
        assertThat(count(Event.WARDEN_ON_DUTY) - wardensBefore).isLessThan(40);
    }

    @Test
    void thoseThatStayAwayAreSealedAfterOneWatch() {
        openAPart(10);
        fleet.boxes().forEach(Machine::powerOff);
        List<BoxMachine> back = bystanders().subList(0, 20);

        bringBack(back, 0);

        assertThat(runUntil(() -> history.roster().members().stream()
                        .allMatch(member -> history.life(member.incarnation())
                                .agent()
                                .process()
                                .isAlive())))
                .isLessThan(12);
        everythingIsServed();
    }

    /** As on the machines that were measured. The starts alone take 13 s. */
    @Test
    void boxesThatShareTheirCoresAreNotSealed() {
        cutAFifthOn(25, 8);

        assertThat(secondsUntilServed() + SPREAD).isLessThan(28);
        assertThat(count(Event.DIED)).isZero();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/X20-power-cut-is-slow.md", withExceptions = Gap.class)
    void boxesThatPayForTheirStartsAreServedWithinTwelveSecondsToo() {
        cutAFifthOn(1, 1);
        if (secondsUntilServed() >= 12) {
            throw new Gap("the fleet is served within 12 s of the power's return");
        }
    }

    private void cutAFifthOn(int boxesToAMachine, int cores) {
        openAPart(5);
        fleet.boxes().forEach(Machine::powerOff);
        fleet.boxes().stream().gather(Gatherers.windowFixed(boxesToAMachine)).forEach(boxes -> {
            var shared = new Cores(fleet.world().timeline(), cores);
            boxes.forEach(box -> box.runOn(shared));
        });
        bringBack(fleet.boxes(), USUAL_BOOT);
    }

    private void itIsServedWithinTwelveSeconds() {
        List<String> before = owners();
        fleet.boxes().forEach(Machine::powerOff);

        bringBack(fleet.boxes(), USUAL_BOOT);

        assertThat(secondsUntilServed()).isLessThan(12);
        // A slot takes two. A box takes about eight to join, and six for its beats meanwhile. The rest are refused and
        // repeated.
        assertThat(count(Load.REQUESTS) - requestsBefore).isLessThan(6L * slots);
        assertThat(count(Event.WARDEN_ON_DUTY) - wardensBefore).isLessThan(15);
        List<String> after = owners();
        assertThat(IntStream.range(0, slots).filter(slot -> before.get(slot).equals(after.get(slot))))
                .as("slots that are back on their boxes")
                .hasSizeGreaterThan(slots * 9 / 10);
    }

    private void openAPart(int divisor) {
        slots = CatalogHead.DEFAULT_SLOTS / divisor;
        Settings settings = Settings.DEFAULT.withBudget(Settings.DEFAULT.budget() / divisor);
        var usual = FleetSpec.of(600 / divisor, 3, slots, slots, settings, Set.of());
        build(new FleetSpec(usual.pools(), 3, slots, slots, settings, Set.of(), settings.budget(), 1, false));
        fleet.open();
        runFor(70);
    }

    private void bringBack(List<BoxMachine> boxes, double bootSeconds) {
        runFor(30);
        requestsBefore = count(Load.REQUESTS);
        wardensBefore = count(Event.WARDEN_ON_DUTY);
        for (BoxMachine box : boxes) {
            box.boot(seconds(bootSeconds));
            runFor(SPREAD / boxes.size());
        }
        runFor(bootSeconds);
    }

    private double secondsUntilServed() {
        IntStream.range(0, slots)
                .forEach(slot -> visitUntilServed(fleet.edges().get(slot % 3), SimulatedFleet.hostname(slot)));
        return runUntil(() -> served >= 0.99 * slots);
    }

    private void visitUntilServed(EdgeMachine edge, String hostname) {
        edge.request(hostname, false, answer -> {
            if (answer instanceof Answer.Served) {
                served++;
            } else {
                fleet.world().timeline().after(seconds(0.1), () -> visitUntilServed(edge, hostname));
            }
        });
    }

    private List<String> owners() {
        var boxes = new ArrayList<String>();
        for (int slot = 0; slot < slots; slot++) {
            Owner owner = history.binding(slot).owner();
            boxes.add(owner == null ? "" : owner.box());
        }
        return boxes;
    }
}
