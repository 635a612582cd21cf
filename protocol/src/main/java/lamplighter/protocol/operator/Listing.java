package lamplighter.protocol.operator;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.Context;
import lamplighter.protocol.catalog.PageRef;
import lamplighter.protocol.catalog.Row;

/** Every live hostname with how it stands, in alphabetical order, and every box. */
public record Listing(List<Entry> hostnames, List<BoxReport> boxes) {
    public record Entry(Row row, Standing standing) {}

    public static CompletableFuture<Listing> read(Context context, Progress progress) {
        return Session.once(
                context,
                session -> liveRows(session)
                        .thenCompose(rows -> session.rosterEvenIfHalted()
                                .thenCompose(_ -> Survey.begin(session, progress))
                                .thenCompose(survey -> survey.resolve(Integer.MAX_VALUE)
                                        .thenApply(_ -> new Listing(
                                                rows.stream()
                                                        .map(row -> new Entry(
                                                                row, requireNonNull(survey.standing(row.slot()))))
                                                        .toList(),
                                                survey.boxes())))));
    }

    /** The live rows alone, in alphabetical order, all from one version of the catalog. */
    public static CompletableFuture<List<Row>> rows(Context context) {
        return Session.once(context, Listing::liveRows);
    }

    private static CompletableFuture<List<Row>> liveRows(Session session) {
        var catalog = session.catalogs().read(PageRef.namePages());
        return session.rosterEvenIfHalted()
                .thenCompose(_ -> catalog)
                .thenApply(read ->
                        read.rows().filter(Row::isLive).sorted(Row.BY_KEY).toList());
    }
}
