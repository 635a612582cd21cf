package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.operator.status.BoxReport;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.BucketHealth.Access;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store's {@code Date} comes from a balancer, whose clock has drifted from that of the stamps. */
class BalancersClockTest extends Incident {
    @ParameterizedTest
    @ValueSource(ints = {-60, 10, 60, 120})
    void boxesAreDrainedTheDeadAreReplacedAndNewcomersJoin(int secondsAhead) {
        open(6, 1);
        fleet.store().table().setDateAhead(seconds(secondsAhead));
        runFor(30);

        BoxMachine drained = owner();
        fleet.operator().drain(drained.name());
        assertThat(runUntilShopLeaves(drained)).isLessThan(10);
        assertThat(count(Event.SEALED)).isZero();

        BoxMachine dead = owner();
        dead.powerOff();
        assertThat(runUntilShopLeaves(dead)).isLessThan(25);

        fleet.store().refuse(Access.WRITE, Failure.Kind.UNAVAILABLE, 0.9, seconds(30));
        runFor(60);
        assertThat(count(Event.SEALED))
                .as("an outage of writes seals no live box")
                .isOne();

        dead.start();
        assertThat(runUntil(() -> history.roster().named(dead.name()) != null)).isLessThan(15);
    }

    /** Most of its boxes read the roster seldom, and so date their beats early. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void statusCallsOnlyTheDeadLapsedInALargeFleet(int lease) {
        settle(600, 0, 600, lease(lease));
        fleet.store().table().setDateAhead(seconds(30));
        runFor(10);

        for (int look = 0; look < 10; look++) {
            assertThat(status().boxes()).extracting(BoxReport::state).containsOnly("serving");
        }

        fleet.boxes().forEach(Machine::powerOff);
        runFor(Spans.seconds(history.roster().timings().lease()) + 2);
        assertThat(status().boxes()).extracting(BoxReport::state).containsOnly("lapsed");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 12, 30, 120})
    void aRidingBoxIsReplacedOnItsWitnessesWord(int secondsAhead) {
        open(6, 3, 1, WITNESSED.withRideOut(true));
        fleet.store().table().setDateAhead(seconds(secondsAhead));
        runFor(30);
        BoxMachine dead = owner();
        dead.powerOff();
        runFor(60);

        assertThat(owner()).isNotEqualTo(dead);
        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void ridingWardensAreReplacedBehindABalancerWhoseClockIsFast() {
        open(6, 3, 1, WITNESSED.withRideOut(true));
        fleet.store().table().setDateAhead(seconds(30));
        runFor(30);
        List<BoxMachine> dead = wardens();
        dead.forEach(Machine::powerOff);
        runFor(60);

        assertThat(history.roster().members()).hasSize(6 - dead.size());
        assertThat(history.roster().unconfirmed()).isEmpty();
    }
}
