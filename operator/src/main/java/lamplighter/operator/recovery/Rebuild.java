package lamplighter.operator.recovery;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import lamplighter.operator.LostSlots;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.StoredSlots;
import lamplighter.operator.hosts.NewCatalog;
import lamplighter.operator.hosts.PageSweeper;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.BindingEdit;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.Fold;
import lamplighter.protocol.state.binding.Placeholder;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.SlotState;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.binding.StateTree;
import lamplighter.protocol.state.binding.Suspicion;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Revision;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.Timings;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to write every binding and the catalog afresh, at one number, the floor. It is each slot's generation and fence,
 * and the catalog's version. So no write that was on its way can land, and no older catalog can route a request or call for an order.
 *
 * <p>Every write is conditional on a version that was read before the halt was last seen to be ours. So a recovery that has
 * stalled can never write over the work of a later one.
 */
public final class Rebuild {
    /**
     * Room for what was issued after the highest number that survives, in case the store's clock has stepped back. It is less
     * than the milliseconds of a recovery, so that floors do not run ahead of a clock that is right.
     */
    private static final long SLACK = 10_000;

    /** A write that was on its way has landed since the bucket was read. */
    static final class Overtaken extends RuntimeException {
        Overtaken(String key) {
            super(key);
        }
    }

    private final Session session;
    private final Halt halt;
    private final Context context;
    private final Progress progress;
    private final LossReport losses;
    private final Timings timings;
    private final long earlierAttempt;
    private final SortedMap<Integer, ETag> tags = new TreeMap<>();
    private final Map<Integer, Binding> bindings = new HashMap<>();
    private final SortedSet<String> lostApps = new TreeSet<>();
    private final SortedSet<Integer> slotsWithLostApps = new TreeSet<>();
    private final DamagedCatalog catalog;
    private StoreTime now = new StoreTime(0);
    private long floor;
    private int open;
    private long hostnames;

    /**
     * @param timings of the fleet that is to start
     * @param earlierAttempt its floor, under which nothing was issued
     */
    Rebuild(Session session, Halt halt, Progress progress, LossReport losses, Timings timings, long earlierAttempt) {
        this.halt = halt;
        this.session = session;
        this.context = session.context();
        this.progress = progress;
        this.losses = losses;
        this.timings = timings;
        this.earlierAttempt = earlierAttempt;
        catalog = new DamagedCatalog(session);
    }

    /** Reads what is to be replaced, and takes the floor from the store's clock and the numbers that it finds. */
    CompletableFuture<Void> survey() {
        return Futures.list(context, Binding.PREFIX)
                .thenCompose(listing -> {
                    now = listing.now();
                    floor = Math.max(now.epochMillis(), earlierAttempt);
                    return StoredSlots.find(session, session.rosters().roster().slots(), listing);
                })
                .thenCompose(slots -> session.each(slots, "Reading slots", progress, this::read))
                // After the bindings, so that in a sound bucket none has a fence above its version.
                .thenCompose(_ -> catalog.readHead())
                .thenRun(() -> catalog.head().ifPresent(head -> stayAbove(Math.max(head.version(), head.mark()))));
    }

    public Session session() {
        return session;
    }

    public Progress progress() {
        return progress;
    }

    /** Fails unless the fleet is still halted for this rebuild. It goes between the read and the write of an object that the survey has not read. */
    public CompletableFuture<?> confirmHalt() {
        return halt.confirm();
    }

    /** Before the first write. */
    public void stayAbove(long issued) {
        if (issued != earlierAttempt) {
            floor = Math.max(floor, issued + SLACK);
        }
    }

    /** Runs the task for each slot that is to be open, and for any other that has an object. Each must be written. */
    public CompletableFuture<Void> eachSlot(int toOpen, String stage, Function<Integer, CompletableFuture<?>> task) {
        return eachSlot(toOpen, stage, _ -> true, task);
    }

    CompletableFuture<Void> eachSlot(
            int toOpen, String stage, Predicate<Integer> which, Function<Integer, CompletableFuture<?>> task) {
        open = toOpen;
        var slots = new TreeSet<>(tags.keySet());
        IntStream.range(0, toOpen).forEach(slots::add);
        return Session.each(slots.stream().filter(which).toList(), SlotContents.SLOTS_AT_ONCE, stage, progress, task);
    }

    /** As {@link #replace}, for apps of another time, of which the slot's failed starts and suspicions say nothing. */
    public CompletableFuture<Void> load(int slot, Map<AppId, SavedState> states) {
        return replace(slot, restarted(slot).failedStarts(Map.of()).suspicion(Suspicion.NONE), states);
    }

    /** Writes the slot with these states and no others, in pages of its own, and deletes the pages that it had. */
    CompletableFuture<Void> replace(int slot, Map<AppId, SavedState> states) {
        return replace(slot, restarted(slot), states);
    }

    private CompletableFuture<Void> replace(int slot, BindingEdit next, Map<AppId, SavedState> states) {
        return write(next.state(SlotState.EMPTY).commit(states)).thenCompose(written -> {
            Set<String> used = written.pages().stream().map(Write::key).collect(toSet());
            return Futures.list(context, StatePage.prefix(slot))
                    .thenCompose(listing -> session.each(
                            listing.entries().stream()
                                    .map(ListResult.Entry::key)
                                    .filter(key ->
                                            StatePage.isNoLaterThan(key, written.binding()) && !used.contains(key))
                                    .toList(),
                            key -> Futures.delete(context, key)));
        });
    }

