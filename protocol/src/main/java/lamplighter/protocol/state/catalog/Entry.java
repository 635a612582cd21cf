package lamplighter.protocol.state.catalog;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows that one name has at one position. It passes from page to page without their being parsed. */
final class Entry {
    static final Comparator<Entry> IN_ORDER = (one, other) -> one.position != other.position
            ? Long.compare(one.position, other.position)
            : one.name.compareTo(other.name);

    static final int HAS_UNSETTLED = 1;
    static final int HAS_GONE = 2;

    final long position;
    final String name;
    final byte[] packed;
    final int flags;

    Entry(long position, String name, byte[] packed, int flags) {
        this.position = position;
        this.name = name;
        this.packed = packed;
        this.flags = flags;
    }

    /** With those of the name's rows that belong there. */
    static Entry of(long position, String name, List<Row> named) {
        List<Row> rows = named.stream()
                .filter(row -> Longs.contains(Range.positionsOf(row), position))
                .sorted(Row.BY_KEY)
                .toList();
        return new Entry(position, name, RowBytes.of(rows), flagsOf(rows));
    }

    static int flagsOf(List<Row> rows) {
        int flags = 0;
        for (Row row : rows) {
            flags |= (row.isUnsettled() ? HAS_UNSETTLED : 0) | (row.isGone() ? HAS_GONE : 0);
        }
        return flags;
    }

    /** Both in order, with newer rows in place of older ones of the same key. */
    static Iterator<Entry> merge(Iterator<Entry> olderOnes, Iterator<Entry> newerOnes) {
        if (!olderOnes.hasNext() || !newerOnes.hasNext()) {
            return olderOnes.hasNext() ? olderOnes : newerOnes;
        }
        var older = Iterators.peekingIterator(olderOnes);
        var newer = Iterators.peekingIterator(newerOnes);
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Entry computeNext() {
                if (!older.hasNext() || !newer.hasNext()) {
                    return older.hasNext() ? older.next() : newer.hasNext() ? newer.next() : endOfData();
                }
                int order = IN_ORDER.compare(older.peek(), newer.peek());
                if (order != 0) {
                    return order < 0 ? older.next() : newer.next();
                }
                Entry entry = Objects.requireNonNull(older.next());
                return of(
                        entry.position,
                        entry.name,
                        Catalog.overlay(
                                entry.rows(),
                                Objects.requireNonNull(newer.next()).rows()));
            }
        };
    }

    List<Row> rows() {
        return RowBytes.parse(name, packed);
    }

    /** Whether this is the name's own position, which has all of its rows. */
    boolean isOwn() {
        return position == Range.positionOf(name);
    }

    boolean has(int flag) {
        return (flags & flag) != 0;
    }

    /** For a page with no older one beneath it. A row that is gone stays only at its name's own position, until it expires. */
    Entry pruned(long version) {
        return !has(HAS_GONE)
                ? this
                : of(
                        position,
                        name,
                        rows().stream()
                                .filter(row ->
                                        !row.isGone() || (isOwn() && version - row.version() < Row.TOMBSTONE_LIFE))
                                .toList());
    }
}
