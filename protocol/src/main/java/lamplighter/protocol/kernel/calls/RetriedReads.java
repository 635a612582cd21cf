package lamplighter.protocol.kernel.calls;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.WorkingTime;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Gets, lists and deletes that are retried until the bucket answers, so the reply is never a {@link Failure}. A caller
 * that will not wait for ever cancels, and finds the cause in {@link lamplighter.protocol.kernel.bucket.BucketHealth#lastFailure}.
 */
public final class RetriedReads {
    private RetriedReads() {}

    public static Scheduler.Timer get(Context context, String key, @Nullable ETag known, Consumer<GetResult> reply) {
        return get(context, key, known, Backoff.usual(context), reply);
    }

    private static Scheduler.Timer get(
            Context context, String key, @Nullable ETag known, Backoff backoff, Consumer<GetResult> reply) {
        return HedgedRetry.read(
                context, backoff, attempt -> CheckedGet.send(context.bucket(), key, known, attempt), reply);
    }

    /** As {@link #get}, for a read of the roster, which has a deadline: see {@link Backoff#insisting}. */
    public static Scheduler.Timer insisting(
            Context context, String key, @Nullable ETag known, Duration gap, Consumer<GetResult> reply) {
        WorkingTime working = context.bucketHealth().rosterReads();
        LocalTick began = context.now();
        int[] copies = {0};
        return HedgedRetry.<GetResult>read(
                context,
                Backoff.usual(context).insisting(context, gap),
                attempt -> {
                    if (copies[0]++ > 0) {
                        working.failed(context.now());
                    }
                    CheckedGet.send(context.bucket(), key, known, attempt);
                },
                result -> {
                    working.answered(began, context.now());
                    reply.accept(result);
                });
    }

    /** The object, or null if there is none. */
    public static Scheduler.Timer object(Context context, String key, Consumer<GetResult.@Nullable Found> reply) {
        return object(context, key, Backoff.usual(context), reply);
    }

    public static Scheduler.Timer object(
            Context context, String key, Backoff backoff, Consumer<GetResult.@Nullable Found> reply) {
        return get(
                context,
                key,
                null,
                backoff,
                result -> reply.accept(result instanceof GetResult.Found found ? found : null));
    }

    /** As {@link #object}, for one that is old enough to have been archived. Repeating that read would be in vain. */
    public static Scheduler.Timer oldObject(
            Context context, String key, Consumer<GetResult.@Nullable Found> reply, Runnable archived) {
        var isArchived = new Object();
        return HedgedRetry.<Object>read(
                context,
                Backoff.usual(context),
                attempt -> CheckedGet.send(
                        context.bucket(),
                        key,
                        null,
                        result -> attempt.accept(
                                result instanceof Failure failure && failure.saysArchived() ? isArchived : result)),
                result -> {
                    if (result.equals(isArchived)) {
                        archived.run();
                    } else {
                        reply.accept(result instanceof GetResult.Found found ? found : null);
                    }
                });
    }

    /** Hands over each page as it arrives. The last has no continuation. */
    public static Scheduler.Timer list(Context context, String prefix, Consumer<ListResult.Page> pages) {
        Scheduler.Timer[] current = {Scheduler.Timer.NONE};
        listFrom(context, prefix, null, pages, current);
        return () -> current[0].cancel();
    }

    public static Scheduler.Timer delete(Context context, String key, Runnable done) {
        return HedgedRetry.<DeleteResult>read(
                context, Backoff.usual(context), attempt -> context.bucket().delete(key, attempt), _ -> done.run());
    }

    private static void listFrom(
            Context context,
            String prefix,
            @Nullable String from,
            Consumer<ListResult.Page> pages,
            Scheduler.Timer[] current) {
        current[0] = HedgedRetry.<ListResult>read(
                context, Backoff.usual(context), attempt -> context.bucket().list(prefix, from, attempt), result -> {
                    var page = (ListResult.Page) result;
                    if (page.continuation() != null) {
                        listFrom(context, prefix, page.continuation(), pages, current);
                    }
                    pages.accept(page);
                });
    }
}
