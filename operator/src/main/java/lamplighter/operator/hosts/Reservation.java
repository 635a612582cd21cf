package lamplighter.operator.hosts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogHead;

/**
 * Asks other writers of the catalog to hold back, so that a slow commit is not starved by quick ones. Only a hint. It runs out within
 * seconds unless its holder renews it, which it does in another object, since its commit is conditional on the head. A distant writer
 * can lose even the write that reserves. It then asks in that object, which {@link Askers} watches.
 */
public final class Reservation {
    public static final String RENEWAL_KEY = "catalog/renewal";
    private static final Duration BETWEEN_RENEWALS = Duration.ofSeconds(1);
    static final Duration SHORTEST = Duration.ofSeconds(3);

    /** A holder's thread that is silent for more renewals than this, and one for each so many rows, is taken to be stuck. */
    private static final int SILENT_RENEWALS = 12;

    private static final int ROWS_PER_RENEWAL = 100_000;

    /** @param count 0 while the reservation is only asked for */
    record Renewal(String reservation, long count) {}

    private final Session session;
    private final Context context;
    private final UnaryOperator<Context> renewer;

    /** The write that reserved the head for us. */
    private volatile String ours = "";

    private final AtomicLong renewalsLeft = new AtomicLong();
    private long patience;
    private int taken;
    private LocalTick askedAt = LocalTick.LONG_AGO;

    /** @param renewer see {@link HostChanges#HostChanges(Context, UnaryOperator)} */
    Reservation(Session session, UnaryOperator<Context> renewer) {
        this.renewer = renewer;
        this.session = session;
        this.context = session.context();
    }

    boolean isOurs(CatalogHead head) {
        return head.writes().getLast().equals(ours);
    }

    /** Completes with a version that no other writer has reserved. */
    CompletableFuture<Catalog> awaitOthers(Catalog catalog) {
        return awaitOthers(catalog, 0, context.now());
    }

    /** For longer each time, since the last one ran out. */
    CompletableFuture<Void> take(long rows) {
        taken++;
        patience = taken * (SILENT_RENEWALS + rows / ROWS_PER_RENEWAL);
        return take(SHORTEST.multipliedBy(taken), false);
    }

    /** For a commit that turns out to have nothing to write. Or each such writer of a crowd would stall the rest in turn. */
    CompletableFuture<?> giveBack(Catalog catalog) {
        return isOurs(catalog.head())
                ? Commit.write(session, catalog.tag(), catalog.head().reserving(0, context.uniqueId()))
                : Futures.done();
    }

    void stopRenewing() {
        ours = "";
    }

    private CompletableFuture<Void> take(Duration time, boolean asks) {
        String write = context.uniqueId();
        return (asks ? store(context, new Renewal(write, 0)).thenRun(() -> askedAt = context.now()) : Futures.done())
                .thenCompose(_ -> session.catalogs().head())
                .thenCompose(this::awaitOthers)
                .thenCompose(catalog ->
                        Commit.write(session, catalog.tag(), catalog.head().reserving(time.toMillis(), write)))
                .thenCompose(landed -> {
                    if (landed) {
                        ours = write;
                        showLife(write);
                        // At once if it has asked, which that takes back.
                        renewAfter(
                                renewer.apply(context), asks ? Duration.ZERO : BETWEEN_RENEWALS, new Renewal(write, 1));
                    }
                    // To ask again at once would use up the gap that the last asking is about to open.
                    return landed ? Futures.done() : take(time, context.elapsed(askedAt, SHORTEST));
                });
    }

    private void showLife(String write) {
        if (write.equals(ours)) {
            renewalsLeft.set(patience);
            context.after(BETWEEN_RENEWALS, () -> showLife(write));
        }
    }

    private void renewAfter(Context on, Duration delay, Renewal next) {
        on.after(delay, () -> {
            if (next.reservation().equals(ours) && renewalsLeft.getAndDecrement() > 0) {
                var _ = store(on, next)
                        .thenRun(() ->
                                renewAfter(on, BETWEEN_RENEWALS, new Renewal(next.reservation(), next.count() + 1)));
            }
        });
    }

    private static CompletableFuture<Void> store(Context context, Renewal renewal) {
        return Futures.amend(
                context, RENEWAL_KEY, found -> Optional.of(Write.over(found, RENEWAL_KEY, Json.encode(renewal))));
    }

    /** @param seen when that version, with that many renewals, was first seen */
    private CompletableFuture<Catalog> awaitOthers(Catalog catalog, long renewals, LocalTick seen) {
        CatalogHead head = catalog.head();
        if (isOurs(head) || context.elapsed(seen, Duration.ofMillis(head.reservedMillis()))) {
            return completedFuture(catalog);
        }
        return Futures.sleep(context, context.jitter(Session.POLL)).thenCompose(_ -> {
            var renewed = context.elapsed(seen, BETWEEN_RENEWALS) ? renewalsOf(head) : completedFuture(renewals);
            return session.catalogs()
                    .head()
                    .thenCompose(next -> next.tag().equals(catalog.tag())
                            ? renewed.thenCompose(count -> awaitOthers(
                                    next, Math.max(count, renewals), count > renewals ? context.now() : seen))
                            : awaitOthers(next));
        });
    }

    private CompletableFuture<Long> renewalsOf(CatalogHead head) {
        return Futures.decoded(context, RENEWAL_KEY, Renewal.class)
                .thenApply(
                        found -> found.filter(renewal -> head.writes().getLast().equals(renewal.reservation()))
                                .map(Renewal::count)
                                .orElse(0L));
    }
}
