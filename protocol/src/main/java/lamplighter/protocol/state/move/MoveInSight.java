package lamplighter.protocol.state.move;

import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.LocalTick;

/**
 * A move carries no volume. A mover stores its proposal, and then looks for volumes. Whoever makes one in the cluster's own bucket stores its
 * head, and then looks for a move. So one of the two sees the other. The roster cannot stand in for that look, since a mover goes on without a silent box.
 */
public final class MoveInSight {
    private MoveInSight() {}

    /** Answers whether a move is proposed or under way, or has been under way at any time since then. */
    public static void since(Context context, LocalTick then, Consumer<Boolean> answer) {
        RetriedReads.get(
                context,
                BucketMove.KEY,
                null,
                result -> answer.accept(context.bucketHealth().moves().wasUnderWaySince(then)
                        || BucketMove.in(result)
                                .filter(move -> move.stage() != BucketMove.Stage.WITHDRAWN)
                                .isPresent()));
    }
}
