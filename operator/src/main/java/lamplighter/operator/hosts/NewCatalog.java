package lamplighter.operator.hosts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.calls.Futures;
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
            Progress progress) {
        Context context = session.context();
        var empty = CatalogHead.empty(
                version - 1, version, totals.slotLimit(), CatalogHead.USUAL_PAGE_SIZE, context.uniqueId());
        ChangedRows changed = ChangedRows.of(rows);
        String write = context.uniqueId();
        var counts = new SlotCounts.Tally(SlotCounts.NONE);
        rows.forEach(row -> counts.replace(null, row));
        // Any name may now be another customer's than when a stalled command was given.
        Function<StoreTime, Revision> at =
                now -> new Revision(empty, changed, totals, counts.counts(), write, now, true);
        Revision revision = at.apply(new StoreTime(0));
        CompletableFuture<Optional<List<PageRef>>> pages = revision.isDueForCompaction(List.of())
                ? new Compactor(session, new Catalog(empty, new ETag(""), List.of()), progress, _ -> {})
                        .run(revision.changed(), version)
                : completedFuture(Optional.of(List.of()));
        // The time is read last, since a command that is given while the pages are written knows nothing of them
        // either.
        return pages.thenCompose(written -> Futures.list(context, CatalogHead.KEY)
                        .thenApply(listing -> at.apply(listing.now()).head(written.orElseThrow())))
                .thenCompose(head -> Commit.write(session, replaces, head)
                        .thenCompose(landed ->
                                landed ? session.headCopy().save(head).thenApply(_ -> true) : completedFuture(false)));
    }
}
