package lamplighter.operator.apps;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Beats;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Orders;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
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

    /** Where an app is. */
    record Source(Member owner, Beat beat, Binding binding) {}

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
        return ofSlot(session, app.slot()).thenCompose(this::ifServing);
    }

    /** The same, with what several apps of a slot have in common. */
    CompletableFuture<Void> ifServing(Optional<Source> source) {
        return source.filter(from -> mayServe(from.beat()))
                .map(from -> orders.stateOf(app.id(), from.binding())
                        .thenCompose(state -> of(state.versions().next(), state.versions(), from.owner())))
                .orElseGet(Futures::done);
    }

    /** Empty if no app of that slot can be prepared. */
    static CompletableFuture<Optional<Source>> ofSlot(Session session, int slot) {
        return Placed.read(session, slot).thenCompose(placed -> {
            Member owner = placed.owner();
            return owner == null || placed.roster().format() < Format.V4
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : new Beats(session)
                            .read(owner.box())
                            .thenApply(
                                    stored -> stored.map(found -> new Source(owner, found.beat(), placed.binding())));
        });
    }

    /** Whether the beat lists every app of that slot that is awake, and not that one. */
    static boolean isAsleep(AppRow app, Beat beat) {
        List<AppLoad> listed = beat.load().apps().stream()
                .filter(one -> one.slot() == app.slot())
                .toList();
        return listed.stream().noneMatch(one -> app.id().equals(one.id()))
                && beat.load().usage().slots().stream()
                        .noneMatch(awake ->
                                awake.slot() == app.slot() && awake.cost().apps() > listed.size());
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
