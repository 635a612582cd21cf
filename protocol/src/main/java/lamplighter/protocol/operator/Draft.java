package lamplighter.protocol.operator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.catalog.Catalog;
import lamplighter.protocol.catalog.CatalogHead;
import lamplighter.protocol.catalog.PageRef;
import lamplighter.protocol.catalog.Revision;
import lamplighter.protocol.catalog.Row;
import org.jspecify.annotations.Nullable;

/** The catalog as a batch of edits sees and changes it. It answers only for the names that it was made with. */
final class Draft {
    private final long version;
    private final Map<String, List<Row>> byHostname = new LinkedHashMap<>();
    private final Map<String, App> apps = new HashMap<>();
    private int slotLimit;
    private long appCount;
    private long liveCount;

    /** An app's slot, and how many of its rows are live and removed. */
    private static final class App {
        final int slot;
        int live;
        int removed;

        App(int slot) {
            this.slot = slot;
        }
    }

    /** @param names hostnames and apps, whose pages the catalog must have */
    Draft(Catalog catalog, Set<String> names) {
        CatalogHead head = catalog.head();
        version = head.version() + 1;
        pagesOf(names)
                .forEach(page -> catalog.rowsIn(page)
                        .filter(row -> names.contains(row.hostname()) || names.contains(row.app()))
                        .forEach(this::put));
        slotLimit = head.slotLimit();
        appCount = head.apps();
        liveCount = head.hostnames();
    }

    static IntStream pagesOf(Set<String> names) {
        return names.stream().mapToInt(PageRef::ofName).distinct().sorted();
    }

    List<Row> rowsOf(String hostname) {
        return byHostname.getOrDefault(hostname, List.of());
    }

    @Nullable
    Row live(String hostname) {
        return rowsOf(hostname).stream().filter(Row::isLive).findAny().orElse(null);
    }

    List<Row> rowsOfApp(String app) {
        return rows().filter(row -> row.app().equals(app)).toList();
    }

    /** Whether the app has lost its last hostname, and keeps its state. */
    boolean isDormant(String name) {
        App app = apps.get(name);
        return app != null && app.live == 0 && app.removed > 0;
    }

    void add(String hostname, String appName, long floor) {
        App app = apps.get(appName);
        int slot = app != null ? app.slot : (int) (appCount++ % slotLimit);
        put(new Row(hostname, appName, slot, floor, Row.Status.LIVE, version));
    }

    /** Returns the row as it now stands. */
    Row mark(Row row, Row.Status status) {
        Row marked = row.with(status, version);
        put(marked);
        return marked;
    }

    int slotLimit() {
        return slotLimit;
    }

    void setSlotLimit(int limit) {
        slotLimit = limit;
    }

    List<Row> changed() {
        return rows().filter(row -> row.version() == version).toList();
    }

    Revision.Totals totals() {
        return new Revision.Totals(slotLimit, appCount, liveCount);
    }

    private Stream<Row> rows() {
        return byHostname.values().stream().flatMap(List::stream);
    }

    private void put(Row row) {
        var rows = new ArrayList<Row>(1);
        for (Row other : rowsOf(row.hostname())) {
            if (other.app().equals(row.app())) {
                count(other, -1);
            } else {
                rows.add(other);
            }
        }
        rows.add(row);
        count(row, 1);
        byHostname.put(row.hostname(), List.copyOf(rows));
    }

    private void count(Row row, int step) {
        App app = apps.computeIfAbsent(row.app(), _ -> new App(row.slot()));
        if (row.isLive()) {
            app.live += step;
            liveCount += step;
        } else if (row.status() == Row.Status.REMOVED) {
            app.removed += step;
        }
    }
}
