package lamplighter.operator.backup;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.Buckets;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;

/**
 * Keeps a restore from making a second fleet whose apps can act. A restore fences only the boxes of its own bucket. So in any other
 * bucket than the backup's, it proves that the backup's fleet has stopped, or has the operator's word for that, or makes a rehearsal.
 *
 * <p>A cluster is a rehearsal from its creation and for good. No mistyped address can turn a real fleet into one, or one into a real fleet.
 */
final class OneFleet {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** The operator expects no answer, and every second is one more without service. */
    private static final Duration PATIENCE_IF_GONE = Duration.ofSeconds(3);

    private static final String CHOICES =
            " Add --rehearsal for a copy whose apps reach nothing, or --source-is-gone if that fleet has stopped for good";

    private final Manifest.Fleet backup;
    private final BucketAddress target;
    private final Buckets buckets;
    private final Purpose purpose;
    private boolean restsOnProof;

    OneFleet(Manifest.Fleet backup, BucketAddress target, Buckets buckets, Purpose purpose) {
        this.backup = backup;
        this.target = target;
        this.buckets = buckets;
        this.purpose = purpose;
    }

    boolean isRehearsal() {
        return purpose == Purpose.REHEARSAL;
    }

    /** Comes before the target is touched, so that a refusal changes nothing there. */
    CompletableFuture<Void> check(Context context) {
        return Session.once(
                        context,
                        session -> Futures.decoded(session.context(), Cluster.KEY, Cluster.class)
                                .thenCombine(
                                        session.refreshRoster(), (cluster, _) -> isInPlace(cluster, session.rosters())))
                .thenCompose(inPlace -> inPlace || isRehearsal() ? Futures.done() : stopOrigin(context));
    }

    /** Comes once a lease has passed. A box of the backup's fleet that had yet to read its halt has stopped by then, or still beats. */
    CompletableFuture<Void> confirm(Context context) {
        return restsOnProof ? stopOrigin(context) : Futures.done();
    }

    /** Whether the backup's fleet is the one that a restore here fences. Fails if the target is not fit for the purpose. */
    private boolean isInPlace(Optional<Cluster> cluster, RosterFollower rosters) {
        RosterHead head = rosters.head();
        boolean holdsARehearsal = cluster.filter(Cluster::rehearsal).isPresent()
                || rosters.roster().settings().rehearsal();
        boolean isOwnBucket = target.equals(backup.origin());
        boolean isOfARehearsal = backup.choices().settings().rehearsal();
        if (holdsARehearsal && !isRehearsal()) {
            throw refusal("this bucket holds a rehearsal. Add --rehearsal, or use an empty bucket");
        } else if (isRehearsal() && !holdsARehearsal && (cluster.isPresent() || (isOwnBucket && !isOfARehearsal))) {
            throw refusal("a rehearsal needs an empty bucket of its own, with no 'init'");
        } else if (isOfARehearsal && purpose == Purpose.UNSTATED) {
            throw refusal("this is a backup of a rehearsal, whose real fleet may still run." + CHOICES);
        }
        return isOwnBucket || (head != null && head.cluster().equals(backup.cluster()) && !rosters.isCopy());
    }

    private CompletableFuture<Void> stopOrigin(Context context) {
        BucketAddress address = backup.origin();
        boolean hasWord = purpose == Purpose.SOURCE_IS_GONE;
        if (address == null) {
            return hasWord
                    ? Futures.done()
                    : CompletableFuture.failedFuture(refusal(
                            "the backup does not say which bucket it is from, so its fleet may still run." + CHOICES));
        }
        return new Origin(address, backup.cluster(), buckets)
                .stop(target, context, hasWord ? PATIENCE_IF_GONE : PATIENCE)
                .thenAccept(standing -> {
                    switch (standing) {
                        case Origin.Stopped _ -> restsOnProof = true;
                        case Origin.Running(boolean triedToMoveHere) ->
                            throw refusal(
                                    triedToMoveHere
                                            ? "the backup's fleet still runs in %s, since its move to this bucket did not happen. Repeat 'lamplighter cluster move' with %s, or stop its boxes first"
                                                    .formatted(address, address.flags())
                                            : "the backup's fleet still runs in %s. Stop its boxes first, or add --rehearsal for a copy whose apps reach nothing"
                                                    .formatted(address));
                        case Origin.Unknown(String why) -> {
                            if (!hasWord) {
                                throw refusal(
                                        "the backup's fleet may still run, and %s cannot show that it has stopped (%s)."
                                                        .formatted(address, why)
                                                + CHOICES);
                            }
                        }
                    }
                });
    }

    private static OperatorException refusal(String why) {
        return OperatorException.conflict("nothing was restored: " + why);
    }
}
