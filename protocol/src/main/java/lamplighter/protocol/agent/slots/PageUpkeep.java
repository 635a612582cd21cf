package lamplighter.protocol.agent.slots;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.binding.StateTree;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.cluster.Timings;

/**
 * An incarnation's unhurried work on state pages. It copies a claimed slot's pages into the cache, and deletes those that
 * commits have replaced. A page that is left behind costs only room, and goes with the slot's next sweep.
 *
 * <p>A copy is given up only once the bucket's page has been read. So the copies that an earlier incarnation or agent has left are compared
 * with the bucket, whether or not their slots are still here.
 */
final class PageUpkeep {
    /** For this long a reader with an older binding, such as a backup, still finds its pages. */
    private static final Duration KEPT_FOR = Duration.ofMinutes(1);

    /** Of the spare rate, for the whole fleet's copying. */
    private static final double SHARE = 0.2;

    private static final Duration WHILE_BUSY = Duration.ofSeconds(1);
    private static final int DELETES_AT_ONCE = 8;

    private final OwnershipContext ownership;
    private final Context context;
    private final BooleanSupplier settled;

    /** The slots that have left this box, in this life or an earlier one, and whose copies it still keeps. */
    private final Set<Integer> unchecked = new HashSet<>();

    private final CompletableFuture<Void> inherited = new CompletableFuture<>();
    private final Map<Integer, CompletableFuture<Void>> formerChecks = new HashMap<>();
    private final Set<Holding> toSweep = new HashSet<>();
    private CompletableFuture<Void> copying = inherited;

    /** @param settled whether no claims are waiting for the bucket */
    PageUpkeep(OwnershipContext ownership, BooleanSupplier settled, IntPredicate isHeld) {
        this.ownership = ownership;
        this.context = ownership.budget().as(Priority.COMMIT);
        this.settled = settled;
        // In an upgrade, the last agent has the cache until this task is over.
        context.scheduler().execute(() -> inherit(isHeld));
    }

    private void inherit(IntPredicate isHeld) {
        Futures.then(context.scheduler(), ownership.pages().inherit(), slots -> {
            slots.stream().filter(slot -> !isHeld.test(slot)).forEach(this::checkFormer);
            inherited.complete(null);
        });
    }

    void claimed(Holding holding) {
        unchecked.remove(holding.slot());
        formerChecks.keySet().remove(holding.slot());
        if (!holding.binding().state().pages().isEmpty()) {
            ownership.pageChecks().watch(holding);
            copying = copying.thenCompose(_ -> turn()).thenCompose(_ -> copyPages(holding));
            Futures.then(context.scheduler(), copying, _ -> sweepLater(holding));
        }
    }

    /** The holding may have pages that its binding no longer reaches. */
    void sweepLater(Holding holding) {
        if (toSweep.add(holding)) {
            Binding binding = holding.binding();
            context.after(KEPT_FOR, () -> {
                boolean putOff = isMoving();
                Futures.then(context.scheduler(), putOff ? Futures.done() : sweep(binding), _ -> {
                    toSweep.remove(holding);
                    if (putOff
                            || isMoving()
                            || !holding.binding()
                                    .state()
                                    .pages()
                                    .equals(binding.state().pages())) {
                        sweepLater(holding);
                    }
                });
            });
        }
    }

    /** Nothing is deleted while the cluster moves to another bucket. */
    private boolean isMoving() {
        return context.bucketHealth().moves().isUnderWay();
    }

    /** The box may have the only copy of a page, so it keeps those of a slot that went unchecked. */
    void over(Holding holding) {
        if (!holding.handover().hasCheckedPages()
                && !holding.binding().state().pages().isEmpty()) {
            checkFormer(holding.slot());
        } else {
            forget(holding.slot());
        }
    }

    /** Gives up the copies of a slot that this box does not hold. */
    void forget(int slot) {
        var _ = inherited.thenRun(() -> {
            if (!unchecked.contains(slot)) {
                ownership.pages().keepOnly(slot, _ -> false);
            }
        });
    }

    private void checkFormer(int slot) {
        unchecked.add(slot);
        var check = Futures.sleep(context, WHILE_BUSY)
                .thenCompose(_ -> Futures.until(context, WHILE_BUSY, () -> completedFuture(settled.getAsBoolean())))
                .thenCompose(
                        _ -> unchecked.contains(slot) ? ownership.pageChecks().checkFormer(slot) : Futures.done());
        formerChecks.put(slot, check);
        Futures.then(context.scheduler(), check, _ -> {
            if (formerChecks.remove(slot, check)) { // Or the box has held the slot since, and has other copies.
                unchecked.remove(slot);
                forget(slot);
            }
        });
    }

    private CompletableFuture<Void> copyPages(Holding holding) {
        return new StateTree(holding.binding(), ownership.pages())
                .reachableKeys()
                .thenCompose(keys -> Fanout.each(keys, 1, key -> holding.isOwned() ? copyPage(key) : Futures.done()));
    }

    private CompletableFuture<Void> copyPage(String key) {
        StatePages pages = ownership.pages();
        if (!pages.isInherited(key) && pages.cache().isFull()) {
            return Futures.done();
        }
        return pages.cached(key).thenCompose(copy -> {
            if (copy.isEmpty()) {
                return turn().thenCompose(_ -> pages.fetch(key)).thenAccept(_ -> {});
            }
            return pages.isInherited(key)
                    ? turn().thenCompose(_ -> pages.writeBack(key)).thenAccept(_ -> {})
                    : Futures.done();
        });
    }

    private CompletableFuture<Void> turn() {
        Timings fleet = ownership.roster().timings();
        return Futures.sleep(context, Spans.ofSeconds(fleet.boxes() / (SHARE * fleet.spareRate())))
                .thenCompose(_ -> Futures.until(
                        context,
                        WHILE_BUSY,
                        () -> completedFuture(settled.getAsBoolean()
                                && !context.bucketHealth().strained(context.now()))));
    }

    private CompletableFuture<Void> sweep(Binding binding) {
        return new StateTree(binding, ownership.pages()).keys().thenCompose(reached -> {
            if (reached.isEmpty()) {
                return Futures.done();
            }
            Predicate<String> unused = key ->
                    StatePage.isNoLaterThan(key, binding) && !reached.get().contains(key);
            ownership.pages().keepOnly(binding.slot(), unused.negate());
            return Futures.list(context, StatePage.prefix(binding.slot()))
                    .thenCompose(listing -> Fanout.each(
                            listing.entries().stream()
                                    .map(ListResult.Entry::key)
                                    .filter(unused)
                                    .toList(),
                            DELETES_AT_ONCE,
                            // Without a lease the bucket may have been restored, to a binding that reaches the page.
                            key -> ownership.leaseRunning() ? Futures.delete(context, key) : Futures.done()));
        });
    }
}
