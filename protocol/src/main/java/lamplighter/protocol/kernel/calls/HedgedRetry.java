package lamplighter.protocol.kernel.calls;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.RequestPermits;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;

/**
 * Makes one call until the bucket gives a verdict. A failure is retried after a back-off; an attempt that stalls is joined
 * by another. Each attempt waits for its context's turn. The first verdict ends the retries, and every verdict is passed on.
 */
public final class HedgedRetry<R> implements Scheduler.Timer {
    /** So many failures in a row are no bad luck. Throttles do not count, since they refuse at random. */
    private static final int STUCK = 10;

    private static final Duration LATE = Duration.ofMillis(100);

    private final Context context;
    private final BucketHealth.Access access;
    private final Backoff backoff;
    private final Consumer<Consumer<R>> call;
    private final Consumer<R> verdict;
    private Scheduler.Timer next = Scheduler.Timer.NONE;
    private int sent;
    private int failures;
    private int inARow;
    private LocalTick failingSince = LocalTick.LONG_AGO;
    private boolean awaitingTurn;
    private boolean awaitingReply;
    private boolean stopped;

    private HedgedRetry(
            Context context,
            BucketHealth.Access access,
            Backoff backoff,
            Consumer<Consumer<R>> call,
            Consumer<R> verdict) {
        this.context = context;
        this.access = access;
        this.backoff = backoff;
        this.call = call;
        this.verdict = verdict;
    }

    public static <R> Scheduler.Timer write(
            Context context, Backoff backoff, Consumer<Consumer<R>> call, Consumer<R> verdict) {
        return new HedgedRetry<>(context, BucketHealth.Access.WRITE, backoff, call, verdict).start();
    }

    /** The caller gets the first verdict only, and none once it has cancelled. */
    static <R> Scheduler.Timer read(Context context, Backoff backoff, Consumer<Consumer<R>> call, Consumer<R> verdict) {
        boolean[] over = {false};
        var attempts = new HedgedRetry<R>(context, BucketHealth.Access.READ, backoff, call, result -> {
                    if (!over[0]) {
                        over[0] = true;
                        verdict.accept(result);
                    }
                })
                .start();
        return () -> {
            over[0] = true;
            attempts.cancel();
        };
    }

    /** Sends no more. Attempts in flight may still bring a verdict. */
    @Override
    public void cancel() {
        stopped = true;
        next.cancel();
    }

    private Scheduler.Timer start() {
        awaitingTurn = true;
        context.permits().await(this::send);
        return this;
    }

    private void send() {
        awaitingTurn = false;
        if (stopped) {
            return;
        }
        int attempt = ++sent;
        LocalTick began = context.now();
        resendAfter(backoff.next(null, attempt));
        if (awaitingReply) {
            context.bucketHealth().attempts().ended(true);
            if (isLikeABeat()) {
                context.bucketHealth().writes().failed(began);
            }
        }
        context.bucketHealth().attempts().sent(attempt > 1);
        awaitingReply = true;
        if (!isPaced()) {
            context.bucketHealth().asked(access, began);
        }
        call.accept(result -> {
            if (result instanceof Failure failure) {
                failed(failure, attempt, began);
            } else {
                context.bucketHealth().answered(access, began, context.now());
                if (isLikeABeat()) {
                    context.bucketHealth().wrote(began, context.now());
                }
                cancel();
                verdict.accept(result);
            }
        });
    }

    /** A thread that was late may not yet have read the reply, and a copy would make it later still (rule 27). Only a paced call can afford to wait on. */
    private void resendAfter(Duration wait) {
        LocalTick due = context.now().plus(wait);
        next = context.after(wait, () -> {
            if (isPaced() && context.elapsed(due, LATE)) {
                resendAfter(wait);
            } else {
                start();
            }
        });
    }

    /** Beats, seals and the roster's writes. Bindings are left out, since a store may throttle their prefix alone. */
    private boolean isLikeABeat() {
        return access == BucketHealth.Access.WRITE && !isPaced();
    }

    private boolean isPaced() {
        return !context.permits().equals(RequestPermits.RESERVED);
    }

    private void failed(Failure failure, int attempt, LocalTick began) {
        if (stopped) {
            return;
        }
        Failure previous = context.bucketHealth().lastFailure();
        if (failure.kind() == Failure.Kind.REJECTED && (previous == null || previous.kind() != failure.kind())) {
            context.report(Event.BUCKET_REJECTED, "the bucket rejects this node's requests: " + failure.reason());
        }
        context.bucketHealth().failed(access, failure, began, context.now());
        if (isLikeABeat()) {
            context.bucketHealth().writes().failed(context.now());
        } else if (access == BucketHealth.Access.WRITE && failure.kind() == Failure.Kind.THROTTLED) {
            context.bucketHealth().bindingThrottled(context.now());
        }
        inARow = failure.kind() == Failure.Kind.THROTTLED ? 0 : inARow + 1;
        if (inARow == 1) {
            failingSince = began;
        } else if (inARow >= STUCK) {
            context.bucketHealth().stuck(context.now().since(failingSince));
        }
        awaitingReply &= attempt != sent;
        if (attempt == sent && !awaitingTurn) {
            next.cancel();
            next = context.after(backoff.next(failure, ++failures), this::start);
        }
    }
}
