package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SIGUSR2 to boxes. */
class UpgradeInPlaceTest extends Incident {
    private static final Settings RIDING =
            WITNESSED.withWitnessLeaseMillis(1000).withRideOut(true);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyBoxAtOnceKeepsItsSlotsAndItsLease(boolean witnessed) {
        open(6, 3, 30, witnessed ? RIDING : Settings.DEFAULT);
        runFor(10);
        long claims = count(Event.CLAIMED);

        for (int round = 1; round <= 3; round++) {
            fleet.boxes().forEach(box -> box.agent().upgrade());
            isServedFor(5);
        }

        assertThat(fleet.boxes()).allMatch(box -> box.agent().upgrades() == 3);
        assertThat(count(Event.CLAIMED)).isEqualTo(claims);
        assertThat(count(Event.LAPSED)).isZero();
    }

    @Test
    void upgradedBoxRidesOutAnOutage() {
        open(6, 3, 1, RIDING);
        owner().agent().upgrade();
        runFor(10);
        assertThat(owner().agent().upgrades()).isOne();

        cutTheBucket();
        isServedFor(90);
    }

    @Test
    void upgradeAsWritesBeginToFailLeavesTheRideAlone() {
        open(6, 3, 1, RIDING);
        runFor(10);

        fleet.boxes().forEach(box -> box.uplink().delayRequests("put ", FOR_GOOD, seconds(100)));
        owner().agent().upgrade();

        isServedFor(90);
        assertThat(owner().agent().upgrades()).isZero();
    }

    /** No revision is written between the upgrade and the outage, so only the old agents' memory dates the last beat. */
    @Test
    void aDeathJustAfterAnUpgradeIsDatedAcrossAnOutage() {
        open(6, 0, 1, lease(20));
        runFor(60);
        BoxMachine dead = lastInRank();
        IncarnationHistory life = lifeOf(dead);
        fleet.boxes().forEach(box -> box.agent().upgrade());
        runUntil(() -> fleet.boxes().stream().allMatch(box -> box.agent().upgrades() == 1));
        allBut(dead).forEach(box -> box.uplink().cut(seconds(40)));
        long cutAt = fleet.world().now();
        runUntilItHasBeaten(dead);
        dead.powerOff();
        runFor(40 - secondsSince(cutAt));

        assertThat(runUntil(() -> !isMember(life))).isLessThan(15);
    }

    private void cutTheBucket() {
        fleet.boxes().forEach(box -> box.uplink().cut(seconds(100)));
        fleet.edges().forEach(edge -> edge.uplink().cut(seconds(100)));
    }

    private void isServedFor(double length) {
        long began = fleet.world().now();
        while (secondsSince(began) < length) {
            assertThat(get()).isInstanceOf(Answer.Served.class);
            runFor(0.1);
        }
    }
}
