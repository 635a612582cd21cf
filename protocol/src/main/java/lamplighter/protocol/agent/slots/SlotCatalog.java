package lamplighter.protocol.agent.slots;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.budget.Budget;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.Range;

/**
 * Reads the catalog's pages of the slots that a box holds. Slots that ask together share a read, and no page is kept.
 *
 * <p>A visitor may be waiting, so the reads take the claims' turns: a failover's own burst cuts the commits' to almost none.
 * On a strained bucket the claims need all their turns for the 60 s, and the reads only borrow.
 */
final class SlotCatalog {
    private static final int SLOTS_AT_ONCE = 16;

    private final Context context;
    private final CatalogReader reader;

    /** Those that the next round reads. */
    private final SortedMap<Integer, CompletableFuture<Optional<Catalog>>> waiting = new TreeMap<>();

    private boolean reading;

    SlotCatalog(Context context, Budget budget) {
        this.context = context;
        reader = new CatalogReader(context.taking(send -> budget.as(isStrained() ? Priority.COMMIT : Priority.CLAIM)
                .permits()
                .await(send)));
    }

    private boolean isStrained() {
        return context.bucketHealth().strained(context.now());
    }

    /** A version with the slot's page, read after this call. It is empty if the catalog is damaged, which is for edges to report. */
    CompletableFuture<Optional<Catalog>> read(int slot) {
        var answer = waiting.computeIfAbsent(slot, _ -> new CompletableFuture<>());
        context.scheduler().execute(this::readDue);
        return answer;
    }

    private void readDue() {
        if (reading || waiting.isEmpty()) {
            return;
        }
        reading = true;
        // In the pages' order, so that each page is read once, however many slots ask.
        List<Integer> slots = List.copyOf(waiting.keySet());
        var answers = new HashMap<>(waiting);
        waiting.clear();
        CompletableFuture<Optional<Catalog>> read = CompletableFuture.completedFuture(Optional.empty());
        for (List<Integer> some : Lists.partition(slots, SLOTS_AT_ONCE)) {
            List<Range> ranges = some.stream().map(Range::ofSlot).toList();
            read = read.thenCompose(last -> last.isPresent() ? reader.pages(last.get(), ranges) : reader.read(ranges))
                    .handle((catalog, _) -> {
                        var answer = Optional.ofNullable(catalog);
                        some.forEach(
                                slot -> requireNonNull(answers.remove(slot)).complete(answer));
                        return answer;
                    })
                    // Thousands of slots may share a page, and a beat must not wait for them all.
                    .thenCompose(answer -> Futures.sleep(context, Duration.ZERO).thenApply(_ -> answer));
        }
        var _ = read.thenRun(() -> {
            reading = false;
            readDue();
        });
    }
}
