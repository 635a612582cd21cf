package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.ObjectTable;
import lamplighter.simulator.store.StoredObject;
import lamplighter.simulator.store.Uplink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What campaigns have found, cut down to the faults that matter. The deadline checkers do most of the asserting. */
class FoundBySeedsTest extends Incident {
    @Test
    void aStepBackOfTheStoresClockDoesNotPutOffASeal() {
        open(4, 0);
        BoxMachine dead = owner();

        dead.powerOff();
        fleet.store().table().stepClock(seconds(-600));

        assertThat(runUntilShopLeaves(dead)).isLessThan(15);
    }

    @Test
    void aBusyOperatorDoesNotHideTheDeathOfEveryWarden() {
        open(6, 0);
        List<IncarnationHistory> dead = wardens().stream().map(this::lifeOf).toList();

        wardens().forEach(Machine::powerOff);
        for (int number = 1; number < 15; number++) {
            complete(fleet.operator().add(List.of(new Assignment(SimulatedFleet.hostname(number), null)), false));
            runFor(2);
        }

        assertThat(dead).noneMatch(this::isMember);
    }

    @Test
    void wardensThatDieJustBeforeASealHandOnTheirWatch() {
        open(8, 0, 8, lease(20));
        BoxMachine first = bystanders().getFirst();
        IncarnationHistory life = lifeOf(first);
        runUntilItHasBeaten(first);

        first.powerOff();
        runFor(19);
        wardens().forEach(Machine::powerOff);
        runUntil(() -> !isMember(life));

        assertThat(secondsSince(life.lastBeatAt())).isLessThan(35);
    }

    @Test
    void aCrashLoopThatNoWardenSeesStillNamesTheMemberThatItReplaced() {
        open(8, 0);
        BoxMachine box = bystanders().getFirst();
        IncarnationHistory member = lifeOf(box);
        allBut(box).forEach(other -> other.uplink().delayReplies("list ", LOST, seconds(14)));

        for (int crash = 0; crash < 7; crash++) {
            box.kill();
            box.start();
            runFor(2);
        }

        assertThat(runUntil(() -> !isMember(member))).isLessThan(5);
    }

    @Test
    void aBoxWhoseBeatsLandButWhoseLeaseNeverResumesLetsGo() {
        open(5, 1);
        BoxMachine box = owner();
        box.uplink().delayReplies("get roster", LOST, FOR_GOOD);
        allBut(box).forEach(other -> other.uplink().delayRequests("put beats/" + box.name(), FOR_GOOD, seconds(15)));

        box.uplink().cut(seconds(9));
        runUntil(() -> !serves(box));

        assertThat(runUntilShopLeaves(box)).isLessThan(45);
    }

    @Test
    void evictingADeadBoxDoesNotStartItsLeaseAgain() {
        open(6, 0, 6, lease(20));
        BoxMachine dead = bystanders().getFirst();
        IncarnationHistory life = lifeOf(dead);

        dead.powerOff();
        runFor(12);
        fleet.store().table().stepClock(seconds(-100));
        complete(fleet.operator().evict(dead.name()));

        assertThat(isMember(life)).isFalse();
        assertThat(secondsSince(life.lastBeatAt())).isLessThan(24);
    }

    @Test
    void anEvictionIsTheCauseOfDeathThoughNoWardenSawIt() {
        open(6, 0);
        BoxMachine box = bystanders().getFirst();
        IncarnationHistory life = lifeOf(box);
        wardens().forEach(warden -> warden.uplink().delayReplies("list ", LOST, seconds(4)));

        complete(fleet.operator().evict(box.name()));

        assertThat(history.roster().departure(life.incarnation()).cause()).isEqualTo("evicted by an operator");
    }

    @ParameterizedTest
    @ValueSource(strings = {"list ", "get beats/"})
    void wardensThatCannotDoTheirWorkDoNotKeepOthersFromIt(String lostReplies) {
        open(8, 0);
        BoxMachine dead = bystanders().getFirst();
        IncarnationHistory life = lifeOf(dead);
        wardens().forEach(warden -> warden.uplink().delayReplies(lostReplies, LOST, FOR_GOOD));

        dead.powerOff();

        assertThat(runUntil(() -> !isMember(life))).isLessThan(30);
    }

    @Test
    void wardensThatDieJustAfterAnOutageCostLittle() {
        open(8, 0);
        BoxMachine dead = bystanders().getFirst();
        IncarnationHistory life = lifeOf(dead);
        dead.powerOff();
        fleet.store().goAway(seconds(60), false);
        runFor(62.5);

        wardens().forEach(Machine::powerOff);

        assertThat(isMember(life)).isTrue();
        assertThat(runUntil(() -> !isMember(life))).isLessThan(6);
    }

