package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.Permits;
import lamplighter.protocol.agent.SavedBox;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.HostCommand;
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnreachableBoxStaysSoAndThenServesItsProbation(boolean fromARelease060) {
        open(3, 1, 30, Settings.DEFAULT);
        BoxMachine box = owner();
        edge().cutPathTo(box, seconds(80));
        runUntil(() -> stateOf(box) == BoxState.UNREACHABLE);
        runFor(20);
        if (fromARelease060) {
            fleet.tamper(state -> state instanceof SavedBox saved ? withoutFitness(saved) : state);
        }

        box.agent().upgrade();
        assertThat(fleet.runUntil(() -> stateOf(box) != BoxState.UNREACHABLE, seconds(40)))
                .isFalse();
        runUntil(() -> stateOf(box) == BoxState.PROBATION);
        box.agent().upgrade();
        assertThat(fleet.runUntil(() -> stateOf(box) != BoxState.PROBATION, seconds(20)))
                .isFalse();

        assertThat(box.agent().upgrades()).isEqualTo(2);
        runUntil(() -> stateOf(box) == BoxState.SERVING);
    }

    @Test
    void aBoxThatKeptCrashingServesItsProbationThoughItIsUpgradedAsItJoins() {
        open(3, 1, 30, Settings.DEFAULT);
        BoxMachine box = owner();
        for (int crash = 0; crash < 2; crash++) {
            box.kill();
            runFor(5);
            box.start();
            runUntil(() -> box.agent().box().unfit() == null);
        }

        box.agent().upgrade();
        runFor(15);

        assertThat(box.agent().upgrades()).isOne();
        assertThat(stateOf(box)).isEqualTo(BoxState.PROBATION);
    }

    @Test
    void aSlowBoxStaysSo() {
        open(9, 3, 30, Settings.DEFAULT);
        BoxMachine box = owner();
        box.slowLinks(seconds(0.2), seconds(0.2), FOR_GOOD);
        runUntil(() -> stateOf(box) == BoxState.SLOW);
        runFor(20);

        box.agent().upgrade();

        assertThat(fleet.runUntil(() -> lifeOf(box).lastBeat().state() != BoxState.SLOW, seconds(30)))
                .isFalse();
        assertThat(box.agent().upgrades()).isOne();
    }

    @Test
    void aBusyBoxKeepsItsWitnessesWhileItsUpgradeWaits() {
        open(6, 3, 1, RIDING);
        runFor(10);
        BoxMachine box = owner();
        box.uplink().delayRequests("put " + Binding.PREFIX, FOR_GOOD, seconds(20));
        fleet.operator().restartApp(SHOP);
        runFor(2);

        box.agent().upgrade();

        assertThat(fleet.runUntil(() -> lifeOf(box).lastBeat().witnesses() == null, seconds(10)))
                .isFalse();
        runUntil(() -> box.agent().upgrades() == 1);
    }

    @Test
    void aStreamOfSignUpsBeneathAWildcardHoldsUpNoUpgrade() {
        open(3, 2);
        complete(fleet.operator().add(List.of(new Assignment("*.shop.test", SHOP)), false));
        BoxMachine box = owner();
        box.uplink().slow(seconds(0.15), FOR_GOOD);
        var signUps = new ArrayList<Command>();

        for (int i = 0; i < 200; i++) {
            var _ = send("www.shop.test", true);
            signUps.add(signUp(fleet.edges().get(i % 2), "c" + i + ".shop.test"));
            if (i % 60 == 20) {
                box.agent().upgrade();
            }
            runFor(0.25);
        }

        assertThat(box.agent().upgrades()).isEqualTo(3);
        signUps.forEach(this::complete);
    }

    /** Nobody tells the new agent of it. */
    @Test
    void theNextAgentAnswersAFenceThatItsPredecessorHadBegun() {
        open(3, 1);
        complete(fleet.operator().add(List.of(new Assignment("*.shop.test", SHOP)), false));
        BoxMachine box = owner();
        assertThat(get()).isInstanceOf(Answer.Served.class);
        box.uplink().delayReplies("get catalog/", seconds(3), seconds(30));
        Command removal = fleet.operator().remove(List.of("*.shop.test"));
        runUntil(() -> !shop().orders().isEmpty());
        runFor(2.5);

        box.agent().upgrade();
        runUntil(() -> box.agent().upgrades() == 1);

        assertThat(shop().orders()).isNotEmpty();
        complete(removal);
    }

    private Command signUp(EdgeMachine edge, String hostname) {
        return fleet.operator()
                .changeThrough(
                        edge, HostCommand.add(List.of(new Assignment(hostname, null)), new Permits(false, false)));
    }

    private BoxState stateOf(BoxMachine box) {
        return history.roster().named(box.name()).state();
    }

    private static SavedBox withoutFitness(SavedBox saved) {
        return new SavedBox(
                saved.incarnation(),
                saved.profile(),
                saved.epoch(),
                saved.revisions(),
                saved.vacancy(),
                saved.born(),
                saved.beats(),
                saved.lease(),
                saved.terms(),
                saved.holdings(),
                saved.seen(),
                saved.complaint(),
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }
}
