package lamplighter.protocol.operator;

import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.protocol.Context;
import lamplighter.protocol.calls.Fanout;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.catalog.CatalogReader;
import lamplighter.protocol.catalog.PageRef;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.roster.RosterFollower;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;

/** Spaces out an operator's requests, so that they take only a share of what the fleet leaves of the bucket's rate. */
public final class RequestPacer {
    private static final int CALLS_AT_ONCE = 256;
    /** Of the requests that beats and polls leave over. The rest is for claims, which a failure may need at any time. */
    private static final double USUAL_SHARE = 0.5;

    private static final double EAGER_SHARE = 0.9;
    private static final double THROTTLED_SHARE = 0.2;

    private final Context context;
    private final RosterFollower rosters;
    private LocalTick nextTurn = LocalTick.LONG_AGO;

    RequestPacer(Context context, RosterFollower rosters) {
        this.context = context;
        this.rosters = rosters;
    }

    /** Runs a task of about one request for each item, slowly enough to leave the fleet its beats and claims. */
    public <T> CompletableFuture<Void> each(
            Collection<T> items, String stage, Progress progress, Function<T, CompletableFuture<?>> task) {
        return each(items, CALLS_AT_ONCE, USUAL_SHARE, stage, progress, task);
    }

    /** As above, for tasks of exactly one request that the fleet itself is waiting for. */
    public <T> CompletableFuture<Void> eachEagerly(
            Collection<T> items, String stage, Progress progress, Function<T, CompletableFuture<?>> task) {
        return each(items, CALLS_AT_ONCE, EAGER_SHARE, stage, progress, task);
    }

    /** As above, for pages: fewer at once, since each is large. */
    public CompletableFuture<Void> eachPage(
            Collection<PageRef> pages, String stage, Progress progress, Function<PageRef, CompletableFuture<?>> task) {
        return each(pages, CatalogReader.PAGES_AT_ONCE, USUAL_SHARE, stage, progress, task);
    }

    private <T> CompletableFuture<Void> each(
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

    /** Books one request, and completes when it may be sent. */
    public CompletableFuture<Void> turn() {
        return turn(USUAL_SHARE);
    }

    /** Books one request, and says how long it must wait. */
    public Duration takeTurn() {
        return takeTurn(USUAL_SHARE);
    }

    private CompletableFuture<Void> turn(double share) {
        Duration wait = takeTurn(share);
        return wait.isZero() ? Futures.done() : Futures.sleep(context, wait);
    }

    private Duration takeTurn(double wanted) {
        Roster roster = rosters.roster();
        LocalTick now = context.now();
        double share = context.bucketHealth().throttling(now) ? THROTTLED_SHARE : wanted;
        LocalTick mine = nextTurn.orLater(now);
        nextTurn = mine.plus(Spans.ofSeconds(1 / (share * roster.timings().spareRate())));
        return mine.since(now);
    }
}
