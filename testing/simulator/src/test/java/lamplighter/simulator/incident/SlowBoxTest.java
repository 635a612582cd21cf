package lamplighter.simulator.incident;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Workload;
import org.junit.jupiter.api.Test;

/** A box that is far slower than the others of its pool is emptied, and nothing else that is slow accuses one. */
class SlowBoxTest extends Incident {
    private static final int HOSTNAMES = 90;
    private static final AppCost QUICK = new AppCost(0, ZERO, ZERO, ofMillis(2), ZERO);

    /** Three pools of three boxes, and every app in use. */
    private void openBusy(Function<String, AppCost> costs, IntFunction<BoxSize> sizes) {
        build(9, 3, HOSTNAMES, Settings.DEFAULT, Set.of());
        fleet.setWorkload(new Workload(costs, sizes, ofMinutes(10)));
        fleet.open();
        runFor(20);
        new Traffic(fleet, HOSTNAMES, 150, 0, 0, (_, _) -> {});
    }

    private void openBusy() {
        openBusy(_ -> QUICK, _ -> BoxSize.BOUNDLESS);
    }

    @Test
    void aBoxBehindASlowLinkIsEmptiedAndRefilledOnceItIsQuick() {
        openBusy();
        BoxMachine slow = owner();
        slow.slowLinks(ofMillis(200), ofMillis(200), seconds(100));

        assertThat(runUntil(() -> slotsOf(slow) == 0)).isLessThan(40);
        assertThat(fleet.runUntil(() -> slotsOf(slow) > 0, seconds(60))).isFalse();

        runUntil(() -> slotsOf(slow) > 0);
    }

    @Test
    void aBoxWhoseAppsAreAllStarvedIsFoundThoughItsLinkIsQuick() {
        openBusy();
        BoxMachine starved = owner();
        starved.hardware().starve(0.005);

        runUntil(() -> history.roster().named(starved.name()).state() == BoxState.SLOW);
        runUntil(() -> slotsOf(starved) == 0);
    }

    @Test
    void aBoxThatItsOwnAppsKeepBusyIsNotAccused() {
        openBusy(
                _ -> new AppCost(0, ZERO, ZERO, ofMillis(20), ZERO),
                box -> box == 4 ? new BoxSize(0.1, 0) : BoxSize.BOUNDLESS);

        nobodyIsAccused();
    }

    /** The heir's own processes take its core for as long as its orphans start, as visitors who wait for them can make them do. */
    @Test
    void norIsOneThatIsSlowWhileItStartsOrphans() {
        openBusy(_ -> new AppCost(0, ofMillis(300), ZERO, ofMillis(2), ZERO), _ -> BoxSize.BOUNDLESS);
        runFor(20);
        BoxMachine victim = owner();
        victim.powerOff();
        runUntil(() -> history.roster().standbyNumber(shop().slot()) != 0);
        String name = history.roster()
                .member(history.roster().standbyNumber(shop().slot()))
                .box();
        BoxMachine heir = fleet.boxes().stream()
                .filter(box -> box.name().equals(name))
                .findAny()
                .orElseThrow();
        heir.hardware().starve(0.005);
        fleet.world().timeline().after(seconds(35), () -> heir.hardware().starve(1));

        nobodyIsAccused();
    }

    @Test
    void aDistantSiteAccusesNobody() {
        openBusy();
        pool(1).forEach(box -> box.slowLinks(ofMillis(150), ofMillis(150), FOR_GOOD));

        nobodyIsAccused();
    }

    @Test
    void aSlowEdgeAccusesNobody() {
        openBusy();
        edge().slowLinks(ofMillis(200), ofMillis(200), FOR_GOOD);

        nobodyIsAccused();
    }

    @Test
    void slowAppsAndLongStartsAccuseNobody() {
        var slow = new AppCost(0, ZERO, seconds(20), ofMillis(500), ZERO);
        openBusy(
                app -> app.hashCode() % 5 == 0 || app.equals(SimulatedFleet.hostname(0)) ? slow : QUICK,
                _ -> BoxSize.BOUNDLESS);

        nobodyIsAccused();
    }

    private void nobodyIsAccused() {
        assertThat(fleet.runUntil(
                        () -> history.roster().members().stream().anyMatch(box -> box.state() == BoxState.SLOW),
                        seconds(60)))
                .isFalse();
    }

    private long slotsOf(BoxMachine box) {
        return IntStream.range(0, history.roster().slots())
                .mapToObj(history.roster()::heir)
                .filter(heir -> heir != null && heir.box().equals(box.name()))
                .count();
    }
}
