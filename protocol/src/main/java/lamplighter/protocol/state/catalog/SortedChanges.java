package lamplighter.protocol.state.catalog;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A commit's rows in order of position. Only a number for each entry is sorted, and entries are made as they are iterated. */
final class SortedChanges {
    /** A key is a position whose low bits have given way to the number of a name. */
    private static final long NUMBER = (1 << 26) - 1;

    private static final int WARMED = 128;

    private final ChangedRows changes;

    /** The names whose rows are all settled, not gone, and at the same positions. They need not be parsed again. */
    private final BitSet plain = new BitSet();

    private long[] keys;
    private int size;

    SortedChanges(ChangedRows changes) {
        this.changes = changes;
        List<String> names = changes.names();
        if (names.size() > NUMBER) {
            throw new IllegalArgumentException("one commit takes at most " + NUMBER + " names");
        }
        keys = new long[2 * names.size()];
        for (int number = 0; number < names.size(); number++) {
            add(number, RowBytes.parse(names.get(number), changes.packed(number)));
        }
        Arrays.sort(keys, 0, size);
    }

    /** It may count a few that lie just outside. */
    int countIn(Range range) {
        return end(range) - start(range);
    }

    Iterator<Entry> in(Range range) {
        int end = end(range);
        return Iterators.concat(new AbstractIterator<Iterator<Entry>>() {
            private int next = start(range);
            private int warmTo = next;

            // The next keys that differ only in their numbers.
            @Override
            protected @Nullable Iterator<Entry> computeNext() {
                if (next == end) {
                    return endOfData();
                }
                var entries = new ArrayList<Entry>(1);
                for (long last = keys[next] | NUMBER; next < end && keys[next] <= last; next++) {
                    if (next == warmTo) {
                        warmTo = Math.min(end, next + WARMED);
                        changes.warm(Arrays.stream(keys, next, warmTo)
                                .mapToInt(key -> (int) (key & NUMBER))
                                .toArray());
                    }
                    Entry entry = entryOf(keys[next]);
                    if (range.contains(entry.position)) {
                        entries.add(entry);
                    }
                }
                entries.sort(Entry.IN_ORDER);
                return entries.iterator();
            }
        });
    }

    private void add(int number, List<Row> rows) {
        long[] positions = rows.isEmpty() ? new long[0] : Range.positionsOf(rows.getFirst());
        boolean together = true;
        for (int i = 1; together && i < rows.size(); i++) {
            together = Arrays.equals(positions, Range.positionsOf(rows.get(i)));
        }
        if (!together) {
            positions = rows.stream()
                    .map(Range::positionsOf)
                    .flatMapToLong(Arrays::stream)
                    .distinct()
                    .toArray();
        }
        plain.set(number, together && Entry.flagsOf(rows) == 0);
        keys = Longs.ensureCapacity(keys, size + positions.length, size / 4);
        for (long position : positions) {
            keys[size++] = (position & ~NUMBER) | number;
        }
    }

    private Entry entryOf(long key) {
        int number = (int) (key & NUMBER);
        String name = changes.names().get(number);
        var entry = new Entry(Range.positionOf(Range.groupOf(key), name), name, changes.packed(number), 0);
        return plain.get(number) ? entry : Entry.of(entry.position, name, entry.rows());
    }

    private int start(Range range) {
        int found = Arrays.binarySearch(keys, 0, size, range.from() & ~NUMBER);
        return found < 0 ? -found - 1 : found;
    }

    private int end(Range range) {
        int found = Arrays.binarySearch(keys, 0, size, range.to() | NUMBER);
        return found < 0 ? -found - 1 : found + 1;
    }
}
