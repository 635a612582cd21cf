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
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.ClusterBucket;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.protocol.state.move.Buckets;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The bucket that a backup was made from, as a restore into another bucket finds it. Boxes that are off may come back, so a fleet
 * counts as stopped only once its roster is halted too. A fleet in which a box runs is never halted from here.
 *
 * @param cluster the id of the backup's cluster, if the backup has it
 */
record Origin(BucketAddress address, @Nullable String cluster, Buckets buckets) {
    sealed interface Standing {}

    /** It cannot serve again, unless an operator recovers it. */
    record Stopped() implements Standing {}

    /** @param triedToMoveHere whether its last move to another bucket was to the target, and did not happen */
    record Running(boolean triedToMoveHere) implements Standing {}

    record Unknown(String why) implements Standing {}

    /** Halts the fleet if no box runs. The boxes of one that was halted are looked for again, since one may have come back meanwhile. */
    CompletableFuture<Standing> stop(BucketAddress target, Context context, Duration patience) {
        var there = new Context(
                context.scheduler(), new ClusterBucket(buckets.open(address)), context.random(), (_, _) -> {});
        return Session.once(
                        there, session -> session.within(patience, "it does not answer", () -> stop(session, target)))
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof OperatorException refusal
                        ? completedFuture(new Unknown(requireNonNull(refusal.getMessage())))
                        : CompletableFuture.failedFuture(failure));
    }

    /** Endpoints are not compared, since one store has many. */
    private CompletableFuture<Standing> stop(Session session, BucketAddress target) {
        return Futures.decoded(session.context(), BucketMove.KEY, BucketMove.class)
                .thenCombine(
                        session.refreshRoster(),
                        (move, _) -> move.filter(tried -> tried.to().bucket().equals(target.bucket())))
                .thenCompose(move -> beats(session).thenCompose(beats -> judge(session, target, move, beats)));
    }

    private CompletableFuture<Standing> judge(
            Session session, BucketAddress target, Optional<BucketMove> moveHere, List<Beats.Stored> beats) {
        var head = session.rosters().head();
        Roster roster = session.rosters().roster();
        if (head != null && cluster != null && !head.cluster().equals(cluster)) {
            return completedFuture(new Unknown("it now holds another cluster"));
        } else if (beats.stream().anyMatch(Beats.Stored::isRunning)) {
            return completedFuture(new Running(moveHere.isPresent()));
        } else if (head == null) {
            // A move freezes the roster that it leaves behind.
            return completedFuture(
                    moveHere.filter(BucketMove::hasBegun).isPresent()
                            ? new Stopped()
                            : new Unknown("it has no roster that can be read"));
        } else if (!roster.unconfirmed().isEmpty() || beats.stream().anyMatch(Origin::mayRide)) {
            return completedFuture(new Unknown("a box that is cut off from it may be riding out the outage"));
        } else if (roster.halt() != null) {
            return completedFuture(new Stopped());
        }
        var written = new CompletableFuture<Boolean>();
        session.rosters().propose(Change.halting(haltFor(target)), written::complete);
        return written.thenCompose(_ -> stop(session, target));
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
