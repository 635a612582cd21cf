package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import lamplighter.operator.BoxIncarnation;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.store.StoredObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A beat goes back to a version that names an older term than the one that its box rides on. */
class RidingBeatWentBackTest extends Incident {
    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void aWithdrawalFromTheOlderTermDoesNotLetTheHeirWake(int dateAhead) {
        open(6, 3, 1, WITNESSED.withRideOut(true));
        fleet.store().table().setDateAhead(seconds(dateAhead));
        BoxMachine box = owner();
        IncarnationHistory life = lifeOf(box);
        String key = Beat.key(box.name());
        StoredObject old = fleet.store().table().peek(key);
        var oldTerm = life.lastBeat().witnesses();
        edge().kill();
        edge().start();
        runFor(30);
        assertThat(life.lastBeat().witnesses()).isNotNull().isNotEqualTo(oldTerm);

        box.uplink().cut(FOR_GOOD);
        runFor(0.7);
        Map<String, StoredObject> objects = fleet.store().table().backup();
        objects.put(key, old);
        fleet.store().table().restore(objects);
        runUntilShopLeaves(box);
        for (int step = 0; step < 100; step++) {
            assertThat(serves(box) && serves(owner())).as("both boxes serve").isFalse();
            runFor(0.1);
        }

        box.powerOff();
        complete(fleet.operator().confirmDown(List.of(new BoxIncarnation(box.name(), life.incarnation()))));
        runUntil(() -> serves(owner()));
    }

    /** A step back of the store's clock makes its last beat look put back, so that no witness is asked about it. */
    @Test
    void aBoxThatCannotHearOfRideOutEndingIsNotTakenToHaveStopped() {
        open(6, 3, 1, WITNESSED.withRideOut(true));
        BoxMachine box = owner();
        IncarnationHistory life = lifeOf(box);
        fleet.store().table().stepClock(seconds(-600));
        runUntilItHasBeaten(box);
        box.uplink().cut(FOR_GOOD);
        complete(fleet.operator().set("ride-out", settings -> settings.withRideOut(false)));

        runUntil(() -> !isMember(life));

        runFor(5);
        assertThat(allBut(box)).noneMatch(other -> serves(other) && serves(box));
    }

    @Test
    void norIsItWhenItsBeatIsLostAndTheWardensNeverSawRideOutOn() {
        open(6, 3, 1, WITNESSED.withRideOut(true));
        runFor(10);
        BoxMachine box = owner();
        IncarnationHistory life = lifeOf(box);
        box.uplink().cut(FOR_GOOD);
        fleet.edges().forEach(edge -> edge.uplink().cut(FOR_GOOD));
        allBut(box).forEach(BoxMachine::powerOff);
        complete(fleet.operator().set("ride-out", settings -> settings.withRideOut(false)));
        fleet.store().table().lose(Beat.key(box.name()));
        allBut(box).forEach(other -> {
            other.isolate(FOR_GOOD);
            other.start();
        });

        runUntil(() -> !isMember(life));
        runFor(15);

        assertThat(serves(box)).isTrue();
        assertThat(history.roster().unconfirmed()).anyMatch(gone -> gone.box().equals(box.name()));
        assertThat(allBut(box)).noneMatch(this::serves);
    }
}