    /** The app's state has been written as lost. */
    public void noteLost(String app, int slot) {
        lostApps.add(app);
        noteRefused(slot);
    }

    /** So that reports look for an app there that cannot run. */
    public void noteRefused(int slot) {
        slotsWithLostApps.add(slot);
    }

    /**
     * The last step.
     *
     * @param appsEver how many apps have been given a slot
     */
    public CompletableFuture<Void> writeCatalog(
            SettledRows settled, int slotLimit, boolean splitting, long appsEver, boolean restored) {
        List<Row> rows = settled.at(floor);
        hostnames = rows.stream().filter(HostRow.class::isInstance).count();
        int limit = withinBudget(slotLimit);
        var totals = new Revision.Totals(
                limit, splitting, Math.max(appsEver, settled.apps().size()), 0, restored);
        return losses.add(
                        limit == slotLimit
                                ? List.of()
                                : List.of(
                                        "slots was lowered from %d to %d, so that the budget of %d can rebind them in 60 s"
                                                .formatted(
                                                        slotLimit,
                                                        limit,
                                                        timings.settings().budget())))
                .thenCompose(_ -> LostSlots.note(context, slotsWithLostApps))
                .thenCompose(_ -> NewCatalog.write(session, floor, rows, totals, catalog.tag(), progress))
                .thenCompose(landed -> {
                    if (!landed) {
                        throw new Overtaken(CatalogHead.KEY);
                    }
                    return new PageSweeper(context).sweepSoon();
                });
    }

    /** Writes the slot with these changes to its apps' states and definitions. */
    CompletableFuture<?> amend(int slot, Map<AppId, SavedState> changes, Map<AppRef, Versions> definitions) {
        BindingEdit next = restarted(slot).commit(changes);
        definitions.forEach((app, versions) -> next.edit(new DefinitionEdit.Replace(app, versions)));
        return write(next);
    }

    boolean isReadable(int slot) {
        return bindings.containsKey(slot);
    }

    /** With its waiting orders carried out. Null if it is missing or corrupt. */
    @Nullable
    Binding found(int slot) {
        Binding stored = bindings.get(slot);
        return stored == null ? null : stored.next("").carryOut(_ -> true).finish();
    }

    /** Whether the binding is as a recovery left it. */
    static boolean isRestarted(Binding binding) {
        return binding.owner() == null
                && binding.cause().equals(Halt.RECOVERED)
                && binding.generation() == binding.fences().highest();
    }

    DamagedCatalog catalog() {
        return catalog;
    }

    LossReport losses() {
        return losses;
    }

    long floor() {
        return floor;
    }

    int openSlots() {
        return open;
    }

    long hostnames() {
        return hostnames;
    }

    List<String> lostApps() {
        return List.copyOf(lostApps);
    }

    private CompletableFuture<Void> read(int slot) {
        var object = new CompletableFuture<Optional<GetResult.Found>>();
        Binding.read(context, slot, found -> object.complete(Optional.ofNullable(found)));
        return object.thenAccept(stored -> stored.ifPresent(found -> {
            tags.put(slot, found.tag());
            Binding.decode(slot, found.body()).ifPresent(binding -> {
                bindings.put(slot, binding);
                LongStream.of(
                                binding.generation(),
                                binding.ceiling(),
                                binding.fences().highest())
                        .forEach(this::stayAbove);
            });
        }));
    }

    private BindingEdit restarted(int slot) {
        return bindings.getOrDefault(slot, Binding.blank(slot, "", now))
                .next(context.uniqueId())
                .release(Halt.RECOVERED, now)
                .restartAt(floor);
    }

    private CompletableFuture<Fold.Result> write(BindingEdit edit) {
        return Fold.of(edit.finish(), StateTree.Pages.in(context), context)
                .thenCompose(folded -> versionToReplace(folded.binding().slot())
                        .thenCompose(tag -> write(folded.binding(), tag))
                        .thenApply(_ -> folded));
    }

    /** A move to another bucket gives the version that was read a new tag, in one slot after another. That overtakes nothing. */
    private CompletableFuture<Void> write(Binding next, ETag over) {
        int slot = next.slot();
        return Futures.write(context, next.replacing(over)).thenCompose(outcome -> {
            if (!(outcome instanceof ConditionalWrite.Lost lost)) {
                return Futures.done();
            }
            Binding read = bindings.get(slot);
            GetResult.Found current = lost.current();
            if (read == null
                    || current == null
                    || Binding.decode(slot, current.body())
                            .filter(stored -> stored.write().equals(read.write()))
                            .isEmpty()) {
                throw new Overtaken(Binding.key(slot));
            }
            return write(next, current.tag());
        });
    }

    private CompletableFuture<ETag> versionToReplace(int slot) {
        return tags.containsKey(slot)
                ? CompletableFuture.completedFuture(tags.get(slot))
                : Placeholder.put(context, slot, floor)
                        .thenApply(tag -> tag.orElseThrow(() -> new Overtaken(Binding.key(slot))));
    }

    /** The cap that {@code cluster set} put on the slots with a lower budget is in the catalog, which may be from before it. */
    private int withinBudget(int limit) {
        int budget = timings.settings().budget();
        // No fleet is so small that it would have been left a higher limit than this.
        boolean isUncapped = budget < Settings.DEFAULT.budget()
                && new Deadlines(new Timings(timings.settings(), 0), open).mostSlots(limit) < limit;
        return isUncapped || budget < session.rosters().roster().settings().budget()
                ? new Deadlines(timings, open).mostSlots(limit)
                : limit;
    }
}
