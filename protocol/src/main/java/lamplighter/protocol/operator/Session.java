package lamplighter.protocol.operator;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import lamplighter.protocol.Context;
import lamplighter.protocol.calls.Fanout;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.catalog.Catalog;
import lamplighter.protocol.catalog.CatalogDamage;
import lamplighter.protocol.catalog.CatalogReader;
import lamplighter.protocol.catalog.PageRef;
import lamplighter.protocol.roster.Change;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.roster.RosterFollower;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;

/** What an operator's actions share while they run: a patient context, the roster, the catalog, and a pace. */
final class Session {
    private static final int CALLS_AT_ONCE = 256;
    /** Of the requests that beats and polls leave over. The rest is for claims, which a failure may need at any time. */
    private static final double USUAL_SHARE = 0.5;

    private static final double EAGER_SHARE = 0.9;
    private static final double THROTTLED_SHARE = 0.2;

    private static final Duration POLL = Duration.ofMillis(200);

    private final Patience patience;
    private final Context context;
    private final RosterFollower rosters;
    private final CatalogReader catalogs;
    private final List<CompletableFuture<?>> running = new ArrayList<>();
    private LocalTick nextTurn = LocalTick.LONG_AGO;

    Session(Context outer) {
        patience = new Patience(outer, this::fail);
        context = patience.context();
        rosters = new RosterFollower(context, () -> {});
        catalogs = new CatalogReader(context, () -> turn(USUAL_SHARE));
    }

    /** Runs the work in a session of its own, and leaves nothing running afterwards. */
    static <T> CompletableFuture<T> once(Context outer, Function<Session, CompletableFuture<T>> work) {
        var session = new Session(outer);
        return session.run(work).whenComplete((_, _) -> session.patience.end());
    }

    /** A failure ends the session, since what it has read can no longer be trusted. */
    <T> CompletableFuture<T> run(Function<Session, CompletableFuture<T>> work) {
        var result = new CompletableFuture<T>();
        running.removeIf(CompletableFuture::isDone);
        running.add(result);
        var _ = Futures.done().thenCompose(_ -> work.apply(this)).whenComplete((value, failure) -> {
            if (failure != null) {
                fail(Futures.cause(failure));
            } else {
                result.complete(value);
            }
        });
        return result;
    }

    boolean isOver() {
        return patience.isOver();
    }

    Context context() {
        return context;
    }

    CatalogReader catalogs() {
        return catalogs;
    }

    RosterFollower rosters() {
        return rosters;
    }

    /** Reads the roster afresh. Fails if the bucket has no cluster, a newer format, or damage. */
    CompletableFuture<Roster> roster() {
        return refreshRoster().thenApply(_ -> trustedRoster());
    }

    /** For reports, which are most needed when the fleet is halted. Fails only if no roster can be read at all. */
    CompletableFuture<Roster> rosterEvenIfHalted() {
        return refreshRoster().thenApply(_ -> rosters.roster().halt() != null ? rosters.roster() : trustedRoster());
    }

    /** Reads the roster, and leaves the judgement to the caller. */
    CompletableFuture<Void> refreshRoster() {
        var read = new CompletableFuture<Void>();
        rosters.refresh(() -> read.complete(null));
        return read;
    }

    /** The catalog with these pages. The roster is read beside it, and its objection comes first. */
    CompletableFuture<Catalog> catalog(IntStream pages) {
        var catalog = catalogs.read(pages);
        return roster().thenCompose(_ -> catalog);
    }

    /** Writes what the function wants of the roster last read, or of a newer one, until it lands or is not wanted. */
    CompletableFuture<Void> amendRoster(Function<Roster, Optional<Change>> wanted) {
        Optional<Change> change = wanted.apply(trustedRoster());
        if (change.isEmpty()) {
            return Futures.done();
        }
        var landed = new CompletableFuture<Boolean>();
        rosters.propose(change.get(), landed::complete);
        return landed.thenCompose(yes -> yes ? Futures.done() : amendRoster(wanted));
    }

    /** Runs a task of about one request for each item, slowly enough to leave the fleet its beats and claims. */
    <T> CompletableFuture<Void> paced(
            Collection<T> items, String stage, Progress progress, Function<T, CompletableFuture<?>> task) {
        return paced(items, CALLS_AT_ONCE, USUAL_SHARE, stage, progress, task);
    }

    /** As above, for tasks of exactly one request that the fleet itself is waiting for. */
    <T> CompletableFuture<Void> pacedEagerly(
            Collection<T> items, String stage, Progress progress, Function<T, CompletableFuture<?>> task) {
        return paced(items, CALLS_AT_ONCE, EAGER_SHARE, stage, progress, task);
    }

    /** As above, for pages: fewer at once, since each is large. */
    CompletableFuture<Void> pacedPages(
            Collection<PageRef> pages, String stage, Progress progress, Function<PageRef, CompletableFuture<?>> task) {
        return paced(pages, CatalogReader.PAGES_AT_ONCE, USUAL_SHARE, stage, progress, task);
    }

    private <T> CompletableFuture<Void> paced(
            Collection<T> items,
            int atOnce,
            double share,
            String stage,
            Progress progress,
            Function<T, CompletableFuture<?>> task) {
        int[] done = {0};
        return Fanout.each(
                items,
                atOnce,
                item -> turn(share)
                        .thenCompose(_ -> task.apply(item))
                        .thenRun(() -> progress.update(stage, ++done[0], items.size())));
    }

    /** Asks until the answer is yes. After the limit, fails with the complaint. */
    CompletableFuture<Void> await(
            Duration limit, Supplier<String> complaint, Supplier<CompletableFuture<Boolean>> question) {
        LocalTick began = context.now();
        return Futures.until(
                context,
                POLL,
                () -> question.get().thenApply(yes -> {
                    if (!yes && context.elapsed(began, limit)) {
                        throw new OperatorException(OperatorException.Kind.UNAVAILABLE, complaint.get());
                    }
                    return yes;
                }));
    }

    /** Books one request, and says how long it must wait. */
    Duration takeTurn() {
        return takeTurn(USUAL_SHARE);
    }

    private Duration takeTurn(double wanted) {
        Roster roster = rosters.roster();
        LocalTick now = context.now();
        double share = context.climate().throttling(now) ? THROTTLED_SHARE : wanted;
        LocalTick mine = nextTurn.orLater(now);
        nextTurn = mine.plus(Spans.ofSeconds(1 / (share * roster.timings().spareRate())));
        return mine.since(now);
    }

    private Roster trustedRoster() {
        String damage = rosters.damage();
        if (damage != null) {
            throw new OperatorException(OperatorException.Kind.UNUSABLE, damage);
        }
        return rosters.roster();
    }

    private CompletableFuture<Void> turn(double share) {
        Duration wait = takeTurn(share);
        return wait.isZero() ? Futures.done() : Futures.sleep(context, wait);
    }

    private void fail(Throwable cause) {
        patience.end();
        Throwable failure =
                cause instanceof CatalogDamage ? OperatorException.damage(requireNonNull(cause.getMessage())) : cause;
        List.copyOf(running).forEach(result -> result.completeExceptionally(failure));
        running.clear();
    }
}
