package lamplighter.volume.tree;

/**
 * Where a file's bytes are: extents in order, which never overlap. They are kept in short arrays, so that one takes 16 bytes, and
 * a change to a file of millions copies only a few dozen.
 */
final class Extents {
    static final int BYTES_EACH = 16;

    private static final int MOST_PER_CHUNK = 32;
    private static final long[][] NONE = {};

    /** None is empty. Each holds the words of an {@link ExtentList}. */
    private long[][] chunks = NONE;

    @FunctionalInterface
    interface Visitor {
        void visit(long start, long span);
    }

    /** Visits the parts of extents that lie in the range. The visitor must not change them. */
    void visit(long from, long to, Visitor visitor) {
        for (int i = chunkAt(from); i < chunks.length && chunks[i][0] < to; i++) {
            visit(chunks[i], from, to, visitor);
        }
    }

    private static void visit(long[] chunk, long from, long to, Visitor visitor) {
        for (int i = 0; i < chunk.length && chunk[i] < to; i += 2) {
            long start = Math.max(chunk[i], from);
            long end = Math.min(chunk[i] + Span.length(chunk[i + 1]), to);
            if (start < end) {
                visitor.visit(start, Span.slice(chunk[i + 1], start - chunk[i], end - start));
            }
        }
    }

    /** How many bytes of the range are not holes. */
    long covered(long from, long to) {
        long[] sum = {0};
        visit(from, to, (_, span) -> sum[0] += Span.length(span));
        return sum[0];
    }

    /** The first offset at or after this one that is in a hole, or that is not. {@link Long#MAX_VALUE} if there is none. */
    long seek(long from, boolean hole) {
        long at = from;
        for (int c = chunkAt(from); c < chunks.length; c++) {
            long[] chunk = chunks[c];
            for (int i = 0; i < chunk.length; i += 2) {
                long end = chunk[i] + Span.length(chunk[i + 1]);
                if (end > at) {
                    if (!hole) {
                        return Math.max(at, chunk[i]);
                    } else if (chunk[i] > at) {
                        return at;
                    }
                    at = end;
                }
            }
        }
        return hole ? at : Long.MAX_VALUE;
    }

    /**
     * Makes these the only extents in the range, in which they must lie.
     *
     * @return by how many the file's extents have grown
     */
    int replace(long from, long to, ExtentList added) {
        if (chunks.length == 0) {
            splice(0, 0, added);
            return added.size();
        }
        int first = chunkAt(from - 1);
        int last = chunkAt(to);
        var merged = new ExtentList();
        visit(chunks[first], 0, from, merged::add);
        added.forEach(merged::add);
        visit(chunks[last], to, Long.MAX_VALUE, merged::add);
        int growth = merged.size();
        for (int i = first; i <= last; i++) {
            growth -= chunks[i].length / 2;
        }
        splice(first, last + 1, merged);
        return growth;
    }

    /** Replaces many ranges, which come in order. Those that lie close together share one copy of the extents around them. */
    final class Batch {
        private final ExtentList pending = new ExtentList();
        private long from;
        private long to;

        /** Returns the list to which that range's extents are to be added. It must not begin before the last one's end. */
        ExtentList replace(long nextFrom, long nextTo) {
            int next = chunkAt(to) + 2;
            if (from == to || (next < chunks.length && chunks[next][0] <= nextFrom)) {
                finish();
                from = nextFrom;
                pending.clear();
            } else {
                visit(to, nextFrom, pending::add);
            }
            to = nextTo;
            return pending;
        }

        void finish() {
            if (from < to) {
                Extents.this.replace(from, to, pending);
            }
        }
    }

    private void splice(int from, int to, ExtentList list) {
        int count = Math.ceilDiv(list.size(), MOST_PER_CHUNK);
        if (count != to - from) {
            long[][] old = chunks;
            chunks = new long[old.length - (to - from) + count][];
            System.arraycopy(old, 0, chunks, 0, from);
            System.arraycopy(old, to, chunks, from + count, old.length - to);
        }
        for (int i = 0; i < count; i++) {
            chunks[from + i] =
                    list.words((int) ((long) list.size() * i / count), (int) (list.size() * (i + 1L) / count));
        }
    }

    /** The last chunk that starts at or before the offset, or else the first. */
    private int chunkAt(long offset) {
        int low = 0;
        for (int high = chunks.length - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (chunks[middle][0] <= offset) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
