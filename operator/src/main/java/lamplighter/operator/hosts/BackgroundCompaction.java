package lamplighter.operator.hosts;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.ChangedRows;
import lamplighter.protocol.state.catalog.Page;
import lamplighter.protocol.state.catalog.PageRef;
import org.jspecify.annotations.Nullable;

/**
 * Compacts the log beside a stream of commits, so that none of them waits for a page. The next commit then names the new pages.
 * They hold only rows that were committed, and the log keeps every later one.
 */
final class BackgroundCompaction {
    /** Nothing would show that the bucket had lost pages that no head names, so they are used soon or never. */
    private static final Duration GOOD_FOR = Duration.ofSeconds(2);

    private record Result(CatalogHead of, List<PageRef> pages, LocalTick at) {}

    private final Context context;
    private final CatalogReader.Known known;
    private Map<PageRef, Page> written = Map.of();
    private @Nullable Result result;
    private boolean running;

    BackgroundCompaction(Context context, CatalogReader.Known elsewhere) {
        this.context = context;
        known = elsewhere.or(ref -> written.get(ref));
    }

    /** With the pages that it last wrote. */
    CatalogReader.Known known() {
        return known;
    }

    /** It has a session of its own, so that a failure cannot end the writer's. */
    void begin(CatalogHead committed) {
        if (running || !pagesAfter(committed).equals(committed.pages())) {
            return;
        }
        running = true;
        var fresh = new HashMap<PageRef, Page>();
        var base = new Catalog(committed, new ETag(""), List.of());
        var _ = new Session(context, known)
                .runLast(session -> new Compactor(session, base, Progress.NONE, page -> fresh.put(page.ref(), page))
                        .run(new ChangedRows(), committed.version()))
                .whenComplete((pages, failure) -> {
                    running = false;
                    if (failure != null) {
                        context.report(
                                Event.UPKEEP_FAILED,
                                "could not compact the catalog: "
                                        + Futures.cause(failure).getMessage());
                    } else if (pages.isPresent()) {
                        written = fresh;
                        result = new Result(committed, pages.get(), context.now());
                    }
                });
    }

    /** The pages for the version after that one. Once another compaction has landed, {@link PageSweeper} may delete ours. */
    List<PageRef> pagesAfter(CatalogHead base) {
        return result != null
                        && !context.elapsed(result.at(), GOOD_FOR)
                        && result.of().pages().equals(base.pages())
                        && base.writes().contains(result.of().writes().getLast())
                ? result.pages()
                : base.pages();
    }
}
