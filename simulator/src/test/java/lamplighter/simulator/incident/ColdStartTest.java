package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import lamplighter.protocol.Event;
import lamplighter.protocol.cluster.Settings;
import lamplighter.protocol.ownership.Binding;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.store.Oddity;
import org.junit.jupiter.api.Test;

/** Hostnames are imported into a fleet that is already up. */
class ColdStartTest extends Incident {
    private static final int HOSTNAMES = 60;

    @Test
    void firstHeirsClaimWithoutReading() {
        startBoxes(EnumSet.of(Oddity.IF_MATCH_CREATES));
        yard.boxes().forEach(box -> box.uplink().delayRequests("get " + Binding.PREFIX, LOST, FOR_GOOD));

        yard.importHostnames();

        runUntil(() -> count(Event.CLAIMED) == HOSTNAMES);
    }

    @Test
    void whereTagsCannotBeForeseenNoClaimIsWastedOnAGuess() {
        startBoxes(EnumSet.of(Oddity.OPAQUE_TAGS));

        yard.importHostnames();

        runUntil(() -> count(Event.CLAIMED) == HOSTNAMES);
        assertThat(count(Event.CLAIM_LOST)).isZero();
    }

    @Test
    void aSecondHeirReadsAndSoFindsThatTheBindingIsGone() {
        startBoxes(EnumSet.of(Oddity.IF_MATCH_CREATES));
        BoxMachine first = wardens().getLast();
        // The bystanders miss the epoch that names the first heirs.
        bystanders().forEach(box -> box.uplink().delayRequests("get roster", LOST, seconds(12)));
        yard.importHostnames();
        runUntil(() ->
                first.agent().wouldServe().size() == HOSTNAMES / yard.boxes().size());
        List<String> keys = first.agent().wouldServe().stream()
                .map(tenure -> Binding.key(tenure.slot()))
                .toList();

        first.kill();
        keys.forEach(yard.store().shelf()::lose);
        runFor(30);

        assertThat(yard.store().shelf().keysUnder(Binding.PREFIX)).doesNotContainAnyElementsOf(keys);
        assertThat(count(Event.SLOT_DAMAGED)).isEqualTo(keys.size());
    }

    @Test
    void aBoxWhoseBeatIsLateGetsItsShareAndNothingMovesAfterwards() {
        startBoxes(Set.of());
        BoxMachine late = bystanders().getFirst();
        runUntilItHasBeaten(late);
        late.uplink().cut(seconds(6));
        runFor(3.5);

        yard.importHostnames();
        runFor(60);

        assertThat(late.agent().wouldServe()).hasSize(HOSTNAMES / yard.boxes().size());
        assertThat(count(Event.CLAIMED)).isEqualTo(HOSTNAMES);
    }

    private void startBoxes(Set<Oddity> oddities) {
        build(6, 0, HOSTNAMES, Settings.DEFAULT, oddities);
        yard.makeCluster();
        yard.startBoxes();
        runFor(20);
    }
}
