package lamplighter.operator.move;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import lamplighter.operator.Beats;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.StoredVolumes;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.protocol.state.move.Frozen;
import lamplighter.protocol.state.move.TargetCheck;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/**
 * The part of a move that may still refuse it. The target must be empty, and no running node may object to it. Of rival movers, the last
 * to propose wins, and one conditional write on the source decides that.
 */
final class Proposal {
    /** What the checks of an earlier run may have left in a target. */
    private static final Pattern LEFT_OVER =
            Pattern.compile("doctor/[0-9a-f]{16}/.*|" + Cluster.CONVERTED + "[0-9a-f]{16}/" + BucketMove.MARKER_KEY);

    private final Session fleet;
    private final Context whole;
    private final Context source;
    private final Context target;
    private final BucketAddress from;
    private final BucketMove proposed;
    private final Answers answers;
    private StoreTime sourceNow = new StoreTime(0);

    /** @param whole on the whole of the source */
    Proposal(
            Session fleet,
            Context whole,
            Context source,
            Context target,
            BucketAddress from,
            BucketAddress to,
            Progress progress) {
        this.from = from;
        this.fleet = fleet;
        this.whole = whole;
        this.source = source;
        this.target = target;
        proposed = new BucketMove(source.uniqueId(), to, BucketMove.Stage.PROPOSED, new StoreTime(0), 0, 0, List.of());
        answers = new Answers(source, proposed.id(), progress);
    }

    /** Fails if a move to somewhere else has begun. */
    static CompletableFuture<Optional<BucketMove>> begunIn(Context source, BucketAddress to) {
        return Futures.get(source, BucketMove.KEY, null).thenCompose(record -> begunIn(source, record, to));
    }

    private static CompletableFuture<Optional<BucketMove>> begunIn(Context source, GetResult record, BucketAddress to) {
        Optional<BucketMove> recorded = BucketMove.in(record).filter(BucketMove::hasBegun);
        return (recorded.isPresent()
                        ? completedFuture(recorded)
                        : Futures.get(source, RosterHead.KEY, null).thenApply(Frozen::moveIn))
                .thenApply(begun -> requireTarget(begun, to));
    }

    private static Optional<BucketMove> requireTarget(Optional<BucketMove> begun, BucketAddress to) {
        if (begun.isPresent() && !begun.get().to().equals(to)) {
            throw OperatorException.conflict(
                    "a move of this cluster to %s has begun. Unless it is over, repeat that one; then move on from there"
                            .formatted(begun.get().to()));
        }
        return begun;
    }

    /** Completes with the move, once it has begun by this run's write or another's. */
    CompletableFuture<BucketMove> begin() {
        return Futures.get(source, BucketMove.KEY, null)
                .thenCompose(stored -> begunIn(source, stored, proposed.to())
                        .thenCompose(begun -> begun.isPresent()
                                ? Futures.done()
                                : propose(stored instanceof GetResult.Found found ? found.tag() : null)))
                .handle((_, failure) -> Optional.ofNullable(failure))
                .thenCompose(failure -> begunIn(source, proposed.to())
                        .thenCompose(begun -> begun.map(move -> answers.delete().thenApply(_ -> move))
                                .orElseGet(() ->
                                        CompletableFuture.failedFuture(failure.orElseGet(Proposal::superseded)))));
    }

    private CompletableFuture<Void> propose(@Nullable ETag earlier) {
        return fleet.roster()
                .thenCompose(_ -> objectionToVolumes())
                .thenAccept(objection -> objection.ifPresent(why -> {
                    throw OperatorException.conflict("nothing was moved: " + why);
                }))
                .thenCompose(_ -> requireEmptyTarget())
                .thenCompose(_ -> requireLoneSource())
                .thenCompose(_ -> Session.once(whole, Meanwhile::checkNotReplaced))
                .thenCompose(_ -> Futures.write(source, new Write(BucketMove.KEY, earlier, Json.encode(proposed))))
                .thenCompose(outcome ->
                        outcome instanceof ConditionalWrite.Landed landed ? ask(landed.tag()) : Futures.done());
    }

