package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.protocol.Event;
import lamplighter.simulator.fleet.BoxMachine;
import org.junit.jupiter.api.Test;

/** A box's apps take seconds to freeze, so its lease must have room for that. */
class SlowFreezeTest extends Incident {
    @Test
    void theLeaseGrowsWithTheTimeToFreezeAndShrinksWithIt() {
        open(5, 1, 1, lease(4));
        BoxMachine box = owner();

        box.agent().apps().wantToFreeze(seconds(10.75));
        runFor(5);
        assertThat(lifeOf(box).lastBeat().leaseMillis()).isEqualTo(14_000);

        box.agent().apps().wantToFreeze(seconds(0.75));
        runFor(30);
        assertThat(lifeOf(box).lastBeat().leaseMillis()).isEqualTo(4_000);
    }

    @Test
    void theShortLeaseGrowsTooAndIsGivenUpWhenNoneIsLongEnough() {
        open(5, 3, 1, WITNESSED.withWitnessLeaseMillis(1000));
        runFor(25);
        BoxMachine box = owner();
        long lapses = count(Event.LAPSED);

        box.agent().apps().wantToFreeze(seconds(5));
        runFor(5);
        assertThat(lifeOf(box).lastBeat().witnesses().leaseMillis()).isGreaterThan(6_500);

        box.agent().apps().wantToFreeze(seconds(12));
        runFor(10);
        assertThat(lifeOf(box).lastBeat().witnesses()).isNull();
        assertThat(box.agent().box().gate().leaseLeft()).isGreaterThan(seconds(12));

        box.agent().apps().wantToFreeze(seconds(0.75));
        runFor(150);
        assertThat(lifeOf(box).lastBeat().witnesses().leaseMillis()).isLessThan(2_000);
        assertThat(count(Event.LAPSED)).isEqualTo(lapses);
    }
}
