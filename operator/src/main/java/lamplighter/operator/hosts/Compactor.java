package lamplighter.operator.hosts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogDamage;
import lamplighter.protocol.state.catalog.ChangedRows;
import lamplighter.protocol.state.catalog.Compaction;
import lamplighter.protocol.state.catalog.Page;
import lamplighter.protocol.state.catalog.PageRef;

/** Reads and writes the pages of one {@link Compaction}, a few at a time. They count only once a head names them. */
final class Compactor {
    private static final int AT_ONCE = 16;

    private final Session session;
    private final Catalog base;
    private final Progress progress;
    private final Consumer<Page> written;
    private final List<PageRef> pages = new ArrayList<>();
    private CompletableFuture<Void> lastTurn = Futures.done();
    private boolean overtaken;
    private long done;
    private long total;

    Compactor(Session session, Catalog base, Progress progress, Consumer<Page> written) {
        this.session = session;
        this.base = base;
        this.progress = progress;
        this.written = written;
    }

    /** Completes with all the pages of that version, or with nothing if another compaction has come first. */
    CompletableFuture<Optional<List<PageRef>>> run(ChangedRows changes, long version) {
        return read(base.head().pages().stream().filter(page -> !page.isLeaf()).toList())
                .thenCompose(buffers -> overtaken
                        ? Futures.done()
                        : Fanout.each(
                                Compaction.of(
                                        buffers,
                                        changes,
                                        version,
                                        session.context().uniqueId()),
                                AT_ONCE,
                                this::run))
                .thenApply(_ -> overtaken
                        ? Optional.empty()
                        : Optional.of(pages.stream().sorted(PageRef.IN_ORDER).toList()));
    }

    private CompletableFuture<?> run(Compaction family) {
        family.kept().forEach(pages::add);
        total += 1
                + family.rewritten().stream()
                        .mapToInt(Compaction.Leaf::likelyPages)
                        .sum();
        return CompletableFuture.allOf(Fanout.each(family.rewritten(), AT_ONCE, this::rewrite), write(family.buffer()));
    }

    private CompletableFuture<?> rewrite(Compaction.Leaf leaf) {
        PageRef old = leaf.old();
        return read(Stream.ofNullable(old).toList())
                .thenCompose(read -> overtaken
                        ? Futures.done()
                        : Fanout.each(
                                () -> leaf.successors(old == null ? null : read.loaded(old)),
                                AT_ONCE,
                                page -> write(page).thenCompose(_ -> nextTurn())));
    }

    /** Making each page in a task of its own lets timers and replies through between them. */
    private CompletableFuture<Void> nextTurn() {
        lastTurn = lastTurn.thenCompose(_ -> Futures.sleep(session.context(), Duration.ofMillis(1)));
        return lastTurn;
    }

    private CompletableFuture<Catalog> read(List<PageRef> refs) {
        return overtaken
                ? completedFuture(base)
                : session.catalogs()
                        .load(
                                base,
                                head -> refs.stream()
                                        .filter(_ ->
                                                head.version() == base.head().version()),
                                base)
                        .thenApply(read -> {
                            overtaken |= !read.tag().equals(base.tag());
                            return read;
                        });
    }

    private CompletableFuture<?> write(Page page) {
        String key = page.ref().key();
        return Futures.write(session.context(), new Write(key, null, page.body()))
                .thenAccept(outcome -> {
                    if (!(outcome instanceof ConditionalWrite.Landed landed)) {
                        throw new CatalogDamage(key + " is corrupt");
                    }
                    Page stored = page.storedAs(landed.tag());
                    pages.add(stored.ref());
                    written.accept(stored);
                    progress.update("Writing the catalog", ++done, Math.max(done, total));
                });
    }
}
