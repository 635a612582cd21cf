package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.junit.jupiter.api.Test;

/** An edge's memory has a wrong bit in an app's slot. */
class WrongRouteTest extends Incident {
    /** The wrong route keeps its proof. */
    private Route sound;

    @Test
    void aBoxDoesNotStartAnAppThatIsInAnotherSlot() {
        open(2, 1, 12, Settings.DEFAULT);
        postAndKeepTheProof();

        assertThat(startOn(allBut(owner()).getFirst())).isInstanceOf(AppTenure.State.HeldBack.class);
    }

    @Test
    void norIfOnlyTheSlotIsWrong() {
        open(2, 1, 12, Settings.DEFAULT);
        postAndKeepTheProof();
        BoxMachine other = allBut(owner()).getFirst();

        AppTenure app = admit(other, firstSlotOf(other), sound.catalog());

        assertThat(start(other, app)).isInstanceOf(AppTenure.State.HeldBack.class);
    }

    @Test
    void norByATrueProofThatWasAdmittedBeforeTheAppLeft() {
        openShared(2, 2, 1);
        keepTheProof();
        BoxMachine from = owner();
        AppTenure app = admit(from, sound.slot(), sound.catalog());

        complete(fleet.operator().moveApp(SHOP, allBut(from).getFirst().name()));
        runFor(5);

        assertThat(start(from, app)).isInstanceOf(AppTenure.State.HeldBack.class);
    }

    @Test
    void norWhileItCannotReadTheCatalog() {
        open(2, 1, 12, Settings.DEFAULT);
        postAndKeepTheProof();
        BoxMachine other = allBut(owner()).getFirst();
        other.uplink().delayRequests("get catalog/", seconds(3), FOR_GOOD);

        assertThat(startOn(other)).isNotInstanceOf(AppTenure.State.Known.class);
    }

    @Test
    void norOneThatHasLeftTheSlotSinceItRanThere() {
        BoxMachine from = runTheShopBesideANeighbour();
        complete(fleet.operator().moveApp(SHOP, allBut(from).getFirst().name()));

        assertThat(startOn(from)).isInstanceOf(AppTenure.State.HeldBack.class);
    }

    @Test
    void norAtTheHeirOfTheSlotThatTheAppHasLeft() {
        openShared(3, 6, 3);
        everythingIsServed();
        postAndKeepTheProof();
        int slot = shopsApp().slot();
        BoxMachine from = owner();
        complete(fleet.operator().moveApp(SHOP, allBut(from).getFirst().name()));
        from.powerOff();
        runFor(20);

        assertThat(shopsApp().slot()).isNotEqualTo(slot);
        assertThat(startOn(history.owner(slot).agent().machine(), slot)).isInstanceOf(AppTenure.State.HeldBack.class);
    }

    @Test
    void norOneWhoseOldStateHasYetToBeDropped() {
        BoxMachine from = runTheShopBesideANeighbour();
        edge().powerOff(); // Or it would finish the move.
        var move = fleet.operator().moveApp(SHOP, allBut(from).getFirst().name());
        runUntil(() -> shopsApp().slot() != 0);
        move.kill();

        assertThat(startOn(from)).isInstanceOf(AppTenure.State.HeldBack.class);
    }

    @Test
    void appsThatHaveNeverRunStillWakeInARide() {
        open(6, 3, 12, WITNESSED.withRideOut(true));
        complete(fleet.operator().add(List.of(new Assignment("new.example", null)), false));
        runFor(10);
        fleet.store().goAway(FOR_GOOD, true);
        runFor(40);

        assertThat(await(send("new.example", false))).isInstanceOf(Answer.Served.class);
    }

    @Test
    void anAppThatIsAddedAsAnOutageBeginsWakesInTheRide() {
        build(FleetSpec.of(6, 3, 1, 1, WITNESSED.withRideOut(true), Set.of()));
        fleet.open();
        runFor(30);
        fleet.boxes().forEach(box -> box.uplink().delayRequests("get catalog/", seconds(5), FOR_GOOD));
        complete(fleet.operator().add(List.of(new Assignment("new.example", null)), false));
        runFor(2);
        fleet.store().goAway(FOR_GOOD, true);
        runFor(40);

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(await(send("new.example", false))).isInstanceOf(Answer.Served.class);
    }

    private BoxMachine runTheShopBesideANeighbour() {
        openShared(2, 2, 1);
        await(send(SimulatedFleet.hostname(1), false));
        postAndKeepTheProof();
        return owner();
    }

    private void postAndKeepTheProof() {
        post();
        keepTheProof();
    }

    private void keepTheProof() {
        sound = ((Decision.Forward) edge().lookUp(SHOP)).route();
        assertThat(sound.proof()).isNotEqualTo(Route.NO_PROOF);
    }

    private AppTenure.State startOn(BoxMachine other) {
        return startOn(other, firstSlotOf(other));
    }

    /** By a version that passes every fence. */
    private AppTenure.State startOn(BoxMachine other, int slot) {
        return start(other, admit(other, slot, Long.MAX_VALUE));
    }

    private static int firstSlotOf(BoxMachine box) {
        return box.agent().box().gate().tenures().getFirst().slot();
    }

    private AppTenure admit(BoxMachine box, int slot, long catalog) {
        Gate gate = box.agent().box().gate();
        long generation = gate.tenures().stream()
                .filter(held -> held.slot() == slot)
                .findFirst()
                .orElseThrow()
                .generation();
        var route = new Route(SHOP, shopsApp().ref(), slot, generation, generation, catalog, sound.proof());
        var app = new CompletableFuture<AppTenure>();
        box.process().execute(() -> app.complete(((Gate.Admitted) gate.admit(route)).app()));
        runUntil(app::isDone);
        return app.join();
    }

    private AppTenure.State start(BoxMachine box, AppTenure app) {
        var state = new CompletableFuture<AppTenure.State>();
        box.process().execute(() -> app.readToStart(() -> false, state::complete));
        runUntil(state::isDone);
        return state.join();
    }
}
