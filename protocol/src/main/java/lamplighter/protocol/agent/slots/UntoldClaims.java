package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Orphan;
import lamplighter.protocol.state.budget.Job;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.roster.Sequences;
import org.jspecify.annotations.Nullable;

/**
 * No claim is served until a beat's {@link Sequences} have told of it (rule 3). If the store then forgets the claim, whoever wants
 * the slot next can tell.
 *
 * <p>The exception is the claim of an {@link Orphan}'s first heir, while every beat that the bucket may hold
 * {@linkplain Beat#mayServeUntoldClaims warns of that}.
 *
 * <p>One beat tells of all that wait. It goes in the first turn that no claim wants, or when it is due.
 */
final class UntoldClaims {
    private static final Duration LAST_IN_QUEUE = Duration.ofMinutes(1);

    private static final long NEVER = Long.MAX_VALUE;

    private record Told(long beat, Holding holding) {}

    private final OwnershipContext ownership;

    /** The lease bounds both, since no claim begins without one. */
    private final List<Holding> untold = new ArrayList<>();

    private final Deque<Told> told = new ArrayDeque<>();
    private @Nullable Job turn;

    /** The first of an unbroken run of beats that warn, up to the last that was sent. */
    private long warnsFrom = NEVER;

    private long landed;

    UntoldClaims(OwnershipContext ownership) {
        this.ownership = ownership;
    }

    void add(Holding claimed, boolean asFirstHeir) {
        if (asFirstHeir && landed >= warnsFrom) {
            claimed.claimMayBeServed();
            return;
        }
        untold.add(claimed);
        if (turn == null) {
            turn = ownership
                    .budget()
                    .enqueue(
                            Priority.CLAIM,
                            ownership.context().now().plus(LAST_IN_QUEUE),
                            0,
                            _ -> ownership.beatSoon());
        }
    }

    void beatSent(Beat beat) {
        warnsFrom = beat.mayServeUntoldClaims() ? Math.min(warnsFrom, beat.sequence()) : NEVER;
        untold.forEach(holding -> told.add(new Told(beat.sequence(), holding)));
        untold.clear();
        if (turn != null) {
            turn.end();
            turn = null;
        }
    }

    void beatLanded(long beat) {
        landed = beat;
        while (!told.isEmpty() && told.element().beat() <= beat) {
            told.remove().holding().claimMayBeServed();
        }
    }
}
