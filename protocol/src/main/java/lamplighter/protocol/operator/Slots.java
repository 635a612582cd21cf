package lamplighter.protocol.operator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.bucket.Write;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.calls.Pursuit;
import lamplighter.protocol.ownership.Binding;
import lamplighter.protocol.roster.Blanks;
import lamplighter.protocol.roster.Change;
import lamplighter.protocol.roster.Owner;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.time.StoreTime;

/** What operators do to slots: open them, read them, and leave orders for their owners. Never take one (rule 9). */
final class Slots {
    /** Longer than an orphan may take to be rebound. */
    private static final Duration ORDER_LIMIT = Duration.ofSeconds(90);

    private final Session session;
    private final Progress progress;

    record Stored(Binding binding, ETag tag) {}

    Slots(Session session, Progress progress) {
        this.session = session;
        this.progress = progress;
    }

    /**
     * Creates the objects of slots that the roster last read has not opened, and then opens them. In that order, an
     * open slot's object always exists, so a missing one is damage and is never quietly made again.
     */
    CompletableFuture<Void> open(int count) {
        List<Integer> unopened = IntStream.range(session.rosters().roster().slots(), count)
                .boxed()
                .toList();
        String write = session.context().uniqueId();
        StoreTime at = session.rosters().storeNow();
        boolean[] foreseeable = {true};
        return session.pace()
                .eachEagerly(
                        unopened,
                        "Creating slots",
                        progress,
                        slot -> create(Binding.blank(slot, write, at)).thenAccept(usual -> foreseeable[0] &= usual))
                .thenCompose(_ -> session.amendRoster(roster -> roster.slots() < count
                        ? Optional.of(
                                Change.opening(count, foreseeable[0] ? new Blanks(roster.slots(), write, at) : null))
                        : Optional.empty()));
    }

    /** Empty if the object is missing or corrupt. */
    CompletableFuture<Optional<Stored>> find(int slot) {
        return Futures.object(session.context(), Binding.key(slot))
                .thenApply(stored -> stored.flatMap(
                        found -> Binding.decode(slot, found.body()).map(binding -> new Stored(binding, found.tag()))));
    }

    CompletableFuture<Stored> read(int slot) {
        return find(slot).thenApply(stored -> stored.orElseThrow(() -> OperatorException.damage(damageTo(slot))));
    }

    static String damageTo(int slot) {
        return Binding.key(slot) + " is missing or corrupt";
    }

    /** Whether the order landed on exactly the version that was read. */
    CompletableFuture<Boolean> tryOrder(Stored stored, Binding.Order order) {
        Binding ordered = stored.binding().ordering(order, session.context().uniqueId());
        return Futures.write(session.context(), ordered.replacing(stored.tag()))
                .thenApply(outcome -> outcome instanceof Pursuit.Landed);
    }

    /** Makes sure that each slot serves, or is about to serve, above that generation. */
    CompletableFuture<Void> raise(SortedMap<Integer, Long> floors) {
        var orders = new TreeMap<Integer, Binding.Order>();
        floors.forEach((slot, floor) -> orders.put(slot, new Binding.Order(floor, 0, new TreeMap<>())));
        return place(orders).thenApply(_ -> null);
    }

    /**
     * Makes each slot refuse requests that were routed by a catalog older than that version, and waits until none can
     * be served. The result is, for each slot, the last generation that may have served one (rule 10).
     */
    CompletableFuture<Map<Integer, Long>> fence(SortedMap<Integer, Long> versions) {
        var orders = new TreeMap<Integer, Binding.Order>();
        versions.forEach((slot, version) -> orders.put(slot, new Binding.Order(0, version, new TreeMap<>())));
        return place(orders).thenCompose(bindings -> {
            Map<Integer, Long> last = new TreeMap<>();
            var waiting = new TreeMap<Integer, Binding.Order>();
            orders.forEach((slot, order) -> {
                Binding binding = requireNonNull(bindings.get(slot));
                boolean carriedOut = isCarriedOut(order, binding);
                last.put(slot, carriedOut ? binding.generation() - 1 : binding.generation());
                if (!carriedOut) {
                    waiting.put(slot, order);
                }
            });
            return awaitOwners(waiting).thenApply(_ -> last);
        });
    }

    /** Gives these slots one order, and waits as {@link #awaitOwners} does. Completes with whether any had an owner. */
    CompletableFuture<Boolean> order(List<Integer> slots, Binding.Order order) {
        var orders = new TreeMap<Integer, Binding.Order>();
        slots.forEach(slot -> orders.put(slot, order));
        return place(orders).thenCompose(bindings -> {
            bindings.forEach((slot, binding) -> {
                if (isCarriedOut(order, binding)) {
                    orders.remove(slot);
                }
            });
            boolean owned = orders.keySet().stream()
                    .anyMatch(slot -> requireNonNull(bindings.get(slot)).owner() != null);
            return awaitOwners(orders).thenApply(_ -> owned);
        });
    }

