package lamplighter.protocol.state.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's one mutable object. The catalog is the pages that the head names, overlaid with the head's log, so one
 * conditional write commits a change of any size.
 *
 * @param writes names the last few writes, this one last: that makes the body unique (rule 2), and tells a successor
 *     from another history
 * @param recovered the version at which {@code recover} last rebuilt the catalog, or 0
 * @param restored whether it may be from an earlier time, or has lost rows together with state. Null until it is rebuilt, and after a write by 0.6.0.
 * @param slotLimit app number n gets slot n modulo this
 * @param splitting whether apps are still to be spread over the slots, since the limit was raised
 * @param pageSize the entries at which a page is full. The bounds of the log follow from it.
 * @param apps how many apps have ever been given a slot
 * @param mark no hostname has left an app, and no app a slot, at a higher generation. It stands for all rows that are gone.
 * @param pages in order. They hold every row up to the version of the newest.
 * @param since the log holds every row after this version, which the pages have reached
 * @param log the newest row of each key that changed after {@code since}, oldest first
 * @param reservedMillis asks other writers to hold back for this long, so that a slow change is not starved by quick
 *     ones; only a hint
 * @param moves when the last few versions that wrote an unsettled row were made; only for reports
 * @param releases of each of the last few seconds in which a hostname or an app's name was given up, the first version that did so
 */
