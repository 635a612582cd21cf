package lamplighter.s3;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GenericProgressiveFutureListener;
import io.netty.util.concurrent.ProgressiveFuture;
import io.netty.util.concurrent.ProgressivePromise;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Times calls out, but only once they have stopped moving (rule 29). On a slow link, a large call that was given up or sent twice would take
 * from the others what they need to finish. A small call never counts as moving, so its time runs from its start.
 */
final class Transfers {
    /** A body that has been moving for this long is held up by the link, and not by the store's delay. */
    private static final long SLOW_NANOS = Duration.ofSeconds(1).toNanos();

    /** A call that has moved for less than this may be another caller's, and is about to end. */
    private static final long BRIEF_NANOS = Duration.ofMillis(100).toNanos();

    private final EventExecutor loop;
    private final ListMultimap<String, Transfer> moving = ArrayListMultimap.create();
    private long uplinkFullUntil;
    private long downlinkFullUntil;

    Transfers(EventExecutor loop) {
        this.loop = loop;
        uplinkFullUntil = now();
        downlinkFullUntil = now();
    }

    /**
     * @param subject the same for all copies of a call
     * @param reply is told of progress whenever more of a body has moved
     */
    void watch(String subject, boolean isUpload, Duration timeLeft, ProgressivePromise<Reply> reply) {
        var _ = reply.addListener(new Transfer(subject, isUpload, timeLeft, reply));
    }

    /** The end of an upload waits unseen in the kernel. So a call counts as moving until it has been still for as long as it had moved. */
    boolean isMoving(String subject) {
        return moving.get(subject).stream()
                .anyMatch(copy -> copy.movedFor() > BRIEF_NANOS && now() - copy.lastMove < copy.movedFor());
    }

    boolean isLinkFull(boolean upwards) {
        return (upwards ? uplinkFullUntil : downlinkFullUntil) - now() > 0;
    }

    private long now() {
        return loop.ticker().nanoTime();
    }

    private final class Transfer implements GenericProgressiveFutureListener<ProgressiveFuture<Reply>> {
        private final String subject;
        private final boolean isUpload;
        private final ProgressivePromise<Reply> reply;
        private Future<?> timer;
        private boolean hasMoved;
        private long firstMove;
        private long lastMove;

        Transfer(String subject, boolean isUpload, Duration timeLeft, ProgressivePromise<Reply> reply) {
            this.subject = subject;
            this.isUpload = isUpload;
            this.reply = reply;
            timer = loop.schedule(this::timeOut, timeLeft.toNanos(), TimeUnit.NANOSECONDS);
        }

        long movedFor() {
            return lastMove - firstMove;
        }

        @Override
        public void operationProgressed(ProgressiveFuture<Reply> call, long bytes, long total) {
            lastMove = now();
            if (!hasMoved) {
                hasMoved = true;
                firstMove = lastMove;
                moving.put(subject, this);
            } else if (movedFor() > SLOW_NANOS && isUpload) {
                uplinkFullUntil = lastMove + movedFor();
            } else if (movedFor() > SLOW_NANOS) {
                downlinkFullUntil = lastMove + movedFor();
            }
        }

        @Override
        public void operationComplete(ProgressiveFuture<Reply> call) {
            timer.cancel(false);
            moving.remove(subject, this);
        }

        private void timeOut() {
            long left = hasMoved ? lastMove + Caller.TIMEOUT.toNanos() - now() : 0;
            if (left > 0) {
                timer = loop.schedule(this::timeOut, left, TimeUnit.NANOSECONDS);
            } else {
                reply.tryFailure(new TimeoutException("no reply within " + Caller.TIMEOUT.toMillis() + " ms"));
            }
        }
    }
}
