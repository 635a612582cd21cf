package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.Observer;
import org.junit.jupiter.api.Test;

/** What an app's past says for or against it holds only for the image that ran. */
class HarmfulImagesTest extends ImageIncident {
    private final List<Long> startedEarly = new ArrayList<>();

    @Test
    void anAppThatOnlyWaitsForItsImageOnBoxesThatDieIsNotHeldBack() {
        openAndLoseImages();

        for (int death = 0; death < 4; death++) {
            killOwnerAfter(5);
        }
        runFor(2);

        assertThat(count(Event.APP_HELD_BACK)).isZero();
    }

    @Test
    void norIsOneThatRanOnlyOnTheLastOfThem() {
        openAndLoseImages();
        killOwnerAfter(5);
        runFor(5);
        fleet.registry().slow(seconds(0), seconds(0));
        killOwnerAfter(0);
        runUntil(() -> !runsOn(owner()).isEmpty());

        killOwnerAfter(2);
        runFor(2);

        assertThat(count(Event.APP_HELD_BACK)).isZero();
    }

    @Test
    void aVersionThatHasJustBeenDeployedDoesNotStartEarlyOnItsPredecessorsAge() {
        killOwnerJustAfter(() -> complete(deploy(SHOP, "next:GOOD")));

        assertThat(startedEarly).isEmpty();
    }

    @Test
    void norDoesOneThatWasSetAndHasNeverRun() {
        killOwnerJustAfter(() -> {
            complete(set(SHOP, "next:GOOD"));
            runFor(10);
        });

        assertThat(startedEarly).isEmpty();
    }

    @Test
    void butOneThatDiffersOnlyInWhenItRunsDoes() {
        killOwnerJustAfter(() -> {
            complete(fleet.operator()
                    .change(new DefinitionCommand(DefinitionCommand.Verb.SET, SHOP, Map.of("always-on", "on"))));
            runFor(10);
        });

        assertThat(startedEarly).containsExactly(2L);
    }

    /** The shop's next run needs an image that no box has, and that does not come. */
    private void openAndLoseImages() {
        openWithImages(6, 1, 1, Settings.DEFAULT.withRebalance(false));
        fleet.registry().slow(seconds(600), FOR_GOOD);
        setWithoutItsImage(SHOP);
    }

    private void killOwnerAfter(double seconds) {
        runFor(seconds);
        BoxMachine box = owner();
        box.powerOff();
        runUntilShopLeaves(box);
    }

    /** Its beats are 4 s apart, so that a deploy fits between two. */
    private void killOwnerJustAfter(Runnable change) {
        openWithImages(4, 1, 1, lease(20).withRebalance(false));
        fleet.watch(new Observer() {
            @Override
            public void startedEarly(Agent agent, Notice notice) {
                startedEarly.add(notice.definition().version());
            }
        });
        runUntilItHasBeaten(owner());
        change.run();
        killOwnerAfter(0);
    }
}
