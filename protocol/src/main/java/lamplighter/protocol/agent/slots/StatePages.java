package lamplighter.protocol.agent.slots;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toCollection;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.SlotState;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.binding.StateTree;
import org.jspecify.annotations.Nullable;

/**
 * An incarnation's way to its slots' state pages: a few megabytes of them in memory, however many slots it holds, then its
 * {@link PageCache}, and then the bucket.
 */
final class StatePages implements StateTree.Pages {
    private static final int MEMORY_BYTES = 4 << 20;
    private static final Duration ANSWER_WITHIN = Duration.ofSeconds(20);

    private record Kept(StatePage page, int bytes) {}

    private final Context context;
    private final Scheduler agentsThread;
    private final PageCache cache;
    private final LinkedHashMap<String, Kept> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<String, CompletableFuture<Optional<StatePage>>> reading = new HashMap<>();

    /** By key, the tag with which the bucket last gave the page whole. */
    private final NavigableMap<String, ETag> readWhole = new TreeMap<>();

    /** The pages of which an earlier incarnation left copies, and that this one has yet to read from the bucket. */
    private final NavigableSet<String> inherited = new TreeSet<>();

    private int bytesKept;

    /** @param agentsThread outlives the incarnation, so that a late read still gets its answer */
    StatePages(Context context, Scheduler agentsThread, PageCache cache) {
        this.context = context;
        this.agentsThread = agentsThread;
        this.cache = cache;
    }

    static AppTenure.State asRead(SavedState state) {
        return state.lost() || !state.versions().mayRun()
                ? new AppTenure.State.Lost()
                : new AppTenure.State.Known(
                        state.bytes(),
                        state.versions().next(),
                        state.versions().fallback(),
                        state.versions().volume(),
                        state.versions().kept());
    }

    PageCache cache() {
        return cache;
    }

    /** Completes with the slots of which earlier incarnations have left copies. */
    CompletableFuture<SortedSet<Integer>> inherit() {
        var slots = new CompletableFuture<SortedSet<Integer>>();
        cache.keys(keys -> context.scheduler().execute(() -> {
            keys.stream().filter(StatePage::isKey).forEach(inherited::add);
            slots.complete(inherited.stream().map(StatePage::slotOf).collect(toCollection(TreeSet::new)));
        }));
        return slots;
    }

    boolean isInherited(String key) {
        return inherited.contains(key);
    }

    /**
     * Any thread may call.
     *
     * @param found is given all that the slot has for the app, before the reply
     */
    void find(Holding holding, AppId app, Consumer<SavedState> found, Consumer<AppTenure.State> reply) {
        agentsThread.execute(() -> {
            var answer = new CompletableFuture<AppTenure.State>();
            Scheduler.Timer late =
                    agentsThread.after(ANSWER_WITHIN, () -> answer.complete(new AppTenure.State.Unavailable()));
            var _ = holding.definitions().lookUp(app).thenAccept(state -> {
                found.accept(state);
                answer.complete(asRead(state));
            });
            Futures.then(agentsThread, answer, state -> {
                late.cancel();
                reply.accept(state);
            });
        });
    }

    @Override
    public CompletableFuture<Optional<StatePage>> read(String key) {
        Kept kept = leastRecentFirst.get(key);
        if (kept != null) {
            return completedFuture(Optional.of(kept.page()));
        }
        return reading.computeIfAbsent(
                key,
                _ -> cached(key)
                        .thenCompose(copy -> copy.isPresent() ? completedFuture(copy) : fetch(key))
                        .thenApply(body -> body.flatMap(bytes -> keep(key, bytes)))
                        .whenComplete((_, _) -> reading.keySet().remove(key)));
    }

    /** Of the pages that lead to the app's state, stores again those that this box has and the bucket has lost. */
    CompletableFuture<?> writeBack(Binding binding, AppId app) {
        return new StateTree(binding, this::writeBack).find(app);
    }

    CompletableFuture<Optional<StatePage>> writeBack(String key) {
        Kept kept = leastRecentFirst.get(key);
        return cached(key)
                .thenApply(copy -> kept == null ? copy : Optional.of(Json.encode(kept.page())))
                .thenCompose(copy -> copy.isEmpty()
                        ? completedFuture(Optional.empty())
                        : Futures.amend(context, key, found -> repair(key, found, copy.get()))
                                .thenApply(_ -> StatePage.decode(key, copy.get())));
    }

    private Optional<Write> repair(String key, GetResult.@Nullable Found found, byte[] copy) {
        inherited.remove(key);
        if (found == null || !StatePage.isWhole(key, found.body())) {
            return Optional.of(Write.over(found, key, copy));
        }
        readWhole.put(key, found.tag());
        return Optional.empty();
    }

    /** Those that are not listed as this box has read them. An inherited page need only be listed, since {@link PageUpkeep} reads those in turn. */
    SortedSet<String> notKnownWhole(SortedSet<String> keys, List<ListResult.Entry> listed) {
        var others = new TreeSet<>(keys);
        listed.stream()
                .filter(entry -> entry.tag().equals(readWhole.get(entry.key())) || isInherited(entry.key()))
                .forEach(entry -> others.remove(entry.key()));
        return others;
    }

    /** Gives up the slot's other pages. */
    void keepOnly(int slot, Predicate<String> keys) {
        String prefix = StatePage.prefix(slot);
        readWhole.subMap(prefix, prefix + Character.MAX_VALUE).keySet().removeIf(keys.negate());
        inherited.subSet(prefix, prefix + Character.MAX_VALUE).removeIf(keys.negate());
        cache.keepOnly(slot, keys);
    }

    /** This box has stored these pages. */
    void wrote(List<Write> pages) {
        for (Write page : pages) {
            var _ = keep(page.key(), page.body());
            cache.put(page.key(), page.body());
        }
    }

    /** Completes later, never from within the call. */
    CompletableFuture<Optional<byte[]>> cached(String key) {
        var copy = new CompletableFuture<Optional<byte[]>>();
        cache.get(key, body -> {
            Optional<byte[]> whole = Optional.ofNullable(body).filter(bytes -> StatePage.isWhole(key, bytes));
            context.scheduler().execute(() -> copy.complete(whole));
        });
        return copy;
    }

    /** Copies the page from the bucket into the cache. */
    CompletableFuture<Optional<byte[]>> fetch(String key) {
        return StatePage.fetch(context, key)
                .thenApply(page -> page.map(found -> {
                    inherited.remove(key);
                    readWhole.put(key, found.tag());
                    cache.put(key, found.body());
                    return found.body();
                }));
    }

    /** It looks again if a definition may have changed meanwhile, or a missing page may have been replaced, which is no loss. */
    CompletableFuture<SavedState> lookUp(Holding holding, AppId app) {
        Binding binding = holding.binding();
        return new StateTree(binding, this).find(app).thenCompose(state -> {
            SlotState now = holding.binding().state();
            boolean isCurrent = now.pages().equals(binding.state().pages())
                    && now.edits().equals(binding.state().edits());
            return isCurrent ? completedFuture(state) : lookUp(holding, app);
        });
    }

    private Optional<StatePage> keep(String key, byte[] body) {
        Optional<StatePage> page = StatePage.decode(key, body);
        if (page.isPresent() && leastRecentFirst.put(key, new Kept(page.get(), body.length)) == null) {
            bytesKept += body.length;
            while (bytesKept > MEMORY_BYTES) {
                bytesKept -= leastRecentFirst.pollFirstEntry().getValue().bytes();
            }
        }
        return page;
    }
}