    /** Tells the owners of these slots to read their bindings. One that is not open has none. */
    CompletableFuture<Void> touch(Collection<Integer> slots) {
        return slots.stream().allMatch(this::isOpen)
                ? touchOpen(slots)
                : session.roster().thenCompose(_ -> touchOpen(slots));
    }

    private boolean isOpen(int slot) {
        return slot < session.rosters().roster().slots();
    }

    private CompletableFuture<Void> touchOpen(Collection<Integer> slots) {
        int[] numbers =
                slots.stream().filter(this::isOpen).mapToInt(Integer::intValue).toArray();
        return session.amendRoster(_ -> numbers.length == 0 ? Optional.empty() : Optional.of(Change.touching(numbers)));
    }

    /** Waits until each order is carried out, or nobody serves the slot: the next claim then carries it out. */
    CompletableFuture<Void> awaitOwners(SortedMap<Integer, Binding.Order> orders) {
        var waiting = new TreeMap<>(orders);
        return session.await(
                ORDER_LIMIT,
                () -> "the owner of slot %d has not answered within %d s; see 'lamplighter boxes', and try again"
                        .formatted(waiting.firstKey(), ORDER_LIMIT.toSeconds()),
                () -> waiting.isEmpty()
                        ? completedFuture(true)
                        : session.roster()
                                .thenCompose(roster -> dropSettled(waiting, roster))
                                .thenApply(_ -> {
                                    progress.update(
                                            "Waiting for owners", orders.size() - waiting.size(), orders.size());
                                    return waiting.isEmpty();
                                }));
    }

    private CompletableFuture<Void> dropSettled(SortedMap<Integer, Binding.Order> waiting, Roster roster) {
        return session.pace()
                .each(
                        List.copyOf(waiting.keySet()),
                        "",
                        Progress.NONE,
                        slot -> read(slot).thenAccept(stored -> {
                            Owner owner = stored.binding().owner();
                            if (owner == null
                                    || roster.hasLeft(owner)
                                    || isCarriedOut(requireNonNull(waiting.get(slot)), stored.binding())) {
                                waiting.remove(slot);
                            }
                        }));
    }

    /** Leaves an object that exists as it is. Only for a slot that the roster last read has not opened. */
    CompletableFuture<Boolean> create(int slot) {
        return create(Binding.blank(
                slot, session.context().uniqueId(), session.rosters().storeNow()));
    }

    /** Whether the object is now that one, under the usual tag for its body. */
    private CompletableFuture<Boolean> create(Binding blank) {
        Write write = blank.replacing(null);
        return Futures.write(session.context(), write)
                .thenApply(outcome ->
                        outcome instanceof Pursuit.Landed landed && landed.tag().equals(ETag.usualFor(write.body())));
    }

    /** The result has, for each slot, a binding that holds the order or has carried it out. */
    private CompletableFuture<Map<Integer, Binding>> place(SortedMap<Integer, Binding.Order> orders) {
        Map<Integer, Binding> bindings = new TreeMap<>();
        var pending = new TreeSet<Integer>();
        return session.pace()
                .each(
                        orders.entrySet(),
                        "Fencing slots",
                        progress,
                        order -> place(order.getKey(), order.getValue()).thenAccept(binding -> {
                            bindings.put(order.getKey(), binding);
                            if (!isCarriedOut(order.getValue(), binding)) {
                                pending.add(order.getKey());
                            }
                        }))
                .thenCompose(_ -> touch(pending))
                .thenApply(_ -> bindings);
    }

    private CompletableFuture<Binding> place(int slot, Binding.Order order) {
        return read(slot).thenCompose(stored -> {
            Binding binding = stored.binding();
            Binding.Order held = binding.order();
            if (isCarriedOut(order, binding)
                    || (held != null && held.floor() >= order.floor() && held.catalog() >= order.catalog())) {
                return completedFuture(binding);
            }
            return tryOrder(stored, order)
                    .thenCompose(landed -> landed ? completedFuture(binding) : place(slot, order));
        });
    }

    private static boolean isCarriedOut(Binding.Order order, Binding binding) {
        return binding.generation() > order.floor()
                && binding.catalog() >= order.catalog()
                && order.purge().entrySet().stream()
                        .allMatch(app -> binding.purged().getOrDefault(app.getKey(), -1L) >= app.getValue());
    }
}
