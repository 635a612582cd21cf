package lamplighter.operator.hosts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.ChangedRows;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.catalog.Revision;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.catalog.SlotCounts;
import org.jspecify.annotations.Nullable;

/** Writes a whole catalog afresh, for a fleet that is halted or has not started. */
public final class NewCatalog {
    private NewCatalog() {}

    /**
     * Completes with whether its head landed.
     *
     * @param rows all of that version, with an app's row for each hostname's
     * @param replaces the tag of the head that is there, if any
     */
    public static CompletableFuture<Boolean> write(
            Session session,
            long version,
            List<Row> rows,
            Revision.Totals totals,
            @Nullable ETag replaces,
            StoreTime now,
            Progress progress) {
        Context context = session.context();
        var empty = CatalogHead.empty(
                version - 1, version, totals.slotLimit(), CatalogHead.USUAL_PAGE_SIZE, context.uniqueId());
        var counts = new SlotCounts.Tally(SlotCounts.NONE);
        rows.forEach(row -> counts.replace(null, row));
        // Any name may now be another customer's than when a stalled command was given.
        var revision =
                new Revision(empty, ChangedRows.of(rows), totals, counts.counts(), context.uniqueId(), now, true);
        CompletableFuture<Optional<List<PageRef>>> pages = revision.isDueForCompaction(List.of())
                ? new Compactor(session, new Catalog(empty, new ETag(""), List.of()), progress, _ -> {})
                        .run(revision.changed(), version)
                : completedFuture(Optional.of(List.of()));
        return pages.thenApply(written -> revision.head(written.orElseThrow()))
                .thenCompose(head -> Commit.write(session, replaces, head)
                        .thenCompose(landed ->
                                landed ? session.headCopy().save(head).thenApply(_ -> true) : completedFuture(false)));
    }
}
