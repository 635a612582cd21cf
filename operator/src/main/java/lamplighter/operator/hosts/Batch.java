package lamplighter.operator.hosts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import lamplighter.operator.Session;
import lamplighter.operator.Slots;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.Revision;
import org.jspecify.annotations.Nullable;

/**
 * Commits some edits together. It prepares what their rows rely on (slots, ceilings, pages), and then writes the head on
 * the version that it read. If another writer came first, the edits run again on the new version, with those that have come since. An attempt that is
 * slow all the same, or that keeps losing, first takes a {@link Reservation}. Whatever an interrupted commit leaves behind is
 * unused, and harmless.
 */
final class Batch {
    private static final int LOSSES_BEFORE_RESERVING = 6;

    /** A commit that took longer looks at the head again, since a write that loses to many leaves its outcome unknown. */
    private static final Duration SLOW = Duration.ofMillis(500);

    private final Session session;
    private final Context context;
    private final Raises raises;
    private final PageSweeper sweeper;
    private final BackgroundCompaction background;
    private final Supplier<List<Edit<?>>> waiting;
    private final List<Edit<?>> edits = new ArrayList<>();
    private final boolean rehearses;
    private final Reservation reservation;

    private boolean inStream;
    private int losses;
    private long firstTurn = Long.MAX_VALUE;
    private LocalTick readAt = LocalTick.LONG_AGO;

    Batch(
            Session session,
            Raises raises,
            PageSweeper sweeper,
            BackgroundCompaction background,
            Supplier<List<Edit<?>>> waiting,
            Reservation reservation,
            boolean rehearses) {
        this.session = session;
        this.context = session.context();
        this.raises = raises;
        this.sweeper = sweeper;
        this.background = background;
        this.waiting = waiting;
        this.rehearses = rehearses;
        this.reservation = reservation;
    }

    /**
     * Completes with a head that has the edits' changes.
     *
     * @param followsAnother whether the last commit has only just ended
     */
    CompletableFuture<CatalogHead> commit(boolean followsAnother) {
        inStream = followsAnother;
        return attempt(null).whenComplete((_, _) -> reservation.stopRenewing());
    }

    void finish(@Nullable Throwable failure) {
        edits.forEach(edit -> edit.finish(failure));
    }

    /** Reads the roster, the head and the pages side by side: each round trip is paid twice by an edit that waits behind it. */
    private CompletableFuture<CatalogHead> attempt(@Nullable Catalog earlier) {
        edits.addAll(waiting.get());
        readAt = context.now();
        CatalogReader reader = session.catalogs();
        var read = reader.head()
                .thenCompose(reservation::awaitOthers)
                .thenCompose(catalog -> reader.pages(catalog, ranges(), earlier == null ? catalog : earlier));
        return session.roster()
                .thenCompose(_ -> read)
                .thenCompose(base -> refreshClock(base).thenCompose(_ -> draft(base)));
    }

    /** {@link FirstRead} needs the store's time, which a reply that has waited through a stall does not tell. */
    private CompletableFuture<?> refreshClock(Catalog base) {
        boolean isVague = session.rosters().lastReadTook().compareTo(StoreTime.WOBBLE) > 0;
        return isVague && !base.head().releases().isEmpty() ? session.roster() : Futures.done();
    }

    private CompletableFuture<CatalogHead> lost(Catalog base) {
        losses++;
        return attempt(base);
    }

    private List<Range> ranges() {
        return edits.stream().flatMap(edit -> edit.ranges.stream()).toList();
    }

    private CompletableFuture<CatalogHead> draft(Catalog base) {
        firstTurn = Math.min(firstTurn, base.head().apps());
        var draft = new CatalogDraft(base, session.rosters(), firstTurn);
        boolean isWhole = true;
        for (Edit<?> edit : edits) {
            if (!edit.applyTo(draft)) {
                // The rest run only to say which pages they need.
                isWhole = false;
                draft = new CatalogDraft(base, session.rosters(), firstTurn);
            }
        }
        if (!isWhole) {
            return session.catalogs().pages(base, ranges()).thenCompose(this::draft);
        } else if (draft.changed().size() == 0 && draft.totals().equals(Revision.Totals.of(base.head()))) {
            return (rehearses ? completedFuture(true) : openSlots(draft))
                    .thenCompose(ready -> ready ? reservation.giveBack(base).thenApply(_ -> base.head()) : lost(base));
        } else if (rehearses) {
            return completedFuture(base.head());
        }
        CatalogDraft whole = draft;
        return raises.apply(whole, this::progress).thenCompose(_ -> revise(base, whole));
    }

    private CompletableFuture<CatalogHead> revise(Catalog base, CatalogDraft draft) {
        Revision revision = draft.revision(context.uniqueId());
        long rows = revision.changed().size();
        List<PageRef> pages = background.pagesAfter(base.head());
        boolean isSlow = revision.overflows(pages);
        // A small change overflows the log only after rivals have filled it.
        boolean hasRivals = losses > 0 || rows < base.head().unpaged().size();
        if ((losses >= LOSSES_BEFORE_RESERVING || (isSlow && hasRivals)) && !reservation.isOurs(base.head())) {
            return reservation.take(rows).thenCompose(_ -> attempt(base));
        }
        boolean compacts = isSlow || (!inStream && losses == 0 && revision.isDueForCompaction(pages));
        CompletableFuture<Boolean> slotsReady = openSlots(draft);
        return (compacts ? compact(base, revision) : completedFuture(Optional.of(pages)))
                .thenCombine(slotsReady, (written, ready) -> written.filter(_ -> ready))
                .thenCompose(written -> written.isEmpty()
                        ? completedFuture(Optional.<CatalogHead>empty())
                        : write(base, revision, written.get()))
                .thenCompose(landed -> landed.isPresent()
                        ? completedFuture(landed.get())
                        : (isSlow ? reservation.take(rows) : Futures.done()).thenCompose(_ -> lost(base)));
    }

    private CompletableFuture<Optional<List<PageRef>>> compact(Catalog base, Revision revision) {
        return mayBeCurrent(base)
                .thenCompose(current -> current
                        ? new Compactor(session, base, this::progress, _ -> {})
                                .run(revision.changed(), revision.version())
                        : completedFuture(Optional.empty()));
    }

    /** Completes with the head, if it landed. */
    private CompletableFuture<Optional<CatalogHead>> write(Catalog base, Revision revision, List<PageRef> pages) {
        CatalogHead head = revision.head(pages);
        return mayBeCurrent(base)
                .thenCompose(current -> current ? Commit.write(session, base.tag(), head) : completedFuture(false))
                .thenApply(landed -> {
                    if (landed && !pages.equals(base.head().pages())) {
                        var _ = sweeper.sweepSoon();
                    }
                    if (landed && inStream && !head.unpaged().isEmpty() && revision.isDueForCompaction(pages)) {
                        background.begin(head);
                    }
                    return Optional.of(head).filter(_ -> landed);
                });
    }

    private CompletableFuture<Boolean> mayBeCurrent(Catalog base) {
        return context.elapsed(readAt, SLOW)
                ? session.catalogs().head().thenApply(now -> now.tag().equals(base.tag()))
                : completedFuture(true);
    }

    private CompletableFuture<Boolean> openSlots(CatalogDraft draft) {
        return draft.dealer().prepare(new Slots(session, this::progress));
    }

    private void progress(String stage, long done, long total) {
        edits.forEach(edit -> edit.progress.update(stage, done, total));
    }
}