    private CompletableFuture<Void> ask(ETag proposal) {
        return Futures.write(target, new Write(proposed.markerKey(), null, Json.encode(proposed)))
                .thenCompose(_ -> fleet.amendRoster(roster -> Optional.of(Change.proposingMove(proposed.id()))
                        .filter(_ -> !proposed.id().equals(roster.proposedMove()))))
                .thenCompose(_ -> answers.objection(fleet.rosters().roster()))
                .thenCompose(objection -> objection.isPresent() ? completedFuture(objection) : objectionToABeat())
                .thenCompose(objection -> objection.isPresent()
                        ? completedFuture(objection.map(why ->
                                "nothing was moved, since not every node can use %s: %s".formatted(proposed.to(), why)))
                        : objectionToVolumes().thenApply(late -> late.map(why -> "nothing was moved: " + why)))
                .thenCompose(objection -> objection.isPresent()
                        ? withdraw(proposal, objection.get())
                        : reserve(proposal)
                                .thenCompose(_ -> clockLead())
                                .thenCompose(lead -> decide(proposal, BucketMove.Stage.BEGUN, lead)));
    }

    /** The volumes in these buckets stay where they are, so the cluster must reach them afterwards, and nobody may take them for its leftovers. */
    static Optional<String> objectionTo(List<String> volumeBuckets, BucketAddress from, BucketAddress to) {
        boolean leavesTheBucket = !from.sharesItsNameWith(to.bucket());
        return volumeBuckets.stream()
                .filter(bucket -> !from.sharesItsStoreWith(to)
                        || from.holds(bucket)
                        || (leavesTheBucket && from.sharesItsNameWith(bucket)))
                .findFirst()
                .map(bucket -> "the volumes in %s %s. Use 'lamplighter backup' and 'lamplighter restore'"
                        .formatted(
                                bucket,
                                from.sharesItsStoreWith(to)
                                        ? "would be left behind in the old bucket"
                                        : "could not be reached from another store"));
    }

    /** A move carries none, and the old bucket is emptied afterwards. One that is being imported may have no head yet. */
    private CompletableFuture<Optional<String>> objectionToVolumes() {
        Optional<String> toBuckets =
                objectionTo(fleet.rosters().roster().settings().volumeBuckets(), from, proposed.to());
        if (toBuckets.isPresent()) {
            return completedFuture(toBuckets);
        }
        return (fleet.rosters().roster().format() < Format.V4
                        ? completedFuture(List.of())
                        : StoredVolumes.list(source, List.of(), ""))
                .thenApply(volumes -> Optional.of(
                                "the bucket holds volumes (%d), which a move would leave behind. Stop the boxes, run 'lamplighter backup DIR', and then 'lamplighter restore DIR %s'"
                                        .formatted(volumes.size(), proposed.to().flags()))
                        .filter(_ -> !volumes.isEmpty()));
    }

    /** The beat of a box that has stopped or is silent must be carried too, and the target may not take its name. */
    private CompletableFuture<Optional<String>> objectionToABeat() {
        var objections = new TreeSet<String>();
        return Futures.list(source, Beat.PREFIX)
                .thenCompose(listing -> Fanout.each(
                        new Beats(fleet)
                                .boxes(listing).stream()
                                        .filter(box -> !answers.isFrom(box))
                                        .toList(),
                        Transfer.AT_ONCE,
                        box -> rejectionOf(Beat.key(box))
                                .thenAccept(rejection -> rejection.ifPresent(why -> objections.add(
                                        "box %s still has a beat, which goes two minutes after the box does: %s"
                                                .formatted(box, why))))))
                .thenApply(_ -> objections.stream().findFirst());
    }

    private CompletableFuture<Optional<String>> rejectionOf(String key) {
        return Futures.retried(
                target,
                (failed, done) -> target.bucket().get(proposed.root() + key, null, result -> {
                    switch (result) {
                        case Failure failure when failure.mayPass() -> failed.accept(failure);
                        case Failure failure -> done.accept(Optional.of(failure.reason()));
                        default -> done.accept(Optional.empty());
                    }
                }));
    }

    private CompletableFuture<Void> withdraw(ETag proposal, String objection) {
        return decide(proposal, BucketMove.Stage.WITHDRAWN, Duration.ZERO)
                .thenCompose(_ -> Futures.delete(target, proposed.markerKey()))
                .thenCompose(_ -> answers.delete())
                .thenRun(() -> {
                    throw OperatorException.conflict(objection);
                });
    }

