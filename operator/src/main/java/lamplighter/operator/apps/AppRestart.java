package lamplighter.operator.apps;

import com.google.common.base.Strings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Context;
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
        return AppConditions.once(
                        context,
                        List.of(name),
                        () -> restart(context, name, limit).thenApply(box -> box.orElse("")),
                        "apps restart",
                        name)
                .thenApply(box -> Optional.ofNullable(Strings.emptyToNull(box)));
    }

    private static CompletableFuture<Optional<String>> restart(Context context, String name, Duration limit) {
        var changes = new HostChanges(context);
        return Session.once(
                context,
                session -> Placed.app(session, changes, name)
                        .thenApply(app -> AppConditions.checkId(context, app))
                        .whenComplete((_, _) -> Meanwhile.checkAwaited(context.sender()))
                        .thenCompose(app -> Placed.read(session, app.slot())
                                .thenCompose(placed -> session.within(
                                                limit,
                                                "%s has not been restarted within %s, but still will be; see 'lamplighter apps show %s'"
                                                        .formatted(name, Spans.text(limit), name),
                                                () -> restart(session.context(), changes, app.ref(), limit))
                                        .thenApply(_ -> Optional.ofNullable(placed.box())))));
    }

    private static CompletableFuture<Void> restart(Context context, HostChanges changes, AppRef app, Duration limit) {
        return changes.registryOf(app.name())
                .read()
                .thenCompose(read -> {
                    AppRow row = read.app();
                    if (row == null || !row.id().equals(app.id())) {
                        throw OperatorException.notFound("app %s was deleted while this ran".formatted(app));
                    }
                    var order = new Order.Restart(app.id(), context.uniqueId());
                    return changes.orders()
                            .give(
                                    row.slot(),
                                    order,
                                    limit,
                                    () -> changes.orders().isIn(app, row.slot()));
                })
                .thenCompose(answered -> answered.isPresent() ? Futures.done() : restart(context, changes, app, limit));
    }
}
