package lamplighter.operator.hosts;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.PageRef;

/**
 * Deletes the pages that were replaced, or that a lost or interrupted commit left behind.
 *
 * <p>A page can enter the catalog only as one of its newest. So one that is older than the newest, and is not
 * named, will never be named again. The head's spare copy may still name it, and is brought up to date first. A sweep that fails
 * leaves its work to the next.
 */
public final class PageSweeper {
    private static final Duration GAP = Duration.ofSeconds(10);

    private final Context context;
    private LocalTick sweptAt = LocalTick.LONG_AGO;
    private CompletableFuture<Void> sweep = Futures.done();

    public PageSweeper(Context context) {
        this.context = context;
    }

    /** Sweeps now, unless it has just done so. It has a session of its own, so that a failure cannot end the writer's. */
    public CompletableFuture<Void> sweepSoon() {
        if (sweep.isDone() && context.elapsed(sweptAt, GAP)) {
            sweptAt = context.now();
            sweep = Session.once(context, PageSweeper::sweep).exceptionally(_ -> null);
        }
        return sweep;
    }

    public CompletableFuture<Void> idle() {
        return sweep;
    }

    private static CompletableFuture<Void> sweep(Session session) {
        var listed = Futures.list(session.context(), PageRef.PREFIX);
        return session.catalogs()
                .head()
                .thenCompose(catalog -> listed.thenCompose(listing -> {
                    CatalogHead head = catalog.head();
                    Set<String> named = head.pages().stream().map(PageRef::key).collect(Collectors.toSet());
                    long newest = CatalogHead.versionOf(head.pages());
                    List<String> unused = listing.entries().stream()
                            .map(ListResult.Entry::key)
                            .filter(key -> !named.contains(key)
                                    && PageRef.versionOf(key)
                                            .filter(version -> version < Math.max(newest, head.recovered()))
                                            .isPresent())
                            .toList();
                    return unused.isEmpty() ? Futures.done() : delete(session, unused, head);
                }));
    }

    private static CompletableFuture<Void> delete(Session session, List<String> pages, CatalogHead without) {
        var _ = session.headCopy().read();
        return session.headCopy()
                .save(without)
                .thenCompose(_ ->
                        Fanout.each(pages, CatalogReader.PAGES_AT_ONCE, key -> Futures.delete(session.context(), key)));
    }
}
