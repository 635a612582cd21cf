package lamplighter.keeper.fuse;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import lamplighter.volume.tree.RegularFile;

/**
 * Decides which open files go past the kernel's cache. The kernel copies a cached write before it asks, so a reader could see, and reply
 * with, a write that the counters do not show yet, or that is then refused. So a file that is open for writing gets direct I/O. SQLite's
 * files do not: its readers take locks, it undoes a refused write, and its reads would be many times slower (journal/volume-gates.md).
 *
 * <p>Direct I/O has a race of its own. The kernel drops a page before a write to it and again after. If a mapping reads the page in between
 * and stores into it, the page is written back with the bytes from before the write. So the bytes of the last write are shielded from a
 * mapping's pages until the kernel has read them again, as it must for any later store.
 */
final class Opens {
    private static final int O_ACCMODE = 3;
    private static final int O_RDONLY = 0;
    private static final int O_RDWR = 2;
    private static final int DIRECT_IO = 1;
    private static final int KEEP_CACHE = 2;

    /** Each takes about 130 bytes. Only those of calls that have yet to return matter. */
    private static final int MOST_SHIELDS = 1 << 14;

    /** The files that a mapping could store into. */
    private final Map<RegularFile, Mappable> mappable = new HashMap<>();

    private int shields;

    private static final class Mappable {
        final RangeSet<Long> shielded = TreeRangeSet.create();
        long lastEnd;
        int opens;
    }

    /** Appends {@code fuse_open_out}. Its handle says whether the file is direct, and the kernel repeats that in each write. */
    void open(RegularFile file, int flags, ByteBuffer out) {
        int access = flags & O_ACCMODE;
        boolean isDirect = access != O_RDONLY && !(access == O_RDWR && file.isOfSqlite());
        if (access == O_RDWR) {
            mappable.computeIfAbsent(file, _ -> new Mappable()).opens++;
        }
        out.putLong(isDirect ? DIRECT_IO : 0)
                .putInt(isDirect ? KEEP_CACHE | DIRECT_IO : KEEP_CACHE)
                .putInt(0);
    }

    void release(RegularFile file, int flags) {
        Mappable its = mappable.get(file);
        if ((flags & O_ACCMODE) == O_RDWR && its != null && --its.opens == 0) {
            clear(its);
            mappable.remove(file);
        }
    }

    /** By a call, not through a mapping. */
    void written(RegularFile file, long handle, long from, long to) {
        Mappable its = mappable.get(file);
        if (handle != DIRECT_IO) {
            cached(file, from, to);
        } else if (its != null) {
            // A file has one writer at a time, and the parts of its call adjoin.
            if (from != its.lastEnd || shields > MOST_SHIELDS) {
                clear(its);
            }
            its.lastEnd = to;
            change(its, () -> its.shielded.add(Range.closedOpen(from, to)));
        }
    }

    /** The kernel's cache is given these bytes as they are now. */
    void cached(RegularFile file, long from, long to) {
        Mappable its = mappable.get(file);
        if (its != null) {
            change(its, () -> its.shielded.remove(Range.closedOpen(from, to)));
        }
    }

    /** The parts of a mapping's pages that are to be written. */
    Set<Range<Long>> unshielded(RegularFile file, long from, long to) {
        Range<Long> pages = Range.closedOpen(from, to);
        Mappable its = mappable.get(file);
        return its != null ? its.shielded.complement().subRangeSet(pages).asRanges() : Set.of(pages);
    }

    private void clear(Mappable its) {
        change(its, its.shielded::clear);
    }

    private void change(Mappable its, Runnable change) {
        shields -= its.shielded.asRanges().size();
        change.run();
        shields += its.shielded.asRanges().size();
    }
}
