package lamplighter.protocol.warden;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.Scope;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.roster.Change;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.roster.RosterFollower;
import lamplighter.protocol.roster.RosterHead;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;

/** Writes the roster: joins, deaths and the heirs that follow from them, in batches, and a pulse when there are none. */
final class RosterWriter {
    private static final Duration LEAST_GAP = Duration.ofMillis(50);
    private static final Duration LONGEST_GAP = Duration.ofMillis(800);
    /** Each epoch sends its heirs to read the roster. The next waits, so that this takes a third of the spare budget. */
    private static final int REQUESTS_PER_READER = 3;

    private static final Duration LONGEST_BATCH = Duration.ofSeconds(2);
    /** With no change of members, placement is looked at again this often. */
    private static final Duration PLACEMENT_PERIOD = Duration.ofSeconds(1);

    private final Context context;
    private final Scope scope;
    private final RosterFollower follower;
    private final BeatScanner watch;
    private final MembershipDiff membershipDiff;
    private final SlotAssigner assigner;
    private final RosterCompactor compactor;
    private final Runnable review;

    private boolean writing;
    private LocalTick nextWrite = LocalTick.LONG_AGO;
    private LocalTick batchEnds = LocalTick.LONG_AGO;
    private String lastWrite = "";
    private Roster known;
    private LocalTick epochSince;
    private LocalTick placedAt = LocalTick.LONG_AGO;

    RosterWriter(Scope scope, RosterFollower follower, BeatScanner watch, BooleanSupplier edgesExist, Runnable review) {
        this.context = scope.context();
        this.scope = scope;
        this.follower = follower;
        this.watch = watch;
        this.review = review;
        membershipDiff = new MembershipDiff(context, watch);
        known = follower.roster();
        assigner = new SlotAssigner(context, watch, known, edgesExist);
        compactor = new RosterCompactor(context);
        epochSince = context.now();
    }

    /** Whether this warden acts at once: it ranks first, or the last write of the roster was its own. */
    boolean leads(int rank) {
        return rank == 0 || requireNonNull(follower.head()).writes().getLast().equals(lastWrite);
    }

    /**
     * @param rank this warden's, from 0; those behind the first leave it time to act
     * @param atWork whether it would notice and seal a death, which is what a pulse says
     */
    void review(int rank, boolean atWork) {
        Roster roster = follower.roster();
        noteEpoch(roster);
        if (writing || context.now().isBefore(nextWrite.orLater(batchEnds))) {
            return;
        }
        boolean leading = leads(rank);
        Change change = membershipDiff.take(roster);
        boolean placementDue = context.elapsed(placedAt, PLACEMENT_PERIOD)
                && (leading || context.elapsed(epochSince, Duration.ofSeconds(rank)));
        if (change.size() > 0 || placementDue) {
            placedAt = context.now();
            change = change.withHeirs(assigner.heirs(roster, change, leading));
        }
        RosterHead head = requireNonNull(follower.head());
        if (change.size() > 0) {
            write(head.with(change, context.uniqueId(), watch.storeNow()), change, roster);
        } else if (atWork && follower.age().compareTo(Timings.PULSE.plusSeconds(leading ? 0 : 1 + rank)) >= 0) {
            write(head.pulsed(context.uniqueId()), change, roster);
        }
        if (leading) {
            compactor.review(head, roster, watch.storeNow());
        }
    }

    private void noteEpoch(Roster roster) {
        if (roster.epoch() != known.epoch()) {
            List<Roster.Move> moves = roster.movesSince(known);
            known = roster;
            assigner.follow(roster, moves);
            int readers = Math.min(moves.size(), roster.members().size());
            batchEnds = context.now()
                    .plus(Spans.min(
                            LONGEST_BATCH,
                            Spans.ofSeconds(REQUESTS_PER_READER
                                    * readers
                                    / roster.timings().spareRate())));
            epochSince = context.now();
            placedAt = LocalTick.LONG_AGO;
        }
    }

    private void write(RosterHead next, Change change, Roster before) {
        writing = true;
        lastWrite = next.writes().getLast();
        follower.propose(compactor.trimmed(next, watch.storeNow()), scope.whileOpen((Boolean landed) -> {
            writing = false;
            placedAt = LocalTick.LONG_AGO;
            // A large change is followed by a longer batch.
            Duration gap = Spans.min(
                    LONGEST_GAP,
                    Spans.max(
                            LEAST_GAP,
                            Spans.ofSeconds(change.size() / before.timings().spareRate())));
            nextWrite = landed ? context.now().plus(gap) : LocalTick.LONG_AGO;
            if (!landed) {
                context.report(Event.ROSTER_CONTENDED, "another node wrote the roster first");
            } else if (change.size() > 0) {
                context.report(Event.ROSTER_WRITTEN, "epoch %d: %s".formatted(next.epoch(), change.summary()));
            }
            context.at(nextWrite, review);
        }));
    }
}
