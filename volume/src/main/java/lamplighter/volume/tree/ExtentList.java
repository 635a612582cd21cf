package lamplighter.volume.tree;

import java.util.Arrays;

/** Extents that are added in order. Neighbours that also adjoin in their pack become one. */
final class ExtentList {
    /** For each extent: where it starts in the file, then its {@link Span}. */
    private long[] words = new long[4];

    private int used;

    static ExtentList of(long start, long span) {
        var list = new ExtentList();
        list.add(start, span);
        return list;
    }

    void add(long start, long span) {
        if (used > 0) {
            long last = words[used - 1];
            if (words[used - 2] + Span.length(last) == start && Span.adjoin(last, span)) {
                words[used - 1] = Span.slice(last, 0, Span.length(last) + Span.length(span));
                return;
            }
        }
        if (used == words.length) {
            words = Arrays.copyOf(words, 4 * used);
        }
        words[used++] = start;
        words[used++] = span;
    }

    void clear() {
        used = 0;
    }

    int size() {
        return used / 2;
    }

    void forEach(Extents.Visitor visitor) {
        for (int i = 0; i < used; i += 2) {
            visitor.visit(words[i], words[i + 1]);
        }
    }

    long[] words(int from, int to) {
        return Arrays.copyOfRange(words, 2 * from, 2 * to);
    }
}
