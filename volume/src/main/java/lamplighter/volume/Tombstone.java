package lamplighter.volume;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import org.jspecify.annotations.Nullable;

/**
 * A volume's death is a write: a conditional put of a tombstone over its head. Nothing of it is deleted before that. An app that lacks
 * the record of a volume takes it back by a put too. So exactly one of the two wins, however long either has paused.
 */
public final class Tombstone {
    /** Shorter than any head. One is as good as another, so it need not name its write. */
    private static final byte[] BODY = "deleted\n".getBytes(US_ASCII);

    private final VolumeStore store;
    private final GetResult.@Nullable Found head;

    private Tombstone(VolumeStore store, GetResult.@Nullable Found head) {
        this.store = store;
        this.head = head;
    }

    /** One for the head as it is now. Decide only afterwards whether to lay it. */
    public static CompletableFuture<Tombstone> over(VolumeStore store) {
        return Futures.object(store.context(), store.id().headKey())
                .thenApply(head -> new Tombstone(store, head.orElse(null)));
    }

    /** Whether a listed head has the size of one. That is no proof on which to delete. */
    public static boolean isLikely(ListResult.Entry head) {
        return head.size() == BODY.length;
    }

    static boolean is(GetResult.@Nullable Found head) {
        return head != null && Arrays.equals(head.body(), BODY);
    }

    public boolean wasLaid() {
        return is(head);
    }

    /** Lays it, and deletes every object. Completes with false if the head has changed. Repeat it later, for puts that land late. */
    public CompletableFuture<Boolean> bury() {
        String key = store.id().headKey();
        CompletableFuture<Boolean> laid = wasLaid()
                ? completedFuture(true)
                : Futures.write(store.context(), Write.over(head, key, BODY))
                        .thenApply(ConditionalWrite.Landed.class::isInstance);
        return laid.thenCompose(isLaid -> {
            if (!isLaid) {
                return completedFuture(false);
            }
            var emptied = new CompletableFuture<Boolean>();
            new Collector(store)
                    .deleteWhere(other -> !other.equals(key), VolumeStore.BULK_DELETES, () -> emptied.complete(true));
            return emptied;
        });
    }

    /** Once {@link #bury} has succeeded, and no first head can still be on its way. */
    public CompletableFuture<Void> remove() {
        return Futures.delete(store.context(), store.id().headKey());
    }

    /**
     * Makes every tombstone fail that was decided on before this began. It also shuts out any owner. Completes with false if the volume
     * is deleted, or has never held anything.
     */
    public static CompletableFuture<Boolean> forestall(VolumeStore store) {
        return over(store).thenCompose(read -> {
            if (read.head == null || read.wasLaid()) {
                return completedFuture(false);
            }
            if (!(store.judge(read.head, Mark.NEW) instanceof ReadResult.Found(View view))) {
                return completedFuture(true); // Its app must be refused, and not start empty.
            }
            if (view.head().madeAt().equals(Head.NONE.madeAt())) {
                return completedFuture(false); // It may be a first head that landed after the tombstone had gone.
            }
            Head next = view.head().takenBack(store.context().random().nextLong());
            // Somebody else's write does as well.
            return Futures.write(
                            store.context(), Write.over(read.head, store.id().headKey(), next.encode(store.id())))
                    .thenApply(outcome -> !(outcome instanceof ConditionalWrite.Lost lost)
                            || (lost.current() != null && !is(lost.current())));
        });
    }
}
