package lamplighter.protocol.agent;

import java.time.Duration;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Keeps slots from a box that keeps crashing or being sealed. Each beat states the strikes, and a crash adds one.
 *
 * <pre>
 * on probation --keeps its lease for the whole probation--> may be given slots --keeps it for five minutes--> no strikes
 * </pre>
 *
 * A box may be sound for just as long as it has no apps. So each time that it fails after a probation, the next is twice as long.
 * But it is blamed only by comparison (rule 20): if no box has outlived its last incarnation, the fault was everybody's.
 */
final class Strikes {
    private static final int FOR_PROBATION = 2;
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(30);
    /** Crashes within a probation moved nothing, and count only up to this. A fleet's crash loop must not bar it for hours. */
    private static final int MOST_FOR_A_LOOP = 5;

    private static final int MOST_DOUBLINGS = 12;
    private static final Duration FORGIVEN_AFTER = Duration.ofMinutes(5);

    private final Context context;
    private final long since;
    private @Nullable LocalTick admittedAt;
    private boolean compared;
    private int count;
    private boolean onProbation;
    private LocalTick steadySince;

    /** @param since the epoch that admitted the last incarnation */
    Strikes(Context context, int count, long since) {
        this.context = context;
        this.since = since;
        this.count = count;
        onProbation = count >= FOR_PROBATION;
        steadySince = context.now();
    }

    /** Before each beat. */
    void review(boolean leaseRuns, Roster roster, boolean admitted) {
        admittedAt = admitted && admittedAt == null ? context.now() : admittedAt;
        // Until the wardens have looked again, the roster may still have those that died with it.
        compared = admittedAt != null && context.elapsed(admittedAt, Timings.MARK_PERIOD);
        if (onProbation && roster.members().stream().noneMatch(member -> member.admitted() <= since)) {
            onProbation = false;
            count = FOR_PROBATION - 1;
        }
        if (!leaseRuns) {
            steadySince = context.now();
        } else if (onProbation && context.elapsed(steadySince, probation())) {
            onProbation = false;
            steadySince = context.now();
        } else if (!onProbation && context.elapsed(steadySince, FORGIVEN_AFTER)) {
            count = 0;
        }
    }

    boolean awaitsComparison() {
        return onProbation && !compared;
    }

    boolean isOnProbation() {
        return onProbation && compared;
    }

    int stated() {
        return onProbation && count >= MOST_FOR_A_LOOP ? count - 1 : count;
    }

    private Duration probation() {
        return FIRST_PROBATION.multipliedBy(1L << Math.min(MOST_DOUBLINGS, count - FOR_PROBATION));
    }
}
