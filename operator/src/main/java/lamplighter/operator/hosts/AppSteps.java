package lamplighter.operator.hosts;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Orders;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Fences;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;

/** The steps of an app's move or deletion: the orders that its row calls for, and what follows in the catalog once they are done. */
final class AppSteps {
    /** Tells one step from every other. An app's row may be written again during a step, when the app is raised. */
    record Step(AppId app, AppRow.Status status, long version) {
        static Step of(AppRow app) {
            AppRow.Move move = app.move();
            return new Step(app.id(), app.status(), move == null || app.isDeleting() ? app.version() : move.version());
        }
    }

    private final Orders orders;

    AppSteps(Orders orders) {
        this.orders = orders;
    }

    /** Returns how many hostnames it had. */
    static int beginDeletion(CatalogDraft draft, AppRow app) {
        List<HostRow> granted =
                draft.hostsOf(app.name()).stream().filter(HostRow::isGranted).toList();
        granted.forEach(host -> draft.put(host.with(HostRow.Status.LEAVING, draft.version())));
        draft.put(app.with(AppRow.Status.DELETING, draft.version()));
        draft.noteRelease();
        return granted.size();
    }

    static void beginMove(CatalogDraft draft, AppRow app, int to) {
        if (app.isBeingCreated()) {
            throw OperatorException.conflict(AppRegistry.unfinished(app));
        }
        draft.put(inStep(draft, app, app.slot(), app.offset(), AppRow.Status.MOVING, to));
    }

    /** Completes with a binding of the slot that the app has left, or with nothing if somebody else has finished the step. */
    CompletableFuture<Optional<Binding>> take(AppRow app) {
        long version = Step.of(app).version();
        var drop = new Order.Drop(app.id(), version);
        AppRow.Move move = app.move();
        int other = move == null ? app.slot() : move.other();
        return switch (app.status()) {
            case MOVING ->
                give(app, app.slot(), new Order.Stop(app.id(), version, other))
                        .thenCompose(stopped -> stopped.isEmpty()
                                ? completedFuture(stopped)
                                : adopt(app, stopped.get(), other).thenApply(adopted -> adopted.flatMap(_ -> stopped)));
            case MOVED -> give(app, other, drop);
            case DELETING ->
                other == app.slot()
                        ? delete(app, other, drop)
                        : delete(app, other, drop)
                                .thenCombine(delete(app, app.slot(), drop), (there, here) -> there.flatMap(_ -> here));
            case NEW, RESTORING, LIVE, GONE -> throw new IllegalArgumentException("app " + app.name() + " is settled");
        };
    }

    /** @param left what {@link #take} completed with */
    static void taken(CatalogDraft draft, AppRow app, Binding left) {
        long version = draft.version();
        if (app.status() == AppRow.Status.MOVED) {
            draft.put(inStep(draft, app, app.slot(), app.offset(), AppRow.Status.LIVE, app.slot()));
            return;
        }
        long generation = app.generation(left.generation(), left.claims());
        List<HostRow> hosts = draft.hostsOf(app.name());
        draft.liftMark(generation);
        draft.put(app.with(AppRow.Status.GONE, version));
        if (app.isDeleting()) {
            hosts.forEach(host -> Grants.left(draft, host, generation));
            return;
        }
        int to = requireNonNull(app.move()).other();
        draft.put(inStep(draft, app, to, 0, AppRow.Status.MOVED, app.slot()));
        for (HostRow host : hosts) {
            draft.put(host.with(HostRow.Status.GONE, version));
            draft.put(host.in(to, version));
        }
        draft.raise(app.name());
    }

    private static AppRow inStep(
            CatalogDraft draft, AppRow app, int slot, long offset, AppRow.Status status, int other) {
        long began = status == AppRow.Status.MOVING
                ? draft.version()
                : requireNonNull(app.move()).began();
        var move = new AppRow.Move(other, began, draft.version(), draft.now());
        return new AppRow(app.name(), app.id(), slot, offset, status, move, draft.version(), app.defined());
    }

    private CompletableFuture<Optional<Binding>> adopt(AppRow app, Binding stopped, int to) {
        return orders.stateOf(app.id(), stopped)
                .thenCompose(state ->
                        state.awaitsOperator() ? orders.noteLoss(to).thenApply(_ -> state) : completedFuture(state))
                .thenCompose(state -> give(
                        app,
                        to,
                        new Order.Adopt(
                                app.id(),
                                Step.of(app).version(),
                                state.with(state.versions()),
                                stopped.failedStarts().get(app.id()),
                                stopped.suspicion().heldBack().get(app.id()),
                                stopped.fullVolumes().stream()
                                        .filter(full -> full.app().id().equals(app.id()))
                                        .findAny()
                                        .orElse(null))));
    }

    /**
     * A catalog that has gone back calls for an adoption again, which would replace the commits since. A fence that has been folded proves
     * no arrival, but is reason enough to leave out an adoption that brings nothing.
     */
    private static boolean hasArrived(Order.Adopt adopt, Fences fences) {
        boolean bringsNothing = adopt.state().equals(SavedState.DROPPED) && adopt.heldBack() == null;
        return (bringsNothing ? fences.of(adopt.app()) : fences.apps().getOrDefault(adopt.app(), 0L))
                >= adopt.version();
    }

    private CompletableFuture<Optional<Binding>> give(AppRow app, int slot, Order order) {
        return orders.give(
                slot,
                order,
                Order.USUAL_LIMIT,
                binding -> order instanceof Order.Adopt adopt && hasArrived(adopt, binding.fences()),
                () -> isStillDue(app));
    }

    /** The state that it drops is the only record of the app's volume. */
    private CompletableFuture<Optional<Binding>> delete(AppRow app, int slot, Order.Drop drop) {
        return orders.give(
                slot,
                drop,
                Order.USUAL_LIMIT,
                () -> isStillDue(app)
                        .thenCompose(isDue ->
                                isDue ? orders.noteVolumes(app, slot).thenApply(_ -> true) : completedFuture(isDue)));
    }

    private CompletableFuture<Boolean> isStillDue(AppRow app) {
        return orders.rowOf(app.ref()).thenApply(now -> now.map(Step::of).equals(Optional.of(Step.of(app))));
    }
}