    private CompletableFuture<Void> decide(ETag proposal, BucketMove.Stage stage, Duration clockLead) {
        Duration spread = TargetCheck.spread(fleet.rosters().roster().timings());
        var decided = new BucketMove(
                proposed.id(),
                proposed.to(),
                stage,
                sourceNow,
                clockLead.toMillis(),
                spread.toMillis(),
                answers.silent());
        return Futures.write(source, new Write(BucketMove.KEY, proposal, Json.encode(decided)))
                .thenAccept(_ -> {});
    }

    private CompletableFuture<Void> requireEmptyTarget() {
        return Futures.object(target, Cluster.KEY)
                .thenAccept(found -> found.ifPresent(this::requireReservation))
                .thenCompose(_ -> findKey(
                        target,
                        key -> !key.equals(Cluster.KEY)
                                && !LEFT_OVER.matcher(key).matches()))
                .thenAccept(found -> found.ifPresent(key -> {
                    throw notEmpty(key);
                }));
    }

    /** Another cluster's objects must not be taken for this one's, and frozen. */
    private CompletableFuture<Void> requireLoneSource() {
        return findKey(source, key -> Transfer.takes(key) && key.endsWith("/" + CatalogHead.KEY))
                .thenAccept(found -> found.ifPresent(key -> {
                    throw OperatorException.conflict(
                            "another cluster lies among this one's objects, at %s; move that one first".formatted(key));
                }));
    }

    private static CompletableFuture<Optional<String>> findKey(Context context, Predicate<String> wanted) {
        var found = new CompletableFuture<Optional<String>>();
        Scheduler.Timer listing = RetriedReads.list(context, "", page -> {
            Optional<String> key = page.entries().stream()
                    .map(ListResult.Entry::key)
                    .filter(wanted)
                    .findFirst();
            if (key.isPresent() || page.continuation() == null) {
                found.complete(key);
            }
        });
        return found.whenComplete((_, _) -> listing.cancel());
    }

    /**
     * Keeps {@code init} and other clusters out of the target. An earlier proposal's reservation is replaced only if ours still
     * stands after it was read, which proves that the earlier one can never begin. One that has begun and lost its record has frozen
     * the roster by now, or never will, since ours has changed that.
     */
    private CompletableFuture<Void> reserve(ETag proposal) {
        var reservation = new Cluster(Format.OLDEST, cluster(), false, proposed.root(), true, null);
        return begunIn(source, proposed.to())
                .thenAccept(begun -> begun.ifPresent(_ -> {
                    throw superseded();
                }))
                .thenCompose(_ -> Futures.object(target, Cluster.KEY))
                .thenCompose(found -> Futures.get(source, BucketMove.KEY, proposal)
                        .thenCompose(stored -> {
                            if (!(stored instanceof GetResult.Unchanged)) {
                                throw superseded();
                            }
                            found.ifPresent(this::requireReservation);
                            return Futures.write(
                                    target, Write.over(found.orElse(null), Cluster.KEY, Json.encode(reservation)));
                        }))
                .thenCompose(
                        outcome -> outcome instanceof ConditionalWrite.Landed ? Futures.done() : reserve(proposal));
    }

    private void requireReservation(GetResult.Found found) {
        if (Json.decode(found.body(), Cluster.class)
                .filter(top -> top.arriving() && top.id().equals(cluster()))
                .isEmpty()) {
            throw notEmpty(Cluster.KEY);
        }
    }

    private String cluster() {
        return requireNonNull(fleet.rosters().head()).cluster();
    }

    /** The least of a few readings, none of which is too small. So no stamp of the source looks older in the target than it is. */
    private CompletableFuture<Duration> clockLead() {
        var readings = new TreeSet<Duration>();
        return Fanout.each(
                        List.of(1, 2, 3),
                        1,
                        _ -> Futures.list(source, Cluster.KEY)
                                .thenCompose(first -> Futures.list(target, Cluster.KEY)
                                        .thenAccept(second -> {
                                            sourceNow = first.now();
                                            readings.add(second.now().since(sourceNow));
                                        })))
                .thenApply(_ -> readings.first().plus(StoreTime.GRAIN));
    }

    private OperatorException notEmpty(String key) {
        return OperatorException.conflict(
                "%s is not empty: it holds '%s'. Nothing was moved".formatted(proposed.to(), key));
    }

    private static OperatorException superseded() {
        return OperatorException.conflict(
                "another 'lamplighter cluster move' has taken over, or a volume or a volume-bucket was made meanwhile, or this one was held up for too long");
    }
}
