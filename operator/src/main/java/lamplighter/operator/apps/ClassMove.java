package lamplighter.operator.apps;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.roster.SlotClass;

/**
 * Brings an app into a slot of the class that it needs. It keeps its slot only if it is alone there, and that can move no other. Otherwise it is
 * transferred, once a box has claimed the slot that it goes to. The wardens choose that box.
 *
 * <p>Each step follows from what is stored, so it may be interrupted and repeated.
 */
public final class ClassMove {
    private final Session session;
    private final HostChanges changes;
    private final AppRef app;

    private ClassMove(Session session, HostChanges changes, AppRef app) {
        this.session = session;
        this.changes = changes;
        this.app = app;
    }

    /** Completes with the app's slot, once that has the constraint. The slot may still be on its way: see {@link #awaitBox}. */
    public static CompletableFuture<Integer> steer(
            Context context, HostChanges changes, AppRef app, Constraint constraint) {
        return run(context, changes, app, now -> new SlotClass(constraint, now.apart()));
    }

    /** Completes with the app's slot, once that is kept for it alone. */
    public static CompletableFuture<Integer> setApart(Context context, HostChanges changes, AppRef app) {
        return run(context, changes, app, now -> SlotClass.apart(now.constraint()));
    }

    /** Completes once a box that the slot's class allows owns it, or there is no such box. */
    public static CompletableFuture<Void> awaitBox(Context context, int slot) {
        return Session.once(context, session -> awaitBox(session, slot));
    }

    private static CompletableFuture<Integer> run(
            Context context, HostChanges changes, AppRef app, UnaryOperator<SlotClass> wanted) {
        return Session.once(
                context,
                session -> session.within(
                        Order.USUAL_LIMIT,
                        "app %s has not reached a slot of its own kind in time; try again".formatted(app.name()),
                        () -> new ClassMove(session, changes, app).step(wanted)));
    }

    private CompletableFuture<Integer> step(UnaryOperator<SlotClass> wanted) {
        return Placed.app(session, changes, app.name()).thenCompose(row -> {
            if (!row.id().equals(app.id())) {
                throw OperatorException.notFound("app %s was deleted while this ran".formatted(app.name()));
            }
            SlotClass next = wanted.apply(session.rosters().roster().classOf(row.slot()));
            return changes.slotFor(row, next)
                    .thenCompose(slot -> slot == row.slot()
                            ? completedFuture(slot)
                            : transfer(row, slot, next)
                                    .thenCompose(moved -> moved ? completedFuture(slot) : step(wanted)));
        });
    }

    private CompletableFuture<Boolean> transfer(AppRow row, int slot, SlotClass next) {
        return awaitBox(session, slot)
                .thenCompose(_ -> new TakerPreparation(session, changes.orders(), row, slot).ifServing())
                .thenCompose(_ -> changes.orders().awaitLull(row, true))
                .thenCompose(_ -> changes.moveApp(row, slot, next));
    }

    static CompletableFuture<Void> awaitBox(Session session, int slot) {
        return session.await(
                Order.USUAL_LIMIT,
                () -> "slot %d has not reached a box that its apps may use, but is on its way; see 'lamplighter status'"
                        .formatted(slot),
                () -> Placed.read(session, slot).thenApply(Placed::suitsItsClass));
    }
}
