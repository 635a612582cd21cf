package lamplighter.protocol.state.catalog;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The new pages of one family that take in the log, and perhaps a commit's rows. All of them go into the buffer. If that is then
 * over the page size, the leaves with the most rows waiting take theirs, and a leaf that is then over the page size splits.
 *
 * <p>So a leaf is rewritten for dozens of changes at a time, and no page outgrows the page size by much.
 */
public final class Compaction {
    /** Of the page size. A leaf that has just split has room to grow. */
    private static final double SPLIT_TO = 0.625;

    private final Range family;
    private final int pageSize;
    private final long version;
    private final String id;
    private final SortedChanges changes;
    private final List<Leaf> leaves = new ArrayList<>();
    private final boolean keepsUnsettled;

    /** The positions of one leaf as it was, and the rows that wait for it. */
    public final class Leaf {
        private final @Nullable PageRef old;
        private final Range range;
        private final List<Entry> buffered;
        private final int waiting;
        private boolean rewritten;

        private Leaf(@Nullable PageRef old, Range range, List<Entry> buffered) {
            this.old = old;
            this.range = range;
            this.buffered = buffered;
            waiting = buffered.size() + changes.countIn(range);
        }

        /** Null if the family has had no leaf. */
        public @Nullable PageRef old() {
            return old;
        }

        /** About how many pages will take its place. */
        public int likelyPages() {
            return pagesFor(waiting);
        }

        /** The pages that take its place, made as they are iterated. */
        public Iterator<Page> successors(@Nullable Page page) {
            var entries = Iterators.peekingIterator(pruned(Entry.merge(
                    page == null ? Collections.emptyIterator() : page.entries(range),
                    Iterators.filter(waiting(), entry -> !staysInBuffer(entry)))));
            int all = waiting + (page == null ? 0 : page.size());
            int each = Math.ceilDiv(all, pagesFor(all));
            return new AbstractIterator<>() {
                private boolean isFirst = true;

                @Override
                protected @Nullable Page computeNext() {
                    if (!isFirst && !entries.hasNext()) {
                        return endOfData();
                    }
                    var next = new PageBuilder(
                            true,
                            isFirst ? range.from() : Objects.requireNonNull(entries.peek()).position,
                            version,
                            id);
                    isFirst = false;
                    while (entries.hasNext() && !next.isFullBefore(Objects.requireNonNull(entries.peek()), each)) {
                        next.add(Objects.requireNonNull(entries.next()));
                    }
                    return next.finish();
                }
            };
        }

        private Iterator<Entry> waiting() {
            return Entry.merge(buffered.iterator(), changes.in(range));
        }
    }

    private Compaction(
            Catalog base,
            Range family,
            ChangedRows logged,
            SortedChanges changes,
            long unsettled,
            long version,
            String id) {
        this.family = family;
        this.changes = changes;
        this.version = version;
        this.id = id;
        pageSize = base.head().pageSize();
        Page buffer = base.buffer(family);
        List<Entry> buffered = Lists.newArrayList(Entry.merge(
                buffer == null ? Collections.emptyIterator() : buffer.entries(family),
                new SortedChanges(logged).in(family)));
        long allUnsettled = unsettled
                + buffered.stream()
                        .filter(entry -> entry.has(Entry.HAS_UNSETTLED))
                        .count();
        keepsUnsettled = allUnsettled > 0 && allUnsettled <= pageSize / 4;
        shareOut(buffered, base.head().leavesOf(family));
        chooseLeaves();
    }

    /**
     * One for each family.
     *
     * @param base with its buffers
     * @param version that of the changes, or of the base if there are none
     * @param id for the new pages' keys
     */
    public static List<Compaction> of(Catalog base, ChangedRows changes, long version, String id) {
        var logged = ChangedRows.of(base.head().unpaged());
        var sorted = new SortedChanges(changes);
        return Stream.of(Range.NAMES, Range.SLOTS)
                .map(family -> new Compaction(base, family, logged, sorted, changes.unsettled(), version, id))
                .toList();
    }

    public List<Leaf> rewritten() {
        return leaves.stream().filter(leaf -> leaf.rewritten).toList();
    }

    public Stream<PageRef> kept() {
        return leaves.stream().filter(leaf -> !leaf.rewritten).flatMap(leaf -> Stream.ofNullable(leaf.old));
    }

    public Page buffer() {
        var buffer = new PageBuilder(false, family.from(), version, id);
        for (Leaf leaf : leaves) {
            if (!leaf.rewritten) {
                (leaf.old == null ? pruned(leaf.waiting()) : leaf.waiting()).forEachRemaining(buffer::add);
            } else if (keepsUnsettled) {
                Iterators.filter(leaf.waiting(), this::staysInBuffer).forEachRemaining(buffer::add);
            }
        }
        return buffer.finish();
    }

    /** Unsettled rows are soon replaced, and whoever looks for them then reads no leaf. */
    private boolean staysInBuffer(Entry entry) {
        return keepsUnsettled && entry.has(Entry.HAS_UNSETTLED);
    }

    private void shareOut(List<Entry> buffered, List<PageRef> old) {
        if (old.isEmpty()) {
            leaves.add(new Leaf(null, family, buffered));
        }
        int end = 0;
        for (int i = 0; i < old.size(); i++) {
            var range = new Range(
                    old.get(i).from(), i + 1 < old.size() ? old.get(i + 1).from() - 1 : family.to());
            int start = end;
            while (end < buffered.size() && range.contains(buffered.get(end).position)) {
                end++;
            }
            leaves.add(new Leaf(old.get(i), range, buffered.subList(start, end)));
        }
    }

    private void chooseLeaves() {
        long left = leaves.stream().mapToLong(leaf -> leaf.waiting).sum();
        for (Leaf leaf : leaves.stream()
                .sorted(Comparator.comparingInt(one -> -one.waiting))
                .toList()) {
            leaf.rewritten = left > pageSize;
            left -= leaf.waiting;
        }
    }

    private int pagesFor(int entries) {
        return entries <= pageSize ? 1 : (int) Math.ceil(entries / (SPLIT_TO * pageSize));
    }

    private Iterator<Entry> pruned(Iterator<Entry> entries) {
        return Iterators.filter(
                Iterators.transform(entries, entry -> entry.pruned(version)), entry -> entry.packed.length > 0);
    }
}
