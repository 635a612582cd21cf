package lamplighter.protocol.kernel.calls;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to read an object, in which a 404 is believed only if a listing lacks the key too. S3 can answer 404 for an
 * object that it has, and an object that is gone stops serving (rule 3). A 404 that the listing belies is a failed call.
 *
 * <p>The exception is a beat whose listed version is old. SeaweedFS goes on listing a deleted object's version from before
 * versioning was turned on, so that call would fail for ever. Beats that old are deleted anyway, and a lost beat is no damage.
 */
public final class CheckedGet {
    private static final String BEATS = "beats/";
    private static final Duration OLD_BEAT = Duration.ofMinutes(2);

    private CheckedGet() {}

    public static void send(Bucket bucket, String key, @Nullable ETag known, Consumer<GetResult> reply) {
        bucket.get(key, known, result -> {
            if (result instanceof GetResult.Missing) {
                confirm(bucket, key, null, reply);
            } else {
                reply.accept(result);
            }
        });
    }

    /** The reply for a key that gave 404 and is listed. */
    public static Failure belied(String key) {
        return new Failure(Failure.Kind.UNAVAILABLE, "404 for " + key + ", which is listed");
    }

    private static void confirm(Bucket bucket, String key, @Nullable String from, Consumer<GetResult> reply) {
        bucket.list(key, from, result -> {
            switch (result) {
                case Failure failure -> reply.accept(failure);
                case ListResult.Page page -> {
                    if (page.entries().stream().anyMatch(entry -> entry.key().equals(key) && !isOldBeat(entry, page))) {
                        reply.accept(belied(key));
                    } else if (page.continuation() == null) {
                        reply.accept(new GetResult.Missing(page.now()));
                    } else {
                        confirm(bucket, key, page.continuation(), reply);
                    }
                }
            }
        });
    }

    private static boolean isOldBeat(ListResult.Entry entry, ListResult.Page page) {
        return entry.key().startsWith(BEATS)
                && page.now().since(entry.modified()).compareTo(OLD_BEAT) >= 0;
    }
}
