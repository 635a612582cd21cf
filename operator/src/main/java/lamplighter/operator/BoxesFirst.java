package lamplighter.operator;

import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.bucket.RequestPermits;

/**
 * Leaves a returning bucket to the boxes, which cannot serve until each has beaten and read the roster. The changes that queued up
 * at an edge would otherwise meet them at the throttle. During the outage they still try, seldom, so that they can fail with its cause.
 *
 * @param health the node's own, which knows of an outage that a new change has not met yet
 */
record BoxesFirst(Context context, BucketHealth health) implements RequestPermits {
    @Override
    public void await(Runnable send) {
        if (health.isAway(context.now())) {
            context.after(context.jitter(BucketHealth.OUTAGE.multipliedBy(2)), () -> afterTheReturn(send));
        } else {
            afterTheReturn(send);
        }
    }

    private void afterTheReturn(Runnable send) {
        if (health.isAway(context.now()) || context.elapsed(health.returnedAt(), BucketHealth.OUTAGE)) {
            context.permits().await(send);
        } else {
            context.at(
                    health.returnedAt().plus(BucketHealth.OUTAGE),
                    () -> context.permits().await(send));
        }
    }
}
