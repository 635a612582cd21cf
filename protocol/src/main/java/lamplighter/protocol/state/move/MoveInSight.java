package lamplighter.protocol.state.move;

import java.util.Optional;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.LocalTick;

/**
 * A move carries no volume. A mover stores its proposal, and then looks for volumes. Whoever makes one in the cluster's own bucket stores its
 * head, and then looks for a move. So one of the two sees the other. The roster cannot stand in for that look, since a mover goes on without a silent box.
 *
 * <p>A proposal gives way to a volume, since its mover may have been interrupted for good.
 */
public final class MoveInSight {
    private MoveInSight() {}

    /** Answers whether a move is under way, or has been at any time since then. If it says no, no move that was proposed before can begin. */
    public static void since(Context context, LocalTick then, Consumer<Boolean> answer) {
        RetriedReads.object(context, BucketMove.KEY, found -> {
            Optional<BucketMove> move =
                    Json.decode(found, BucketMove.class).filter(one -> one.stage() != BucketMove.Stage.WITHDRAWN);
            boolean hasBegun = context.bucketHealth().moves().wasUnderWaySince(then)
                    || move.filter(BucketMove::hasBegun).isPresent();
            if (hasBegun || move.isEmpty()) {
                answer.accept(hasBegun);
                return;
            }
            // The mover's own decision is conditional on the same version, so only one of the two lands.
            var withdrawal =
                    Write.over(found, BucketMove.KEY, Json.encode(move.get().withdrawn()));
            ConditionalWrite.start(context, withdrawal, _ -> since(context, then, answer));
        });
    }
}
