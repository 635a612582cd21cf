package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.store.StoredObject;
import org.junit.jupiter.api.Test;

/** A beat that is deleted or corrupted needs no {@code recover}: the checkers excuse nothing but the time of one watch. */
class LostBeatTest extends Incident {
    @Test
    void aSecondLossIsWaitedOutLikeTheFirst() {
        open(4, 0, 1, Settings.DEFAULT.withRebalance(false));
        loseTheOwnersBeat(seconds(4));
        runFor(27);
        everythingIsServed();

        BoxMachine cutOff = loseTheOwnersBeat(FOR_GOOD);

        assertThat(runUntilShopLeaves(cutOff)).isBetween(20.0, 25.0);
    }

    /** On a store whose {@code If-Match} creates, a key that is missing at every look may have held a beat in between. */
    @Test
    void aKeyThatIsMissingAtEveryLookProvesNoSilence() {
        open(6, 0, 6, Settings.DEFAULT.withRebalance(false));
        BoxMachine box = bystanders().getFirst();
        IncarnationHistory life = lifeOf(box);
        String key = Beat.key(box.name());
        fleet.world().timeline().every(seconds(0.001), () -> {
            StoredObject stored = fleet.store().table().peek(key);
            if (stored != null && Beat.decode(stored.body()).orElseThrow().verdict() == null) {
                fleet.store().table().lose(key);
            }
        });

        runUntil(() -> !isMember(life));

        assertThat(life.agent().isServingAs(life.incarnation())).isFalse();
    }

    @Test
    void aDeadOwnerWithoutABeatIsReplacedByANewBox() {
        open(1, 0, 12, Settings.DEFAULT);
        BoxMachine dead = owner();
        dead.powerOff();
        fleet.store().table().lose(Beat.key(dead.name()));

        fleet.addBox(dead.pool(), 1);

        assertThat(runUntilShopLeaves(dead)).isLessThan(45);
    }

    /** A late delete can do that. While the roster cannot be read, nobody may write in the beat's place. */
    @Test
    void aSealThatIsLostBeforeTheRosterRecordsItIsNotWaitedOutAgain() {
        open(3, 0, 3, Settings.DEFAULT.withRebalance(false));
        BoxMachine dead = wardens().getLast();
        IncarnationHistory life = lifeOf(dead);
        BoxMachine sealer = wardens().getFirst();
        fleet.boxes().forEach(box -> box.uplink().delayRequests("put roster", FOR_GOOD, seconds(14)));
        dead.powerOff();
        runUntil(life::isSealed);
        runFor(3);
        sealer.powerOff();
        fleet.store().table().lose(Beat.key(dead.name()));
        runFor(2);

        Beat stored = Beat.decode(
                        fleet.store().table().peek(Beat.key(dead.name())).body())
                .orElseThrow();
        assertThat(stored.isSealed()).isTrue();
        assertThat(runUntil(() -> !isMember(life))).isLessThan(15);
    }

    private BoxMachine loseTheOwnersBeat(Duration cut) {
        BoxMachine box = owner();
        runUntilItHasBeaten(box);
        box.uplink().cut(cut);
        fleet.store().table().lose(Beat.key(box.name()));
        return box;
    }
}
