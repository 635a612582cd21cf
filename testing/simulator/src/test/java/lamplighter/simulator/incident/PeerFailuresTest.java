package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.store.Load;
import org.junit.jupiter.api.Test;

/**
 * Ways in which other systems have failed. A store that ignores conditions never gets as far as the protocol: the
 * doctor refuses it, and {@code DoctorTest} holds that.
 */
class PeerFailuresTest extends Incident {
    @Test
    void aWinWhoseReplyIsLostIsNotReadAsALoss() {
        open(4, 1);
        BoxMachine dead = owner();
        for (BoxMachine heir : allBut(dead)) {
            heir.process()
                    .trap("put apps/0"::equals, () -> heir.uplink().delayReplies("put apps/", LOST, seconds(0.1)));
        }
        long recognised = count(Event.WRITE_RECOGNISED);

        dead.powerOff();
        runUntilShopLeaves(dead);
        everythingIsServed();

        assertThat(count(Event.WRITE_RECOGNISED)).isGreaterThan(recognised);
        assertThat(shop().generation()).isEqualTo(firstGeneration + 1);
    }

    @Test
    void afterALongOutageTheFleetRecoversUnderATightThrottleAndNothingMoves() {
        open(30, 2, 120, Settings.DEFAULT);
        long claims = count(Event.CLAIMED);

        fleet.store().goAway(seconds(300), true);
        fleet.store().throttle(60, seconds(360)); // Less than the fleet asks for when it is quiet.
        runFor(299);
        assertThat(fleet.boxes()).noneMatch(this::serves);
        runFor(31);

        assertThat(count(Load.THROTTLED)).isPositive();
        assertThat(fleet.boxes()).allMatch(this::serves);
        assertThat(count(Event.CLAIMED)).isEqualTo(claims);
    }

    @Test
    void twoBlipsThatEachSwallowABeatDoNotEndALease() {
        open(5, 1);
        runUntilItHasBeaten(owner());

        fleet.store().goAway(seconds(2.5), true);
        runFor(2.6);
        fleet.store().goAway(seconds(2), false);
        runFor(30);

        assertThat(count(Event.LAPSED)).isZero();
        assertThat(shop().generation()).isEqualTo(firstGeneration);
    }

    @Test
    void aFrozenOwnerWithOpenSocketsIsReplacedAsFastAsADeadOne() {
        open(4, 1);
        BoxMachine sleeper = owner();

        sleeper.pause(seconds(40));
        var queued = send(true);
        assertThat(runUntilShopLeaves(sleeper)).isLessThan(11);
        runFor(1);

        assertThat(queued).isCompletedWithValueMatching(Answer.Failed.class::isInstance);
        assertThat(get()).isInstanceOf(Answer.Served.class);
        runUntil(() -> !sleeper.isPaused());
        assertThat(serves(sleeper)).isFalse(); // Asked before it has heard from the store.
        runFor(5);
        assertThat(shopsCount()).as("the queued request never ran").isZero();
    }

    @Test
    void deletingAnAppKeepsItsFence() {
        open(4, 1);
        BoxMachine stale = owner();
        stale.uplink().delayRequests("put apps/", seconds(40), FOR_GOOD);
        var _ = send(true);
        runFor(1);
        stale.powerOff();

        complete(fleet.operator().deleteApp(SHOP));
        complete(fleet.operator().add(List.of(new Assignment(SHOP, null)), false));
        runFor(45); // The old owner's commit arrives.

        assertThat(shopsCount()).isZero();
        assertThat(((Answer.Served) get()).route().generation()).isGreaterThan(firstGeneration);
    }

    @Test
    void aTwinInheritsNothingByName() {
        open(3, 1);
        BoxMachine original = owner();

        BoxMachine twin = fleet.addTwin(original);
        runFor(60);
        assertThat(count(Event.NAME_TAKEN)).isEqualTo(1);
        assertThat(serves(twin)).isFalse();
        assertThat(owner()).isSameAs(original);

        original.powerOff();
        runUntilShopLeaves(original);
        assertThat(shop().generation()).isEqualTo(firstGeneration + 1);
    }

