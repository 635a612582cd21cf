package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.store.StoreQuirk;
import lamplighter.simulator.store.StoredObject;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slot's object is lost while its owner runs, and has the only copy of the confirmed state. */
class LostBindingTest extends Incident {
    private int slot;
    private long confirmed;

    @BeforeEach
    void commitOnce() {
        build(3, 1, 1, Settings.DEFAULT, EnumSet.allOf(StoreQuirk.class));
        fleet.open();
        runFor(20);
        post();
        slot = shop().slot();
        confirmed = shopsCount();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIdleOwnerWritesItBack(boolean corrupt) {
        if (corrupt) {
            fleet.store().table().corrupt(Binding.key(slot), new byte[] {'{'});
        } else {
            fleet.store().table().lose(Binding.key(slot));
        }
        runFor(15);

        nothingIsLost();
    }

    @Test
    void soDoesOneThatIsStoppingThoughItsHeirHasSeenTheLoss() {
        BoxMachine owner = owner();
        owner.uplink().delayRequests("get apps/", seconds(3), seconds(5));
        fleet.store().table().lose(Binding.key(slot));

        owner.terminate(() -> {});
        runFor(25);

        assertThat(count(Event.SLOT_DAMAGED)).isPositive();
        nothingIsLost();
    }

    @Test
    void aHostnameThatHasJustMovedThereIsServed() {
        long before = moveAHostnameThere();
        fleet.store().table().lose(Binding.key(slot));

        runFor(120);

        assertThat(count(Event.SLOT_RESTORED)).isPositive();
        assertThat(generationOfMoved()).isGreaterThan(before);
    }

    @Test
    void soItIsThoughTheOwnerDiesAsItWritesBack() {
        BoxMachine owner = owner();
        long before = moveAHostnameThere();
        owner.uplink().delayRequests("get catalog", FOR_GOOD, FOR_GOOD);
        fleet.store().table().lose(Binding.key(slot));
        runUntil(() -> count(Event.SLOT_RESTORED) > 0);

        owner.powerOff();
        runFor(120);

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(generationOfMoved()).isGreaterThan(before);
        assertThat(status().allServed()).isTrue();
    }

    /** Returns the generation at which it was served before. */
    private long moveAHostnameThere() {
        complete(fleet.operator().add(List.of(new Assignment("moved.example", "later")), false));
        runFor(10);
        long generation = generationOfMoved();
        owner().uplink().delayRequests("get apps/", seconds(4), seconds(5));
        complete(fleet.operator().add(List.of(new Assignment("moved.example", SHOP)), true));
        return generation;
    }

    private long generationOfMoved() {
        return ((Answer.Served) await(send("moved.example", false))).route().generation();
    }

    @Test
    void aVersionThatWasOnlyGarbledOnItsWayIsClaimed() {
        runFor(10);
        StoredObject sound = fleet.store().table().peek(Binding.key(slot));
        owner().powerOff();
        garble();
        runUntil(() -> count(Event.SLOT_DAMAGED) > 0);

        fleet.store().table().putBack(Binding.key(slot), sound);
        runFor(40);

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(shopsCount()).isEqualTo(confirmed);
    }

    @Test
    void soIsALaterOneIfItWasAStandbyThatGotTheGarbledReply() {
        garbleAStandbysReadsAndLaterLoseTheOwner(() -> {});

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(shopsCount()).isGreaterThan(confirmed);
    }

    @Test
    void andThoughItsSecondReadWasGarbledToo() {
        garbleAStandbysReadsAndLaterLoseTheOwner(() -> runFor(1));
        runFor(20);

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    private void garbleAStandbysReadsAndLaterLoseTheOwner(Runnable afterTheFirst) {
        runFor(10);
        BoxMachine owner = owner();
        StoredObject sound = fleet.store().table().peek(Binding.key(slot));
        allBut(owner).forEach(box -> box.uplink().delayRequests("get apps/", seconds(0.3), seconds(10)));
        runUntilItHasBeaten(owner);
        owner.uplink().cut(seconds(5.4));
        garble();
        runUntil(() -> count(Event.SLOT_DAMAGED) > 0);
        afterTheFirst.run();
        fleet.store().table().putBack(Binding.key(slot), sound);
        runFor(20);
        assertThat(owner()).isEqualTo(owner);
        post();

        owner.powerOff();
        runFor(40);
    }

    @Test
    void anOwnerThatHasBeenReplacedDoesNot() {
        BoxMachine first = owner();
        first.pause(seconds(30));
        runUntilShopLeaves(first);
        post();
        owner().powerOff();
        fleet.store().table().lose(Binding.key(slot));
        runFor(60);

        assertThat(fleet.store().table().peek(Binding.key(slot))).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldCopyThatIsPutInItsPlaceIsNotClaimed(boolean garbled) {
        runFor(10);
        StoredObject earlier = fleet.store().table().peek(Binding.key(slot));
        post();
        owner().powerOff();
        if (garbled) {
            garble();
        } else {
            fleet.store().table().lose(Binding.key(slot));
        }
        runUntil(() -> count(Event.SLOT_DAMAGED) > 0);

        fleet.store().table().putBack(Binding.key(slot), earlier);
        runFor(40);

        assertThat(fleet.boxes()).noneMatch(this::serves);
    }

    /** Replies have the right tag, and another body. */
    private void garble() {
        StoredObject sound = fleet.store().table().peek(Binding.key(slot));
        fleet.store()
                .table()
                .putBack(Binding.key(slot), new StoredObject(new byte[] {'{'}, sound.tag(), sound.modified()));
    }

    private void nothingIsLost() {
        assertThat(count(Event.SLOT_RESTORED)).isOne();
        assertThat(count(Event.DAMAGE_FOUND)).isZero();
        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(shopsCount()).isGreaterThanOrEqualTo(confirmed).isPositive();
    }
}
