package lamplighter.operator.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Beats;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.recovery.Recovery;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.ClusterBucket;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.protocol.state.move.Buckets;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/**
 * Finds a backup's fleet for a restore into another bucket, through any moves and earlier restores, and stops it. Boxes that are
 * off may come back, so a fleet counts as stopped only once its roster is halted too. A fleet in which a box runs is never halted from here.
 *
 * @param halts false to say only what would come of it
 */
record Origin(BucketAddress target, Buckets buckets, Context context, Duration patience, boolean halts) {
    private static final int MOST_BUCKETS = 8;

    sealed interface Standing {}

    /** It cannot serve again, unless an operator recovers it. */
    record Stopped() implements Standing {}

    /** @param triedToMoveHere whether its last move to another bucket was to one of the target's name, and did not happen */
    record Running(BucketAddress at, boolean triedToMoveHere) implements Standing {}

    record Unknown(BucketAddress at, String why) implements Standing {}

    /** Only on the way to a verdict. */
    record WentOn(BucketAddress to) implements Standing {}

    /** What one bucket holds, read at about one time. */
    private record Seen(Optional<BucketMove> move, Optional<GetResult.Found> successor, List<Beats.Stored> beats) {}

    /** @param cluster the id that the fleet has in that bucket, if that is known */
    CompletableFuture<Standing> stop(BucketAddress address, @Nullable String cluster) {
        return stop(address, cluster, MOST_BUCKETS);
    }

    private CompletableFuture<Standing> stop(BucketAddress address, @Nullable String cluster, int bucketsLeft) {
        if (address.equals(target)) {
            return completedFuture(new Stopped()); // The restore itself fences that one.
        } else if (bucketsLeft == 0) {
            return completedFuture(new Unknown(address, "the fleet has changed buckets too often"));
        }
        var there = new Context(
                context.scheduler(), new ClusterBucket(buckets.open(address)), context.random(), (_, _) -> {});
        return Session.once(
                        there,
                        session ->
                                session.within(patience, "it does not answer", () -> look(session, address, cluster)))
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof OperatorException refusal
                        ? completedFuture(new Unknown(address, requireNonNull(refusal.getMessage())))
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(standing -> standing instanceof WentOn(BucketAddress next)
                        ? stop(next, null, bucketsLeft - 1)
                        : completedFuture(standing));
    }

    /** The beats are read after the roster. A box that beats later than a halt has had a lapse, and reads the roster before it serves. */
    private CompletableFuture<Standing> look(Session session, BucketAddress address, @Nullable String cluster) {
        Context there = session.context();
        return session.refreshRoster()
                .thenCompose(_ -> Futures.decoded(there, BucketMove.KEY, BucketMove.class))
                .thenCompose(move -> Futures.object(there, Successor.KEY)
                        .thenCombine(beats(session), (successor, beats) -> new Seen(move, successor, beats)))
                .thenCompose(seen -> {
                    Standing objection = objection(session, address, cluster, seen);
                    return objection != null
                            ? completedFuture(objection)
                            : halt(session, seen)
                                    .thenCompose(wrote ->
                                            wrote ? look(session, address, cluster) : completedFuture(new Stopped()));
                });
    }

    /** Null if the fleet is in this bucket, and nothing of it can be serving. */
    private @Nullable Standing objection(Session session, BucketAddress address, @Nullable String cluster, Seen seen) {
        RosterHead head = session.rosters().head();
        Optional<BucketAddress> movedTo = seen.move.filter(BucketMove::hasBegun).map(BucketMove::to);
        if (head != null && cluster != null && !head.cluster().equals(cluster)) {
            return new Unknown(address, "it now holds another cluster");
        } else if (seen.beats.stream().anyMatch(Beats.Stored::isRunning)) {
            return new Running(
                    address,
                    seen.move
                            .filter(move -> move.to().bucket().equals(target.bucket()))
                            .isPresent());
        } else if (movedTo.isPresent() && (head == null || !movedTo.get().equals(target))) {
            return new WentOn(movedTo.get()); // A move freezes the roster that it leaves behind.
        } else if (head == null) {
            return new Unknown(address, "it has no roster that can be read");
        } else if (Recovery.isUnderWay(head)) {
            return new Unknown(address, "a recovery or a restore has begun there");
        } else if (!session.rosters().roster().unconfirmed().isEmpty()
                || seen.beats.stream().anyMatch(Origin::mayRide)) {
            return new Unknown(address, "a box that is cut off from it may be riding out the outage");
        }
        return Successor.in(seen.successor, head)
                .filter(next -> !next.equals(target))
                .map(WentOn::new)
                .orElse(null);
    }

    /** Takes the next step, and completes with false if none was left. Of two restores, only one can name itself the successor. */
    private CompletableFuture<Boolean> halt(Session session, Seen seen) {
        RosterHead head = requireNonNull(session.rosters().head());
        if (!halts) {
            return completedFuture(false);
        } else if (session.rosters().roster().halt() == null) {
            var written = new CompletableFuture<Boolean>();
            session.rosters().propose(Change.halting(haltFor(target)), _ -> written.complete(true));
            return written;
        } else if (Successor.in(seen.successor, head).isEmpty()) {
            byte[] record = Json.encode(new Successor(head.floor(), target));
            return Futures.write(session.context(), Write.over(seen.successor.orElse(null), Successor.KEY, record))
                    .thenApply(_ -> true);
        }
        return completedFuture(false);
    }

    private static boolean mayRide(Beats.Stored stored) {
        Beat beat = stored.beat();
        return beat.witnesses() != null && beat.witnesses().ride().isPositive();
    }

    private static CompletableFuture<List<Beats.Stored>> beats(Session session) {
        var beats = new Beats(session);
        var stored = new ArrayList<Beats.Stored>();
        return Futures.list(session.context(), Beat.PREFIX)
                .thenCompose(listing -> session.each(
                        beats.boxes(listing), box -> beats.read(box).thenAccept(beat -> beat.ifPresent(stored::add))))
                .thenApply(_ -> stored);
    }

    private static String haltFor(BucketAddress target) {
        return "a backup of this fleet has been restored into %s. Give the nodes that address. To serve from here again, stop every box there, and run 'lamplighter recover'"
                .formatted(target);
    }
}
