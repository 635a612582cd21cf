package lamplighter.protocol.operator.hosts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.protocol.Context;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.catalog.PageRef;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.OperatorException;
import lamplighter.protocol.operator.Orders;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.Session;
import lamplighter.protocol.operator.Slots;
import lamplighter.protocol.ownership.Binding;

/**
 * Deletes an app: its hostnames, then its state, and only then the mark that guards its name.
 *
 * <p>Until the last step the rows are merely removed, so after an interruption nobody gets the old state without asking
 * for it by name, and the deletion can be repeated.
 */
record AppDeletion(Context context, CatalogWriter writer, String app) {
    /** Completes with the number of hostnames that were taken from the app. */
    CompletableFuture<Integer> run() {
        return run(0);
    }

    private CompletableFuture<Integer> run(int taken) {
        return writer.edit(List.of(app), Progress.NONE, draft -> draft.rowsOfApp(app))
                .thenCompose(all -> {
                    if (all.isEmpty() && taken == 0) {
                        throw new OperatorException(OperatorException.Kind.NOT_FOUND, "there is no app " + app);
                    }
                    List<String> live =
                            all.stream().filter(Row::isLive).map(Row::hostname).toList();
                    if (!live.isEmpty()) {
                        return new Removal(context, writer, live, app, Progress.NONE)
                                .run()
                                .thenCompose(more -> run(taken + more));
                    }
                    List<Row> rows = undeleted(all);
                    return rows.isEmpty()
                            ? completedFuture(taken)
                            : Session.once(context, session -> purge(session, rows))
                                    .thenCompose(_ -> writer.edit(
                                            List.of(app), Progress.NONE, draft -> finish(draft, rows, taken)));
                });
    }

    /**
     * Reads the binding before checking the catalog, and writes on that version. So a deletion that was paused here
     * cannot purge what a later app of the same name has committed.
     */
    private CompletableFuture<Void> purge(Session session, List<Row> rows) {
        int slot = rows.getFirst().slot();
        long version = rows.stream().mapToLong(Row::version).max().orElseThrow();
        var order = new Binding.Order(0, version, new TreeMap<>(Map.of(app, version)));
        var orders = new Orders(session, Progress.NONE);
        return new Slots(session, Progress.NONE)
                .read(slot)
                .thenCompose(stored -> session.catalog(IntStream.of(PageRef.ofName(app)))
                        .thenCompose(catalog -> {
                            if (!Set.copyOf(undeleted(catalog.ofApp(app))).equals(Set.copyOf(rows))) {
                                return Futures.done(); // The last step tells a rival deletion from a new hostname.
                            }
                            return orders.tryPlace(stored, order)
                                    .thenCompose(landed -> landed
                                            ? orders.touch(List.of(slot))
                                                    .thenCompose(
                                                            _ -> orders.awaitOwners(new TreeMap<>(Map.of(slot, order))))
                                            : purge(session, rows));
                        }));
    }

    private int finish(CatalogDraft draft, List<Row> purged, int taken) {
        List<Row> rows = undeleted(draft.rowsOfApp(app));
        if (!rows.isEmpty() && !Set.copyOf(rows).equals(Set.copyOf(purged))) {
            throw new OperatorException(
                    OperatorException.Kind.CONFLICT,
                    "app %s was given a hostname while it was being deleted; see 'lamplighter apps show %s'"
                            .formatted(app, app));
        }
        rows.forEach(row -> draft.mark(row, Row.Status.DELETED));
        return taken;
    }

    private static List<Row> undeleted(List<Row> rows) {
        return rows.stream().filter(row -> row.status() != Row.Status.DELETED).toList();
    }
}
