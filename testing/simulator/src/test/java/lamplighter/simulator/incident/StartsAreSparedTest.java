package lamplighter.simulator.incident;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.Workload;
import org.junit.jupiter.api.Test;

/** Moves that can wait throw no start away, and add none to a box that has orphans. Starts here take 20 s, and no CPU to speak of. */
class StartsAreSparedTest extends ImageIncident {
    private final List<String> cutShort = new ArrayList<>();

    private void openSlowStarters(int boxes, int apps) {
        var cost = new AppCost(16, ofMillis(50), seconds(20), ofMillis(1), ZERO);
        workload = new Workload(_ -> cost, _ -> new BoxSize(1, 1000), FOR_GOOD);
        openWithImages(boxes, apps, apps, Settings.DEFAULT);
        runFor(30);
        fleet.watch(new Observer() {
            @Override
            public void neverReady(RunTenure run) {
                cutShort.add(run.app().name());
            }
        });
    }

    @Test
    void aSlowBoxLetsAStartEndBeforeItGivesTheAppAway() {
        openSlowStarters(6, 12);
        BoxMachine slow = owner();
        slow.slowLinks(ofMillis(200), ofMillis(200), FOR_GOOD);
        runFor(12);
        runsOn(slow).forEach(run -> fleet.operator().restartApp(run.app().name()));

        runUntil(() -> history.roster().named(slow.name()).state() == BoxState.SLOW);
        runUntil(() -> runsOn(slow).isEmpty());

        assertThat(cutShort).isEmpty();
    }

    @Test
    void aBoxThatShutsDownServesOnUntilItsTakerHasStartedItsOrphans() {
        openSlowStarters(3, 9);
        BoxMachine giver = fleet.boxes().get(0);
        BoxMachine taker = fleet.boxes().get(1);
        List<AppRef> given = runsOn(giver).stream().map(RunTenure::app).toList();
        fleet.boxes().get(2).powerOff();
        runUntil(() -> runsOn(taker).size() > 3);

        giver.terminate(() -> {});
        runUntil(() ->
                runsOn(giver).stream().filter(run -> given.contains(run.app())).count() < given.size());

        assertThat(ready(taker)).hasSizeGreaterThan(3);
        runUntil(() -> runsOn(giver).isEmpty());
    }

    private List<RunTenure> ready(BoxMachine box) {
        return box.agent().apps().servingSince(fleet.world().now());
    }
}
