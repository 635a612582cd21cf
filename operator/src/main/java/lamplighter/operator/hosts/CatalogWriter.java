package lamplighter.operator.hosts;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.roster.Roster;

/**
 * Commits edits to the catalog. Those that arrive while a commit is under way share the next one, so one process
 * sustains many changes a second on a key that takes few writes.
 *
 * <p>An edit is answered once the head's spare copy has it too. The next commit does not wait for that.
 */
final class CatalogWriter {
    /** Edits beyond this many are refused until the queue has drained. */
    private static final int MAX_WAITING = 10_000;

    private static final Duration STREAM_GAP = Duration.ofSeconds(1);

    private final Context outer;
    private final UnaryOperator<Context> renewer;
    private final boolean rehearses;
    private final PageSweeper sweeper;

    private final BackgroundCompaction background;
    private final Askers askers = new Askers();
    private final KnownIds ids = new KnownIds();
    private Session session;
    private Raises raises;
    private List<Edit<?>> waiting = new ArrayList<>();
    private boolean committing;

    private LocalTick lastAt = LocalTick.LONG_AGO;

    CatalogWriter(Context context, CatalogReader.Known pages, UnaryOperator<Context> renewer) {
        this(context, pages, renewer, false);
    }

    private CatalogWriter(
            Context context, CatalogReader.Known pages, UnaryOperator<Context> renewer, boolean rehearses) {
        this.renewer = renewer;
        this.rehearses = rehearses;
        outer = context;
        sweeper = new PageSweeper(context);
        background = new BackgroundCompaction(context, pages);
        session = new Session(context, background.known());
        raises = new Raises(session);
    }

    /** A writer that runs and checks its edits as any other does, and then writes nothing. */
    CatalogWriter rehearsing() {
        return new CatalogWriter(outer, background.known(), renewer, true);
    }

    /**
     * Completes with the edit's result once its changes are committed. The draft is read after this call.
     *
     * @param names the hostnames and apps that the edit looks at; each other one may cost a read and a run more
     * @param change may run several times; to refuse, it throws an {@link OperatorException} before changing anything
     */
    <T> CompletableFuture<T> edit(Stream<String> names, Progress progress, Function<CatalogDraft, T> change) {
        return submit(new Edit<>(names, progress, change));
    }

    /** For an edit. */
    KnownIds ids() {
        return ids;
    }

    /** For an edit: the roster that was read beside its draft. */
    StoreTime storeClock() {
        return session.rosters().storeClock();
    }

    Roster roster() {
        return session.rosters().roster();
    }

    /** Completes once the pages that commits so far have replaced are deleted, or given up on. */
    CompletableFuture<Void> tidied() {
        return sweeper.idle();
    }

    private <T> CompletableFuture<T> submit(Edit<T> edit) {
        if (waiting.size() >= MAX_WAITING) {
            return CompletableFuture.failedFuture(
                    OperatorException.unavailable("too many changes are waiting for the bucket; try again"));
        }
        waiting.add(edit);
        commitWaiting();
        return edit.result;
    }

    private List<Edit<?>> takeWaiting() {
        List<Edit<?>> edits = waiting;
        waiting = new ArrayList<>();
        return edits;
    }

    private void commitWaiting() {
        if (committing || waiting.isEmpty()) {
            return;
        }
        committing = true;

        if (session.isOver()) {
            session = new Session(outer, background.known());
            raises = new Raises(session);
        }
        Session current = session;
        boolean inStream = !outer.elapsed(lastAt, STREAM_GAP);
        current.catalogs().compareWith(current.headCopy().readUnlessBusy());
        var batch = new Batch(
                current, raises, sweeper, background, this::takeWaiting, new Reservation(current, renewer), rehearses);
        var committed = current.run(_ -> askers.giveWay(current, inStream).thenCompose(_ -> batch.commit(inStream)));
        // Even if nothing changed: the edit may repeat one that was interrupted between the head and its copy.
        var _ = committed
                .thenCompose(head -> rehearses
                        ? Futures.done()
                        : current.run(_ -> current.headCopy().save(head)))
                .whenComplete((_, failure) -> batch.finish(failure));
        var _ = committed.whenComplete((_, _) -> {
            lastAt = outer.now();
            committing = false;
            commitWaiting();
        });
    }
}
