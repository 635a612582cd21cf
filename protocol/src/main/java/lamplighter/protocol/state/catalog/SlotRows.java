package lamplighter.protocol.state.catalog;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hostnames of a box's slots, for its admin endpoint. Serving never depends on it.
 *
 * <p>It reads only when asked, checks the head at most twice a second, and keeps only the pages of the slots last asked
 * for. When the bucket is slow or away, it answers from those. Its work grows with the hostnames, so
 * its context must not be that of the thread that beats.
 */
public final class SlotRows {
    private static final Duration FRESH = Duration.ofMillis(500);

    /** How long a question waits for the bucket, if the cache could answer it. */
    private static final Duration STALE_AFTER = Duration.ofSeconds(1);

    /** How long it waits otherwise. */
    private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(10);

    private final Context context;
    private final CatalogReader reader;

    private LocalTick checked = LocalTick.LONG_AGO;
    private @Nullable Catalog newest;
    private CompletableFuture<Void> refresh = CompletableFuture.completedFuture(null);

    /** @param version of the catalog that they come from */
    public record Hostnames(long version, List<Mapping> granted) {}

    public SlotRows(Context context) {
        this.context = context;
        this.reader = new CatalogReader(context);
    }

    /**
     * The hostnames of these slots, in order. Fails if the catalog is damaged, or if the bucket stays away and some
     * slot has never been read.
     */
    public CompletableFuture<Hostnames> read(Set<Integer> slots) {
        var answer = new CompletableFuture<Hostnames>();
        if (slots.isEmpty() || !context.elapsed(checked, FRESH)) {
            answerFromCache(slots, answer);
        }
        if (!answer.isDone()) {
            var stale = context.after(STALE_AFTER, () -> answerFromCache(slots, answer));
            var giveUp = context.after(
                    GIVE_UP_AFTER,
                    () -> answer.completeExceptionally(new IllegalStateException("the catalog cannot be read")));
            var _ = answer.whenComplete((_, _) -> {
                stale.cancel();
                giveUp.cancel();
            });
            answerAfterRefresh(Set.copyOf(slots), answer);
        }
        return answer;
    }

    private void answerAfterRefresh(Set<Integer> slots, CompletableFuture<Hostnames> answer) {
        if (refresh.isDone()) {
            List<Range> ranges = slots.stream().sorted().map(Range::ofSlot).toList();
            refresh = head().thenCompose(
                            catalog -> reader.pages(catalog, ranges, Objects.requireNonNullElse(newest, catalog)))
                    .thenAccept(catalog -> newest = catalog);
        }
        var _ = refresh.whenComplete((_, failure) -> {
            if (failure != null) {
                answer.completeExceptionally(failure);
            }
            answerFromCache(slots, answer);
            if (!answer.isDone()) {
                answerAfterRefresh(slots, answer); // That refresh was for other slots.
            }
        });
    }

    private void answerFromCache(Set<Integer> slots, CompletableFuture<Hostnames> answer) {
        Catalog known = newest;
        if (known != null && slots.stream().map(Range::ofSlot).allMatch(known::has)) {
            answer.complete(new Hostnames(known.head().version(), Mapping.among(known.rowsOfSlots(slots))));
        } else if (slots.isEmpty()) {
            answer.complete(new Hostnames(0, List.of()));
        }
    }

    private CompletableFuture<Catalog> head() {
        if (newest != null && !context.elapsed(checked, FRESH)) {
            return CompletableFuture.completedFuture(newest);
        }
        return reader.head().thenApply(catalog -> {
            checked = context.now();
            return catalog;
        });
    }
}