    @Test
    void wardensThatEachDieAfterOneWriteDoNotPutOffASeal() {
        open(8, 0);
        BoxMachine dead = bystanders().getFirst();
        BoxMachine survivor = bystanders().getLast();
        IncarnationHistory life = lifeOf(dead);
        dead.powerOff();
        fleet.store().goAway(seconds(60), false);
        runFor(60);

        wardens().forEach(Machine::powerOff);
        survivor.uplink().delayRequests("put roster", seconds(1.5), FOR_GOOD); // It loses every race for the roster.
        fleet.store().table().watch(new ObjectTable.Watcher() {
            @Override
            public void written(Uplink writer, String key, StoredObject before, StoredObject after) {
                allBut(survivor).stream()
                        .filter(box -> box.uplink() == writer && key.equals(RosterHead.KEY))
                        .forEach(Machine::powerOff);
            }

            @Override
            public void damaged(String key, StoredObject after) {}
        });

        assertThat(runUntil(life::isSealed)).isLessThan(10);
    }

    @Test
    void aSurvivorKeepsItsWatchFromOneIncarnationToTheNext() {
        open(4, 0, 4, lease(20));
        BoxMachine survivor = wardens().getFirst();
        List<IncarnationHistory> dead =
                allBut(survivor).stream().map(this::lifeOf).toList();
        allBut(survivor).forEach(Machine::powerOff);
        fleet.store().table().stepClock(seconds(-600));

        for (int eviction = 0; eviction < 4; eviction++) {
            runFor(5);
            fleet.operator().evict(survivor.name());
        }

        assertThat(runUntil(() -> dead.stream().noneMatch(this::isMember))).isLessThan(10);
    }

    @Test
    void aSurvivorThatWakesAfterAStepBackOfTheStoresClockTakesOverAtOnce() {
        open(5, 0);
        BoxMachine survivor = bystanders().getFirst();
        survivor.pause(seconds(40));
        runFor(4);
        allBut(survivor).forEach(Machine::powerOff);
        fleet.store().table().stepClock(seconds(-600));
        runFor(36);
        long before = count(Event.WARDEN_ON_DUTY);

        assertThat(runUntil(() -> count(Event.WARDEN_ON_DUTY) > before)).isLessThan(2);
    }

    @Test
    void aJoinerThatNeverHearsOfItsAdmissionLosesWhatItWasGiven() {
        open(3, 0, 12, Settings.DEFAULT);
        BoxMachine joiner = fleet.addBox(owner().pool(), 3);
        runUntil(() -> lifeOf(joiner) != null);
        joiner.uplink().delayReplies("get roster", LOST, FOR_GOOD);
        runUntil(() -> isMember(lifeOf(joiner)));

        owner().kill();
        runFor(20);

        assertThat(allBut(joiner).stream()
                        .mapToInt(box -> box.agent().wouldServe().size())
                        .sum())
                .isEqualTo(12);
    }

    @Test
    void aJoinerThatDiedUnadmittedIsNotAdmittedOnItsSuccessorsBeat() {
        open(3, 0);
        fleet.boxes().forEach(box -> box.uplink().cut(seconds(50)));
        BoxMachine joiner = fleet.addBox(owner().pool(), 1);
        runUntil(() -> lifeOf(joiner) != null);
        IncarnationHistory life = lifeOf(joiner);
        joiner.powerOff();
        runUntil(life::isSealed);
        runFor(5);

        joiner.start();
        runFor(10);

        assertThat(isMember(life)).isFalse();
        assertThat(history.roster().departure(life.incarnation())).isNull();
    }

    @Test
    void anAgentWhoseNameADeadTwinHoldsStillSealsTheOthers() {
        open(3, 0);
        BoxMachine survivor = wardens().getLast();
        List<IncarnationHistory> dead =
                allBut(survivor).stream().map(this::lifeOf).toList();
        survivor.pause(seconds(40));
        BoxMachine twin = fleet.addTwin(survivor);
        runUntil(() -> lifeOf(twin) != null);

        allBut(survivor).forEach(Machine::powerOff);
        runUntil(() -> !survivor.isPaused());

        assertThat(runUntil(() -> dead.stream().noneMatch(this::isMember))).isLessThan(15);
    }

    @Test
    void anAgentThatIsWaitingForItsNameWatchesTheOthersMeanwhile() {
        open(4, 0, 4, lease(20));
        List<IncarnationHistory> dead = fleet.boxes().stream().map(this::lifeOf).toList();
        fleet.boxes().forEach(Machine::powerOff);
        runFor(10);

        fleet.boxes().getFirst().start();
        runFor(0.5);
        fleet.store().table().stepClock(seconds(60)); // So that no beat can be dated.

        assertThat(runUntil(() -> dead.stream().noneMatch(this::isMember))).isLessThan(27);
    }

