package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.store.StoredObject;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The owner of an awake app sleeps, with its clock stopped, while the bucket loses data and is recovered. It wakes with
 * its lease running, and the app commits.
 */
class SleptThroughRecoveryTest extends Incident {
    private static final int SLEEP = 60;

    private BoxMachine sleeper;

    @BeforeEach
    void anAppWithState() {
        open(4, 1);
        assertThat(post()).isNotInstanceOf(Answer.Refused.class);
        sleeper = owner();
    }

    @Test
    void aCommitNeitherMakesItsLostBindingAgainNorIsConfirmed() {
        long saved = count(AppTenure.Commit.SAVED);

        sleepThroughRecoveryOf(Map.of());

        assertThat(history.binding(0)).isNull();
        assertThat(count(AppTenure.Commit.SAVED)).isEqualTo(saved);
    }

    @Test
    void anAppThatIsAddedAgainDoesNotInheritFromThatBinding() {
        sleepThroughRecoveryOf(Map.of());

        addShopAndExpectNoState();
    }

    @Test
    void aSecondRecoveryDoesNotAdoptThatBinding() {
        sleepThroughRecoveryOf(Map.of());

        recover();

        addShopAndExpectNoState();
    }

    @Test
    void aCommitOnAnOldCopyOfItsBindingNeitherLandsNorIsConfirmed() {
        runFor(1);
        long saved = count(AppTenure.Commit.SAVED);
        long before = shopsCount();
        allBut(sleeper).forEach(BoxMachine::powerOff);

        sleepThroughRecoveryOf(fleet.store().table().backup());

        assertThat(shopsCount()).isEqualTo(before);
        assertThat(count(AppTenure.Commit.SAVED)).isEqualTo(saved);
        everythingIsServed();
    }

    @Test
    void aCommitThatLandsOnACopyPutBackAfterTheRecoveryIsNotConfirmed() {
        runFor(1);
        long saved = count(AppTenure.Commit.SAVED);
        long sequence = history.binding(0).sequence();
        var table = fleet.store().table();
        StoredObject copy = table.peek(Binding.key(0));
        fleet.world().timeline().after(seconds(SLEEP - 1), () -> table.putBack(Binding.key(0), copy));

        sleepThroughRecoveryOf(Map.of());

        assertThat(history.binding(0).sequence()).as("it has landed").isGreaterThan(sequence);
        assertThat(count(AppTenure.Commit.SAVED)).isEqualTo(saved);
    }

    @Test
    void noCommitIsConfirmedWhenTheStoresClockStepsBackByTheLengthOfTheSleep() {
        long saved = count(AppTenure.Commit.SAVED);
        fleet.world()
                .timeline()
                .after(seconds(SLEEP - 1), () -> fleet.store().table().stepClock(seconds(-SLEEP)));

        sleepThroughRecoveryOf(Map.of());

        assertThat(history.binding(0)).isNull();
        assertThat(count(AppTenure.Commit.SAVED)).isEqualTo(saved);
    }

    @Test
    void aCommitThatLandsBetweenTheLossAndTheRecoveryIsNotConfirmed() {
        sleeper.uplink().delayRequests("get roster", seconds(2), seconds(2));
        fleet.store().table().restore(Map.of());
        long saved = count(AppTenure.Commit.SAVED);
        post();

        recover();
        assertThat(count(AppTenure.Commit.SAVED)).isEqualTo(saved);
        addShopAndExpectNoState();
    }

    @Test
    void aJoinerThatSleptThroughItsSealComesBackAsANewIncarnation() {
        BoxMachine joiner = fleet.addBox(sleeper.pool(), 1);
        joiner.start();
        while (history.roster().named(joiner.name()) == null) {
            runFor(0.001);
        }
        String sealed = history.roster().named(joiner.name()).incarnation();
        joiner.suspend(seconds(100));
        runUntil(() -> history.roster().named(joiner.name()) == null);
        fleet.store().table().restore(Map.of());
        recover();

        runUntil(() -> history.roster().named(joiner.name()) != null);

        assertThat(history.roster().named(joiner.name()).incarnation()).isNotEqualTo(sealed);
    }

    /** Here it is a command that sleeps, between creating a slot's object and opening the slot. */
    @Test
    void anAdditionOpensNoSlotWhoseObjectTheRestoreTook() {
        Map<String, StoredObject> backup = fleet.store().table().backup();
        Command addition = fleet.operator().add(List.of(new Assignment("late.example", null)), false);
        addition.process().trap("put roster"::equals, () -> {
            addition.process().pause(seconds(40));
            fleet.store().table().restore(backup);
            fleet.operator().recover(_ -> {});
        });

        runUntil(addition::isOver);
        assertThat(addition.succeeded())
                .as("it read the catalog before the recovery")
                .isFalse();
        assertThat(IntStream.range(0, history.roster().slots())).allMatch(slot -> history.binding(slot) != null);
        complete(fleet.operator().add(List.of(new Assignment("late.example", null)), false));

        assertThat(history.roster().floor()).isPositive();
        assertThat(fleet.store()
                        .table()
                        .peek(Binding.key(history.catalog().row("late.example").slot())))
                .isNotNull();
        everythingIsServed();
    }

    private void sleepThroughRecoveryOf(Map<String, StoredObject> disk) {
        long began = fleet.world().now();
        sleeper.suspend(seconds(SLEEP));
        sleeper.uplink().delayRequests("get roster", seconds(1), seconds(SLEEP + 1));
        sleeper.uplink().delayRequests("put beats/", seconds(1), seconds(SLEEP + 1));

        List<BoxMachine> awake =
                allBut(sleeper).stream().filter(BoxMachine::isPowered).toList();
        awake.forEach(BoxMachine::powerOff);
        runFor(0.5);
        fleet.store().table().restore(disk);
        awake.forEach(BoxMachine::start);
        recover();
        runFor(SLEEP + 10 - secondsSince(began));
    }

    private void recover() {
        fleet.operator().recover(_ -> {});
        runUntil(() -> !fleet.operator().isRecovering());
    }

    private void addShopAndExpectNoState() {
        complete(fleet.operator().add(List.of(new Assignment(SHOP, SHOP)), false));
        assertThat(history.states().countsIn(history.binding(0))).isEmpty();
        everythingIsServed();
    }
}
