package lamplighter.protocol.state.catalog;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Route;
import org.jspecify.annotations.Nullable;

/**
 * One version of the catalog: its head, and those of its pages that were asked for. A row in the log hides one of the same key in
 * the buffer, which hides one in a leaf. Immutable.
 */
public final class Catalog {
    /**
     * @param isMoving as {@link Mapping#isMoving}
     * @param proof as in a {@link Route}
     */
    public record Lookup(AppRow app, boolean isMoving, int proof) {}

    private final CatalogHead head;
    private final RouteProofs proofs;
    private final ETag tag;
    private final Map<PageRef, Page> pages = new HashMap<>();
    private final Set<PageRef> standIns = new HashSet<>();
    private final Map<String, List<Row>> logByName = new HashMap<>();
    private final Supplier<List<Row>> unsettled = Suppliers.memoize(this::findUnsettled);

    public Catalog(CatalogHead head, ETag tag, Collection<Page> pages) {
        this.head = head;
        this.tag = tag;
        proofs = new RouteProofs(head);
        pages.forEach(page -> this.pages.put(page.ref(), page));
        head.log()
                .forEach(row -> logByName
                        .computeIfAbsent(row.name(), _ -> new ArrayList<>(2))
                        .add(row));
    }

    /** The rows of one name, with later ones in place of those of the same key. */
    public static List<Row> overlay(List<Row> earlier, List<Row> later) {
        if (earlier.isEmpty() || later.isEmpty()) {
            return later.isEmpty() ? earlier : later;
        }
        var rows = new ArrayList<Row>(earlier.size() + later.size());
        for (Row row : earlier) {
            Row newer = row.sameKeyAmong(later);
            rows.add(newer == null ? row : newer);
        }
        for (Row row : later) {
            if (row.sameKeyAmong(earlier) == null) {
                rows.add(row);
            }
        }
        return rows;
    }

    public CatalogHead head() {
        return head;
    }

    public ETag tag() {
        return tag;
    }

    /** Whether its pages were read. */
    public boolean has(Range range) {
        return pages.keySet().containsAll(head.pagesOf(range));
    }

    /** Null if it was not read. */
    public @Nullable Page loaded(PageRef ref) {
        return standIns.contains(ref) ? null : pages.get(ref);
    }

    /** These are right only together, and in this version. So none counts as {@link #loaded}, to be used again or compacted. */
    Catalog withStandIns(List<Page> made) {
        var whole = new Catalog(
                head, tag, Stream.concat(pages.values().stream(), made.stream()).toList());
        made.forEach(page -> whole.standIns.add(page.ref()));
        return whole;
    }

    /** The rows of the slots, or of the names, whose own positions these are. Some may be gone. */
    public Stream<Row> rowsIn(Range range) {
        return range.isOfSlots()
                ? rowsIn(
                        range,
                        _ -> true,
                        row -> range.contains(Range.ofSlot(row.slot()).from()))
                : rowsIn(range, Entry::isOwn, row -> range.contains(Range.positionOf(row.name())));
    }

    /** Every row once, parsed as they are iterated. Needs all names. */
    public Stream<Row> rows() {
        return rowsIn(Range.NAMES);
    }

    /** The rows of the hostnames that are granted. A million take some tenths of a second. Needs all names. */
    public Stream<HostRow> hosts() {
        return rows().filter(row -> row instanceof HostRow host && host.isGranted())
                .map(HostRow.class::cast);
    }

    /** Needs the head's {@link CatalogHead#unsettledRanges}. */
    public List<Row> unsettled() {
        return unsettled.get();
    }

    /** The rows of the hostname and of the app of this name. Needs that name. */
    public List<Row> named(String name) {
        return rowsAt(Range.positionOf(name), name, null);
    }

    /** See {@link Mapping#resolve}. */
    public @Nullable Mapping lookup(String normalisedHost) {
        return Mapping.resolve(normalisedHost, this::named);
    }

    /** As {@link #lookup}, for a route. See {@link RouteProofs}. */
    public @Nullable Lookup lookupWithProof(String normalisedHost) {
        var hasChanged = new AtomicBoolean();
        Mapping mapping = Mapping.resolve(
                normalisedHost, name -> rowsAt(Range.positionOf(name), name, () -> hasChanged.set(true)));
        return mapping == null
                ? null
                : new Lookup(
                        mapping.app(),
                        mapping.isMoving(),
                        hasChanged.get() ? Route.NO_PROOF : proofs.of(mapping.app()));
    }

    /** The same by an app's name. Null also if it is being made or deleted. */
    public @Nullable Lookup lookupAppWithProof(String name) {
        var hasChanged = new AtomicBoolean();
        AppRow app = AppRow.among(rowsAt(Range.positionOf(name), name, () -> hasChanged.set(true)));
        return app == null || app.isNew() || app.isDeleting()
                ? null
                : new Lookup(
                        app, app.status() == AppRow.Status.MOVING, hasChanged.get() ? Route.NO_PROOF : proofs.of(app));
    }

    public @Nullable AppRow app(String name) {
        return AppRow.among(named(name));
    }

