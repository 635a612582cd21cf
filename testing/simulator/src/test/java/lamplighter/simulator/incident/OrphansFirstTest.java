package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Workload;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new box is being filled when the first warden dies, with a dozen apps in use. */
class OrphansFirstTest extends Incident {
    private static final int APPS = 48;

    /** Which warden leads next, and what it has read by then, differs from draw to draw. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noOrphanIsMovedAgainWhileItIsDark(boolean witnessed) {
        for (seed = 1; seed <= 6; seed++) {
            openBusyFleet(witnessed ? WITNESSED : Settings.DEFAULT);
            BoxMachine victim = wardens().getFirst();
            int number = history.roster().named(victim.name()).number();
            fleet.addBox(fleet.spec().pools().getFirst().name(), 1);
            runUntil(() -> history.roster().members().size() == 5);
            runFor(2);
            victim.powerOff();
            fleet.world().timeline().after(seconds(8), victim::start);
            runFor(0.5);

            Map<Integer, Integer> heirsOfTheDark = new HashMap<>();
            slotsOf(number).forEach(slot -> heirsOfTheDark.put(slot, number));
            assertThat(heirsOfTheDark).hasSizeGreaterThan(5);
            fleet.watch(new Observer() {
                @Override
                public void delivered(Agent agent, Decision.Forward route, AppTenure app) {
                    heirsOfTheDark.remove(app.tenure().slot());
                }
            });
            runUntil(() -> {
                heirsOfTheDark.replaceAll((slot, before) -> {
                    int now = history.roster().heirNumber(slot);
                    assertThat(before).as("seed %d, slot %d", seed, slot).isIn(number, now);
                    return now;
                });
                return heirsOfTheDark.isEmpty();
            });
        }
    }

    private void openBusyFleet(Settings settings) {
        build(4, 3, APPS, settings, Set.of());
        var cost = new AppCost(16, seconds(1.5), Duration.ZERO, Duration.ZERO, Duration.ZERO);
        fleet.setWorkload(new Workload(_ -> cost, _ -> new BoxSize(1, 1000), FOR_GOOD));
        fleet.open();
        runFor(20);
        new Traffic(fleet, APPS, APPS, 0, 0, (_, _) -> {});
        runFor(90);
    }

    private List<Integer> slotsOf(int member) {
        return IntStream.range(0, history.roster().slots())
                .filter(slot -> history.roster().heirNumber(slot) == member)
                .boxed()
                .toList();
    }
}
