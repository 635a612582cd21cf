package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.protocol.kernel.Event;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the fleet does when the whole bucket has been away, and returns. */
class OutageTest extends Incident {

    @Test
    void aBeatThatKeepsBeingRefusedLandsSoonAfterTheThrottleEnds() {
        open(40, 0);
        fleet.store().throttle(1, seconds(1.5));
        runFor(1.9);

        assertThat(bystanders().stream()
                        .filter(box -> secondsSince(lifeOf(box).lastBeatAt()) > 2.5)
                        .count())
                .isLessThan(10);
    }

    @Test
    void aBoxThatNeverWatchedSealsLongLeasesSoonAfterTheReturn() {
        open(8, 0, 8, lease(20));
        runFor(40);
        BoxMachine survivor = bystanders().getFirst();
        List<IncarnationHistory> dead =
                allBut(survivor).stream().map(this::lifeOf).toList();

        fleet.store().goAway(seconds(60), true);
        allBut(survivor).forEach(Machine::powerOff);
        runFor(60);

        assertThat(runUntil(() -> dead.stream().noneMatch(this::isMember))).isLessThan(10);
    }

    @Test
    void aYoungBoxIsDatedThoughItAloneSawTheLastRevision() {
        open(3, 0, 1, lease(20));
        runFor(60);
        List<BoxMachine> old = List.copyOf(fleet.boxes());
        BoxMachine young = fleet.addBox(old.getFirst().pool(), 1);
        runFor(15);
        IncarnationHistory life = lifeOf(young);

        old.forEach(box -> box.uplink().delayReplies("get roster", FOR_GOOD, seconds(6)));
        runFor(6);
        old.forEach(box -> box.uplink().cut(seconds(60)));
        runUntilItHasBeaten(young);
        young.powerOff();
        runFor(60);

        assertThat(runUntil(() -> !isMember(life))).isLessThan(10);
    }

    /** One read of the roster is enough to date the last beats. Without one, only a whole watch can. */
    @ParameterizedTest
    @CsvSource({"0, 1, 8, 10", "5, 3, 8, 10", "5, 0.3, 0, 27"})
    void aSurvivorRestartsAndIsCutOff(
            double secondsCutOff, double secondsInTouch, int membersKnown, double secondsToSeal) {
        open(8, 0, 8, lease(20));
        runFor(60);
        BoxMachine survivor = bystanders().getFirst();
        List<IncarnationHistory> dead =
                allBut(survivor).stream().map(this::lifeOf).toList();
        allBut(survivor).forEach(Machine::powerOff);
        runFor(1);

        survivor.powerOff();
        survivor.uplink().cut(seconds(secondsCutOff));
        survivor.start();
        runFor(secondsCutOff + secondsInTouch);
        survivor.uplink().cut(seconds(50));
        runFor(50);
        assertThat(survivor.agent().box().roster().members()).hasSize(membersKnown);

        assertThat(runUntil(() -> dead.stream().noneMatch(this::isMember))).isLessThan(secondsToSeal);
    }

    /** The store's time in a late reply looks like a step of its clock, so only a later read of that revision can date. */
    @Test
    void aSurvivorWhoseFirstReadWasSlowDatesTheLastBeatsByItsNext() {
        open(8, 0, 8, lease(20));
        runFor(60);
        BoxMachine survivor = bystanders().getFirst();
        List<IncarnationHistory> dead =
                allBut(survivor).stream().map(this::lifeOf).toList();
        fleet.boxes().forEach(Machine::powerOff);

        survivor.uplink().delayReplies("get roster", seconds(4), seconds(8));
        survivor.uplink().delayRequests("list ", FOR_GOOD, seconds(25));
        survivor.start();
        runFor(25);
        survivor.uplink().cut(seconds(50));
        runFor(50);

        assertThat(runUntil(() -> dead.stream().noneMatch(this::isMember))).isLessThan(10);
    }

    /** A listing that it handles on waking is old, and must not make the beats that followed it look rolled back. */
    @ParameterizedTest
    @ValueSource(doubles = {5.5, 7.65})
    void aBoxThatWakesAloneSealsAtOnce(double pausedAfter) {
        open(8, 0, 8, lease(20));
        runFor(60);
        BoxMachine survivor = bystanders().getFirst();
        List<BoxMachine> rest = bystanders().stream().skip(1).toList();
        List<IncarnationHistory> dead = rest.stream().map(this::lifeOf).toList();
        wardens().forEach(Machine::powerOff);
        runFor(pausedAfter);

        survivor.pause(seconds(60));
        runFor(7);
        rest.forEach(Machine::powerOff);
        runFor(53);

        assertThat(runUntil(() -> dead.stream().noneMatch(this::isMember))).isLessThan(10);
    }

    @Test
    void stepsOfTheStoresClockThatCancelDoNotAgeABeat() {
        open(8, 0, 8, lease(20));
        runFor(40);
        BoxMachine survivor = bystanders().getFirst();
        BoxMachine cutOff = bystanders().getLast();
        IncarnationHistory life = lifeOf(cutOff);
        survivor.uplink().cut(seconds(30));
        fleet.store().table().stepClock(seconds(-25));
        runFor(24);
        runUntilItHasBeaten(cutOff);

        allBut(survivor).forEach(box -> box.uplink().cut(FOR_GOOD));
        fleet.store().table().stepClock(seconds(25));
        runUntil(() -> !isMember(life));

        assertThat(secondsSince(life.lastBeatAt())).isGreaterThan(20);
    }

    /** A store that starts cold answers the wardens' open connections long before it has accepted everyone's new ones. */
    @Test
    void nobodyIsSealedWhileBoxesAreStillComingBack() {
        open(30, 0, 120, lease(8));
        List<BoxMachine> slow = bystanders();
        BoxMachine dead = slow.removeLast();
        IncarnationHistory life = lifeOf(dead);
        for (int i = 0; i < slow.size(); i++) {
            slow.get(i).uplink().cut(seconds(13 + 5.0 * i / slow.size()));
        }

        fleet.store().goAway(seconds(13), true);
        dead.powerOff();
        runFor(13);

        assertThat(runUntil(() -> !isMember(life))).isLessThan(10);
        runFor(10);
        assertThat(count(Event.SEALED)).isOne();
    }

    @Test
    void everyBoxServesAgainWithinASecondAndAHalf() {
        open(30, 1, 120, lease(8));

        fleet.store().goAway(seconds(30), true);
        runFor(30);

        assertThat(runUntil(() -> count(Event.RESUMED) == 30)).isLessThan(1.5);
    }

    @Test
    void aJoinerThatDiedBeforeAnOutageIsNotAdmittedAfterIt() {
        open(4, 0);
        fleet.boxes().forEach(box -> box.uplink().cut(seconds(3))); // So that nobody admits it before the outage.
        long epoch = history.roster().epoch();
        BoxMachine joiner = fleet.addBox("dc", 1);
        runFor(1);

        joiner.powerOff();
        fleet.store().goAway(seconds(40), true);
        runFor(70);

        assertThat(count(Event.SEALED)).isOne();
        assertThat(history.roster().epoch()).isEqualTo(epoch);
    }
}
