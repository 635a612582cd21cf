package lamplighter.operator.move;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.DeletedVolumes;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.PageSweeper;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.ClusterBucket;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.protocol.state.move.Buckets;
import lamplighter.protocol.state.move.MovingBucket;
import lamplighter.protocol.state.roster.RosterHead;

/**
 * Moves a running cluster to another bucket: the {@link Proposal}, the {@link Transfer}, and the {@link Ending}.
 * The source's {@link BucketMove} and the target's {@link Cluster} object say how far it has come, so any run finishes
 * what another began. The fleet serves at every step, for however long the move stays there.
 */
public final class ClusterMove {
    /**
     * @param objects how many this run carried
     * @param silent the nodes that may be running, and did not answer about the target
     */
    public record Result(long objects, List<String> silent) {}

    private final Context whole;
    private final Context source;
    private final Context cluster;
    private final Context target;
    private final BucketAddress sourceAddress;
    private final BucketAddress to;
    private final Progress progress;

    /** @param whole on the whole of the source */
    public ClusterMove(Context whole, Buckets buckets, BucketAddress from, BucketAddress to, Progress progress) {
        sourceAddress = from;
        this.whole = whole;
        source = whole.on(new ClusterBucket(whole.bucket()));
        var quiet = new Context(whole.scheduler(), source.bucket(), whole.random(), (_, _) -> {});
        cluster = whole.on(new MovingBucket(quiet, buckets, _ -> {}));
        target = whole.on(buckets.open(to));
        this.to = to;
        this.progress = progress;
    }

    /** Whether an earlier run has passed the checks. It only reads the source, and fails if that cannot make this move. */
    public CompletableFuture<Boolean> hasBegun() {
        return requireSource()
                .thenCompose(_ -> Session.once(source, from -> Proposal.begunIn(from.context(), to)))
                .thenCompose(begun -> begun.isPresent()
                        ? CompletableFuture.completedFuture(true)
                        : Session.once(cluster, Session::roster).thenApply(roster -> {
                            Proposal.objectionTo(roster.settings().volumeBuckets(), sourceAddress, to)
                                    .ifPresent(why -> {
                                        throw OperatorException.conflict("nothing was moved: " + why);
                                    });
                            return false;
                        }));
    }

    public CompletableFuture<Result> run() {
        return requireSource()
                .thenCompose(_ -> Session.once(whole, all -> Ending.clusterIn(all.context())))
                .thenCompose(first -> Session.once(
                                cluster,
                                fleet -> Session.once(
                                        source,
                                        from -> Session.once(
                                                target, into -> run(fleet, from.context(), into.context()))))
                        .exceptionallyCompose(failure -> explain(failure, first.map(Cluster::root))));
    }

    /** A cluster that has left and come back lies under another root, and the one that this run knows looks damaged. */
    private CompletableFuture<Result> explain(Throwable failure, Optional<String> root) {
        if (!(Futures.cause(failure) instanceof OperatorException refusal)
                || refusal.kind() != OperatorException.Kind.UNUSABLE) {
            return CompletableFuture.failedFuture(failure);
        }
        return Session.once(whole, all -> Ending.clusterIn(all.context())).handle((now, unread) -> {
            throw unread == null
                            && now.filter(Cluster::isReady)
                                    .map(Cluster::root)
                                    .filter(other -> !root.equals(Optional.of(other)))
                                    .isPresent()
                    ? Meanwhile.heldUp()
                    : refusal;
        });
    }

    /** An emptied source cannot say whether its move had ended. If it had, a restore there would make a second fleet. */
    private CompletableFuture<Void> requireSource() {
        return Session.once(
                        source,
                        from -> Futures.object(from.context(), Cluster.KEY)
                                .thenCombine(
                                        Futures.object(from.context(), RosterHead.KEY),
                                        (top, roster) -> top.isPresent() || roster.isPresent()))
                .thenCompose(holdsAny -> holdsAny
                        ? Futures.done()
                        : Session.once(target, into -> Ending.clusterIn(into.context()))
                                .thenAccept(there -> {
                                    throw new OperatorException(
                                            OperatorException.Kind.UNUSABLE,
                                            there.filter(Cluster::isReady).isPresent()
                                                    ? "the bucket holds no cluster, and the target holds one. If it has moved there, use "
                                                            + to.flags()
                                                    : "the bucket holds no cluster, and none has arrived in the target. If it was emptied during a move, restore a backup into the old bucket");
                                }));
    }

    private CompletableFuture<Result> run(Session fleet, Context from, Context into) {
        return new Proposal(fleet, whole, from, into, sourceAddress, to, progress)
                .begin()
                // An emptied target has no roster, and the ending says what to do then. The source must still be
                // frozen.
                .thenCompose(move -> new Ending(from, into, move)
                        .hasItsTarget()
                        .thenCompose(isThere -> isThere ? fleet.refreshRoster() : Futures.done())
                        .thenCompose(_ -> new Transfer(fleet, from, into, move, progress).run())
                        .thenCompose(
                                objects -> DeletedVolumes.copyNotes(from, into).thenApply(_ -> objects))
                        .thenCompose(objects -> new Ending(from, into, move)
                                .run()
                                // Each node sees for itself that it needs the source no more.
                                .thenCompose(_ -> Futures.sleep(from, MovingBucket.LOOK.plusSeconds(1)))
                                // Nothing was deleted during the move.
                                .thenCompose(_ -> new PageSweeper(cluster).sweepSoon())
                                .thenApply(_ -> new Result(objects, move.silent()))));
    }
}
