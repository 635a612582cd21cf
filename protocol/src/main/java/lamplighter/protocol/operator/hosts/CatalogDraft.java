package lamplighter.protocol.operator.hosts;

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
import lamplighter.protocol.catalog.Hostname;
import lamplighter.protocol.catalog.PageRef;
import lamplighter.protocol.catalog.Revision;
import lamplighter.protocol.catalog.Row;
import org.jspecify.annotations.Nullable;

/** The catalog as a batch of edits sees and changes it. It answers only for the names that it was made with. */
final class CatalogDraft {
    /** No hostname or app starts with this. */
    private static final String BENEATH = "?";

    private final long version;
    private final Map<String, List<Row>> byHostname = new LinkedHashMap<>();
    private final Map<String, App> apps = new HashMap<>();
    private final List<Row> dropped = new ArrayList<>();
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

    /** @param names hostnames, apps and {@link #beneath}, whose pages the catalog must have */
    CatalogDraft(Catalog catalog, Set<String> names) {
        CatalogHead head = catalog.head();
        version = head.version() + 1;
        boolean searches = searches(names);
        pagesOf(names)
                .forEach(page -> catalog.rowsIn(page)
                        .filter(row -> names.contains(row.hostname())
                                || names.contains(row.app())
                                || (searches && isRemovedBeneath(names, row, catalog)))
                        .forEach(this::put));
        slotLimit = head.slotLimit();
        appCount = head.apps();
        liveCount = head.hostnames();
    }

    static IntStream pagesOf(Set<String> names) {
        return searches(names)
                ? PageRef.namePages()
                : names.stream().mapToInt(PageRef::ofName).distinct().sorted();
    }

    /** Adds the hostname to an edit's names, with the wildcard that would cover it. */
    static void include(Set<String> names, String hostname) {
        names.add(hostname);
        String wildcard = Hostname.wildcardOver(hostname);
        if (wildcard != null) {
            names.add(wildcard);
        }
    }

    /** A name that stands for the removed hostnames that the wildcard covers. Finding them reads every name page. */
    static String beneath(String wildcard) {
        return BENEATH + wildcard;
    }

    private static boolean searches(Set<String> names) {
        return names.stream().anyMatch(name -> name.startsWith(BENEATH));
    }

    private static boolean isRemovedBeneath(Set<String> names, Row row, Catalog catalog) {
        String wildcard = row.isLive() ? null : Hostname.wildcardOver(row.hostname());
        return wildcard != null && names.contains(beneath(wildcard)) && !catalog.hasLiveRow(row.hostname());
    }

    /** The tombstones of hostnames that are neither live nor moving, by the wildcard that would cover them. */
    Map<String, List<Row>> removedByWildcard() {
        var removed = new HashMap<String, List<Row>>();
        byHostname.forEach((hostname, rows) -> {
            String wildcard = current(hostname) == null ? Hostname.wildcardOver(hostname) : null;
            if (wildcard != null) {
                removed.computeIfAbsent(wildcard, _ -> new ArrayList<>()).addAll(rows);
            }
        });
        return removed;
    }

    List<Row> rowsOf(String hostname) {
        return byHostname.getOrDefault(hostname, List.of());
    }

    @Nullable
    Row live(String hostname) {
        return rowsOf(hostname).stream().filter(Row::isLive).findAny().orElse(null);
    }

    /** The tombstone that says where the hostname is going, or null if it is not between two apps. */
    @Nullable
    Row moving(String hostname) {
        return live(hostname) != null
                ? null
                : rowsOf(hostname).stream().filter(Row::isMoving).findAny().orElse(null);
    }

    /** Whether there is any row of the hostname, or of the wildcard over it. */
    boolean knows(String hostname) {
        return byHostname.containsKey(hostname) || byHostname.containsKey(Hostname.wildcardOver(hostname));
    }

    /** The live or moving row. */
    @Nullable
    Row current(String hostname) {
        Row live = live(hostname);
        return live != null ? live : moving(hostname);
    }

    /** The live or moving row of the wildcard that covers the hostname. */
    @Nullable
    Row wildcardOver(String hostname) {
        String wildcard = Hostname.wildcardOver(hostname);
        return wildcard == null ? null : current(wildcard);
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
        int slot = slotOf(appName);
        GenerationFloor reached = GenerationFloor.in(rowsOf(GenerationFloor.REACHED));
        long forgotten = reached == null || slot < reached.slots() ? 0 : reached.generation();
        endMove(hostname);
        put(new Row(hostname, appName, slot, Math.max(floor, forgotten), Row.Status.LIVE, version));
    }

    void raiseFloor(Row live, long floor) {
        if (floor > live.floor()) {
            put(new Row(live.hostname(), live.app(), live.slot(), floor, Row.Status.LIVE, version));
        }
    }

    /** Has edges hold a hostname that is neither live nor moving. Returns its row if the app never had it, or else null. */
    @Nullable
    Row beginArrival(String hostname, String app) {
        Row past = rowsOf(hostname).stream()
                .filter(row -> row.app().equals(app))
                .findAny()
                .orElse(null);
        Row arriving = past != null
                ? past.withMovingTo(app, version)
                : new Row(hostname, app, slotOf(app), 0, Row.Status.REMOVED, version, app);
        put(arriving);
        return past == null ? arriving : null;
    }

    void beginMove(Row live, String toApp) {
        endMove(live.hostname());
        put(live.with(Row.Status.REMOVED, version).withMovingTo(toApp, version));
    }

    void endMove(String hostname) {
        rowsOf(hostname).stream().filter(Row::isMoving).forEach(row -> put(row.withMovingTo(null, version)));
    }

    /** Gives one of the two names of {@link GenerationFloor} that value. */
    GenerationFloor setFloor(String name, long generation, int slots) {
        var floor = new GenerationFloor(generation, slots, version);
        Row row = floor.asRow(name);
        rowsOf(name).stream().filter(other -> !other.app().equals(row.app())).forEach(this::drop);
        put(row);
        return floor;
    }

    /** Forgets the tombstone, unless it has changed or is gone. */
    boolean drop(Row tombstone) {
        var rows = new ArrayList<>(rowsOf(tombstone.hostname()));
        if (!rows.remove(tombstone)) {
            return false;
        }
        count(tombstone, -1);
        byHostname.put(tombstone.hostname(), List.copyOf(rows));
        return dropped.add(tombstone);
    }

    /** A key that a later edit of the batch has written again is changed, and not dropped. */
    List<Row> dropped() {
        return dropped.stream()
                .filter(row -> rowsOf(row.hostname()).stream()
                        .noneMatch(other -> other.app().equals(row.app())))
                .toList();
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

    /** A new app takes the next slot in turn. */
    private int slotOf(String appName) {
        App app = apps.get(appName);
        return app != null ? app.slot : (int) (appCount++ % slotLimit);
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
        } else if (row.status() == Row.Status.REMOVED && !row.isArriving()) {
            app.removed += step;
        }
    }
}
