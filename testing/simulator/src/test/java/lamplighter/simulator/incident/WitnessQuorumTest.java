package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.store.RequestFault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Witnessed leases of one second. */
class WitnessQuorumTest extends Incident {
    private static final Settings FAST = WITNESSED.withWitnessLeaseMillis(1000);

    private BoxMachine openWithAPlainOwner(int edges) {
        open(12, edges, 1, FAST);
        if (wardens().contains(owner())) {
            complete(fleet.operator().moveApp(SHOP, bystanders().getFirst().name()));
        }
        runFor(25);
        return owner();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void aSilentBoxIsReplacedLongBeforeItsBeatRunsOut(int edges) {
        BoxMachine box = openWithAPlainOwner(edges);
        assertThat(lifeOf(box).lastBeat().witnesses().edges()).hasSize(Math.min(3, edges));

        box.powerOff();
        assertThat(runUntilShopLeaves(box)).isLessThan(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aBoxThatDiesWithOneOfItsWitnessesIsReplacedAsSoon(int edge) {
        BoxMachine box = openWithAPlainOwner(3);
        long lapses = count(Event.LAPSED);

        box.powerOff();
        fleet.edges().get(edge).powerOff();
        assertThat(runUntilShopLeaves(box)).isLessThan(2);

        runFor(60);
        assertThat(count(Event.SEALED_BY_WITNESS) + count(Event.SEALED)).isEqualTo(1);
        assertThat(count(Event.LAPSED)).isEqualTo(lapses);
    }

    @Test
    void oneEdgeThatLosesEveryBoxButTheWardensCondemnsNobody() {
        openWithAPlainOwner(3);
        fleet.store().suffer(RequestFault.STALL, 0.3, seconds(20));

        bystanders().forEach(box -> box.cutPathTo(edge(), seconds(20)));
        runFor(30);
        assertThat(count(Event.WITNESS_WITHDREW)).isPositive();
        assertThat(count(Event.SEALED_BY_WITNESS)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBlipOfTheWholeNetworkSealsNobody(boolean sparesOneBox) {
        BoxMachine plain = openWithAPlainOwner(3);

        (sparesOneBox ? allBut(plain) : fleet.boxes()).forEach(box -> {
            box.isolate(seconds(1.6));
            box.uplink().cut(seconds(1.6));
        });
        runFor(30);
        assertThat(count(Event.WITNESS_WITHDREW) > 0).isEqualTo(sparesOneBox);
        assertThat(count(Event.SEALED_BY_WITNESS) + count(Event.SEALED)).isZero();
    }

    @Test
    void aBoxThatHasStalledStatesALongerLeaseForAWhile() {
        BoxMachine box = openWithAPlainOwner(3);
        var life = lifeOf(box);

        for (double stall : List.of(0.5, 0.5, 0.5, 1.05)) {
            box.pause(seconds(stall));
            runFor(5.07);
        }
        assertThat(life.isSealed()).isFalse();
        assertThat(life.lastBeat().witnesses().leaseMillis()).isGreaterThan(1000);

        runFor(150);
        assertThat(life.lastBeat().witnesses().leaseMillis()).isEqualTo(1000);
    }
}
