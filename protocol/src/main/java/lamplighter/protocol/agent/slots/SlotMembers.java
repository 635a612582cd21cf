package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import lamplighter.protocol.agent.slots.AppTenure.State;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Fences;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.RouteProofs;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.cluster.Hashes;

/**
 * Checks the slot of a route that has no {@linkplain RouteProofs proof} (rule 12). An app with nothing stored here would otherwise start empty, beside its real copy.
 * So it starts only if the catalog had it here, in a read that began after its last fence. No app leaves a slot without one.
 */
final class SlotMembers {
    static final State ELSEWHERE = new State.HeldBack("the catalog has it in another slot, or not at all");

    private static final Duration ANSWER_WITHIN = Duration.ofSeconds(20);

    /**
     * @param apps the hashes of their ids, in order, since a box may hold millions
     * @param fences as they were before the catalog was read
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Listing(long[] apps, long version, Fences fences) {
        boolean has(AppId app) {
            return Arrays.binarySearch(apps, hash(app)) >= 0;
        }

        boolean vouchesFor(AppId app, Fences now) {
            return has(app) && fences.of(app) >= now.of(app);
        }
    }

    private final OwnershipContext ownership;
    private final int slot;
    private volatile Listing listing = new Listing(new long[0], -1, Fences.NONE);

    SlotMembers(OwnershipContext ownership, int slot) {
        this.ownership = ownership;
        this.slot = slot;
    }

    /**
     * Answers with that state if the app is here, and otherwise with why it may not start. Any thread may call.
     *
     * @param fences the holding's, at any moment
     */
    void check(AppId app, Supplier<Fences> fences, State empty, Consumer<State> reply) {
        if (listing.vouchesFor(app, fences.get())) {
            reply.accept(empty);
            return;
        }
        Scheduler thread = ownership.agentsThread();
        thread.execute(() -> {
            var answer = new CompletableFuture<State>();
            Scheduler.Timer late = thread.after(ANSWER_WITHIN, () -> answer.complete(new State.Unavailable()));
            lookUp(app, fences.get(), empty, answer);
            Futures.then(thread, answer, state -> {
                late.cancel();
                reply.accept(state);
            });
        });
    }

    private void lookUp(AppId app, Fences before, State empty, CompletableFuture<State> answer) {
        if (listing.vouchesFor(app, before)) {
            answer.complete(empty);
            return;
        }
        Futures.then(ownership.agentsThread(), ownership.catalog().read(slot), read -> {
            read.ifPresent(catalog -> learn(catalog, before));
            answer.complete(
                    read.isEmpty()
                            ? new State.HeldBack("the catalog is damaged; run 'lamplighter recover'")
                            : listing.has(app) ? empty : ELSEWHERE);
        });
    }

    /** Whether a start could have to wait for the bucket. */
    boolean isBehind(long catalog, Fences fences) {
        return listing.version() < catalog || !listing.fences().equals(fences);
    }

    /** The pages that {@link #learn} needs. The head's log is usually enough. */
    List<Range> needs(CatalogHead head) {
        return listing.version() < head.since() ? List.of(Range.ofSlot(slot)) : List.of();
    }

    /** @param before the binding's, as the read began */
    void learn(Catalog catalog, Fences before) {
        Listing known = listing;
        CatalogHead head = catalog.head();
        boolean byLog = needs(head).isEmpty();
        Stream<Row> rows = byLog ? head.loggedAfter(known.version()).stream() : catalog.rowsIn(Range.ofSlot(slot));
        var byGone = rows.filter(row -> row instanceof AppRow && row.slot() == slot)
                .collect(Collectors.partitioningBy(
                        Row::isGone, Collectors.mapping(row -> hash(((AppRow) row).id()), Collectors.toSet())));
        Set<Long> gone = byGone.getOrDefault(true, Set.of());
        LongStream kept = byLog ? LongStream.of(known.apps()).filter(app -> !gone.contains(app)) : LongStream.empty();
        LongStream added = byGone.getOrDefault(false, Set.of()).stream().mapToLong(app -> app);
        listing = new Listing(
                LongStream.concat(kept, added).sorted().distinct().toArray(),
                Math.max(known.version(), head.version()),
                before);
    }

    private static long hash(AppId app) {
        return Hashes.of(app.text());
    }
}
