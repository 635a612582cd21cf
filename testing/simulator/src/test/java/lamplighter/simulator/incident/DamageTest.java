package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.junit.jupiter.api.Test;

/** A store that has lost data stops the serving that depends on it, until {@code recover}. */
class DamageTest extends Incident {
    @Test
    void aRecoveryDoesNotPassOverADeniedBeatThatIsBeingRenewed() {
        open(3, 0);
        BoxMachine box = owner();
        fleet.store().table().setDateAhead(seconds(130));
        runFor(10);
        fleet.store().hide(Beat.key(box.name()), seconds(60));
        box.uplink().delayRequests("get roster", FOR_GOOD, seconds(60));

        fleet.operator().recover(_ -> {});
        runFor(55);
        assertThat(history.roster().floor()).isZero();

        runUntil(() -> !fleet.operator().isRecovering());
        runUntil(() -> fleet.boxes().stream().anyMatch(this::serves));
    }

    @Test
    void aRecoveryDoesNotCountABarThatLostToARenewalOfABeatThatIsThenDenied() {
        open(3, 0);
        BoxMachine box = owner();
        fleet.store().table().setDateAhead(seconds(130));
        runFor(10);
        box.uplink().delayRequests("get roster", FOR_GOOD, seconds(60));

        // The beat is read at once. It is renewed, and then denied, while the bar is on its way.
        fleet.operator()
                .recover(command ->
                        command.uplink().delayRequests("put " + Beat.key(box.name()), seconds(4), seconds(10)));
        runFor(3);
        fleet.store().hide(Beat.key(box.name()), seconds(60));
        runFor(52);
        assertThat(lifeOf(box).lastBeat().verdict()).as("the bar lost").isNull();
        assertThat(history.roster().floor()).isZero();

        runUntil(() -> !fleet.operator().isRecovering());
        runUntil(() -> fleet.boxes().stream().anyMatch(this::serves));
    }

    @Test
    void aBeatThatTheStoreDeniesAndListsAsOldDoesNotHoldUpARecovery() {
        open(3, 1);
        BoxMachine box = owner();
        box.powerOff();
        fleet.operator().recover(_ -> {});
        runFor(10);
        fleet.store().hide(Beat.key(box.name()), seconds(30));
        fleet.store().table().stepClock(seconds(300));

        runUntil(() -> !fleet.operator().isRecovering());
        box.start();

        runUntil(() -> history.roster().named(box.name()) != null);
        everythingIsServed();
    }

    @Test
    void anOldDiskStopsTheFleetAndRecoveryStartsAboveEveryGenerationIssued() {
        open(5, 1);
        var backup = fleet.store().table().backup();
        BoxMachine first = owner();
        first.kill();
        runUntilShopLeaves(first);

        fleet.store().table().restore(backup);
        runFor(30);
        assertThat(fleet.boxes()).noneMatch(this::serves);
        assertThat(get()).isEqualTo(new Answer.Refused(Refusal.DAMAGED));

        fleet.operator().recover(_ -> {});
        everythingIsServed();
        assertThat(shop().generation()).isGreaterThan(firstGeneration + 1);
    }

    @Test
    void anEdgeWithTheRecoveredRosterDoesNotRouteByTheLostCatalog() {
        open(3, 1, 2, Settings.DEFAULT);
        var backup = fleet.store().table().backup();
        complete(fleet.operator().add(List.of(new Assignment(SHOP, SimulatedFleet.hostname(1))), true));
        everythingIsServed();
        edge().uplink().delayReplies("get catalog/", LOST, seconds(70));
        runFor(1);

        fleet.store().table().restore(backup);
        fleet.operator().recover(_ -> {});
        runUntil(() -> !fleet.operator().isRecovering());
        runFor(15);

        assertThat(get()).isEqualTo(new Answer.Refused(Refusal.STALE_CATALOG));
        everythingIsServed();
    }

    @Test
    void generationsRiseThoughAnEmptiedBucketIsTakenForANewOne() {
        open(3, 1);
        fleet.boxes().forEach(Machine::powerOff);
        fleet.edges().forEach(Machine::powerOff);
        runFor(30);

        fleet.store().table().restore(Map.of());
        fleet.open();
        runUntil(() -> fleet.boxes().stream().anyMatch(this::serves));

        assertThat(shop().generation()).isGreaterThan(firstGeneration);
    }

