package lamplighter.operator;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Events;
import lamplighter.protocol.kernel.InterceptedContext;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.RequestPermits;
import lamplighter.protocol.kernel.time.LocalTick;
import org.jspecify.annotations.Nullable;

/**
 * A context for work that must not wait for ever. The protocol's calls retry without end, as a box needs; under this
 * context they fall silent once the work is over, or once the bucket has stayed away, rejected it, or kept failing one call. A write that was
 * given up on may still land, but only on the version that it read.
 */
final class CommandDeadline extends InterceptedContext {
    /** A bucket that has never answered this process is more likely misspelt than down. */
    private static final Duration FOR_FIRST_ANSWER = Duration.ofSeconds(8);

    private static final Duration FOR_OUTAGE = Duration.ofSeconds(30);

    /** More than one, because the first may only have corrected the clock or renewed the credentials. */
    private static final int REJECTIONS = 3;

    private final Context outer;
    private final BucketHealth health = new BucketHealth();
    private final Consumer<RuntimeException> gaveUp;
    private @Nullable LocalTick failingSince;
    private LocalTick answeredAt = LocalTick.LONG_AGO;
    private LocalTick firstRejectedAt = LocalTick.LONG_AGO;
    private int rejections;
    private boolean over;

    /** {@code gaveUp} also gets whatever a task throws, so that an operator's bug cannot end an edge. */
    CommandDeadline(Context outer, Consumer<RuntimeException> gaveUp) {
        super(outer);
        this.outer = outer;
        this.gaveUp = gaveUp;
        health.countWaitingCalls(outer.bucketHealth()::callsWaiting);
    }

    Context context() {
        Events events = (event, message) -> {
            // These two come back to the caller as a failure.
            if (event != Event.BUCKET_REJECTED && event != Event.BUCKET_UNUSABLE) {
                outer.report(event, message);
            }
        };
        return new Context(
                this, this, outer.random(), events, health, Json::decode, RequestPermits.RESERVED, Sender.SELF);
    }

    void end() {
        over = true;
    }

    boolean isOver() {
        return over;
    }

    @Override
    protected Runnable wrapTask(Runnable task) {
        return () -> run(task);
    }

    @Override
    protected <R> Consumer<R> wrapReply(Consumer<R> reply) {
        LocalTick sent = now();
        return result -> run(() -> {
            if (result instanceof Failure failure) {
                judge(failure, sent);
            } else {
                rejections = 0;
                answeredAt = now();
                outer.bucketHealth().noteFound();
                health.noteFound();
                failingSince = null;
            }
            reply.accept(result);
            Failure last = health.lastFailure();
            if (last != null && health.longestStuck().compareTo(FOR_OUTAGE) >= 0) {
                throw OperatorException.unavailable(
                        "the bucket has failed one request for %d s: %s. It is safe to try again"
                                .formatted(FOR_OUTAGE.toSeconds(), last.reason()));
            }
        });
    }

    private void judge(Failure failure, LocalTick sent) {
        boolean everAnswered = outer.bucketHealth().isFound();
        if (failure.kind() == Failure.Kind.REJECTED && !(everAnswered && failure.mayPass())) {
            rejections++;
            // Calls sent together fail together, and say no more than one of them.
            if (rejections == 1) {
                firstRejectedAt = now();
            } else if (rejections >= REJECTIONS && firstRejectedAt.isBefore(sent)) {
                throw OperatorException.unavailable("cannot use the bucket: " + failure.reason());
            }
        }
        failingSince = requireNonNullElse(failingSince, sent.orLater(answeredAt));
        Duration limit = everAnswered ? FOR_OUTAGE : FOR_FIRST_ANSWER;
        if (outer.elapsed(failingSince, limit)) {
            throw OperatorException.unavailable("the bucket has not answered for %d s: %s. It is safe to try again"
                    .formatted(limit.toSeconds(), failure.reason()));
        }
    }

    private void run(Runnable task) {
        if (over) {
            return;
        }
        try {
            task.run();
        } catch (RuntimeException e) {
            over = true;
            gaveUp.accept(e);
        }
    }
}
