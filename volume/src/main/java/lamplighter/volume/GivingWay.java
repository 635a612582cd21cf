package lamplighter.volume;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Borrowing;
import lamplighter.protocol.kernel.bucket.RequestPermits;
import lamplighter.protocol.kernel.time.LocalTick;

/**
 * Paces a volume's uploads and deletes, which the agent's budget does not see. They take what the bucket gives, and {@linkplain Borrowing
 * give it back} as commits do when a call is throttled. Writers then wait for room. {@link Uploads} bounds how many wait here.
 */
final class GivingWay implements RequestPermits {
    /** In requests a second. An eighth of it is never given back, so that what waits in memory is sent before a reply gives up. */
    private static final double SHARE = 8;

    private final Context context;
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private LocalTick nextAt = LocalTick.LONG_AGO;

    GivingWay(Context context) {
        this.context = context;
    }

    @Override
    public void await(Runnable send) {
        if (waiting.isEmpty() && !context.now().isBefore(nextAt)) {
            spend(send);
        } else {
            waiting.add(send);
            if (waiting.size() == 1) {
                context.at(nextAt, this::sendNext);
            }
        }
    }

    @Override
    public void uploading(int bytes) {
        context.permits().uploading(bytes);
    }

    private void sendNext() {
        spend(waiting.element());
        waiting.remove();
        if (!waiting.isEmpty()) {
            context.at(nextAt, this::sendNext);
        }
    }

    private void spend(Runnable send) {
        LocalTick now = context.now();
        Borrowing borrowing = context.bucketHealth().borrowing();
        borrowing.spent(SHARE, now);
        nextAt = now.plus(Duration.ofNanos((long) (1e9 / borrowing.rate(now))));
        context.permits().await(send);
    }
}
