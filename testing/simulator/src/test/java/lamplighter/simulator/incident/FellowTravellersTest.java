package lamplighter.simulator.incident;

import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Observer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seven boxes have 40 containers, which have been running for a minute and a half. The shop's box dies again and again. */
class FellowTravellersTest extends ImageIncident {
    private final List<String> startedEarly = new ArrayList<>();

    @Test
    void twoDeathsThatAreUnalikeCostNoAppItsEarlyStartOrATurn() {
        openAndRun();
        killOwner();
        runFor(30);
        List<String> orphans =
                runsOn(owner()).stream().map(run -> run.app().name()).toList();
        startedEarly.clear();

        killOwner();
        runFor(1);

        assertThat(startedEarly).containsAll(orphans);
        assertThat(count(Event.APP_AWAITS_TRIAL)).isZero();
        assertThat(runsOn(owner())).anyMatch(run -> run.app().name().equals(SHOP));
    }

    @Test
    void andAThirdHoldsNoneBack() {
        openAndRun();
        for (int death = 0; death < 3; death++) {
            killOwner();
            runFor(33);
        }

        assertThat(count(Event.APP_HELD_BACK)).isZero();
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void norIsASecondDeathPromptBecauseTheAppHasJustBeenMoved() {
        openAndRun();
        killOwner();
        runFor(30);
        complete(fleet.operator().moveApp(SHOP, null));
        runFor(3);
        startedEarly.clear();

        killOwner();

        assertThat(startedEarly).contains(SHOP);
    }

    /** As in a drill: all apps began half a minute ago, and a box dies each time that the shop is as old again. */
    @Test
    void norDoDeathsAtASteadyPaceInANewFleet() {
        openWithImages(7, 40, 40, Settings.DEFAULT.withRebalance(false));
        for (int death = 0; death < 3; death++) {
            killOwner();
            runFor(29);
        }

        assertThat(count(Event.APP_HELD_BACK)).isZero();
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    /** The first one's turn would outlast the wait, so both would be on trial at the next death anyway. */
    @Test
    void suspectsThatTurnsCannotPartWaitForNone() {
        openWithImages(3, 9, 9, Settings.DEFAULT.withRebalance(false));
        runFor(10);
        List<BoxMachine> others = allBut(owner());
        killOwner();
        runFor(40);

        BoxMachine second =
                others.stream().max(comparingInt(box -> runsOn(box).size())).orElseThrow();
        int late = runsOn(second).stream()
                .map(run -> run.slot().slot())
                .filter(slot ->
                        !history.binding(slot).suspicion().chain().deaths().isEmpty())
                .findFirst()
                .orElseThrow();
        others.forEach(box -> box.uplink().delayRequests("put " + Binding.key(late), seconds(0.5), FOR_GOOD));
        second.powerOff();
        runFor(15);

        assertThat(IntStream.range(0, 9).mapToObj(history::binding))
                .filteredOn(binding -> binding.suspicion().trial() != null)
                .hasSize(2);
        assertThat(runsOn(owner())).hasSize(9);
    }

    /** A new version harms from its start. Otherwise something sets the app off after a long run, and again on each heir. */
    @ParameterizedTest
    @CsvSource({"true, 20, 3", "false, 4, 3", "false, 20, 4"})
    void aHarmfulOneIsStillFound(boolean isNew, int after, int boxes) {
        openAndRun();
        if (isNew) {
            complete(deploy(SHOP, "harmful:GOOD"));
        }

        int lost = 0;
        while (get() instanceof Answer.Served) {
            runFor(after);
            killOwner();
            runUntil(() -> !heldBack().isEmpty()
                    || runsOn(owner()).stream().anyMatch(run -> run.app().name().equals(SHOP)));
            assertThat(++lost).isLessThanOrEqualTo(boxes);
        }

        assertThat(lost).isEqualTo(boxes);
        assertThat(heldBack()).containsExactly(SHOP);
    }

    private void openAndRun() {
        openWithImages(7, 40, 40, Settings.DEFAULT.withRebalance(false));
        fleet.watch(new Observer() {
            @Override
            public void startedEarly(Agent agent, Notice notice) {
                startedEarly.add(notice.app().name());
            }
        });
        runFor(60);
    }

    private void killOwner() {
        BoxMachine box = owner();
        box.powerOff();
        runUntilShopLeaves(box);
    }

    private List<String> heldBack() {
        return IntStream.range(0, history.roster().slots())
                .mapToObj(history::binding)
                .flatMap(binding -> binding.suspicion().heldBack().values().stream())
                .map(held -> held.app())
                .toList();
    }
}
