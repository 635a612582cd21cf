package lamplighter.operator.apps;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Beats;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Orders;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.roster.Member;

/**
 * Has the owner of the slot that an app is to join prepare it, while the app serves where it is (rule 19). Its futures fail if that box
 * cannot, and the app then stays. A whole slot that moves waits for its taker by itself.
 */
final class TakerPreparation {
    /** Longer than a box allows a fetch. Most callers have a shorter limit of their own. */
    static final Duration LIMIT = Duration.ofHours(1);

    private final Session session;
    private final Orders orders;
    private final AppRow app;
    private final int slot;

    TakerPreparation(Session session, Orders orders, AppRow app, int slot) {
        this.session = session;
        this.orders = orders;
        this.app = app;
        this.slot = slot;
    }

    /** For the app's next run. Nothing is gained for one that is asleep or failing, and format 3 has no such order. */
    CompletableFuture<Void> ifServing() {
        return Placed.read(session, app.slot()).thenCompose(placed -> {
            Member owner = placed.owner();
            if (owner == null || placed.roster().format() < Format.V4) {
                return Futures.done();
            }
            return new Beats(session)
                    .read(owner.box())
                    .thenCompose(stored -> stored.map(Beats.Stored::beat)
                                    .filter(this::mayServe)
                                    .isPresent()
                            ? orders.stateOf(app.id(), placed.binding())
                                    .thenCompose(state -> of(state.versions().next(), state.versions(), owner))
                            : Futures.done());
        });
    }

    /** For that version. */
    CompletableFuture<Void> of(Definition definition, Versions versions, Member owner) {
        var order = new Order.Prepare(
                app.ref(), session.context().uniqueId(), owner.asOwner(), definition, versions.volume());
        return orders.give(slot, order, LIMIT)
                .thenCompose(answer -> {
                    answer.whyNotPrepared(order).ifPresent(why -> {
                        throw new OperatorException(
                                OperatorException.Kind.FAILED,
                                "app %s stays on %s, since %s".formatted(app.name(), owner.box(), why));
                    });
                    return session.roster(); // It fails if the caller's time has run out meanwhile.
                })
                .thenAccept(_ -> {});
    }

    /** A beat need not list every app that is awake. */
    private boolean mayServe(Beat beat) {
        Beat.Load load = beat.load();
        return load.readiness() != null
                && load.usage().slots().stream().anyMatch(awake -> awake.slot() == app.slot())
                && load.apps().stream().noneMatch(listed -> app.id().equals(listed.id()) && listed.trouble() != null);
    }
}
