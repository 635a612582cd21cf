package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.store.StoredObject;
import org.junit.jupiter.api.Test;

/** With witnesses, a standing heir claims over a copy of the binding that it read long before. */
class BindingCopiesTest extends Incident {
    private final AtomicInteger reads = new AtomicInteger();

    @Test
    void anHeirClaimsWithNoRead() {
        BoxMachine owner = openWithACopy();
        allBut(owner).forEach(this::countReads);

        owner.powerOff();
        runUntilShopLeaves(owner);

        assertThat(reads).hasValue(0);
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aCommitThatIsNewerThanTheCopyIsKept() {
        BoxMachine owner = openWithACopy();
        runUntilItHasBeaten(owner);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        long saved = shopsCount();

        owner.powerOff();
        runUntilShopLeaves(owner);

        assertThat(post()).isInstanceOf(Answer.Served.class);
        assertThat(shopsCount()).isEqualTo(saved + 1);
        assertThat(count(Event.DAMAGE_FOUND)).isZero();
    }

    @Test
    void aBindingThatGoesBackToTheCopyHaltsTheFleet() {
        BoxMachine owner = openWithACopy();
        String key = Binding.key(shop().slot());
        StoredObject copied = fleet.store().table().peek(key);
        runUntilItHasBeaten(owner);
        assertThat(post()).isInstanceOf(Answer.Served.class);

        fleet.store().table().putBack(key, copied);
        owner.powerOff();
        runFor(60);

        assertThat(get()).isNotInstanceOf(Answer.Served.class);
        assertThat(history.roster().halt()).contains("went back");
    }

    @Test
    void aBindingThatKeepsChangingIsNotReadAgainAndAgain() {
        allBut(openWithACopy()).forEach(this::countReads);

        for (int second = 0; second < 60; second++) {
            assertThat(post()).isInstanceOf(Answer.Served.class);
            runFor(1);
        }
        assertThat(reads).hasValue(0);

        runFor(60);
        assertThat(reads)
                .as("once as it settles, and once after the commit with which its app went to sleep")
                .hasValue(2);
    }

    private BoxMachine openWithACopy() {
        open(9, 3, 1, WITNESSED.withWitnessLeaseMillis(1000));
        assertThat(post()).isInstanceOf(Answer.Served.class);
        runFor(40);
        return owner();
    }

    private void countReads(BoxMachine box) {
        box.process().trap(("get " + Binding.key(shop().slot()))::equals, () -> {
            reads.incrementAndGet();
            countReads(box);
        });
    }
}
