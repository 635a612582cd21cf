package lamplighter.protocol.agent.slots;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.binding.StateTree;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.roster.Roster;

/**
 * Writes back the pages that the bucket has lost or corrupted, while this box still has a copy. Each slot is checked before its copies
 * are given up, and once in every round, for a backup that may only read, and so cannot ask for it.
 */
final class PageChecks {
    /** So many reads cost less than a listing, and also show damage that has left the tag as it was. */
    private static final int FEW_PAGES = 4;

    private static final int PAGES_AT_ONCE = 4;
    private static final int SLOTS_AT_ONCE = 32;

    /** An upgrade in place and a shutdown have deadlines, and a box may hold more pages than it can read in them. */
    private static final Duration LONGEST_READING = Duration.ofSeconds(10);

    private final OwnershipContext ownership;
    private final Context context;
    private final Set<Holding> watched = new HashSet<>();

    PageChecks(OwnershipContext ownership) {
        this.ownership = ownership;
        this.context = ownership.budget().as(Priority.COMMIT);
    }

    /** The holding has pages. */
    void watch(Holding holding) {
        if (watched.add(holding)) {
            checkLater(holding);
        }
    }

    private void checkLater(Holding holding) {
        Roster roster = ownership.roster();
        Duration round = roster.timings().pageRound(roster.slots());
        context.after(context.jitter(round), () -> {
            if (!holding.isOwned()) {
                watched.remove(holding);
            } else if (context.bucketHealth().strained(context.now())) {
                checkLater(holding);
            } else {
                Futures.then(context.scheduler(), check(holding), _ -> checkLater(holding));
            }
        });
    }

    /**
     * For slots whose copies are about to be given up. Damage can leave a tag as it was, so it goes on to read what a listing vouched for.
     * Completes with whether it had time for all of that.
     *
     * @param hasTime whether the reading may go on past {@link #LONGEST_READING}, for as long as reads keep ending
     */
    CompletableFuture<Boolean> checkLast(Collection<Holding> holdings, BooleanSupplier hasTime) {
        List<Holding> all = List.copyOf(holdings);
        LocalTick began = context.now();
        var unread = new ArrayList<String>();
        return Fanout.each(all, SLOTS_AT_ONCE, holding -> check(holding).thenAccept(unread::addAll))
                .thenCompose(_ -> unread.isEmpty()
                        ? completedFuture(true)
                        : readUntil(began.plus(LONGEST_READING), hasTime, unread));
    }

    /** Only the reads end then. A page that one has shown damaged is written back, however long that takes. */
    private CompletableFuture<Boolean> readUntil(LocalTick deadline, BooleanSupplier hasTime, List<String> keys) {
        var reads = new Scope(context);
        var repairs = new ArrayList<CompletableFuture<?>>();
        var inTime = new CompletableFuture<Boolean>();
        LocalTick[] lastRead = {LocalTick.LONG_AGO};
        // One read that never ends must not keep a slot on an unwell box.
        BooleanSupplier goesOn = () -> hasTime.getAsBoolean() && !context.elapsed(lastRead[0], LONGEST_READING);
        reads.context()
                .at(
                        deadline,
                        () -> Futures.then(
                                context.scheduler(),
                                Futures.until(
                                        reads.context(),
                                        Duration.ofSeconds(1),
                                        () -> completedFuture(!goesOn.getAsBoolean())),
                                _ -> inTime.complete(false)));
        var all = Fanout.each(
                keys,
                PAGES_AT_ONCE,
                key -> StatePage.fetch(reads.context(), key).thenCompose(page -> {
                    lastRead[0] = context.now();
                    if (page.isPresent()) {
                        return Futures.done();
                    }
                    repairs.add(ownership.pages().writeBack(key));
                    return repairs.getLast().thenAccept(_ -> {});
                }));
        Futures.then(context.scheduler(), all, _ -> inTime.complete(true));
        return inTime.thenCompose(whole -> {
            reads.close();
            return Fanout.each(repairs, 1, repair -> repair).thenApply(_ -> whole);
        });
    }

    /** The same for a slot that has gone unchecked. Only the stored binding says which pages are still wanted. */
    CompletableFuture<Void> checkFormer(int slot) {
        var read = new CompletableFuture<Optional<Binding>>();
        Binding.read(context, slot, found -> read.complete(Optional.ofNullable(SlotReads.decode(slot, found))));
        return read.thenCompose(binding -> binding.isEmpty()
                ? Futures.done()
                : new StateTree(binding.get(), ownership.pages())
                        .reachableKeys()
                        .thenCompose(keys -> writeBack(keys, () -> true)));
    }

    /** Completes once the bucket has every page of the slot of which this box has a copy, with those that it did not read. */
    private CompletableFuture<Set<String>> check(Holding holding) {
        StatePages pages = ownership.pages();
        return new StateTree(holding.binding(), pages)
                .reachableKeys()
                .thenCompose(keys -> listUnlessFew(holding, keys).thenCompose(listed -> {
                    Set<String> doubtful = pages.notKnownWhole(keys, listed);
                    keys.removeAll(doubtful);
                    return writeBack(doubtful, holding::isOwned).thenApply(_ -> keys);
                }));
    }

    private CompletableFuture<Void> writeBack(Collection<String> keys, BooleanSupplier goesOn) {
        return Fanout.each(
                keys,
                PAGES_AT_ONCE,
                key -> goesOn.getAsBoolean() ? ownership.pages().writeBack(key) : Futures.done());
    }

    private CompletableFuture<List<ListResult.Entry>> listUnlessFew(Holding holding, Set<String> keys) {
        return keys.size() <= FEW_PAGES
                ? completedFuture(List.of())
                : Futures.list(context, StatePage.prefix(holding.slot())).thenApply(ListResult.Page::entries);
    }
}