    /** The app with that id, if it is in that slot. A recovery may have given it another name. Needs that slot. */
    public @Nullable AppRow appIn(int slot, AppRef app) {
        AppRow found = AppRow.among(
                rowsAt(Range.positionOf(Range.groupOf(Range.ofSlot(slot).from()), app.name()), app.name(), null));
        return found != null && found.id().equals(app.id()) && found.slot() == slot
                ? found
                : AppRow.among(rowsIn(Range.ofSlot(slot))
                        .filter(row ->
                                row instanceof AppRow other && other.id().equals(app.id()) && other.slot() == slot)
                        .toList());
    }

    /** The hostnames whose requests must stop reaching that app. Needs its slot. */
    public SortedSet<String> leaving(int slot, String app) {
        return rowsIn(Range.ofSlot(slot), entry -> entry.has(Entry.HAS_UNSETTLED), row -> row.slot() == slot)
                .filter(row -> row instanceof HostRow host
                        && host.isLeaving()
                        && host.app().equals(app))
                .map(Row::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** That app's own live hostnames beneath any wildcard among these names. Needs its slot. */
    public Set<String> liveBeneath(Set<String> names, int slot, String app) {
        if (names.stream().noneMatch(Hostname::isWildcard)) {
            return Set.of();
        }
        return rowsIn(Range.ofSlot(slot))
                .filter(row -> row instanceof HostRow host
                        && host.isLive()
                        && host.app().equals(app))
                .map(Row::name)
                .filter(name -> Stream.ofNullable(Hostname.wildcardOver(name)).anyMatch(names::contains))
                .collect(Collectors.toSet());
    }

    /** The hostnames' rows that name this app, in order, but for those that are gone. Needs the app's name. */
    public List<HostRow> hostsOf(String app) {
        return rowsIn(Range.ofName(app), _ -> true, _ -> true)
                .filter(row -> row instanceof HostRow host && host.app().equals(app) && !host.isGone())
                .map(HostRow.class::cast)
                .sorted(Row.BY_KEY)
                .toList();
    }

    /** Counts only the leaves that lie wholly within it, so it is quick, and short by up to three pages. Needs the range. */
    public int leastNamesIn(Range range) {
        List<PageRef> leaves = head.leavesOf(range);
        return leaves.size() <= 2
                ? 0
                : leaves.subList(1, leaves.size() - 1).stream()
                        .mapToInt(leaf -> page(leaf).size())
                        .sum();
    }

    /** The rows of these slots, in order, but for those that are gone. Needs those slots. */
    public List<Row> rowsOfSlots(Set<Integer> slots) {
        return slots.stream()
                .sorted()
                .flatMap(slot ->
                        rowsIn(Range.ofSlot(slot)).filter(row -> !row.isGone()).sorted(Row.BY_KEY))
                .toList();
    }

    /** Null if the family has no pages. */
    @Nullable
    Page buffer(Range within) {
        PageRef ref = head.bufferOf(within);
        return ref == null ? null : page(ref);
    }

    /** Asking for a page that was not read is a bug, not an empty page. */
    private Page page(PageRef ref) {
        Page page = pages.get(ref);
        if (page == null) {
            throw new IllegalStateException(ref.key() + " was not read");
        }
        return page;
    }

    private List<Row> logged(String name) {
        return logByName.getOrDefault(name, List.of());
    }

    private List<Row> rowsAt(long position, String name, @Nullable Runnable ifChanged) {
        List<Row> rows = logged(name);
        if (ifChanged != null && !proofs.isAsLogged(name, rows)) {
            ifChanged.run();
        }
        for (PageRef ref : head.pagesOf(new Range(position, position))) {
            rows = overlay(page(ref).rowsAt(position, name, ifChanged), rows);
        }
        return rows;
    }

    private Stream<Row> rowsIn(Range range, Predicate<Entry> ofPages, Predicate<Row> ofLog) {
        Page buffer = buffer(range);
        Iterator<Entry> stored = Entry.merge(
                Iterators.concat(Iterators.transform(
                        head.leavesOf(range).iterator(), leaf -> page(leaf).entries(range))),
                buffer == null ? Collections.emptyIterator() : buffer.entries(range));
        Iterator<Row> rows = Iterators.concat(Iterators.transform(
                Iterators.filter(stored, ofPages::test), entry -> entry.rows().iterator()));
        return Stream.concat(
                Streams.stream(rows).filter(row -> row.sameKeyAmong(logged(row.name())) == null),
                head.log().stream().filter(ofLog));
    }

    private List<Row> findUnsettled() {
        var found = new TreeSet<>(Row.BY_KEY);
        head.log().stream().filter(Row::isUnsettled).forEach(found::add);
        for (PageRef ref : head.pagesOf(Range.NAMES)) {
            if (ref.unsettled()) {
                page(ref).unsettled().stream()
                        .filter(Entry::isOwn)
                        .flatMap(entry ->
                                (ref.isLeaf() ? named(entry.name) : overlay(entry.rows(), logged(entry.name))).stream())
                        .filter(Row::isUnsettled)
                        .forEach(found::add);
            }
        }
        return List.copyOf(found);
    }
}
