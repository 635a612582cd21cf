package lamplighter.operator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.Buckets;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.Testimony;
import lamplighter.volume.VolumeStore;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restore from making a second fleet whose apps can act. A restore fences only the boxes of its own bucket. So in any other
 * bucket than the backup's, it proves that the backup's fleet has stopped, or has the operator's word for that, or makes a rehearsal.
 * It needs that word at the backup's own address too, if nothing there shows the fleet, since that may have moved away.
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

    /** Where the fleet that must stop was last known to be, and its id there. Null if there is none, or nothing can be learnt of it. */
    private @Nullable BucketAddress rival;

    private @Nullable String rivalsId;
    private boolean isInPlace;

    /** Whether the check has had only the operator's word for the backup's fleet. */
    private boolean isSourceLost;

    private boolean areVolumeBucketsLost;

    /** Those of the cluster that is in the target bucket now. */
    private List<String> ownVolumeBuckets = List.of();

    OneFleet(Manifest.Fleet backup, BucketAddress target, Buckets buckets, Purpose purpose) {
        this.backup = backup;
        this.target = target;
        this.buckets = buckets;
        this.purpose = purpose;
    }

    boolean isRehearsal() {
        return purpose == Purpose.REHEARSAL;
    }

    /**
     * Whether the backup's volume buckets become this cluster's. They are at the backup's own store, and a fleet that was only halted may be
     * recovered, and then needs its volumes as they were. Ask once {@link #check} has passed.
     */
    boolean inheritsVolumeBuckets() {
        BucketAddress origin = backup.origin();
        if (isRehearsal() || areVolumeBucketsLost) {
            return false;
        } else if (origin == null) {
            return true;
        }
        return origin.sharesItsStoreWith(target)
                && (isInPlace
                        || (isSourceLost
                                && backup.choices().settings().volumeBuckets().stream()
                                        .noneMatch(origin::sharesItsNameWith)));
    }

    /** Comes before anything is touched, so that most refusals change nothing. */
    CompletableFuture<Void> check(Context context) {
        return Session.once(context, this::findRival)
                .thenCompose(_ -> stopRival(context, false))
                .thenRun(() -> isSourceLost = rival == null)
                .thenCompose(_ -> Fanout.each(volumeBucketsNeeded(), 1, bucket -> tryVolumeBucket(context, bucket)));
    }

    private List<String> volumeBucketsNeeded() {
        return Stream.concat(
                        ownVolumeBuckets.stream(),
                        backup.choices().settings().volumeBuckets().stream().filter(_ -> inheritsVolumeBuckets()))
                .distinct()
                .toList();
    }

    /** One of the backup's may have been lost with the fleet's bucket, or given up since, and the backup has every volume. */
    private CompletableFuture<?> tryVolumeBucket(Context context, String bucket) {
        return Session.once(
                        context,
                        session -> session.within(
                                PATIENCE,
                                "it does not answer",
                                () -> hasAny(VolumeStore.inBucket(session.context(), bucket), AppVolume.KEYS)))
                .exceptionallyCompose(failure -> {
                    if (!(Futures.cause(failure) instanceof OperatorException why)) {
                        return CompletableFuture.failedFuture(failure);
                    } else if (ownVolumeBuckets.contains(bucket)) {
                        throw refusal(
                                "the fleet's volume bucket %s cannot be used (%s). Make it again, or restore into a new bucket"
                                        .formatted(bucket, why.getMessage()));
                    }
                    areVolumeBucketsLost = true;
                    return completedFuture(false);
                });
    }

    /** Comes after every other refusal, since it halts the backup's fleet. By then every box that reaches this bucket has shown itself. */
    CompletableFuture<Void> confirm(Context context) {
        return (isInPlace && purpose == Purpose.UNSTATED ? requireSignOfFleet(context) : Futures.done())
                .thenCompose(_ -> stopRival(context, true));
    }

    /** A bucket that the fleet has left, and that was then emptied, looks like one whose disk was lost. An 'init' since changes nothing. */
    private CompletableFuture<Void> requireSignOfFleet(Context here) {
        return Stream.of(
                        Futures.decoded(here, Cluster.KEY, Cluster.class)
                                .thenApply(cluster -> cluster.filter(
                                                found -> found.id().equals(backup.cluster()))
                                        .isPresent()),
                        Futures.decoded(here, RosterHead.KEY, RosterHead.class)
                                .thenApply(roster -> roster.filter(head -> head.floor() > 0
                                                || head.cluster().equals(backup.cluster()))
                                        .isPresent()),
                        hasAny(here, Beat.PREFIX),
                        hasAny(here, Testimony.KEY))
                .reduce(completedFuture(false), (one, other) -> one.thenCombine(other, Boolean::logicalOr))
                .thenAccept(isShown -> {
                    if (!isShown) {
                        throw refusal(
                                "nothing in this bucket shows that the backup's fleet is still here, so it may have moved."
                                        + " Restore into its present bucket, or add --source-is-gone if it runs in no other");
                    }
                });
    }

    private static CompletableFuture<Boolean> hasAny(Context here, String prefix) {
        return Futures.list(here, prefix)
                .thenApply(listing -> !listing.entries().isEmpty());
    }

    private CompletableFuture<Void> findRival(Session session) {
        Context here = session.context();
        return session.refreshRoster()
                .thenCompose(_ -> Futures.decoded(here, Cluster.KEY, Cluster.class)
                        .thenAcceptBoth(
                                isEmpty(here), (cluster, isEmpty) -> checkFit(cluster, isEmpty, session.rosters())))
                .thenCompose(_ -> Futures.object(here, Successor.KEY))
                .thenAccept(successor -> {
                    RosterHead head = session.rosters().head();
                    ownVolumeBuckets = session.rosters().roster().settings().volumeBuckets();
                    isInPlace = target.equals(backup.origin())
                            || (head != null
                                    && head.cluster().equals(backup.cluster())
                                    && !session.rosters().isCopy());
                    if (isRehearsal()) {
                        return;
                    } else if (isInPlace) {
                        rival = head == null
                                ? null
                                : Successor.in(successor, head).orElse(null);
                    } else if (backup.origin() != null) {
                        rival = backup.origin();
                        rivalsId = backup.cluster();
                    } else if (purpose != Purpose.SOURCE_IS_GONE) {
                        throw refusal("the backup does not say which bucket it is from, so its fleet may still run."
                                + CHOICES);
                    }
                });
    }

    /** Only a rehearsal asks. A fleet serves on without any one of its objects, and may keep its volumes here. */
    private CompletableFuture<Boolean> isEmpty(Context here) {
        if (!isRehearsal()) {
            return completedFuture(false);
        }
        return Stream.of(Cluster.KEY, RosterHead.KEY, Beat.PREFIX, CatalogHead.KEY, AppVolume.KEYS)
                .map(prefix -> hasAny(here, prefix).thenApply(any -> !any))
                .reduce(
                        CompletableFuture.completedFuture(true),
                        (one, other) -> one.thenCombine(other, Boolean::logicalAnd));
    }

    private void checkFit(Optional<Cluster> cluster, boolean isEmpty, RosterFollower rosters) {
        boolean holdsARehearsal = cluster.filter(Cluster::rehearsal).isPresent()
                || rosters.roster().settings().rehearsal();
        boolean isOfARehearsal = backup.choices().settings().rehearsal();
        if (holdsARehearsal && !isRehearsal()) {
            throw refusal("this bucket holds a rehearsal. Add --rehearsal, or use an empty bucket");
        } else if (isRehearsal()
                && !holdsARehearsal
                && (!isEmpty
                        || backup.choices().settings().volumeBuckets().contains(target.bucket())
                        || (target.equals(backup.origin()) && !isOfARehearsal))) {
            throw refusal("a rehearsal needs an empty bucket of its own, with no 'init'");
        } else if (isOfARehearsal && purpose == Purpose.UNSTATED) {
            throw refusal("this is a backup of a rehearsal, whose real fleet may still run." + CHOICES);
        }
    }

    private CompletableFuture<Void> stopRival(Context context, boolean halts) {
        if (rival == null) {
            return Futures.done();
        }
        boolean hasWord = purpose == Purpose.SOURCE_IS_GONE;
        return new Origin(target, buckets, context, hasWord ? PATIENCE_IF_GONE : PATIENCE, halts)
                .stop(rival, rivalsId)
                .thenAccept(standing -> {
                    if (standing instanceof Origin.Running(BucketAddress at, boolean triedToMoveHere)) {
                        throw refusal(
                                triedToMoveHere
                                        ? "the backup's fleet still runs in %s, since its move to this bucket did not happen. Repeat 'lamplighter cluster move' with %s, or stop its boxes first"
                                                .formatted(at, at.flags())
                                        : "the backup's fleet still runs in %s. Stop its boxes first, or add --rehearsal for a copy whose apps reach nothing"
                                                .formatted(at));
                    } else if (standing instanceof Origin.Unknown(BucketAddress at, String why)) {
                        if (!hasWord) {
                            throw refusal(
                                    "the backup's fleet may still run, and %s cannot show that it has stopped (%s)."
                                                    .formatted(at, why)
                                            + CHOICES);
                        }
                        rival = null;
                    }
                });
    }

    private static OperatorException refusal(String why) {
        return OperatorException.conflict("nothing was restored: " + why);
    }
}
