package lamplighter.operator.apps;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.roster.SlotClass;

/**
 * Takes an app and its deploy to a box on which the new version may run. The app's owner does this, so it outlives the command.
 *
 * <p>The deploy is stored first, and other changes wait for it. The old version serves until the new box has prepared the new one. The
 * move then takes the order out and leaves the deploy stored, and the order is given again in the new slot. It cannot come with the app's
 * state, since it needs the offset that the app gets once it has arrived (rule 10).
 */
final class DeployMove {
    private final Session session;
    private final HostChanges changes;
    private final Order.Deploy order;
    private final Definition version;
    private final SlotClass wanted;

    private DeployMove(Session session, HostChanges changes, Order.Deploy order, Definition version) {
        this.session = session;
        this.changes = changes;
        this.order = order;
        this.version = version;
        wanted = new SlotClass(version.constraint(), false);
    }

    /** Completes once the deploy has ended there, or has ended here without this. */
    static CompletableFuture<Void> run(Context context, HostChanges changes, Order.Deploy order, Definition version) {
        return Session.once(
                context,
                session -> session.within(
                        TakerPreparation.LIMIT,
                        "no box that it may use has fetched its image in time",
                        () -> new DeployMove(session, changes, order, version).move()));
    }

    private CompletableFuture<Void> move() {
        return Placed.app(session, changes, order.app().name())
                .thenCompose(app -> changes.anySlot(wanted).thenCompose(slot -> {
                    if (slot == app.slot()) {
                        throw OperatorException.conflict("another command is moving it; try again");
                    }
                    return moveTo(app, slot);
                }));
    }

    private CompletableFuture<Void> moveTo(AppRow app, int slot) {
        return ClassMove.awaitBox(session, slot)
                .thenCompose(_ -> ifOrdered(
                        app,
                        placed -> changes.orders()
                                .stateOf(app.id(), placed.binding())
                                .thenCompose(state -> new TakerPreparation(session, changes.orders(), app, slot)
                                        .of(version, state.versions(), requireNonNull(placed.owner())))
                                .thenCompose(_ -> changes.orders().awaitLull(app, true))
                                .thenCompose(_ -> ifOrdered(
                                        app,
                                        _ -> changes.moveApp(app, slot, wanted)
                                                .thenCompose(moved -> moved ? orderAgain() : move())))));
    }

    /** A handover, a death or a deletion may have ended the deploy. */
    private CompletableFuture<Void> ifOrdered(AppRow app, Function<Placed, CompletableFuture<Void>> step) {
        return Placed.read(session, app.slot())
                .thenCompose(placed ->
                        placed.binding().holds(order) && placed.owner() != null ? step.apply(placed) : Futures.done());
    }

    private CompletableFuture<Void> orderAgain() {
        return session.catalog(List.of(Range.ofName(order.app().name()))).thenCompose(read -> {
            AppRow app = read.app(order.app().name());
            if (app == null || !app.id().equals(order.app().id()) || app.isUnsettled()) {
                return Futures.done();
            }
            return changes.orders()
                    .giveWith(
                            app,
                            read.head().version(),
                            new Order.Deploy(order.app(), app.offset(), order.request(), false),
                            TakerPreparation.LIMIT,
                            (binding, state, catalog) -> {
                                Versions.Attempt stored = state.versions().deploying();
                                boolean awaitsOrder = stored != null
                                        && stored.definition().version() == version.version()
                                        && !binding.ordersDeployOf(app.id())
                                        && !DefinitionChange.mayHaveMoved(order.app(), catalog, binding);
                                return awaitsOrder ? Optional.of(List.of()) : Optional.empty();
                            })
                    .thenAccept(_ -> {});
        });
    }
}
