package lamplighter.protocol.warden.detection;

import java.time.Duration;
import lamplighter.protocol.kernel.bucket.WorkingTime;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.witness.Withdrawals;
import org.jspecify.annotations.Nullable;

/**
 * The decision to seal one beat (rule 6), as a pure function of what is known of it.
 *
 * <p>Safety needs only {@link BeatAge#outlasts}: the lease that this very version states is over, by the store's clock and
 * by ours. The grace spares a box that lives, but has had no chance to beat.
 */
final class SealRule {
    /**
     * @param stated the lease in this version's body, or null if it has not been read
     * @param missed the {@link WorkingTime} since its next beat fell due
     * @param lull the working time since any other box came back from an outage
     * @param testimony what its witnesses have said, if it names any
     * @param calmSince since when the bucket and its own witnesses have been there for this warden
     */
    record Evidence(
            BeatAge age,
            @Nullable Duration stated,
            Duration missed,
            Duration lull,
            Withdrawals.@Nullable Testimony testimony,
            LocalTick calmSince) {}

    sealed interface Decision {}

    /** @param until when time alone will change the decision, or null if that takes another listing */
    record Wait(@Nullable LocalTick until) implements Decision {}

    /** Only the body says which lease it stated. It is read while that lease runs, so that the seal is one call. */
    record ReadBody() implements Decision {}

    /** Its witnesses must be asked to withdraw, so that it stops as its lease ends. */
    record Revoke(WitnessTerm term) implements Decision {}

    /** @param mayRideOn the term on which the box may still be serving, if none of its witnesses has answered */
    record Seal(Duration lease, boolean witnessed, @Nullable WitnessTerm mayRideOn) implements Decision {}

    private static final Duration LULL = Spans.times(Timings.BEAT_SLACK, 1.5);
    static final Wait FOR_NEWS = new Wait(null);

    private SealRule() {}

    /** @param deference how long to leave the work to wardens of higher rank */
    static Decision decide(Evidence beat, Duration grace, Duration deference, LocalTick now) {
        Duration lease = beat.stated();
        if (lease == null) {
            return isOverdue(beat.missed(), beat.lull(), deference) ? new ReadBody() : FOR_NEWS;
        }
        LocalTick due = beat.age().watchEnds(lease).plus(deference);
        boolean hadItsChance = reaches(beat.missed(), grace.plus(deference)) && reaches(beat.lull(), LULL);
        boolean over = hadItsChance && !now.isBefore(due) && beat.age().outlasts(lease, now);
        Decision plain = over ? new Seal(lease, false, null) : now.isBefore(due) ? new Wait(due) : FOR_NEWS;
        Withdrawals.Testimony testimony = beat.testimony();
        if (testimony == null) {
            return plain;
        } else if (WitnessedSealRule.mayRide(testimony)) {
            WitnessTerm term = testimony.term();
            LocalTick revokedAt = testimony.revokedAt();
            if (over && revokedAt != null && !now.isBefore(WitnessedSealRule.answerDue(term, revokedAt))) {
                return new Seal(lease, false, term);
            }
            return hadItsChance && !WitnessedSealRule.answerDue(term, now).isBefore(due) ? new Revoke(term) : FOR_NEWS;
        }
        LocalTick notBefore =
                testimony.at().orLater(beat.calmSince().plus(grace)).plus(deference);
        Decision early = WitnessedSealRule.early(beat.age(), testimony, notBefore, now);
        // Witnesses that withdrew because they were asked to have not found the box silent.
        return over || early.equals(FOR_NEWS) || testimony.revokedAt() != null ? plain : early;
    }

    /** Whether it has missed a beat that it had the chance to write. */
    static boolean isOverdue(Duration missed, Duration lull, Duration deference) {
        return reaches(missed, Timings.BEAT_SLACK.plus(deference)) && reaches(lull, Timings.BEAT_SLACK.dividedBy(2));
    }

    private static boolean reaches(Duration span, Duration needed) {
        return span.compareTo(needed) >= 0;
    }
}
