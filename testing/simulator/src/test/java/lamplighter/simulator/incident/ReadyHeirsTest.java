package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lamplighter.apps.RunTenure;
import lamplighter.operator.hosts.Assignment;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.junit.jupiter.api.Test;

/** The shop has been in use, and gets no visitor after its box has gone. */
class ReadyHeirsTest extends Incident {
    private record Run(BoxMachine box, String app, long generation) {}

    private final List<Run> runs = new ArrayList<>();

    @Test
    void theHeirOfASilentBoxWakesWhatWasBusyAndNothingElse() {
        BoxMachine from = openAndVisit();

        from.powerOff();

        shopWakesElsewhere(from);
    }

    @Test
    void soDoesTheHeirOfAnAgentThatCrashed() {
        BoxMachine from = openAndVisit();

        from.kill();

        shopWakesElsewhere(from);
    }

    @Test
    void andOfABoxThatIsDrained() {
        BoxMachine from = openAndVisit();

        fleet.operator().drain(from.name());

        shopWakesElsewhere(from);
    }

    /** The last raise is in no beat, and only the ceiling covers it. The run must not overshoot either. */
    @Test
    void aWokenRunHasTheGenerationThatEdgesGiveIt() {
        openAndVisit();
        takeAName("first.example");
        visit();
        takeAName("second.example");
        long highest = ((Answer.Served) get()).route().generation();
        BoxMachine from = owner();

        from.powerOff();
        shopWakesElsewhere(from);

        assertThat(runs.getFirst().generation())
                .isGreaterThan(highest)
                .isEqualTo(((Answer.Served) get()).route().generation());
    }

    @Test
    void anAppThatIsDeletedWhileTheLeaseRunsOutIsNotWoken() {
        BoxMachine from = openAndVisit();

        from.powerOff();
        complete(fleet.operator().deleteApp(SHOP));
        runFor(10);

        assertThat(runs).isEmpty();
    }

    private BoxMachine openAndVisit() {
        openShared(4, 8, 4);
        visit();
        fleet.watch(new Observer() {
            @Override
            public void woke(Agent agent, RunTenure app, byte[] state) {
                runs.add(new Run(agent.machine(), app.app().name(), app.generation()));
            }
        });
        return owner();
    }

    private void visit() {
        for (int second = 0; second < 5; second++) {
            get();
            runFor(1);
        }
    }

    /** The name has been served at a high generation by another app. */
    private void takeAName(String hostname) {
        for (String app : List.of(SimulatedFleet.hostname(1), SimulatedFleet.hostname(2), SHOP)) {
            complete(fleet.operator().add(List.of(new Assignment(hostname, app)), true));
        }
        runFor(1);
    }

    private void shopWakesElsewhere(BoxMachine from) {
        runs.clear();
        runUntilShopLeaves(from);
        runFor(1);
        assertThat(runs).singleElement().matches(run -> run.app().equals(SHOP) && run.box() == owner());
    }
}
