package lamplighter.protocol.operator.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.Context;
import lamplighter.protocol.Json;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.bucket.GetResult;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.catalog.CatalogDamage;
import lamplighter.protocol.catalog.CatalogHead;
import lamplighter.protocol.catalog.Page;
import lamplighter.protocol.catalog.PageRef;
import lamplighter.protocol.catalog.Revision;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.Session;
import org.jspecify.annotations.Nullable;

/**
 * Whatever can still be read of the catalog. Every row is in a name page and in a slot page, so one lost page loses
 * nothing. Nor does a lost head, since its spare copy has every change that was confirmed. Without either, all pages
 * in the bucket are merged, and the changes that were only in the head's log are gone.
 */
final class DamagedCatalog {
    private final Map<Key, Row> newest = new LinkedHashMap<>();

    /** The numbers of the pages that are missing or corrupt. */
    private final SortedSet<Integer> unreadable = new TreeSet<>();

    private final @Nullable CatalogHead head;
    private final @Nullable ETag tag;
    private final boolean fromCopy;
    private long version;

    private record Key(String hostname, String app) {}

    private DamagedCatalog(Optional<GetResult.Found> found, Optional<CatalogHead> copy) {
        CatalogHead original = found.flatMap(object -> Json.decode(object.body(), CatalogHead.class))
                .orElse(null);
        fromCopy = copy.isPresent() && (original == null || copy.get().version() > original.version());
        head = fromCopy ? copy.get() : original;
        tag = found.map(GetResult.Found::tag).orElse(null);
        if (head != null) {
            version = head.version();
            head.log().forEach(this::keep);
        }
    }

    static CompletableFuture<DamagedCatalog> read(Session session, Progress progress) {
        Context context = session.context();
        return Futures.object(context, CatalogHead.KEY)
                .thenCombine(session.headCopy().read(), DamagedCatalog::new)
                .thenCompose(catalog -> catalog.read(
                                session, progress, catalog.head == null ? List.of() : catalog.head.pages())
                        .thenCompose(_ -> catalog.otherPages(context))
                        .thenCompose(pages -> catalog.read(session, progress, pages))
                        .thenApply(_ -> catalog));
    }

    /** Of the head's object, even a corrupt one. */
    @Nullable
    ETag tag() {
        return tag;
    }

    boolean isFromCopy() {
        return fromCopy;
    }

    long version() {
        return version;
    }

    int slotsInUse() {
        return newest.values().stream().mapToInt(Row::slot).max().orElse(-1) + 1;
    }

    /** The rows that were found, with each app in one slot and each hostname live at most once. */
    List<Row> rows(SurvivingState state) {
        var rows = new ArrayList<Row>();
        var live = new HashSet<String>();
        var apps = new HashMap<String, Integer>();
        // Pages of commits that never landed may contradict the rest. The newest live row wins.
        for (Row row : newest.values().stream()
                .sorted(Comparator.comparing(Row::isLive)
                        .thenComparingLong(Row::version)
                        .reversed()
                        .thenComparing(Row.BY_KEY))
                .toList()) {
            int slot =
                    apps.computeIfAbsent(row.app(), app -> head == null ? state.slotOf(app, row.slot()) : row.slot());
            Row.Status status = row.isLive() && !live.add(row.hostname()) ? Row.Status.REMOVED : row.status();
            rows.add(new Row(
                    row.hostname(),
                    row.app(),
                    slot,
                    row.floor(),
                    status,
                    row.version(),
                    row.movingTo(),
                    row.isLeaving()));
        }
        return rows;
    }

    Revision.Totals totals(List<Row> rows, int slots) {
        long apps = Math.max(rows.stream().map(Row::app).distinct().count(), head == null ? slots : head.apps());
        int limit = head == null ? Math.max(slots, CatalogHead.DEFAULT_SLOTS) : head.slotLimit();
        return new Revision.Totals(
                limit, apps, rows.stream().filter(Row::isLive).count());
    }

    List<String> losses() {
        if (head == null) {
            return List.of("the catalog's head and its copy were lost, and with them the latest changes to hostnames:"
                    + " import your list again, with its app column, and check for removed hostnames that are back");
        }
        if (!lacksRows()) {
            return List.of();
        }
        long lost =
                head.hostnames() - newest.values().stream().filter(Row::isLive).count();
        return List.of((lost > 0 ? lost + " hostnames were" : "some hostnames may have been")
                + " lost with their pages: import your list again, with its app column, and check for removed hostnames"
                + " that are back. An app with no hostname and no committed state may be forgotten, and its name given to"
                + " a new customer");
    }

    /** Each family of pages has every row. */
    private boolean lacksRows() {
        int firstSlotPage = PageRef.ofSlot(0);
        return !unreadable.headSet(firstSlotPage).isEmpty()
                && !unreadable.tailSet(firstSlotPage).isEmpty();
    }

    /**
     * A backup of a running fleet may have older versions of the pages that its head names, and a spare copy may be a commit
     * behind. They are read only as a last resort, since a newer page may be of a commit that never landed.
     */
    private CompletableFuture<List<PageRef>> otherPages(Context context) {
        return head != null && !lacksRows()
                ? completedFuture(List.of())
                : Futures.list(context, PageRef.PREFIX)
                        .thenApply(listing -> listing.entries().stream()
                                .flatMap(entry -> PageRef.ofKey(entry.key()).stream())
                                .filter(page -> head == null || unreadable.contains(page.number()))
                                .toList());
    }

    private CompletableFuture<Void> read(Session session, Progress progress, List<PageRef> pages) {
        return session.eachPage(
                pages,
                "Reading the catalog",
                progress,
                page -> Futures.object(session.context(), page.key())
                        .thenAccept(found -> found.ifPresentOrElse(
                                object -> keep(page, object.body()), () -> unreadable.add(page.number()))));
    }

    private void keep(PageRef page, byte[] body) {
        version = Math.max(version, page.version());
        try {
            Page.decode(page, body).rows().forEach(this::keep);
        } catch (CatalogDamage _) {
            unreadable.add(page.number());
        }
    }

    private void keep(Row row) {
        newest.merge(new Key(row.hostname(), row.app()), row, (a, b) -> a.version() >= b.version() ? a : b);
    }
}