    @Test
    void aLateReplyBuysNoServingTime() {
        open(4, 1, 1, lease(8));
        BoxMachine box = owner();
        runUntilItHasBeaten(box);
        long before = lifeOf(box).lastBeatAt();
        box.uplink().delayReplies("", seconds(4), FOR_GOOD);
        runUntil(() -> lifeOf(box).lastBeatAt() > before);

        runFor(3.9);
        box.uplink().cut(FOR_GOOD); // The reply is on its way, and is the last.
        runFor(0.5);
        assertThat(box.agent().box().gate().leaseLeft()).isBetween(seconds(2.5), seconds(4));
        runUntilShopLeaves(box);
    }

    @Test
    void aMachineWhoseClockStoodStillCannotCommit() {
        open(4, 1);
        BoxMachine sleeper = owner();
        assertThat(post()).isInstanceOf(Answer.Served.class);

        sleeper.isolate(FOR_GOOD); // Or an edge would stop it first.
        sleeper.suspend(seconds(40)); // Its app commits the moment it wakes.
        runUntilShopLeaves(sleeper);
        runFor(1);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        sleeper.uplink().delayReplies("get roster", seconds(2), seconds(40));
        sleeper.uplink().delayReplies("put beats/", seconds(2), seconds(40));
        runUntil(() -> !sleeper.isPaused());
        assertThat(serves(sleeper)).as("it believes that no time has passed").isTrue();
        runFor(5);

        assertThat(count(Event.FENCED)).isEqualTo(1);
        assertThat(serves(sleeper)).isFalse();
    }

    @Test
    void aBoxThatBeatsButCannotServeGivesUpItsApps() {
        open(5, 1);
        BoxMachine sick = owner();

        sick.setHealthy(false);

        assertThat(runUntilShopLeaves(sick)).isLessThan(5);
        assertThat(lifeOf(sick).isSealed()).isFalse();
    }

    @Test
    void aBoxThatBeatsAndWillNotLetGoCanBeEvicted() {
        open(5, 1);
        BoxMachine stubborn = owner();
        stubborn.uplink().delayRequests("put apps/", FOR_GOOD, FOR_GOOD);

        complete(fleet.operator().evict(stubborn.name()));

        assertThat(owner()).isNotNull().isNotSameAs(stubborn);
    }

    @Test
    void aFlappingBoxCausesABoundedNumberOfMoves() {
        open(4, 1, 40, Settings.DEFAULT);
        BoxMachine flapper = owner();
        long claims = count(Event.CLAIMED);

        for (int crash = 0; crash < 12; crash++) {
            flapper.kill();
            runFor(2);
            flapper.start();
            runFor(18);
        }

        assertThat(lifeOf(flapper).lastBeat().state()).isEqualTo(BoxState.PROBATION);
        assertThat(count(Event.CLAIMED) - claims)
                .as("its ten slots: out, back, out")
                .isLessThanOrEqualTo(30);
    }

    @Test
    void anEdgeThatMissedUpdatesRefusesAndThenCatchesUpUnaided() {
        open(4, 1);
        BoxMachine old = owner();
        edge().uplink().cut(seconds(100));
        edge().isolate(seconds(100));

        old.powerOff();
        runUntilShopLeaves(old);
        assertThat(get()).isInstanceOf(Answer.Refused.class);

        runFor(80);
        assertThat(((Answer.Served) get()).route().owner().box()).isEqualTo(owner().name());
    }

    @Test
    void aBoxThatShutsDownReleasesNothingWhileItsAppWorks() {
        open(3, 1);
        BoxMachine leaving = owner();
        IncarnationHistory life = lifeOf(leaving);
        leaving.uplink().delayRequests("put apps/", seconds(9), seconds(9)); // Longer than the lease.
        var slow = send(true);
        runFor(0.6);

        leaving.terminate(() -> {});
        runFor(8);
        assertThat(owner()).isSameAs(leaving);
        assertThat(secondsSince(life.lastBeatAt())).as("it still beats").isLessThan(2.5);

        assertThat(await(slow)).isInstanceOf(Answer.Served.class);
        runUntilShopLeaves(leaving);
        assertThat(shopsCount()).isPositive();
    }
}