    @Test
    void aSurvivorStepsInForACrashLooperSoonAfterAThrottle() {
        open(6, 0, 6, lease(20));
        BoxMachine looper = wardens().getFirst();
        BoxMachine survivor = bystanders().getFirst();
        List<BoxMachine> others =
                allBut(looper).stream().filter(box -> box != survivor).toList();
        List<IncarnationHistory> dead = others.stream().map(this::lifeOf).toList();
        fleet.store().throttle(9, seconds(30));
        runFor(30);
        survivor.uplink().delayRequests("put roster", seconds(1.5), FOR_GOOD); // It loses every race for the roster.

        others.forEach(Machine::powerOff);
        fleet.store().table().stepClock(seconds(60)); // So that no beat can be dated.
        for (int crash = 0; crash < 7; crash++) {
            looper.kill();
            looper.start();
            runFor(5);
        }

        assertThat(dead).allMatch(IncarnationHistory::isSealed);
    }

    @Test
    void aClockThatStoodStillAndTwoStepsThatCancelOutSealNoLiveBox() {
        open(6, 0, 6, lease(4));
        runFor(30);
        BoxMachine box = bystanders().getFirst();
        box.suspend(seconds(60));
        runFor(30);
        fleet.store().table().stepClock(seconds(-7));
        runFor(40);
        IncarnationHistory life = lifeOf(box);
        runUntilItHasBeaten(box);

        box.uplink().cut(seconds(2.6));
        wardens().forEach(Machine::powerOff); // So that the next warden reads a beat that it has not watched.
        fleet.store().table().stepClock(seconds(7));
        runFor(20);

        assertThat(life.isSealed()).isFalse();
    }

    @Test
    void aJoinerThatWasSealedUnadmittedIsNotAdmittedSecondsLater() {
        open(3, 0);
        fleet.boxes().forEach(box -> box.uplink().delayRequests("put roster", FOR_GOOD, seconds(10)));
        runFor(7); // Each warden is now waiting for its write of the mark.
        BoxMachine joiner = fleet.addBox(owner().pool(), 1);
        runUntil(() -> lifeOf(joiner) != null);
        IncarnationHistory life = lifeOf(joiner);
        joiner.uplink().delayRequests("put roster", FOR_GOOD, seconds(3));
        runFor(1.5);
        joiner.kill();
        runFor(8);

        joiner.start();
        runFor(10);

        assertThat(history.roster().departure(life.incarnation())).isNull();
        assertThat(isMember(life)).isFalse();
    }

    @Test
    void aThrottleThatIsOverDoesNotSlowTheGrace() {
        open(4, 0, 4, lease(20));
        BoxMachine survivor = wardens().getFirst();
        List<IncarnationHistory> dead =
                allBut(survivor).stream().map(this::lifeOf).toList();
        allBut(survivor).forEach(Machine::powerOff);
        fleet.store().throttle(1, seconds(25));
        runFor(2);
        survivor.uplink().delayRequests("put beats/", FOR_GOOD, seconds(30));
        runFor(30);

        assertThat(runUntil(() -> dead.stream().noneMatch(this::isMember))).isLessThan(6);
    }

    @Test
    void aFirstBeatThatLandsAfterTheRosterHasForgottenItsDeathAdmitsNobody() {
        open(3, 0);
        BoxMachine joiner = fleet.addBox("dc", 1);
        joiner.uplink().delayRequests("put beats/", seconds(160), seconds(0.6));
        runFor(5);
        IncarnationHistory life = lifeOf(joiner);
        joiner.kill();
        List<BoxMachine> crowd =
                Stream.generate(() -> fleet.addBox("dc", 1)).limit(260).toList();
        runFor(10);
        crowd.forEach(Machine::kill);

        runFor(150);

        assertThat(secondsSince(life.lastBeatAt())).as("the stray has landed").isLessThan(10);
        assertThat(isMember(life)).isFalse();
    }

    @Test
    void aBeatThatWasAbandonedUnansweredIsNoOutageThatNeverEnds() {
        open(5, 0);
        BoxMachine survivor = bystanders().getFirst();
        IncarnationHistory life = lifeOf(survivor);
        survivor.uplink().delayRequests("put beats/", FOR_GOOD, seconds(15));
        BoxMachine twin = fleet.addTwin(survivor);
        runUntil(() -> !isMember(life) && lifeOf(twin) != null);
        runFor(20);
        List<IncarnationHistory> dead =
                allBut(survivor).stream().map(this::lifeOf).toList();

        allBut(survivor).forEach(Machine::powerOff);

        assertThat(runUntil(() -> dead.stream().noneMatch(this::isMember))).isLessThan(20);
    }

    @Test
    void aListingHandledOnWakingMakesNoBeatLookPutBack() {
        open(4, 0);
        BoxMachine survivor = wardens().getFirst();
        List<IncarnationHistory> dead =
                allBut(survivor).stream().map(this::lifeOf).toList();
        survivor.uplink().delayReplies("list ", seconds(2), seconds(0.3));
        runFor(0.5);
        survivor.pause(seconds(40));
        fleet.store().table().stepClock(seconds(-600));
        runFor(3);
        allBut(survivor).forEach(Machine::powerOff);
        runUntil(() -> !survivor.isPaused());

        assertThat(runUntil(() -> dead.stream().noneMatch(this::isMember))).isLessThan(12);
    }
}
