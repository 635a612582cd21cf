package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.app.Route;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.store.RequestFault;
import org.junit.jupiter.api.Test;

/** A balancer in front of the store repeats requests, so a write that was sent once and refused may have landed. */
class RepeatedPutTest extends Incident {
    @Test
    void aReleaseThatIsClaimedBeforeItIsReadBackHaltsNobody() {
        open(3, 1);
        BoxMachine first = owner();
        fleet.store().suffer(RequestFault.REPEATED, 1, FOR_GOOD);
        first.uplink().delayRequests("get apps/", seconds(3), FOR_GOOD);

        complete(fleet.operator().drain(first.name()));
        runFor(15);

        assertThat(count(Event.DAMAGE_FOUND)).isZero();
        everythingIsServed();
    }

    @Test
    void aCommitThatTheHeirHasIsNotCalledFenced() {
        open(3, 1);
        BoxMachine first = owner();
        Answer served = post();
        var outcome = new CompletableFuture<AppTenure.Commit>();
        runUntilItHasBeaten(first);
        fleet.store().suffer(RequestFault.REPEATED, 1, FOR_GOOD);
        first.uplink().delayRequests("get apps/", LOST, seconds(12));
        first.uplink().delayRequests("get roster", FOR_GOOD, FOR_GOOD);
        first.uplink().delayRequests("put beats/", FOR_GOOD, FOR_GOOD);
        first.isolate(FOR_GOOD);
        long sequence = shop().sequence();

        Route route = ((Answer.Served) served).route().route();
        AppTenure app = ((Gate.Admitted) first.agent().box().gate().admit(route)).app();
        first.agent().apps().commit(new RunTenure(app, new AppTenure.State.Known(null)), outcome::complete);
        runUntil(outcome::isDone);

        assertThat(shop().sequence()).isGreaterThan(sequence + 1);
        assertThat(outcome).isCompletedWithValue(AppTenure.Commit.UNKNOWN);
    }
}
