package lamplighter.protocol.agent.slots;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.budget.Budget;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.Range;

/**
 * Reads the catalog's pages of the slots that a box holds or is next in line for. Slots that ask together share a read, and no page is kept.
 *
 * <p>A visitor may be waiting, so the reads take the claims' turns: a failover's own burst cuts the commits' to almost none.
 * On a strained bucket the claims need all their turns for the 60 s, and the reads only borrow.
 */
final class SlotCatalog {
    private static final int SLOTS_AT_ONCE = 16;

    /** Where a read ahead stands in the claims' queue. */
    private static final Duration BEHIND_CLAIMS = Duration.ofMinutes(1);

    /** An index is made again once the apps have grown by this factor, so a box makes only a few in its life. */
    private static final double GROWTH = 1.25;

    private final Context context;
    private final Budget budget;
    private final CatalogReader reader;
    private final Map<Integer, CompletableFuture<Optional<Catalog>>> waiting = new HashMap<>();

    /** Those of {@link #waiting} that the next round reads. */
    private final SortedSet<Integer> due = new TreeSet<>();

    private volatile CatalogIndex index = CatalogIndex.NONE;

    /** How many apps the catalog had ever had when the last index was begun. */
    private long appsIndexed;

    private boolean reading;
    private boolean awaitsTurn;

    SlotCatalog(Context context, Budget budget) {
        this.context = context;
        this.budget = budget;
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
        hurry(slot);
        return answer;
    }

    /** As {@link #read}, in the first turn that no claim wants. On a strained bucket it takes no turn, and waits to be hurried. */
    CompletableFuture<Optional<Catalog>> readAhead(int slot) {
        var answer = waiting.computeIfAbsent(slot, _ -> new CompletableFuture<>());
        if (!awaitsTurn && !isStrained()) {
            awaitsTurn = true;
            budget.enqueue(Priority.CLAIM, context.now().plus(BEHIND_CLAIMS), 0, job -> {
                job.end();
                awaitsTurn = false;
                if (!isStrained()) {
                    due.addAll(waiting.keySet());
                    readDue();
                }
            });
        }
        return answer;
    }

    /** Any thread may ask. */
    CatalogIndex index() {
        return index;
    }

    /**
     * Makes the {@link #index} from this version, which was just read, unless the catalog is too large or has hardly grown.
     * An index that lacks many apps is dropped, since it keeps standbys from reading ahead.
     */
    void reviewIndex(Catalog read, int slots) {
        if (read.head().apps() <= GROWTH * appsIndexed) {
            return;
        }
        index = CatalogIndex.NONE;
        if (isStrained() || !CatalogIndex.fits(read.head())) {
            return;
        }
        long apps = read.head().apps();
        appsIndexed = apps;
        // Nobody waits for it, so its pages only borrow, and not in the commits' line. A start reports any damage.
        var _ = new CatalogReader(budget.as(Priority.HOUSEKEEPING))
                .pages(read, List.of(Range.SLOTS))
                .thenCompose(whole -> CatalogIndex.of(context, whole, slots))
                .thenAccept(made -> index = apps == appsIndexed ? made : index);
    }

    /** Somebody now waits for the slot's read ahead. */
    void hurry(int slot) {
        if (waiting.containsKey(slot)) {
            due.add(slot);
            context.scheduler().execute(this::readDue);
        }
    }

    private void readDue() {
        if (reading || due.isEmpty()) {
            return;
        }
        reading = true;
        // In the pages' order, so that each page is read once, however many slots ask.
        List<Integer> slots = List.copyOf(due);
        due.clear();
        var answers = new HashMap<Integer, CompletableFuture<Optional<Catalog>>>();
        slots.forEach(slot -> answers.put(slot, requireNonNull(waiting.remove(slot))));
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
