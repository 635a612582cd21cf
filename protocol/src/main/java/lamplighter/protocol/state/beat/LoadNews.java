package lamplighter.protocol.state.beat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lamplighter.protocol.state.roster.WriteTrouble;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the loads in one box's beats, so that a listing shows which are worth reading. The number changes only when
 * placement would care, and so a fleet under a steady load is not read at all.
 */
public final class LoadNews {
    /** No app is awake, and there is nothing to tell. */
    public static final int IDLE = 0;

    static final int COUNT = 8;

    /** From this number up, the box waits for a warden. */
    private static final int FIRST_URGENT = 4;

    /** Of the box's limits, and of its load. A change must exceed both. */
    private static final double LEAST_OF_LIMITS = 0.025;

    private static final double LEAST_OF_LOAD = 0.04;

    private int news = IDLE;
    private int changes;
    private boolean wasRecovering;
    private Cost told = Cost.NONE;
    private List<Object> toldEvents = List.of();

    public static boolean isUrgent(int news) {
        return news >= FIRST_URGENT;
    }

    public Beat.Load number(Beat.Load load) {
        // No slot leaves a box that has orphans, and the load of one that they have saturated may never change again.
        boolean hasRecovered = wasRecovering && !load.recovering();
        wasRecovering = load.recovering();
        return load.numbered(next(
                hasRecovered,
                load.usage(),
                load.starts(),
                load.kept(),
                Stream.concat(
                                load.unprepared().stream().map(Readiness.Arriving::slot),
                                load.withSlowTakers().stream().map(Readiness.Waiting::slot))
                        .toList(),
                load.troubleWithKeys()));
    }

    private int next(
            boolean hasRecovered,
            Usage usage,
            Starts starts,
            List<Kept> kept,
            List<Integer> unprepared,
            @Nullable WriteTrouble trouble) {
        Cost total = usage.total();
        List<Object> events = List.of(starts, kept, unprepared, usage.refused() > 0, Optional.ofNullable(trouble));
        // A disowned slot is dark until a warden has read that, so each beat is news.
        boolean disowns = trouble != null && !trouble.disowned().isEmpty();
        if (usage.slots().isEmpty()
                && starts.areUneventful()
                && kept.isEmpty()
                && unprepared.isEmpty()
                && trouble == null) {
            news = IDLE;
        } else if (news == IDLE
                || disowns
                || hasRecovered
                || !events.equals(toldEvents)
                || differs(total, usage.limits())) {
            changes++;
            boolean urgent = !starts.turnedAway().isEmpty()
                    || !kept.isEmpty()
                    || !unprepared.isEmpty()
                    || usage.refused() > 0
                    || trouble != null;
            news = urgent ? FIRST_URGENT + changes % (COUNT - FIRST_URGENT) : 1 + changes % (FIRST_URGENT - 1);
            told = total;
            toldEvents = events;
        }
        return news;
    }

    private boolean differs(Cost total, Cost limits) {
        return Stream.of(Measure.values()).anyMatch(measure -> {
            long limit = measure.of(limits);
            long most = Math.max(measure.of(total), measure.of(told));
            return limit > 0
                    && (measure.isBalanced() || most > limit / 2)
                    && Math.abs(measure.of(total) - measure.of(told))
                            > Math.max(LEAST_OF_LIMITS * limit, LEAST_OF_LOAD * most);
        });
    }
}
