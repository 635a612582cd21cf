package lamplighter.operator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Beats;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.ClusterBucket;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.protocol.state.move.Buckets;

/**
 * The bucket that a backup was made from. An emptied target cannot say that a move to it was tried, and that the fleet never left.
 * The source can, so a restore reads it before it makes a second fleet.
 */
record Origin(BucketAddress address, Buckets buckets) {
    /** A restore waits that long anyway. */
    private static final Duration PATIENCE = Timings.LONGEST_LEASE;

    /** One that cannot be read has none, since its loss is what backups are for. */
    CompletableFuture<Optional<String>> objectionTo(BucketAddress target, Context context) {
        if (address.equals(target)) {
            return completedFuture(Optional.empty());
        }
        var there = new Context(
                context.scheduler(), new ClusterBucket(buckets.open(address)), context.random(), (_, _) -> {});
        return Session.once(
                        there, session -> session.within(PATIENCE, "no answer", () -> stayedBehind(session, target)))
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof OperatorException
                        ? completedFuture(false)
                        : CompletableFuture.failedFuture(failure))
                .thenApply(stayed -> stayed ? Optional.of(advice()) : Optional.empty());
    }

    /** Endpoints are not compared, since one store has many. The bucket that is being restored has no cluster object. */
    private static CompletableFuture<Boolean> stayedBehind(Session session, BucketAddress target) {
        return Futures.decoded(session.context(), BucketMove.KEY, BucketMove.class)
                .thenCombine(
                        Futures.object(session.context(), Cluster.KEY),
                        (move, cluster) -> cluster.isPresent()
                                && move.filter(tried -> tried.to().bucket().equals(target.bucket()))
                                        .isPresent())
                .thenCompose(wasTried -> wasTried
                        ? session.refreshRoster()
                                .thenCompose(_ -> new Beats(session).running())
                                .thenApply(boxes -> !boxes.isEmpty())
                        : completedFuture(false));
    }

    private String advice() {
        return "the backup's fleet still runs in %s, since its move to this bucket did not happen, and a restore here would make a second one. Repeat 'lamplighter cluster move' with %s, or stop its boxes first"
                .formatted(address, address.flags());
    }
}
