package lamplighter.operator.apps;

import com.google.common.base.Strings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.LossWatch;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;

/**
 * Ends one app's run, so that its next request starts its current code. The app keeps its box and its generation, and
 * the other apps of its slot keep running.
 */
public final class AppRestart {

    private AppRestart() {}

    /** Completes once no run from before this call can serve, with the box that ran it, if the app had an owner. */
    public static CompletableFuture<Optional<String>> run(Context context, String name, Duration limit) {
        Object[] command = {"apps restart", name};
        return AppConditions.once(context, List.of(name), () -> restart(context, name, limit, command), command)
                .thenApply(box -> Optional.ofNullable(Strings.emptyToNull(box)));
    }

    private static CompletableFuture<String> restart(Context context, String name, Duration limit, Object[] command) {
        var changes = new HostChanges(context);
        String late = "%s has not been restarted within %s, but still will be; see 'lamplighter apps show %s'"
                .formatted(name, Spans.text(limit), name);
        return Session.once(
                context,
                session -> Placed.app(session, changes, name)
                        .thenApply(app -> AppConditions.checkId(context, app))
                        .whenComplete((_, _) -> Meanwhile.checkAwaited(context.sender()))
                        .thenCompose(app -> AppConditions.fix(context, app, stayOf(app), command)
                                .thenCompose(stay -> Placed.read(session, app.slot())
                                        .thenCompose(placed -> session.within(
                                                        limit,
                                                        late,
                                                        () -> LossWatch.over(
                                                                session,
                                                                placed.box(),
                                                                name,
                                                                () -> restart(
                                                                        session.context(),
                                                                        changes,
                                                                        orderFor(context, app, placed, command),
                                                                        app.ref(),
                                                                        stay,
                                                                        limit)))
                                                .thenApply(_ -> Strings.nullToEmpty(placed.box()))))));
    }

    /** A repeat gives the very same order, which the binding knows while it waits, and from format 5 on also afterwards. */
    private static Order.Restart orderFor(Context context, AppRow app, Placed placed, Object[] command) {
        return context.sender()
                .conditions()
                .request(command)
                .map(request -> new Order.Restart(
                        app.id(),
                        request.id().substring(0, 12),
                        null,
                        placed.roster().format() >= Format.V5))
                .orElseGet(() -> new Order.Restart(app.id(), context.uniqueId()));
    }

    /** It changes when the app has moved to another slot, which has ended its run too. */
    private static String stayOf(AppRow app) {
        AppRow.Move move = app.move();
        return Long.toString(move == null ? 0 : move.began());
    }

    private static CompletableFuture<Void> restart(
            Context context, HostChanges changes, Order.Restart order, AppRef app, String stay, Duration limit) {
        return changes.registryOf(app.name()).read().thenCompose(read -> {
            AppRow row = read.app();
            if (row == null || !row.id().equals(app.id())) {
                throw OperatorException.notFound("app %s was deleted while this ran".formatted(app));
            } else if (order.isRemembered() && !stayOf(row).equals(stay)) {
                return Futures.done();
            }
            return changes.orders()
                    .give(
                            row.slot(),
                            order,
                            limit,
                            binding -> binding.restarted().contains(order.request()),
                            () -> changes.orders().isIn(app, row.slot()))
                    .thenCompose(answered ->
                            answered.isPresent() ? Futures.done() : restart(context, changes, order, app, stay, limit));
        });
    }
}
