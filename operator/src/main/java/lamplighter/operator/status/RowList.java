package lamplighter.operator.status;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.Row;
import org.jspecify.annotations.Nullable;

/**
 * Some of the fleet's apps or hostnames. Pages follow the catalog's own order, so that one costs a few reads with any number of
 * rows. A name that exists throughout is in exactly one of them.
 *
 * @param rows in order of name
 * @param next where the next page begins, or null after the last
 */
public record RowList<T extends Row>(List<T> rows, @Nullable String next) {

    private static final Comparator<String> CATALOGS_ORDER =
            Comparator.comparingLong(Range::positionOf).thenComparing(Comparator.naturalOrder());

    /** @param from null for the first page */
    public static CompletableFuture<RowList<AppRow>> apps(Context context, @Nullable String from, int most) {
        return new Reader<>(AppRow.class, app -> !app.isGone() && !app.isDeleting(), from, most).read(context);
    }

    public static CompletableFuture<RowList<HostRow>> hostnames(Context context, @Nullable String from, int most) {
        return new Reader<>(HostRow.class, HostRow::isGranted, from, most).read(context);
    }

    private record Reader<T extends Row>(
            Class<T> kind, Predicate<T> listed, @Nullable String from, int most) {
        CompletableFuture<RowList<T>> read(Context context) {
            var found = new ArrayList<T>();
            return Session.once(
                            context,
                            session -> session.rosterEvenIfHalted()
                                    .thenCompose(
                                            _ -> collect(session, from == null ? 0 : Range.positionOf(from), found)))
                    .thenApply(_ -> new RowList<>(
                            found.stream()
                                    .limit(most)
                                    .sorted(Comparator.comparing(Row::name))
                                    .toList(),
                            found.size() > most ? found.get(most).name() : null));
        }

        private CompletableFuture<?> collect(Session session, long position, List<T> found) {
            if (!Range.NAMES.contains(position) || found.size() > most) {
                return completedFuture(null);
            }
            return session.catalogs()
                    .read(List.of(new Range(position, position)))
                    .thenCompose(catalog -> {
                        Range range = catalog.head().restOfPage(position);
                        catalog.rowsIn(range)
                                .filter(kind::isInstance)
                                .map(kind::cast)
                                .filter(row -> listed.test(row)
                                        && (from == null || CATALOGS_ORDER.compare(row.name(), from) >= 0))
                                .sorted(Comparator.comparing(Row::name, CATALOGS_ORDER))
                                .forEach(found::add);
                        return collect(session, range.to() + 1, found);
                    });
        }
    }
}
