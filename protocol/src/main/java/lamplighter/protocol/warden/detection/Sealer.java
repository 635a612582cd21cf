package lamplighter.protocol.warden.detection;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.witness.Withdrawals;
import org.jspecify.annotations.Nullable;

/** Carries out the {@link SealRule} for every beat in the table, and reads those that have news for the roster. */
public final class Sealer {
    private final Context context;
    private final RosterFollower follower;
    private final BeatTable table;
    private final BeatScanner scanner;
    private final Withdrawals withdrawals;
    private final RideEnds rideEnds = new RideEnds();

    public Sealer(
            Context context, RosterFollower follower, BeatTable table, BeatScanner scanner, Withdrawals withdrawals) {
        this.context = context;
        this.follower = follower;
        this.table = table;
        this.scanner = scanner;
        this.withdrawals = withdrawals;
    }

    /**
     * @param deference how long to leave the work to wardens of higher rank
     * @return the next moment at which a lease will be over, if any is running out
     */
    public @Nullable LocalTick review(Duration grace, Duration deference) {
        LocalTick now = context.now();
        List<ObservedBeat> due = table.due();
        // News goes first: in a mass failure, reads of the overdue would otherwise keep seals out of the roster.
        for (ObservedBeat observed : due) {
            if ((observed.unlisted || observed.hasNews(table.member(observed.box), now))
                    && context.elapsed(observed.signalSince, deference)) {
                scanner.read(observed);
            }
        }
        LocalTick next = null;
        for (ObservedBeat observed : due) {
            Member member = table.member(observed.box);
            observed.settleDoubt(now);
            BeatAge age = observed.age;
            if (scanner.isBusyWith(observed) || observed.hasNews(member, now)) {
                continue;
            }
            if (member != null && observed.isRead() && observed.beat() == null) {
                barUnreadable(observed, member);
            } else if (age != null && !Beat.signalsSeal(observed.signal)) {
                if (hasDoubtfulLease(observed, now) && context.elapsed(observed.unansweringAt, deference)) {
                    scanner.read(observed);
                }
                bookEndOfRide(observed, age, member);
                switch (SealRule.decide(evidence(observed, age), grace, deference, now)) {
                    case SealRule.Wait(LocalTick until) ->
                        next = until == null || (next != null && next.isBefore(until)) ? next : until;
                    case SealRule.ReadBody _ -> {
                        if (!observed.isRead()) { // Otherwise it is corrupt, and no member's.
                            scanner.read(observed);
                        }
                    }

                    case SealRule.Revoke(WitnessTerm term) -> {
                        if (!WitnessedSealRule.answerDue(term, now).isBefore(observed.rideEnds.plus(deference))) {
                            withdrawals.revoke(requireNonNull(observed.beat()), term);
                        }
                    }
                    case SealRule.Seal seal -> seal(observed, requireNonNull(observed.beat()), seal);
                }
            }
        }
        return next;
    }

    /**
     * A throttled warden takes an unread beat to state a long lease, as its own does, and so waits long for the next. But the box may
     * not have been throttled. If an edge finds it silent, the read that its seal needs anyway is made at once.
     */
    private boolean hasDoubtfulLease(ObservedBeat observed, LocalTick now) {
        return observed.isUnanswering()
                && !observed.isRead()
                && context.bucketHealth().throttling(now);
    }

    /** A strained bucket's deadlines have no room for turns. */
    private void bookEndOfRide(ObservedBeat observed, BeatAge age, @Nullable Member member) {
        Beat beat = observed.isRead() ? observed.beat() : null;
        if (beat == null
                || member == null
                || beat.witnesses() == null
                || !beat.witnesses().ridesOut()) {
            return;
        }
        LocalTick leaseEnds = age.watchEnds(beat.lease());
        if (observed.rideEnds.isBefore(leaseEnds)
                && table.isOverdue(member)
                && !observed.isMissedByWitnesses(context.now())
                && !context.bucketHealth().strained(context.now())) {
            observed.rideEnds = rideEnds.book(
                    leaseEnds,
                    observed.seemsSince(context.now()).plus(beat.lease()),
                    WitnessedSealRule.answerDue(beat.witnesses(), context.now()),
                    beat.load().slots(),
                    follower.roster().timings().spareRate());
        }
    }

    private SealRule.Evidence evidence(ObservedBeat observed, BeatAge age) {
        Beat beat = observed.isRead() ? observed.beat() : null;
        return new SealRule.Evidence(
                age,
                beat == null ? null : beat.lease(),
                table.missed(observed),
                table.lull(observed),
                beat == null || age.mayHaveGoneBack() ? null : withdrawals.against(beat),
                withdrawals.calmSince());
    }

    private void seal(ObservedBeat observed, Beat beat, SealRule.Seal seal) {
        String cause = (seal.witnessed() ? Departure.UNHEARD : Departure.SILENT) + Spans.text(seal.lease());
        WitnessTerm mayRideOn = requireNonNull(observed.age).mayHaveGoneBack()
                ? table.lostTerm(table.member(observed.box), beat)
                : seal.mayRideOn();
        Beat sealed = mayRideOn == null
                ? beat.sealed(context.uniqueId(), cause, true)
                : beat.sealedUnconfirmed(context.uniqueId(), cause, mayRideOn);
        scanner.rewrite(
                observed,
                sealed,
                () -> context.report(
                        seal.witnessed() ? Event.SEALED_BY_WITNESS : Event.SEALED,
                        "sealed incarnation %s of %s: %s".formatted(beat.incarnation(), observed.box, sealed.cause())));
    }

    /**
     * A member's beat is missing or corrupt. It may have stated any lease, so an eviction with the longest takes its
     * place, and is watched. A seal is final, so one that was lost is only written again.
     */
    private void barUnreadable(ObservedBeat observed, Member member) {
        ObservedBeat.Read read = requireNonNull(observed.read);
        if (read.epoch() < member.admitted()) {
            scanner.read(observed);
            return;
        } else if (!follower.hasReadSince(read.at())) {
            return; // The whole bucket may be lost, and must not be quietly filled again.
        }
        String cause = "its beat was " + (read.tag() == null ? "deleted" : "corrupt");
        Beat seal = observed.lostSealOf(member);
        if (seal != null) {
            scanner.rewrite(
                    observed,
                    seal.witnesses() == null
                            ? seal.sealed(
                                    context.uniqueId(),
                                    seal.cause(),
                                    requireNonNull(seal.verdict()).crashed())
                            : seal.sealedUnconfirmed(context.uniqueId(), seal.cause(), seal.witnesses()),
                    () -> context.report(
                            Event.BARRED_UNREADABLE,
                            "sealed incarnation %s of %s again: %s"
                                    .formatted(member.incarnation(), member.box(), cause)));
            return;
        }
        Beat standIn = Beat.standIn(
                member.incarnation(),
                member.profile(),
                member.state(),
                member.admitted(),
                table.lostTerm(member, null));
        scanner.rewrite(
                observed,
                standIn.evicted(context.uniqueId(), cause),
                () -> context.report(
                        Event.BARRED_UNREADABLE,
                        "barred incarnation %s of %s: %s".formatted(member.incarnation(), member.box(), cause)));
    }
}
