package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import lamplighter.protocol.Event;
import lamplighter.protocol.cluster.Settings;
import lamplighter.protocol.link.Refusal;
import lamplighter.protocol.operator.Assignment;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import org.junit.jupiter.api.Test;

/** A store that has lost data stops the serving that depends on it, until {@code recover}. */
class DamageTest extends Incident {
    @Test
    void anOldDiskStopsTheFleetAndRecoveryStartsAboveEveryGenerationIssued() {
        open(5, 1);
        var backup = yard.store().shelf().backup();
        BoxMachine first = owner();
        first.kill();
        runUntilShopLeaves(first);

        yard.store().shelf().restore(backup);
        runFor(30);
        assertThat(yard.boxes()).noneMatch(this::serves);
        assertThat(get()).isEqualTo(new Answer.Refused(Refusal.DAMAGED));

        yard.operator().recover(_ -> {});
        everythingIsServed();
        assertThat(shop().generation()).isGreaterThan(2);
    }

    @Test
    void anEmptyDiskIsNotQuietlyFilledAgain() {
        open(5, 1);

        yard.store().shelf().restore(Map.of());
        runFor(30);
        assertThat(get()).isEqualTo(new Answer.Refused(Refusal.DAMAGED));

        yard.operator().recover(_ -> {});
        runUntil(() -> !yard.operator().isRecovering());
        complete(yard.operator().add(List.of(new Assignment(SHOP, null)), false));
        everythingIsServed();
        assertThat(shop().generation()).isGreaterThan(1);
    }

    @Test
    void aLostBindingDarkensItsSlotAlone() {
        open(4, 1, 8, Settings.DEFAULT);
        BoxMachine dead = owner();

        yard.store().shelf().lose("apps/" + shop().slot());
        dead.kill();
        runFor(20);

        assertThat(count(Event.SLOT_DAMAGED)).isPositive();
        assertThat(get()).isInstanceOf(Answer.Refused.class);
        assertThat(allBut(dead).stream()
                        .mapToInt(box -> box.agent().wouldServe().size())
                        .sum())
                .isEqualTo(7);
    }
}
