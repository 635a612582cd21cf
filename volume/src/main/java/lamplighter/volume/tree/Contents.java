package lamplighter.volume.tree;

import com.google.common.collect.Range;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The bytes of a tree's files. A write is appended to one buffer of <i>fresh</i> bytes. What is still live there is later copied into
 * a pack, file by file and in order, so bytes that were overwritten meanwhile are never stored, and small writes make long extents.
 */
final class Contents {
    private static final byte[] NOTHING = {};
    private static final byte[] ZEROS = new byte[1 << 14];

    final Packs packs = new Packs();
    private final Tree tree;
    private byte[] fresh = NOTHING;
    private int freshUsed;
    private int freshLive;

    /** Every fresh extent lies in these. */
    private FileRanges freshRanges = new FileRanges();

    Contents(Tree tree) {
        this.tree = tree;
    }

    int freshLive() {
        return freshLive;
    }

    void write(RegularFile file, long offset, ByteBuffer data) {
        for (long at = offset; data.hasRemaining(); ) {
            if (freshUsed == Pack.MAX_BYTES) {
                byte[] buffer = fresh; // A writer that has filled it will fill it again.
                gather(freshLive > Pack.MAX_BYTES / 2);
                System.arraycopy(fresh, 0, buffer, 0, freshUsed);
                fresh = buffer;
            }
            int length = Math.min(data.remaining(), Pack.MAX_BYTES - freshUsed);
            replace(file, at, at + length, ExtentList.of(at, append(file, at, data, length)));
            at += length;
        }
    }

    /** Returns the span, which the caller makes an extent at that offset. */
    long append(RegularFile file, long offset, ByteBuffer data, int length) {
        if (freshUsed + length > fresh.length) {
            // A buffer that has outgrown what a head carries is probably going to fill.
            int wanted = freshUsed + length > Index.MOST_INLINE_BYTES + Index.MOST_INLINE_BYTES / 4
                    ? Pack.MAX_BYTES
                    : (freshUsed + length) * 5 / 4;
            fresh = Arrays.copyOf(fresh, wanted);
        }
        data.get(fresh, freshUsed, length);
        freshRanges.add(file, offset, offset + length);
        freshUsed += length;
        return Span.of(Packs.FRESH, freshUsed - length, length);
    }

    byte[] freshBytes(long span) {
        return Arrays.copyOfRange(fresh, Span.offset(span), Span.offset(span) + Span.length(span));
    }

    void punch(RegularFile file, long from, long to) {
        if (file.extents.covered(from, to) > 0) {
            replace(file, from, to, new ExtentList());
        }
        if (file.allocated == 0) {
            freshRanges.remove(file);
        }
    }

    /** Fills the range's holes with zeros that count against the quota. */
    void reserve(RegularFile file, long from, long to) {
        for (long at = file.extents.seek(from, true); at < to; at = file.extents.seek(at, true)) {
            int offset = (int) (at % Pack.MAX_BYTES);
            int length = (int) Math.min(Math.min(to, file.extents.seek(at, false)) - at, Pack.MAX_BYTES - offset);
            replace(file, at, at + length, ExtentList.of(at, Span.of(Packs.ZEROS, offset, length)));
        }
    }

    /** Copies what is in memory, and zeros, to the start of the buffer. The rest is returned, with its packs pinned. */
    List<Piece> read(RegularFile file, long offset, int length, ByteBuffer out) {
        var pieces = new ArrayList<Piece>();
        int[] done = {0};
        file.extents.visit(offset, offset + length, (start, span) -> {
            if (Span.handle(span) == Packs.ZEROS) {
                return;
            }
            int position = (int) (start - offset);
            zero(out, done[0], position);
            done[0] = position + Span.length(span);
            byte[] held = Span.handle(span) == Packs.FRESH ? fresh : packs.table.get(Span.handle(span)).body;
            if (held != null) {
                out.put(position, held, Span.offset(span), Span.length(span));
            } else {
                pieces.add(pin(span, position));
            }
        });
        zero(out, done[0], length);
        return pieces;
    }

    Piece pin(long span, int position) {
        Pack pack = packs.table.get(Span.handle(span));
        pack.pins++;
        return new Piece(pack.object(), Span.offset(span), Span.length(span), position);
    }

    private static void zero(ByteBuffer out, int from, int to) {
        for (int at = from; at < to; at += ZEROS.length) {
            out.put(at, ZEROS, 0, Math.min(ZEROS.length, to - at));
        }
    }

    /** Moves the live fresh bytes into a pack. */
    void seal() {
        gather(freshLive > 0);
    }

    /** Gives back the memory of fresh bytes that are no longer live, if that is worth a copy. */
    void trim() {
        if (fresh.length > 2 * freshLive + (1 << 15)) {
            gather(false);
        }
    }

    /** Copies the live fresh bytes into a new pack, or else into a new buffer of fresh bytes. */
    private void gather(boolean intoPack) {
        byte[] from = fresh;
        var gathered = ByteBuffer.allocate(freshLive);
        int handle = intoPack ? packs.seal(gathered.array()).handle : Packs.FRESH;
        FileRanges ranges = freshRanges;
        freshRanges = new FileRanges();
        ranges.files().forEach(file -> {
            var moved = new ExtentList();
            for (Range<Long> range : ranges.of(file)) {
                file.extents.visit(range.lowerEndpoint(), range.upperEndpoint(), (start, span) -> {
                    if (Span.handle(span) == Packs.FRESH) {
                        moved.add(start, Span.of(handle, gathered.position(), Span.length(span)));
                        gathered.put(from, Span.offset(span), Span.length(span));
                    }
                });
            }
            moved.forEach((start, span) -> {
                replace(file, start, start + Span.length(span), ExtentList.of(start, span));
                if (!intoPack) {
                    freshRanges.add(file, start, start + Span.length(span));
                }
            });
        });
        if (gathered.hasRemaining()) {
            throw new IllegalStateException(gathered.remaining() + " fresh bytes belong to no file");
        }
        fresh = intoPack ? NOTHING : gathered.array();
        freshUsed = fresh.length;
    }

    void replace(RegularFile file, long from, long to, ExtentList extents) {
        // The new extents first, or a pack that keeps some bytes could be dropped.
        extents.forEach((_, span) -> count(file, span, 1));
        file.extents.visit(from, to, (_, span) -> count(file, span, -1));
        tree.usage.extents += file.extents.replace(from, to, extents);
        tree.changes.range(file, from, to);
    }

    void count(RegularFile file, long span, int sign) {
        int bytes = sign * Span.length(span);
        file.allocated += bytes;
        tree.usage.bytes += bytes;
        switch (Span.handle(span)) {
            case Packs.ZEROS -> {}
            case Packs.FRESH -> freshLive += bytes;
            default -> packs.count(Span.handle(span), bytes);
        }
    }
}
