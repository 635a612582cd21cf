package lamplighter.volume.tree;

/** A range of bytes in a pack, held in one {@code long}: the pack's handle, the offset in the pack, and the length. */
final class Span {
    static final int MAX_HANDLE = (1 << 22) - 1;

    private static final int LENGTH_BITS = 21;
    private static final int OFFSET_BITS = 20;

    private Span() {}

    static long of(int handle, int offset, int length) {
        return ((long) handle << OFFSET_BITS | offset) << LENGTH_BITS | length;
    }

    static int handle(long span) {
        return (int) (span >>> (OFFSET_BITS + LENGTH_BITS));
    }

    static int offset(long span) {
        return (int) (span >>> LENGTH_BITS) & ((1 << OFFSET_BITS) - 1);
    }

    static int length(long span) {
        return (int) span & ((1 << LENGTH_BITS) - 1);
    }

    static long slice(long span, long skipped, long length) {
        return of(handle(span), offset(span) + (int) skipped, (int) length);
    }

    /** Whether the second begins where the first ends. */
    static boolean adjoin(long first, long second) {
        return handle(first) == handle(second) && offset(first) + length(first) == offset(second);
    }
}
