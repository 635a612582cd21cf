package lamplighter.operator.migration;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.PrefixedBucket;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Cluster;

/**
 * Converts a bucket of format 1 or 2, in one planned stop.
 *
 * <ol>
 *   <li>While the old fleet serves: check that the bucket can be read, and end the {@link Rides}.
 *   <li>Mark the {@link Cluster} object, so that no older release starts.
 *   <li>Fence the roster, the beats, the catalog and each binding. Each is converted as its fence found it, so whatever an
 *       old release has confirmed is in the result.
 *   <li>Write a whole cluster under a fresh root, while the longest lease runs out.
 *   <li>Commit, by naming that root in the cluster object.
 *   <li>Remove the {@link Leftovers}.
 * </ol>
 *
 * <p>A fence keeps what it fences, and every attempt has its own root. So an attempt may stop anywhere, or run beside
 * another. The contexts here are those of the whole bucket.
 */
public final class Upgrade {
    /**
     * @param notes apps that got another name
     * @param lostApps those whose state the bucket had lost
     */
    public record Result(long apps, long hostnames, List<String> notes, List<String> lostApps) {}

    private final Context outer;
    private final Session session;
    private final Context context;
    private final Progress progress;
    private final OldBeats beats;
    private final Rides rides;

    private Upgrade(Context outer, Session session, boolean noneCutOff, Progress progress) {
        this.outer = outer;
        this.session = session;
        this.progress = progress;
        context = session.context();
        beats = new OldBeats(session, progress);
        rides = new Rides(session, beats, noneCutOff);
    }

    /**
     * Completes with nothing if the bucket needed no conversion.
     *
     * @param noneCutOff the operator's word that no box is riding out an outage, cut off with all its witnesses
     */
    public static CompletableFuture<Optional<Result>> run(Context context, boolean noneCutOff, Progress progress) {
        return Session.once(context, session -> new Upgrade(context, session, noneCutOff, progress).run());
    }

    /** As {@link #run}, but writes nothing. */
    public static CompletableFuture<Optional<Result>> dryRun(Context context, Progress progress) {
        return Session.once(
                context,
                session -> OldFleet.read(session.context())
                        .thenCompose(old -> old.isEmpty()
                                ? completedFuture(Optional.empty())
                                : old.get()
                                        .conversion()
                                        .eachSlot(session, progress, OldBinding::read, (_, _) -> Futures.done())
                                        .thenApply(_ -> Optional.of(
                                                old.get().conversion().result()))));
    }

    private CompletableFuture<Optional<Result>> run() {
        return OldFleet.read(context)
                .thenCompose(old -> old.isEmpty()
                        ? completedFuture(Optional.<Result>empty())
                        : upgrade(old.get().id(), old.get().roster(), old.get().now()))
                .thenCompose(result ->
                        OldFleet.cluster(context).thenCompose(this::tidy).thenApply(_ -> result));
    }

    /** Completes with nothing if a rival has committed first. Its tidying may have emptied what we read, or made us fail. */
    private CompletableFuture<Optional<Result>> upgrade(String id, OldRoster running, StoreTime now) {
        String root = Cluster.CONVERTED + context.uniqueId() + "/";
        return rides.end(running)
                // The mark comes first: an old recover that has not seen it has halted the roster before our fence.
                .thenCompose(_ -> replaceUnconverted(new Cluster(Format.NEWEST, id, true, null)))
                .thenCompose(_ -> OldRoster.fence(context))
                .thenCompose(roster -> beats.bar(roster).thenCompose(_ -> {
                    CompletableFuture<Void> leases = Futures.sleep(context, OldBeats.LONGEST_LEASE);
                    return rides.confirmEnded(roster)
                            .thenCompose(_ -> Session.once(
                                    outer.on(new PrefixedBucket(outer.bucket(), root)),
                                    under -> convert(roster, new NewCluster(under, id, now, progress))))
                            .thenCompose(result -> {
                                progress.update("Waiting out the leases", 0, 1);
                                return leases.thenApply(_ -> result);
                            });
                }))
                .thenCompose(result -> replaceUnconverted(new Cluster(Format.NEWEST, id, false, root))
                        .thenApply(_ -> result))
                .thenCompose(result ->
                        isWonByRival(root).thenApply(lost -> Optional.of(result).filter(_ -> !lost)))
                .exceptionallyCompose(failure -> isWonByRival(root)
                        .thenCompose(lost -> lost
                                ? completedFuture(Optional.<Result>empty())
                                : CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<Boolean> isWonByRival(String ourRoot) {
        return OldFleet.cluster(context)
                .thenApply(cluster -> cluster.root() != null && !ourRoot.equals(cluster.root()));
    }

    private CompletableFuture<Result> convert(OldRoster roster, NewCluster target) {
        return OldCatalog.fence(context)
                .thenCompose(_ -> OldCatalog.read(context))
                .thenApply(catalog -> new Conversion(target.id(), roster, catalog))
                .thenCompose(conversion -> conversion
                        .eachSlot(session, progress, OldBinding::fence, target::writeSlot)
                        .thenCompose(slots -> rides.restored(roster.settings())
                                .thenCompose(settings -> target.finish(conversion, slots, settings, roster.drained())))
                        .thenApply(_ -> conversion.result()));
    }

    /** A rival's commit stands. */
    private CompletableFuture<Void> replaceUnconverted(Cluster next) {
        return Futures.amend(context, Cluster.KEY, found -> {
            Cluster stored = OldFleet.clusterIn(Optional.ofNullable(found))
                    .filter(cluster ->
                            cluster.id().equals(next.id()) && (next.upgrading() || cluster.format() >= Format.OLDEST))
                    .orElseThrow(() -> OperatorException.conflict(
                            "the object 'cluster' was lost or replaced meanwhile, so nothing was committed"));
            return stored.needsUpgrade() && !stored.equals(next)
                    ? Optional.of(new Write(Cluster.KEY, requireNonNull(found).tag(), Json.encode(next)))
                    : Optional.empty();
        });
    }

    private CompletableFuture<Void> tidy(Cluster cluster) {
        String root = cluster.root();
        return root == null || cluster.arriving()
                ? Futures.done()
                : keepBothCopies(cluster).thenCompose(_ -> new Leftovers(session, progress).remove(root));
    }

    /** Without either, nobody would find the root. */
    private CompletableFuture<Void> keepBothCopies(Cluster cluster) {
        return Fanout.each(
                List.of(Cluster.KEY, Cluster.COPY_KEY),
                1,
                key -> Futures.amend(
                        context,
                        key,
                        found -> OldFleet.clusterIn(Optional.ofNullable(found)).isPresent()
                                ? Optional.empty()
                                : Optional.of(Write.over(found, key, Json.encode(cluster)))));
    }
}
