package lamplighter.protocol.box;

import java.time.Duration;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.cluster.BoxState;
import lamplighter.protocol.link.EdgeDirectory;
import lamplighter.protocol.time.LocalTick;
import org.jspecify.annotations.Nullable;

/** What a box says of its own fitness in each beat. Wardens decide what follows from it. */
final class Condition {
    private static final int STRIKES_FOR_PROBATION = 2;
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(30);
    private static final int MOST_DOUBLINGS = 3;
    private static final Duration EDGES_RECHECKED = Duration.ofSeconds(60);

    private final Context context;
    private final LocalTick probationEnds;
    private BoxState reported = BoxState.SERVING;
    private boolean edgesPublished;
    private LocalTick edgesChecked = LocalTick.LONG_AGO;

    Condition(Context context, int strikes) {
        this.context = context;
        int doublings = Math.min(MOST_DOUBLINGS, strikes - STRIKES_FOR_PROBATION);
        probationEnds =
                doublings < 0 ? LocalTick.LONG_AGO : context.now().plus(FIRST_PROBATION.multipliedBy(1L << doublings));
    }

    /** @param complaint why the box cannot serve, or null */
    BoxState state(boolean draining, @Nullable String complaint, boolean deserted) {
        if (deserted && context.elapsed(edgesChecked, EDGES_RECHECKED)) {
            edgesChecked = context.now();
            EdgeDirectory.anyPublished(context, any -> edgesPublished = any);
        }
        if (draining) {
            return now(BoxState.DRAINING, "it was asked to stop");
        } else if (complaint != null) {
            return now(BoxState.UNWELL, complaint);
        } else if (deserted && edgesPublished) {
            return now(BoxState.UNREACHABLE, "no edge has reached it lately");
        } else if (context.now().isBefore(probationEnds)) {
            return now(BoxState.PROBATION, "it keeps crashing, and earns no apps until it has stayed up");
        }
        return now(BoxState.SERVING, "nothing is wrong with it");
    }

    private BoxState now(BoxState state, String why) {
        if (state != reported) {
            reported = state;
            context.report(Event.STATE_CHANGED, "now %s: %s".formatted(state.text(), why));
        }
        return state;
    }
}
