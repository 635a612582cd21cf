package lamplighter.protocol.state.roster;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import org.jspecify.annotations.Nullable;

/**
 * A second object with the newest version of something that only operators change, for {@code recover} to fall back on.
 * It is written after the original and before the change is confirmed, and its version never falls.
 */
public final class SpareCopy<T> {
    private final Context context;
    private final String key;
    private final Class<T> type;
    private final ToLongFunction<T> version;

    /** Calls run one at a time, each after this one. */
    private CompletableFuture<Void> lastCall = Futures.done();

    private @Nullable T newest;
    private @Nullable T stored;
    private @Nullable ETag tag;

    public SpareCopy(Context context, String key, Class<T> type, ToLongFunction<T> version) {
        this.context = context;
        this.key = key;
        this.type = type;
        this.version = version;
    }

    /** Empty if the copy is missing or corrupt. Reading it early saves {@link #save} a lost write. */
    public CompletableFuture<Optional<T>> read() {
        if (lastCall.isDone()) {
            lastCall = Futures.get(context, key, tag).thenAccept(result -> {
                if (!(result instanceof GetResult.Unchanged)) {
                    note(result instanceof GetResult.Found found ? found : null);
                }
            });
        }
        return lastCall.thenApply(_ -> Optional.ofNullable(stored));
    }

    /** As {@link #read}, but while another call is under way it gives what was last seen. */
    public CompletableFuture<Optional<T>> readUnlessBusy() {
        return lastCall.isDone() ? read() : CompletableFuture.completedFuture(Optional.ofNullable(stored));
    }

    /** Completes once the copy is at least that new. Values that wait together share one write. */
    public CompletableFuture<Void> save(T value) {
        if (!isAsNew(newest, value)) {
            newest = value;
        }
        lastCall = lastCall.thenCompose(_ -> catchUpWith(value));
        return lastCall;
    }

    private CompletableFuture<Void> catchUpWith(T value) {
        if (isAsNew(stored, value)) {
            return Futures.done();
        }
        T written = requireNonNull(newest);
        return Futures.write(context, new Write(key, tag, Json.encode(written))).thenCompose(outcome -> {
            switch (outcome) {
                case ConditionalWrite.Landed landed -> {
                    stored = written;
                    tag = landed.tag();
                }
                case ConditionalWrite.Lost lost -> note(lost.current());
            }
            return catchUpWith(value);
        });
    }

    private void note(GetResult.@Nullable Found found) {
        stored = Json.decode(found, type).orElse(null);
        tag = found == null ? null : found.tag();
    }

    private boolean isAsNew(@Nullable T one, T other) {
        return one != null && version.applyAsLong(one) >= version.applyAsLong(other);
    }
}
