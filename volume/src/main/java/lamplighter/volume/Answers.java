package lamplighter.volume;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import org.jspecify.annotations.Nullable;

/**
 * Tells whenever a volume's opening has moved on, so that a slow one is not taken for one that is stuck (rule 29). An answer that has come
 * before does not count: a box whose writes all fail reads the same head again after each.
 */
public final class Answers implements Bucket {
    private final Bucket bucket;
    private final Runnable movedOn;
    private @Nullable Set<String> heard = new HashSet<>();

    public Answers(Bucket bucket, Runnable movedOn) {
        this.bucket = bucket;
        this.movedOn = movedOn;
    }

    /** The volume is open, or nobody listens. */
    public void stop() {
        heard = null;
    }

    private void note(String key, @Nullable ETag version) {
        if (heard != null && heard.add(key + " " + version)) {
            movedOn.run();
        }
    }

    @Override
    public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
        bucket.get(key, known, result -> {
            if (result instanceof GetResult.Found found) {
                note(key, found.tag());
            } else if (result instanceof GetResult.Missing) {
                note(key, null);
            }
            reply.accept(result);
        });
    }

    @Override
    public void put(Write write, Consumer<PutResult> reply) {
        bucket.put(write, result -> {
            if (result instanceof PutResult.Applied applied) {
                note(write.key(), applied.tag());
            } else if (result instanceof PutResult.Refused) {
                note("refused " + write.key(), write.replaces());
            }
            reply.accept(result);
        });
    }

    @Override
    public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
        bucket.list(prefix, continuation, reply);
    }

    @Override
    public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
        bucket.delete(key, version, reply);
    }
}
