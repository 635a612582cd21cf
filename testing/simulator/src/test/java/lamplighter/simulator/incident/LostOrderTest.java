package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppState;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.StoredObject;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store loses an order before the owner has seen it. A later order then raises the same app's fence, which proves nothing of the first. */
class LostOrderTest extends Incident {
    private Order lost;

    @BeforeEach
    void giveTheShopMoreNames() {
        openShared(3, 2, 1);
        complete(fleet.operator()
                .add(List.of(new Assignment("first.example", SHOP), new Assignment("later.example", SHOP)), false));
        await(send(SimulatedFleet.hostname(1), false));
        post();
        runFor(5);
        edge().powerOff(); // Or it would finish the change while the command is paused.
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFenceIsPlacedAgain(boolean withTheBinding) {
        Command removal = loseTheOrderOf(() -> fleet.operator().remove(List.of("first.example")), withTheBinding);

        runUntil(() -> removal.isOver() || shop().holds(lost));

        assertThat(shop().orders()).contains(lost);
        complete(removal);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAppIsStoppedBeforeItsStateIsCopied(boolean withTheBinding) {
        String to = allBut(owner()).getFirst().name();
        Command move = loseTheOrderOf(() -> fleet.operator().moveApp(SHOP, to), withTheBinding);
        assertThat(lost).isInstanceOf(Order.Stop.class);

        runUntil(() -> shopsApp().slot() != 0);

        assertThat(history.binding(0).fences().left()).containsKey(shopsApp().id());
        complete(move);
    }

    /** Here it is the catalog that forgets, and calls for an order again. */
    @Test
    void aMoveThatIsTakenUpAgainKeepsTheCommitsSince() {
        edge().start();
        Command move = fleet.operator().moveApp(SHOP, allBut(owner()).getFirst().name());
        runUntil(() -> shopsApp().isUnsettled());
        AppRow moving = shopsApp();
        runUntil(() -> !shop().orders().isEmpty());
        StoredObject head = fleet.store().table().peek(CatalogHead.KEY);
        StoredObject copy = fleet.store().table().peek(CatalogHead.COPY_KEY);
        complete(move);
        runFor(5);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        int target = shopsApp().slot();
        long confirmed = shopsCount();
        edge().powerOff();

        fleet.store().table().putBack(CatalogHead.KEY, head);
        fleet.store().table().putBack(CatalogHead.COPY_KEY, copy);
        runUntil(fleet.operator().finish(List.of(moving))::isOver);

        assertThat(AppState.countIn(history.binding(target).stateOf(moving.id()).bytes()))
                .isEqualTo(confirmed);
    }

    private Command loseTheOrderOf(Supplier<Command> change, boolean withTheBinding) {
        String key = Binding.key(0);
        Command command = change.get();
        runUntil(() -> shopsApp().isUnsettled()
                || history.catalog().row("first.example") == null
                || history.catalog().row("first.example").isLeaving());
        StoredObject before = fleet.store().table().peek(key);
        owner().uplink().delayRequests("get apps/", seconds(1), seconds(1));
        runUntil(() -> !shop().orders().isEmpty());
        lost = shop().orders().getFirst();
        runFor(0.3);
        command.pause(seconds(20));
        if (withTheBinding) {
            fleet.store().table().lose(key);
            runUntil(() -> count(Event.SLOT_RESTORED) > 0);
        } else {
            fleet.store().table().putBack(key, before);
        }
        fleet.operator().remove(List.of("later.example"));
        return command;
    }
}
