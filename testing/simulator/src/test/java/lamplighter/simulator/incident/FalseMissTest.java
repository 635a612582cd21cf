package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.store.RequestFault;
import org.junit.jupiter.api.Test;

/** The store answers 404 for objects that it has, as S3 may for some minutes after versioning is turned on. */
class FalseMissTest extends Incident {
    @Test
    void theFleetServesFailsOverAndGrowsWithoutFindingDamage() {
        open(5, 1, 600, Settings.DEFAULT);
        runFor(40); // The roster now rests on a snapshot, and the catalog has pages.
        fleet.store().suffer(RequestFault.FALSE_404, 0.3, FOR_GOOD);

        BoxMachine dead = owner();
        dead.powerOff();
        runUntilShopLeaves(dead);
        for (int round = 0; round < 5; round++) {
            fleet.addBox(dead.pool(), 1);
            edge().kill();
            edge().start();
            complete(fleet.operator().add(List.of(new Assignment("more-" + round + ".example", null)), false));
            runFor(10);
        }

        everythingIsServed();
        assertThat(count(RequestFault.FALSE_404)).isGreaterThan(100);
        assertThat(List.of(Event.DAMAGE_FOUND, Event.SLOT_DAMAGED, Event.BUCKET_UNUSABLE, Event.DIED))
                .allMatch(event -> count(event) == 0);
    }

    @Test
    void aBoxRidesOutASpellOfThemThatEndsJustBeforeItsLease() {
        open(1, 0);
        BoxMachine box = owner();
        for (int spell = 0; spell < 20; spell++) {
            runFor(120);
            runUntilItHasBeaten(box);
            runFor(0.2);
            fleet.store()
                    .suffer(
                            RequestFault.FALSE_404,
                            1,
                            box.agent().apps().servingLeft().minus(seconds(0.8)));
        }
        runFor(30);

        assertThat(count(RequestFault.FALSE_404)).isGreaterThan(100);
        assertThat(count(Event.LAPSED)).isZero();
    }
}