public record CatalogHead(
        long version,
        List<String> writes,
        long recovered,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean restored,

        int slotLimit,
        boolean splitting,
        int pageSize,
        long apps,
        SlotCounts counts,
        long mark,
        List<PageRef> pages,
        long since,
        List<Row> log,
        long reservedMillis,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        SortedMap<Long, StoreTime> moves,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        SortedMap<Long, StoreTime> releases)
        implements Checksum.Carried {
    public static final String KEY = "catalog/head";
    public static final String COPY_KEY = "catalog/copy";
    public static final int MAX_SLOTS = 1 << 22;
    public static final int DEFAULT_SLOTS = 8192;

    /** About 600 kB. */
    public static final int USUAL_PAGE_SIZE = 16_384;

    private static final int WRITES_KEPT = 32;
    public static final int TIMES_KEPT = 64;

    public CatalogHead {
        writes = List.copyOf(writes);
        pages = List.copyOf(pages);
        log = List.copyOf(log);
        if (writes.isEmpty()
                || version < 1
                || since > version
                || slotLimit < 1
                || slotLimit > MAX_SLOTS
                || pageSize < 1) {
            throw new IllegalArgumentException("version, since, slot limit or page size is out of range");
        }
    }

    public static CatalogHead empty(int slotLimit, int pageSize, String write) {
        return empty(1, 0, slotLimit, pageSize, write);
    }

    public static CatalogHead empty(long version, long recovered, int slotLimit, int pageSize, String write) {
        return new CatalogHead(
                version,
                List.of(write),
                recovered,
                null,
                slotLimit,
                false,
                pageSize,
                0,
                SlotCounts.NONE,
                0,
                List.of(),
                version,
                List.of(),
                0,
                new TreeMap<>(),
                new TreeMap<>());
    }

    /** The next version, with the same rows. */
    public CatalogHead reserving(long millis, String newWrite) {
        return new CatalogHead(
                version + 1,
                writesWith(newWrite),
                recovered,
                restored,
                slotLimit,
                splitting,
                pageSize,
                apps,
                counts,
                mark,
                pages,
                since,
                log,
                millis,
                moves,
                releases);
    }

    /** Whether apps that had state may be missing. A rebuilt catalog must say that none is. */
    public boolean mayLackApps() {
        return restored == null ? recovered > 0 : restored;
    }

    /** How many are granted. */
    public long hostnames() {
        return counts.hostnames();
    }

    /** The version up to which these pages hold every row. */
    public static long versionOf(List<PageRef> pages) {
        return pages.isEmpty() ? 0 : pages.getFirst().version(); // Every compaction writes the buffers.
    }

    /** The rows that only the log has. */
    public List<Row> unpaged() {
        return loggedAfter(versionOf(pages));
    }

    public List<Row> loggedAfter(long paged) {
        return log.stream().filter(row -> row.version() > paged).toList();
    }

    /** The family's buffer, and then its leaves that meet the range. */
    public List<PageRef> pagesOf(Range range) {
        PageRef buffer = bufferOf(range);
        if (buffer == null) {
            return List.of();
        }
        var found = new ArrayList<PageRef>(2);
        found.add(buffer);
        found.addAll(leavesOf(range));
        return found;
    }

    public List<PageRef> leavesOf(Range range) {
        int first = lastFrom(range.from());
        return first < 0 || !pages.get(first).isLeaf() ? List.of() : pages.subList(first, lastFrom(range.to()) + 1);
    }

    /** From that position of a name to the last that lies in the same pages. */
    public Range restOfPage(long position) {
        int next = lastFrom(position) + 1;
        return new Range(
                position, pages.isEmpty() ? Range.NAMES.to() : pages.get(next).from() - 1);
    }

    /** Whoever has read these knows every unsettled row. */
    public List<Range> unsettledRanges() {
        return pagesOf(Range.NAMES).stream()
                .filter(PageRef::unsettled)
                .map(page -> new Range(page.from(), page.from()))
                .toList();
    }

    /** The apps that have arrived in their slots by a move, as far as the log reaches. */
    public List<AppRow> arrived() {
        return log.stream()
                .filter(row -> row instanceof AppRow app && app.status() == AppRow.Status.LIVE && app.move() != null)
                .map(AppRow.class::cast)
                .toList();
    }

    /** Null until the first compaction. */
    @Nullable
    PageRef bufferOf(Range within) {
        int first = lastFrom(Range.familyOf(within.from()).from());
        return first < 0 ? null : pages.get(pages.get(first).isLeaf() ? first - 1 : first);
    }

    /** The index of the last page that begins at or before the position, or -1. */
    private int lastFrom(long position) {
        int last = -1;
        for (int beyond = pages.size(); beyond - last > 1; ) {
            int middle = (last + beyond) >>> 1;
            if (pages.get(middle).from() <= position) {
                last = middle;
            } else {
                beyond = middle;
            }
        }
        return last;
    }

    /** False if the bucket has gone back since the earlier head, whether or not it has been written to again. */
    boolean mayFollow(CatalogHead earlier) {
        long ahead = version - earlier.version;
        if (ahead < writes.size()) {
            return ahead >= 0 && writes.get(writes.size() - 1 - (int) ahead).equals(earlier.writes.getLast());
        }
        return recovered > earlier.recovered || (recovered == earlier.recovered && agreesWith(earlier));
    }

    /** Whether each page and logged row of that head is still here or was replaced after it, and no other is as old. */
    private boolean agreesWith(CatalogHead earlier) {
        var logged = new TreeMap<Row, Row>(Row.BY_KEY);
        log.forEach(row -> logged.put(row, row));
        Set<Row> loggedBefore = Set.copyOf(earlier.log);
        Set<PageRef> pagesBefore = Set.copyOf(earlier.pages);
        long pagedBefore = versionOf(earlier.pages);
        return versionOf(pages) >= pagedBefore
                && pages.stream().allMatch(page -> page.version() > pagedBefore || pagesBefore.contains(page))
                && logged.values().stream()
                        .filter(row -> row.version() > earlier.since && row.version() <= earlier.version)
                        .allMatch(loggedBefore::contains)
                && loggedBefore.stream().filter(row -> row.version() > since).allMatch(row -> {
                    Row now = logged.get(row);
                    return now != null && (now.equals(row) || now.version() > earlier.version);
                });
    }

    /** With the next version among them. */
    SortedMap<Long, StoreTime> movesWith(StoreTime now) {
        return withNext(moves, now);
    }

    SortedMap<Long, StoreTime> releasesWith(StoreTime now) {
        boolean isNoted = !releases.isEmpty()
                && now.since(releases.lastEntry().getValue()).abs().compareTo(StoreTime.GRAIN) < 0;
        return isNoted ? releases : withNext(releases, now);
    }

    private SortedMap<Long, StoreTime> withNext(SortedMap<Long, StoreTime> times, StoreTime now) {
        var recent = new TreeMap<>(times);
        recent.put(version + 1, now);
        if (recent.size() > TIMES_KEPT) {
            recent.pollFirstEntry();
        }
        return recent;
    }

    List<String> writesWith(String write) {
        var recent = new ArrayList<>(writes.subList(Math.max(0, writes.size() + 1 - WRITES_KEPT), writes.size()));
        recent.add(write);
        return recent;
    }
}
