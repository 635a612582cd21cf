package lamplighter.protocol.warden;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.cluster.BoxState;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.membership.BeatAge;
import lamplighter.protocol.membership.OutageGrace;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;
import lamplighter.protocol.witness.Withdrawals;
import org.jspecify.annotations.Nullable;

/** Seals the beats that have fallen silent (rules 5 and 6). */
final class Sealer {
    /** A beat that has stood for this long is read, since it may state a shorter lease than today's. */
    private static final Duration READ_SILENT = Duration.ofSeconds(8);

    /** The beats that a wave of stragglers left behind are read this far into its ebb, so that the seals need not wait. */
    private static final double READ_AT_EBB = 0.5;

    /** Stragglers put seals off for at most this long after an outage, which leaves time for the roster and a poll. */
    private static final Duration LONGEST_WAVE = Duration.ofSeconds(7);

    private final Context context;
    private final BeatScanner watch;
    private final ChangedBeats news;
    private final OutageGrace grace;
    private final Withdrawals withdrawals;
    private final String self;

    Sealer(Context context, BeatScanner watch, OutageGrace grace, Withdrawals withdrawals, String self) {
        this.context = context;
        this.watch = watch;
        news = new ChangedBeats(context, watch);
        this.grace = grace;
        this.withdrawals = withdrawals;
        this.self = self;
    }

    /**
     * @param deference how long to leave the work to a warden of higher rank
     * @return the next moment at which a watch will be complete
     */
    LocalTick review(Timings timings, Duration deference) {
        LocalTick next = context.now().plus(READ_SILENT);
        for (ObservedBeat observed : watch.observedBeats()) {
            if (observed.busy) {
                continue;
            }
            Member member = watch.member(observed.box);
            if (news.fetch(observed, member, deference)) {
                continue;
            }
            BeatAge silence = observed.silence;
            if (member != null && observed.isRead() && observed.beat() == null) {
                barUnreadable(observed, member);
            } else if (silence != null && !Beat.signalsSeal(observed.signal) && !observed.box.equals(self)) {
                next = next.orEarlier(judge(observed, silence, timings, deference));
            }
        }
        return next;
    }

    /** Reads or seals a beat whose time has come, and returns when to look at it again without any news. */
    private LocalTick judge(ObservedBeat observed, BeatAge silence, Timings timings, Duration deference) {
        LocalTick now = context.now();
        Beat beat = observed.isRead() ? observed.beat() : null;
        Withdrawals.Notice notice = withdrawals.against(observed.box, beat);
        boolean withdrawn = notice != null && silence.since().isBefore(notice.noticedBy());
        if (!observed.isRead() && (withdrawn || observed.signal == BoxState.EVICTED.signal())) {
            watch.read(observed); // So that the seal need not wait for it.
            return now.plus(READ_SILENT);
        }
        Duration lease =
                notice != null ? notice.lease() : beat != null ? beat.lease() : Spans.min(timings.lease(), READ_SILENT);
        LocalTick since = beat == null ? silence.seemsSince(now) : silence.since();
        LocalTick due = since.plus(lease);
        due = (notice == null ? due : due.orLater(notice.at())).plus(deference);
        if (now.isBefore(due)) {
            return due;
        } else if (!observed.isRead()) {
            if (hadItsChance(since, lease, notice, timings, READ_AT_EBB)) {
                watch.read(observed); // Only the body says which lease it stated, and when it was sent.
            }
        } else if (beat != null
                && hadItsChance(since, lease, notice, timings, 1)
                && !othersAreReturning()
                && silence.at(watch.storeNow()).outlasts(lease, now)) {
            seal(observed, beat, lease, notice != null);
        }
        return now.plus(READ_SILENT);
    }

    /**
     * Whether the bucket has worked for long enough since the box's next beat fell due, by our own beats or by the others'.
     *
     * @param ebb how much of {@link Stragglers#ebb} will do
     */
    private boolean hadItsChance(
            LocalTick since, Duration lease, Withdrawals.@Nullable Notice notice, Timings timings, double ebb) {
        if (notice != null) {
            return grace.workedFor(Withdrawals.GRACE, notice.noticedBy());
        }
        LocalTick fellDue = since.plus(Timings.beatPeriod(lease, false));
        return grace.workedFor(timings.grace(), fellDue) || watch.stragglers().ebb(timings.grace(), fellDue) >= ebb;
    }

    /** This warden's own beats can be prompt while a cold store has yet to accept the others' connections. */
    private boolean othersAreReturning() {
        return watch.stragglers().areStillComing() && !context.elapsed(grace.lastOutage(), LONGEST_WAVE);
    }

    private void seal(ObservedBeat observed, Beat beat, Duration lease, boolean witnessed) {
        String silence = (witnessed ? "its witness heard nothing for %s" : "silent for its lease of %s")
                .formatted(Spans.text(lease));
        Beat sealed = beat.sealed(context.uniqueId(), silence, true);
        watch.rewrite(
                observed,
                sealed,
                () -> context.report(
                        witnessed ? Event.SEALED_BY_WITNESS : Event.SEALED,
                        "sealed incarnation %s of %s: %s".formatted(beat.incarnation(), observed.box, sealed.cause())));
    }

    /**
     * A member's beat is missing or corrupt. Absence cannot be watched: where {@code If-Match} creates, the box may beat
     * and lose that beat too between two looks. So an eviction with the longest lease takes its place, and is watched.
     */
    private void barUnreadable(ObservedBeat observed, Member member) {
        ObservedBeat.Read read = requireNonNull(observed.read);
        if (read.epoch() < member.admitted()) {
            watch.read(observed);
            return;
        }
        String cause = "its beat was " + (read.tag() == null ? "deleted" : "corrupt");
        Beat standIn = Beat.standIn(member.incarnation(), member.profile(), member.state(), member.admitted());
        watch.rewrite(
                observed,
                standIn.evicted(context.uniqueId(), cause),
                () -> context.report(
                        Event.BARRED_UNREADABLE,
                        "barred incarnation %s of %s: %s".formatted(member.incarnation(), member.box(), cause)));
    }
}
