package lamplighter.protocol.detection;

import java.time.Duration;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;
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
     * @param withdrawal what its witness has said, if anything
     */
    record Evidence(
            BeatAge age,
            @Nullable Duration stated,
            Duration missed,
            Duration lull,
            @Nullable Withdrawn withdrawal) {}

    /**
     * The box's witness has withdrawn, so that only its short lease applies.
     *
     * @param missed the {@link WorkingTime} since a live box would have named another witness
     */
    record Withdrawn(Withdrawals.Notice notice, Duration missed) {}

    sealed interface Decision {}

    /** @param until when time alone will change the decision, or null if that takes another listing */
    record Wait(@Nullable LocalTick until) implements Decision {}

    /** Only the body says which lease it stated. It is read while that lease runs, so that the seal is one call. */
    record ReadBody() implements Decision {}

    record Seal(Duration lease, boolean witnessed) implements Decision {}

    private static final Duration LULL = Spans.times(Timings.BEAT_SLACK, 1.5);
    private static final Wait FOR_NEWS = new Wait(null);

    private SealRule() {}

    /** @param deference how long to leave the work to wardens of higher rank */
    static Decision decide(Evidence beat, Duration grace, Duration deference, LocalTick now) {
        Withdrawn withdrawal = beat.withdrawal();
        if (beat.stated() == null) {
            boolean withdrawn = withdrawal != null
                    && (beat.age().since().isBefore(withdrawal.notice().noticedBy())
                            || beat.age().watchEnds(withdrawal.notice().lease()).isBefore(now));
            return withdrawn || isOverdue(beat.missed(), beat.lull(), deference) ? new ReadBody() : FOR_NEWS;
        }
        Duration lease =
                withdrawal == null ? beat.stated() : withdrawal.notice().lease();
        LocalTick over = beat.age().watchEnds(lease);
        LocalTick due =
                (withdrawal == null ? over : over.orLater(withdrawal.notice().at())).plus(deference);
        if (now.isBefore(due)) {
            return new Wait(due);
        }
        boolean hadItsChance = withdrawal == null
                ? reaches(beat.missed(), grace.plus(deference)) && reaches(beat.lull(), LULL)
                : reaches(withdrawal.missed(), Withdrawals.GRACE);
        return hadItsChance && beat.age().outlasts(lease, now) ? new Seal(lease, withdrawal != null) : FOR_NEWS;
    }

    /** Whether it has missed a beat that it had the chance to write. */
    static boolean isOverdue(Duration missed, Duration lull, Duration deference) {
        return reaches(missed, Timings.BEAT_SLACK.plus(deference)) && reaches(lull, Timings.BEAT_SLACK.dividedBy(2));
    }

    private static boolean reaches(Duration span, Duration needed) {
        return span.compareTo(needed) >= 0;
    }
}