    @Test
    void boxesThatRememberARecoveryKeepOutOfSuchABucketUntilTheNext() {
        open(3, 1);
        fleet.operator().recover(_ -> {});
        runUntil(() -> !fleet.operator().isRecovering());
        everythingIsServed();
        long generation = shop().generation();
        runFor(2);
        edge().powerOff();
        fleet.boxes().forEach(Machine::powerOff);
        fleet.store().table().restore(Map.of());
        fleet.makeCluster();
        fleet.importHostnames();

        fleet.boxes().forEach(Machine::start);
        runFor(30);

        assertThat(fleet.boxes()).noneMatch(this::serves);
        fleet.operator().recover(_ -> {});
        runUntil(() -> fleet.boxes().stream().anyMatch(this::serves));
        assertThat(shop().generation()).isGreaterThan(generation);
    }

    @Test
    void anEmptyDiskIsNotQuietlyFilledAgain() {
        open(5, 1);

        fleet.store().table().restore(Map.of());
        runFor(30);
        assertThat(get()).isEqualTo(new Answer.Refused(Refusal.DAMAGED));

        fleet.operator().recover(_ -> {});
        runUntil(() -> !fleet.operator().isRecovering());
        complete(fleet.operator().add(List.of(new Assignment(SHOP, SHOP)), false));
        everythingIsServed();
        assertThat(shop().generation()).isGreaterThan(firstGeneration);
    }

    @Test
    void aLostBindingDarkensItsSlotAlone() {
        open(4, 1, 8, Settings.DEFAULT);
        BoxMachine dead = owner();

        fleet.store().table().lose("apps/" + shop().slot());
        dead.kill();
        runFor(20);

        assertThat(count(Event.SLOT_DAMAGED)).isPositive();
        assertThat(get()).isInstanceOf(Answer.Refused.class);
        assertThat(allBut(dead).stream()
                        .mapToInt(box -> box.agent().wouldServe().size())
                        .sum())
                .isEqualTo(7);
    }

    @Test
    void strayBeatsThatKeepLandingCostRecoveryOneMoreWaitAtMost() {
        open(8, 0);
        for (BoxMachine box : fleet.boxes()) {
            int number = fleet.boxes().indexOf(box);
            box.uplink().delayRequests("put beats/", seconds(15 + 20 * number), seconds(3));
        }
        runFor(3);
        fleet.boxes().forEach(BoxMachine::powerOff);
        fleet.store().table().restore(Map.of());

        fleet.operator().recover(_ -> {});

        assertThat(runUntil(() -> !fleet.operator().isRecovering())).isLessThan(50);
    }

    @Test
    void aRecoveryWhoseHaltIsRolledBackStopsAndTheNextSucceeds() {
        open(4, 1);
        var backup = fleet.store().table().backup();
        fleet.operator().recover(_ -> {});
        runFor(5);

        fleet.boxes().forEach(BoxMachine::powerOff);
        fleet.store().table().restore(backup);
        fleet.boxes().forEach(BoxMachine::start);

        assertThat(runUntil(() -> !fleet.operator().isRecovering())).isLessThan(30);
        assertThat(count(Command.Exit.COMMAND_REFUSED)).isOne();
        everythingIsServed();
    }

    @Test
    void anEdgeFollowsASecondRecoveryThoughTheStoresClockHasSteppedBack() {
        open(3, 1);
        fleet.operator().recover(_ -> {});
        everythingIsServed();
        fleet.store().table().stepClock(seconds(-600));
        complete(fleet.operator().add(List.of(new Assignment(SimulatedFleet.hostname(1), null)), false));
        for (int change = 0; change < 10; change++) { // The catalog's version outruns the roster's revision.
            complete(fleet.operator().add(List.of(new Assignment("more-" + change + ".example", SHOP)), false));
        }
        runFor(2);

        fleet.operator().recover(_ -> {});

        everythingIsServed();
    }

    @Test
    void aStrayBeatThatLandsAfterItsKeyWasCollectedIsNoDamage() {
        open(5, 0);
        BoxMachine box = bystanders().getFirst();
        runUntilItHasBeaten(box);
        box.uplink().delayRequests("put beats/", seconds(160), seconds(1.8));
        runFor(6);

        box.pause(seconds(170));
        box.uplink().delayReplies("get roster", seconds(3), seconds(172));
        runFor(180);

        assertThat(count(Event.BEAT_COLLECTED)).isPositive();
        assertThat(count(Event.DAMAGE_FOUND)).isZero();
        everythingIsServed();
    }
}
