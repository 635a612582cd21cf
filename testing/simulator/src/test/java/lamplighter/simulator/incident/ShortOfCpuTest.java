package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.kernel.Cores;
import lamplighter.simulator.kernel.VirtualProcess;
import org.junit.jupiter.api.Test;

/** Agents pay for their work, on cores that they share (rule 27). Slots and the store's throttle are in the reference fleet's proportion. */
class ShortOfCpuTest extends Incident {
    private static final int REFERENCE_BOXES = 600;

    private int slots;

    /** These boxes take two thirds of their cores at rest. */
    @Test
    void aLostSiteIsLeftToTheWardensThoughTheyAreLate() {
        openOn(150, 1.8);
        long onDuty = count(Event.WARDEN_ON_DUTY);

        pool(1).forEach(Machine::powerOff);
        runFor(1);

        assertThat(runUntil(() -> slotsServed() == slots)).isLessThan(20);
        assertThat(count(Event.SEALED)).isEqualTo(50);
        assertThat(count(Event.WARDEN_ON_DUTY) - onDuty).isLessThan(5);
    }

    /** A box has a twentieth of a core, as 600 have on 32. The starts alone then take 80 s. */
    @Test
    void aFleetWhoseAgentsAllRestartAtOnceServesSoonAfterTheyAreUp() {
        openOn(120, 6.4);
        long onDuty = count(Event.WARDEN_ON_DUTY);

        fleet.boxes().forEach(Machine::kill);
        runFor(2);
        fleet.boxes().forEach(Machine::start);
        runUntil(() -> fleet.boxes().stream().anyMatch(box -> box.process().isRunning()));

        assertThat(runUntil(() -> slotsServed() == slots)).isLessThan(45);
        assertThat(count(Event.SEALED)).isZero();
        assertThat(count(Event.WARDEN_ON_DUTY) - onDuty)
                .as("none steps in twice")
                .isLessThanOrEqualTo(120);
    }

    /** Judging a beat takes a reading of the clock. */
    @Test
    void aWardenJudgesOnlyTheBeatsThatHaveChanged() {
        openOn(150, 150);
        var readings = new AtomicInteger();
        wardens()
                .getFirst()
                .process()
                .trap(point -> point.equals(VirtualProcess.CLOCK) && readings.incrementAndGet() < 0, () -> {});

        runFor(10);

        assertThat(readings.get() / 150 / 10).as("for each box and second").isLessThan(40);
    }

    private void openOn(int boxes, double cores) {
        slots = CatalogHead.DEFAULT_SLOTS * boxes / REFERENCE_BOXES;
        Settings settings = Settings.DEFAULT.withBudget(Settings.DEFAULT.budget() * boxes / REFERENCE_BOXES);
        List<FleetSpec.Pool> pools =
                FleetSpec.of(boxes, 3, slots, slots, settings, Set.of()).pools();
        build(new FleetSpec(pools, 3, slots, slots, settings, Set.of(), settings.budget(), 1, false));
        fleet.open();
        runFor(60);
        var shared = new Cores(fleet.world().timeline(), cores);
        fleet.boxes().forEach(box -> box.runOn(shared));
        runFor(5);
    }
}
