package lamplighter.protocol.calls;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.bucket.Failure;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Scheduler;
import lamplighter.protocol.time.Spans;
import org.jspecify.annotations.Nullable;

/**
 * Makes one call until the bucket gives a verdict. A failure is retried after a jittered back-off; an attempt that
 * stalls is joined by another. The first verdict ends the retries, and every verdict is passed on.
 */
public final class HedgedRetry<R> implements Scheduler.Timer {
    /** How much a call matters when the bucket is short of capacity: beats outrank the rest. */
    public enum Urgency {
        BEAT(700, 1000, 700),
        NORMAL(1000, 2000, 2500),
        COMMIT(1000, 6000, 2500);

        private final Duration longestWait;
        private final Duration longestThrottledWait;
        private final Duration longestStall;

        Urgency(long failedMillis, long throttledMillis, long stalledMillis) {
            longestWait = Duration.ofMillis(failedMillis);
            longestThrottledWait = Duration.ofMillis(throttledMillis);
            longestStall = Duration.ofMillis(stalledMillis);
        }
    }

    private static final int REFUSALS_BEFORE_INSISTING = 2;
    private static final int MOST_INSISTENT_COPIES = 12;

    private final Context context;
    private final @Nullable Duration insistence;
    private final Urgency urgency;
    private final Consumer<Consumer<R>> call;
    private final Consumer<R> verdict;
    private Scheduler.Timer next = Scheduler.Timer.NONE;
    private int sent;
    private int failures;
    private int refusals;
    private int insistentCopies;
    private boolean stopped;

    private HedgedRetry(
            Context context,
            Urgency urgency,
            @Nullable Duration insistence,
            Consumer<Consumer<R>> call,
            Consumer<R> verdict) {
        this.context = context;
        this.insistence = insistence;
        this.urgency = urgency;
        this.call = call;
        this.verdict = verdict;
    }

    /** @param insistence the gap between copies once the call has been throttled twice, or null to back off as usual */
    public static <R> HedgedRetry<R> start(
            Context context,
            Urgency urgency,
            @Nullable Duration insistence,
            Consumer<Consumer<R>> call,
            Consumer<R> verdict) {
        var attempts = new HedgedRetry<>(context, urgency, insistence, call, verdict);
        attempts.send();
        return attempts;
    }

    /** Like {@link #start}, for a caller that wants the first verdict only, and none once it has cancelled. */
    static <R> Scheduler.Timer first(Context context, Consumer<Consumer<R>> call, Consumer<R> verdict) {
        return first(context, null, call, verdict);
    }

    static <R> Scheduler.Timer first(
            Context context, @Nullable Duration insistence, Consumer<Consumer<R>> call, Consumer<R> verdict) {
        boolean[] over = {false};
        var attempts = HedgedRetry.<R>start(context, Urgency.NORMAL, insistence, call, result -> {
            if (!over[0]) {
                over[0] = true;
                verdict.accept(result);
            }
        });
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

    private void send() {
        int attempt = ++sent;
        LocalTick began = context.now();
        // Copies come ever more slowly, or they would bury a bucket that is slow because it is overloaded.
        Duration first = context.bucketHealth().resendAfter();
        Duration backedOff =
                Spans.min(urgency.longestStall, Spans.times(first, Math.scalb(1.0, Math.min(attempt, 8) - 1)));
        sendAfter(Spans.max(first, backedOff));
        context.bucketHealth().asked(began);
        call.accept(result -> {
            if (result instanceof Failure failure) {
                failed(failure, attempt);
            } else {
                context.bucketHealth().answered(context.now().since(began), context.now());
                cancel();
                verdict.accept(result);
            }
        });
    }

    private void failed(Failure failure, int attempt) {
        if (stopped) {
            return;
        }
        Failure previous = context.bucketHealth().lastFailure();
        if (failure.kind() == Failure.Kind.REJECTED && (previous == null || previous.kind() != failure.kind())) {
            context.report(Event.BUCKET_REJECTED, "the bucket rejects this node's requests: " + failure.reason());
        }
        context.bucketHealth().failed(failure, context.now());
        refusals += failure.kind() == Failure.Kind.THROTTLED ? 1 : 0;
        if (attempt == sent) {
            Duration longest =
                    failure.kind() == Failure.Kind.UNAVAILABLE ? urgency.longestWait : urgency.longestThrottledWait;
            double share = Math.min(1, Math.scalb(1.0, failures++ - 3));
            sendAfter(context.jitter(Spans.times(longest, share)));
        }
    }

    private void sendAfter(Duration usual) {
        next.cancel();
        if (insistence != null && mayInsist()) {
            next = context.after(Spans.min(usual, context.jitter(insistence)), () -> {
                insistentCopies++;
                send();
            });
        } else {
            next = context.after(usual, this::send);
        }
    }

    private boolean mayInsist() {
        return refusals >= REFUSALS_BEFORE_INSISTING
                && insistentCopies < MOST_INSISTENT_COPIES
                && !context.bucketHealth().choked();
    }
}
