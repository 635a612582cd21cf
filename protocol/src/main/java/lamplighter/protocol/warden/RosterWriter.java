package lamplighter.protocol.warden;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import lamplighter.protocol.agent.slots.Mover;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.ProgressMark;
import lamplighter.protocol.state.roster.Receipt;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.RosterUpdate;
import lamplighter.protocol.warden.detection.BeatScanner;
import lamplighter.protocol.warden.detection.BeatTable;
import lamplighter.protocol.warden.detection.MembershipDiff;
import lamplighter.protocol.warden.detection.ProgressReport;
import lamplighter.protocol.witness.Withdrawals;
import org.jspecify.annotations.Nullable;

/** Writes the roster: joins, deaths and the heirs that follow from them, and the progress mark. One write is under way at a time. */
final class RosterWriter {

    private final Context context;
    private final Scope scope;
    private final RosterFollower follower;
    private final BeatTable table;
    private final BeatScanner scanner;
    private final MembershipDiff membershipDiff;
    private final Withdrawals withdrawals;
    private final SlotAssigner assigner;
    private final RosterCompactor compactor;
    private final Announcer announcer;
    private final SealNotices notices;
    private final BooleanSupplier isMember;
    private final Runnable review;

    /** The roster that the write under way leads to. */
    private @Nullable Roster writing;

    private @Nullable ProgressMark written;

    /** It stands while the next write is on its way, and a stand-in must not go off duty meanwhile. */
    private @Nullable ProgressMark writtenBefore;

    private Roster known;
    private LocalTick newsAt;
    private LocalTick placedAt = LocalTick.LONG_AGO;

    RosterWriter(
            Scope scope,
            RosterFollower follower,
            BeatTable table,
            BeatScanner scanner,
            Withdrawals withdrawals,
            Announcer announcer,
            Mover mover,
            BooleanSupplier isMember,
            Runnable review) {
        this.isMember = isMember;
        this.context = scope.context();
        this.scope = scope;
        this.follower = follower;
        this.table = table;
        this.scanner = scanner;
        this.review = review;
        this.withdrawals = withdrawals;
        this.announcer = announcer;
        notices = new SealNotices(context, follower, table, announcer);
        membershipDiff = new MembershipDiff(context, follower, table, scanner, withdrawals);
        known = follower.roster();
        assigner = new SlotAssigner(context, table, scanner, mover, known, review);
        compactor = new RosterCompactor(context);
        newsAt = context.now();
    }

    /** Whether the roster's progress mark is this warden's own. */
    boolean wroteTheMark() {
        ProgressMark mark = follower.mark().mark();
        return mark.equals(written) || mark.equals(writtenBefore);
    }

    /**
     * @param rank this warden's, from 0; those behind the first leave it time to act
     * @param renewMark whether to write even if nothing has changed
     */
    void review(int rank, boolean renewMark) {
        Roster roster = follower.roster();
        noteNews(roster);
        Change change = membershipDiff.take(roster);
        List<Departure> leaving = requireNonNull(change.left());
        if (writing != null) {
            Roster coming = writing;
            notices.review(leaving, slot -> nextInLine(coming, slot));
            return;
        }
        boolean leading = rank == 0;
        // While another warden is writing, only a departure is worth making it lose a write, and on a slow bucket
        // nothing is.
        Duration turn =
                roster.timings().takeoverDelay(rank).plus(context.bucketHealth().resendAfter());
        boolean yields = context.bucketHealth().isSlow() ? !wroteTheMark() : !leading && leaving.isEmpty();
        if (yields && !renewMark && !context.elapsed(follower.mark().at(), turn)) {
            return;
        }
        boolean placementDue = context.elapsed(placedAt, Timings.BACKUPS_LISTING)
                && (leading || context.elapsed(newsAt, roster.timings().takeoverDelay(rank)));
        if (change.size() > 0 || placementDue) {
            placedAt = context.now();
            change = leading ? change.withTroubles(assigner.troubles(roster)) : change;
            change = change.withHeirs(assigner.heirs(roster, change, leading));
            change = change.withStandbys(assigner.standbys(roster, change, follower.storeNow()));
        }
        if (!requireNonNull(change.joined()).isEmpty() && !isMember.getAsBoolean()) {
            change = change.starting(follower.coldStart());
        }
        RosterHead head = requireNonNull(follower.head());
        if (change.size() > 0) {
            Roster after = roster.next(change);
            notices.review(leaving, after::heir);
            write(head.with(change, context.uniqueId(), scanner.storeNow()), change, after);
        } else if (renewMark) {
            write(head.rewritten(context.uniqueId()), change, roster);
        }
        if (leading) {
            compactor.review(head, roster, scanner.storeNow());
        }
    }

    /** The slot's heir, or else its standby, if that one beats on time. */
    private @Nullable Member nextInLine(Roster roster, int slot) {
        return Stream.of(roster.heir(slot), roster.member(roster.standbyNumber(slot)))
                .filter(member -> member != null && !table.isOverdue(member))
                .findFirst()
                .orElse(null);
    }

    private void noteNews(Roster roster) {
        boolean newEpoch = roster.epoch() != known.epoch();
        if (newEpoch) {
            List<RosterHead.Step> steps = requireNonNull(follower.head()).steps();
            int seen = Math.clamp(steps.size() - (roster.epoch() - known.epoch()), 0, steps.size());
            assigner.follow(
                    known,
                    roster,
                    steps.stream().skip(seen).map(RosterHead.Step::change).toList());
            known = roster;
        }
        if (assigner.seesNewSuspects(roster) || newEpoch) {
            newsAt = context.now();
            placedAt = LocalTick.LONG_AGO;
        }
    }

    private void write(RosterHead next, Change change, Roster after) {
        writing = after;
        writtenBefore = wroteTheMark() ? follower.mark().mark() : null;
        written = ProgressReport.of(table, after.members(), follower.mark(), context.now(), scanner.storeNow())
                .withWaits(withdrawals.waitedMillis())
                .following(next.progress(), !isMember.getAsBoolean() && !follower.remembersAnEarlierRun());
        RosterHead head = compactor.trimmed(next.marked(written), scanner.storeNow());
        follower.propose(head, scope.whileOpen((Boolean landed) -> {
            writing = null;
            placedAt = LocalTick.LONG_AGO;
            if (!landed) {
                written = null; // Wardens that list at the same moment write equal marks.

                context.report(Event.ROSTER_CONTENDED, "another node wrote the roster first");
            } else {
                announce(head, change);
            }
            review.run();
        }));
    }

    private void announce(RosterHead head, Change change) {
        List<RosterHead.Step> steps = change.size() > 0 ? List.of(head.steps().getLast()) : List.of();
        announcer.announce(
                Receipt.Revision.of(head),
                signed -> new ToEdge.RosterWritten(new RosterUpdate(signed, steps, head.progress())));
        if (change.size() > 0) {
            context.report(Event.ROSTER_WRITTEN, "epoch %d: %s".formatted(head.epoch(), change.summary()));
        }
    }
}
