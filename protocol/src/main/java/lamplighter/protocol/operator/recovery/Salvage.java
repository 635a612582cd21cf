package lamplighter.protocol.operator.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lamplighter.protocol.Context;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.bucket.GetResult;
import lamplighter.protocol.bucket.ListResult;
import lamplighter.protocol.calls.ConditionalWrite;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.catalog.Catalog;
import lamplighter.protocol.catalog.CatalogHead;
import lamplighter.protocol.catalog.Revision;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.Session;
import lamplighter.protocol.operator.hosts.Commit;
import lamplighter.protocol.operator.hosts.PageSweeper;
import lamplighter.protocol.ownership.Binding;
import lamplighter.protocol.time.StoreTime;

/** The part of a recovery that saves what it can of the slots and the catalog, once every box is fenced. */
final class Salvage {
    private final Session session;
    private final Context context;
    private final Progress progress;

    /** The slots that cannot be read or are left over, each with the tag of what is there instead. */
    private final SortedMap<Integer, Optional<ETag>> broken = new TreeMap<>();

    private final SortedMap<String, Integer> slotsOfAppsWithState = new TreeMap<>();
    private long floor;

    /** An interrupted import, or a collection under format 1, leaves objects for unopened slots. Those stay shut. */
    private int slotsUsed;

    /** @param floor above every generation, epoch and catalog version that has been issued */
    record Repair(long floor, StoreTime now, int slots, long hostnames, boolean fromCopy, List<String> losses) {}

    Salvage(Session session, Progress progress) {
        this.session = session;
        this.context = session.context();
        this.progress = progress;
    }

    /** Both numbers are what the old roster knew, if anything. */
    CompletableFuture<Repair> repair(int openSlots, long highest) {
        return Futures.list(context, Binding.PREFIX)
                .thenCompose(listing -> DamagedCatalog.read(session, progress).thenCompose(catalog -> {
                    slotsUsed = Math.max(openSlots, catalog.slotsInUse());
                    int slots = Math.max(slotsUsed, slotsListed(listing));
                    floor = Math.max(
                            Math.max(highest, catalog.version()) + 1,
                            listing.now().epochMillis());
                    return session.each(
                                    IntStream.range(0, slots).boxed().toList(), "Checking slots", progress, this::check)
                            .thenCompose(_ -> session.each(
                                    broken.keySet(), "Replacing slots", progress, slot -> replace(slot, listing.now())))
                            .thenCompose(_ -> rebuildCatalog(
                                    catalog,
                                    Math.max(slotsUsed, broken.isEmpty() ? 0 : broken.lastKey() + 1),
                                    listing.now()));
                }));
    }

    /** Slots are opened in order, so an object beyond a wide gap is a stray and not a reason to make millions more. */
    private static int slotsListed(ListResult.Page listing) {
        Set<String> keys = listing.entries().stream().map(ListResult.Entry::key).collect(Collectors.toSet());
        return IntStream.range(0, 2 * keys.size() + 256)
                        .filter(slot -> keys.contains(Binding.key(slot)))
                        .max()
                        .orElse(-1)
                + 1;
    }

    private CompletableFuture<Void> check(int slot) {
        return Futures.object(context, Binding.key(slot))
                .thenAccept(found -> found.flatMap(object -> Binding.decode(slot, object.body()))
                        .filter(binding -> !binding.isLeftOver(session.rosters().roster()))
                        .ifPresentOrElse(
                                binding -> {
                                    floor = Math.max(floor, Math.max(binding.generation(), binding.catalog()));
                                    if (binding.generation() > 0) {
                                        slotsUsed = Math.max(slotsUsed, slot + 1);
                                    }
                                    Binding.Order order = binding.order();
                                    binding.states().keySet().stream()
                                            .filter(app -> order == null
                                                    || !order.purge().containsKey(app))
                                            .forEach(app -> slotsOfAppsWithState.putIfAbsent(app, slot));
                                },
                                () -> broken.put(slot, found.map(GetResult.Found::tag))));
    }

    /** It starts at the floor, because a store may refuse a generation below the one that the corrupt object had. */
    private CompletableFuture<Void> replace(int slot, StoreTime now) {
        var binding = new Binding(
                slot,
                floor,
                floor,
                context.uniqueId(),
                null,
                0,
                null,
                "replaced by recover",
                now,
                new TreeMap<>(),
                new TreeMap<>());
        return Futures.write(
                        context,
                        binding.replacing(requireNonNull(broken.get(slot)).orElse(null)))
                // A late commit may have made the object again, and its apps then need their tombstones.
                .thenCompose(outcome -> outcome instanceof ConditionalWrite.Landed ? Futures.done() : check(slot));
    }

    private CompletableFuture<Repair> rebuildCatalog(DamagedCatalog catalog, int slots, StoreTime now) {
        // A version is skipped, or an edge would take the new head for a rival successor of its own.
        floor = Math.max(floor, catalog.version() + 2);
        List<Row> rows = catalog.rows(floor, slotsOfAppsWithState);
        Revision.Totals totals = catalog.totals(rows, slots);
        var empty = new CatalogHead(
                floor - 1,
                List.of(context.uniqueId()),
                floor,
                totals.slotLimit(),
                0,
                0,
                List.of(),
                floor - 1,
                List.of(),
                0);
        var revision = new Revision(empty, rows, List.of(), totals, context.uniqueId(), false);
        var commit = new Commit(session, progress);
        return commit.writePages(new Catalog(empty, new ETag(""), Map.of()), revision)
                .thenCompose(_ -> commit.writeHead(catalog.tag(), revision.head()))
                .thenCompose(landed -> landed
                        ? session.headCopy()
                                .save(revision.head())
                                .thenCompose(_ -> new PageSweeper(context).sweepSoon())
                                .thenApply(_ -> new Repair(
                                        floor, now, slots, totals.hostnames(), catalog.isFromCopy(), losses(catalog)))
                        : DamagedCatalog.read(session, progress)
                                .thenCompose(newer -> rebuildCatalog(newer, slots, now)));
    }

    private List<String> losses(DamagedCatalog catalog) {
        var losses = new ArrayList<>(catalog.losses());
        if (!broken.isEmpty()) {
            losses.add("%d slots were missing or corrupt, starting with %s: their apps have lost their committed state"
                    .formatted(broken.size(), Binding.key(broken.firstKey())));
        }
        return losses;
    }
}
