package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.store.StoredObject;
import org.junit.jupiter.api.Test;

/**
 * A copy of a box's disk starts while its original serves. Each time the store's clock says that the original's beat is old, and the
 * checkers see that no seal comes early.
 */
class ClonedBoxTest extends Incident {
    private BoxMachine original;
    private IncarnationHistory life;

    @Test
    void aCloneSealsNoOriginalThatBeats() {
        openWith(Settings.DEFAULT);

        original.cloned().start();
        stepTheClock();
        runFor(60);

        assertThat(life.isSealed()).isFalse();
    }

    @Test
    void norDoesAMachineThatHasRunForLongAndIsGivenItsDisk() {
        openWith(Settings.DEFAULT);

        fleet.addTwin(original).copyDiskOf(original);
        stepTheClock();
        runFor(60);

        assertThat(life.isSealed()).isFalse();
    }

    @Test
    void norDoesASnapshotThatBootsLongAfterItWasTaken() {
        openWith(Settings.DEFAULT);
        BoxMachine snapshot = original.cloned();

        snapshot.boot(seconds(30));
        runFor(29.9);
        for (int i = 0; i < 20; i++) {
            stepTheClock();
            runFor(0.05);
        }
        runFor(60);

        assertThat(life.isSealed()).isFalse();
    }

    @Test
    void aCloneWaitsOutTheLeaseOfAnOriginalThatIsCutOff() {
        openWith(Settings.DEFAULT);
        original.uplink().cut(FOR_GOOD);
        allBut(original).forEach(BoxMachine::powerOff);

        original.cloned().boot(seconds(3));
        stepTheClock();

        assertThat(runUntil(life::isSealed)).isBetween(7.2, 8.0);
        runUntil(() -> count(Event.SEALED_PREDECESSOR) == 1);
    }

    @Test
    void itLeavesOneThatMayBeRidingToTheWardens() {
        openWith(WITNESSED.withRide(Settings.LONGEST_RIDE));
        original.uplink().cut(FOR_GOOD);
        allBut(original).forEach(BoxMachine::powerOff);
        BoxMachine clone = original.cloned();
        clone.isolate(FOR_GOOD);

        clone.boot(seconds(25));
        runUntil(life::isSealed);

        assertThat(serves(original)).isTrue();
        assertThat(life.isUnconfirmed()).isTrue();
    }

    @Test
    void andOneWhoseBeatTheStoreHasPutBackToTheSnapshots() {
        openWith(lease(20));
        String key = Beat.key(original.name());
        StoredObject old = fleet.store().table().peek(key);
        BoxMachine snapshot = original.cloned();
        snapshot.boot(seconds(40));
        runFor(39.9);

        original.uplink().cut(FOR_GOOD);
        original.isolate(FOR_GOOD);
        Map<String, StoredObject> objects = fleet.store().table().backup();
        objects.put(key, old);
        fleet.store().table().restore(objects);
        runUntil(() -> Beat.signalsSeal(
                Beat.signalOfSize(fleet.store().table().peek(key).body().length)));

        assertThat(serves(original)).isFalse();
    }

    private void openWith(Settings settings) {
        open(5, 3, 10, settings);
        original = bystanders().getFirst();
        life = lifeOf(original);
        runUntilItHasBeaten(original);
    }

    private void stepTheClock() {
        fleet.store().table().stepClock(Duration.ofSeconds(30));
    }
}
