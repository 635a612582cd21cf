package lamplighter.volume.tree;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static lamplighter.volume.tree.Errno.EINVAL;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Range;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import lamplighter.volume.ObjectId;
import org.jspecify.annotations.Nullable;

/** The calls on the bytes of a tree's files. None but {@link #read} ever needs a byte that is not in memory. */
public final class FileData {
    private static final ByteBuffer SQLITE_HEADER = ByteBuffer.wrap("SQLite format 3\0".getBytes(US_ASCII));

    /**
     * The kernel has no way to refuse a store into a mapped hole, and tells of it only later. To refuse it then would lose it, so such
     * pages may pass the quota, up to this many times. Beyond that the keeper ends the run.
     */
    private static final int MAPPED_SLACK = 2;

    private final Tree tree;

    FileData(Tree tree) {
        this.tree = tree;
    }

    /**
     * Reads from the offset into the buffer, from its index 0, and lowers its limit if the file ends first. The pieces that are
     * returned are the caller's to fill, and then to {@link #release}. They stay as they were at this call.
     */
    public List<Piece> read(RegularFile file, long offset, ByteBuffer out) {
        out.limit(Math.clamp(file.size - offset, 0, out.limit()));
        return tree.contents.read(file, offset, out.limit(), out);
    }

    public void release(Piece piece) {
        tree.contents.packs.unpin(tree.contents.packs.of(piece.object()));
    }

    /** The parts of the file that are not holes, in order. Each is widened to whole blocks of that size, or to the file's end. */
    public List<Range<Long>> parts(RegularFile file, int block) {
        var parts = new ArrayList<Range<Long>>();
        for (long at = file.extents.seek(0, false); at < file.size; ) {
            long start = at - at % block;
            long hole = Math.min(file.size, file.extents.seek(at, true));
            long end = hole + Math.min(file.size - hole, Math.floorMod(-hole, block));
            boolean joins = !parts.isEmpty() && parts.getLast().upperEndpoint() == start;
            parts.add(Range.closedOpen(joins ? parts.removeLast().lowerEndpoint() : start, end));
            at = file.extents.seek(end, false);
        }
        return parts;
    }

    /** The objects that a read of this range would need, in order. */
    public Set<ObjectId> objectsOf(RegularFile file, long from, long to) {
        var objects = new LinkedHashSet<ObjectId>();
        file.extents.visit(from, to, (_, span) -> {
            Pack pack = tree.contents.packs.table.find(Span.handle(span));
            if (pack != null && pack.body == null) {
                objects.add(pack.object());
            }
        });
        return objects;
    }

    /** The objects of the whole file, from that offset to its end and then from its start, some more than once. The tree may change meanwhile. */
    public Iterator<ObjectId> objectsRound(RegularFile file, long offset) {
        return Iterators.concat(objectsByStep(file, offset, file.size), objectsByStep(file, 0, offset));
    }

    private Iterator<ObjectId> objectsByStep(RegularFile file, long from, long to) {
        return Iterators.concat(new AbstractIterator<Iterator<ObjectId>>() {
            private long end = from;

            @Override
            protected @Nullable Iterator<ObjectId> computeNext() {
                long start = file.extents.seek(end, false);
                if (start >= to) {
                    return endOfData();
                }
                end = start + Math.min(Pack.MAX_BYTES, to - start);
                return objectsOf(file, start, end).iterator();
            }
        });
    }

    /** The objects of all files, beginning with that one, in about the order in which they were written. */
    public Iterator<ObjectId> objectsRound(ObjectId first) {
        Packs packs = tree.contents.packs;
        List<Pack> all = packs.table.all();
        Collections.rotate(all, -all.indexOf(packs.of(first)));
        return all.stream().filter(pack -> pack.body == null).map(Pack::object).iterator();
    }

    /** @param isMapped whether the kernel is writing back pages that the app changed through {@code mmap} */
    public void write(RegularFile file, long offset, ByteBuffer data, boolean isMapped) throws Refusal {
        long end = end(offset, data.remaining());
        if (end == offset) {
            return;
        }
        tree.requireRoom(holes(file, offset, end), isMapped ? MAPPED_SLACK : 1);
        if (offset < SQLITE_HEADER.limit()) {
            file.isDatabase = offset == 0
                    && end >= SQLITE_HEADER.limit()
                    && data.slice(data.position(), SQLITE_HEADER.limit()).equals(SQLITE_HEADER);
        }
        tree.contents.write(file, offset, data);
        file.size = Math.max(file.size, end);
        modified(file);
    }

    /** How much of the range comes before its first hole, and so can be written with no more of the quota. */
    public int untilHole(RegularFile file, long offset, int length) {
        return (int) Math.min(length, file.extents.seek(offset, true) - offset);
    }

    void truncate(RegularFile file, long size) throws Refusal {
        Refusal.when(size < 0, EINVAL);
        if (size < file.size) {
            tree.progress.count(file);
        }
        if (size <= file.size) {
            erase(file, size, Long.MAX_VALUE);
        }
        file.size = size;
        modified(file);
    }

    /** {@code fallocate}: afterwards, no write to the range lacks bytes of the quota. */
    public void allocate(RegularFile file, long offset, long length, boolean zero, boolean keepSize) throws Refusal {
        long end = end(offset, length);
        tree.requireRoom(holes(file, offset, end), 1);
        if (zero) {
            erase(file, offset, end);
        }
        tree.contents.reserve(file, offset, end);
        file.size = keepSize ? file.size : Math.max(file.size, end);
        modified(file);
    }

    public void punch(RegularFile file, long offset, long length) throws Refusal {
        long end = end(offset, length);
        tree.requireRoom(0, 1);
        erase(file, offset, end);
        modified(file);
    }

    private void erase(RegularFile file, long from, long to) {
        file.isDatabase &= from >= SQLITE_HEADER.limit();
        tree.contents.punch(file, from, to);
    }

    private static long end(long offset, long length) throws Refusal {
        Refusal.when(offset < 0 || length < 0 || offset + length < 0, EINVAL);
        return offset + length;
    }

    private static long holes(RegularFile file, long from, long to) {
        return to - from - file.extents.covered(from, to);
    }

    private void modified(RegularFile file) {
        file.modified = tree.now();
        file.changed = file.modified;
        tree.changes.inode(file);
        tree.progress.count(file);
    }
}
