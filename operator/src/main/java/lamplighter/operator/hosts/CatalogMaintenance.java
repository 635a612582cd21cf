package lamplighter.operator.hosts;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.catalog.CatalogFollower;
import lamplighter.protocol.state.catalog.Row;

/**
 * An edge's upkeep of the catalog that it follows: it finishes the changes of operators that were interrupted. Like any
 * operator it is safe beside others, so every edge has one.
 */
public final class CatalogMaintenance {
    /** A row that is unsettled at two looks in a row was abandoned. */
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(3);

    /** A large import under a wildcard is slow enough to look abandoned, and too much for an edge's one commit. */
    private static final int ROWS_AT_ONCE = 10_000;

    /** From one attempt's start to the next. One that an outage ends has lasted as long, and is made again at once. */
    private static final Duration BETWEEN_ATTEMPTS = Duration.ofSeconds(8);

    private final Context context;
    private final CatalogFollower catalog;
    private final HostChanges changes;
    private final Set<Row> finishing = new HashSet<>();

    /** @param context the one that {@code changes} runs on */
    public CatalogMaintenance(Context context, CatalogFollower catalog, HostChanges changes) {
        this.context = context;
        this.catalog = catalog;
        this.changes = changes;
    }

    public void start() {
        context.after(BETWEEN_LOOKS, () -> look(Set.of()));
    }

    private void look(Set<Row> before) {
        List<Row> unsettled = catalog.unsettled();
        // Each slot by itself, so that one whose owner does not answer holds up no other.
        unsettled.stream()
                .filter(row -> before.contains(row) && !finishing.contains(row))
                .limit(ROWS_AT_ONCE - finishing.size())
                .collect(Collectors.groupingBy(Row::slot, TreeMap::new, Collectors.toList()))
                .values()
                .forEach(this::finish);
        context.after(BETWEEN_LOOKS, () -> look(new HashSet<>(unsettled)));
    }

    private void finish(List<Row> rows) {
        finishing.addAll(rows);
        LocalTick began = context.now();
        var _ = changes.settle(rows).whenComplete((_, failure) -> {
            if (failure != null) {
                context.report(
                        Event.UPKEEP_FAILED,
                        "could not finish the interrupted change to %s: %s"
                                .formatted(
                                        rows.getFirst().name(),
                                        Futures.cause(failure).getMessage()));
            }
            context.at(failure == null ? began : began.plus(BETWEEN_ATTEMPTS), () -> rows.forEach(finishing::remove));
        });
    }
}
