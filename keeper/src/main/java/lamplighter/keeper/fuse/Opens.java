package lamplighter.keeper.fuse;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import lamplighter.node.SystemCall;
import lamplighter.volume.tree.RegularFile;

/**
 * Decides which open files go past the kernel's cache. The kernel copies a cached write before it asks, so a cached reader could see, and reply
 * with, a write that the counters do not show yet, or that is then refused. So a file that is open for writing gets direct I/O. SQLite's own
 * opens do not: its readers take locks, it undoes a refused write, and its reads would be many times slower (journal/volume-gates.md).
 *
 * <p>An open for reading alone may take no lock, so it is never cached beside a cached writer. Whichever comes second is direct. A database with
 * a WAL is exempt for readers that open it as SQLite does, since it is given only pages that the counters have shown in its WAL.
 *
 * <p>Direct I/O has a race of its own. The kernel drops a page before a write to it and again after. If a mapping reads the page in between
 * and stores into it, the page is written back with the bytes from before the write. So the bytes of the last write are shielded from a
 * mapping's pages until the kernel has read them again, as it must for any later store.
 */
final class Opens {
    private static final int O_ACCMODE = 3;
    private static final int O_RDONLY = 0;
    private static final int O_RDWR = 2;
    private static final int KEEP_CACHE = 2;

    /** Both a flag of the reply and a handle. The other handles follow. */
    private static final int DIRECT_IO = 1;

    private static final int CACHED_READER = 0;
    private static final int CACHED_LIKE_SQLITE = 2;
    private static final int CACHED_WRITER = 3;
    private static final Cached NO_OPENS = new Cached();

    /** Each takes about 130 bytes. Only those of calls that have yet to return matter. */
    private static final int MOST_SHIELDS = 1 << 14;

    /** The files that a mapping could store into. */
    private final Map<RegularFile, Mappable> mappable = new HashMap<>();

    private final Map<RegularFile, Cached> cachedOpens = new HashMap<>();
    private final Mappings mappings;
    private int shields;
    private int count;

    private static final class Mappable {
        final RangeSet<Long> shielded = TreeRangeSet.create();
        long lastEnd;
        int opens;

        /** Whether one of them was unlike SQLite's, which maps nothing for writing but its {@code -shm}. */
        boolean hasOtherOpens;
    }

    /** The cached opens of one file. */
    private static final class Cached {
        /** By the handle that each was given. */
        final int[] opens = new int[CACHED_WRITER + 1];

        boolean has(int handle) {
            return opens[handle] > 0;
        }
    }

    Opens(Mappings mappings) {
        this.mappings = mappings;
    }

    /** For the keeper's own open, which reads nothing, and must not change how an app's are treated. */
    void openToSync(ByteBuffer out) {
        count++;
        out.putLong(DIRECT_IO).putInt(KEEP_CACHE | DIRECT_IO).putInt(0);
    }

    /** Appends {@code fuse_open_out}. Its handle says how the file was opened, and the kernel repeats that in each write and at the release. */
    void open(RegularFile file, int flags, ByteBuffer out) {
        count++;
        int handle = handleFor(file, flags);
        if (handle != DIRECT_IO) {
            cachedOpens.computeIfAbsent(file, _ -> new Cached()).opens[handle]++;
        }
        if ((flags & O_ACCMODE) == O_RDWR) {
            Mappable its = mappable.computeIfAbsent(file, _ -> new Mappable());
            its.opens++;
            its.hasOtherOpens |= (flags & SystemCall.O_NOFOLLOW) == 0;
        }
        out.putLong(handle)
                .putInt(handle == DIRECT_IO ? KEEP_CACHE | DIRECT_IO : KEEP_CACHE)
                .putInt(0);
    }

    /** How many opens have yet to be released. */
    int count() {
        return count;
    }

    private int handleFor(RegularFile file, int flags) {
        Cached others = cachedOpens.getOrDefault(file, NO_OPENS);
        boolean isOfSqlite = file.isOfSqlite();
        // SQLite has given this flag at every open since 3.31.
        boolean isLikeSqlite = isOfSqlite && (flags & SystemCall.O_NOFOLLOW) != 0;
        if ((flags & O_ACCMODE) != O_RDONLY) {
            boolean hasRival = others.has(CACHED_READER) || (others.has(CACHED_LIKE_SQLITE) && !file.hasWal());
            return isLikeSqlite && (flags & O_ACCMODE) == O_RDWR && !hasRival ? CACHED_WRITER : DIRECT_IO;
        } else if (isLikeSqlite) {
            return !others.has(CACHED_WRITER) || file.hasWal() ? CACHED_LIKE_SQLITE : DIRECT_IO;
        }
        // A copy of a database is direct even with no writer, or it would slow one that comes meanwhile for as long as
        // that stays.
        return isOfSqlite || others.has(CACHED_WRITER) ? DIRECT_IO : CACHED_READER;
    }

    void release(RegularFile file, long handle, int flags) {
        count--;
        Cached cached = cachedOpens.get(file);
        if (handle != DIRECT_IO && cached != null) {
            cached.opens[(int) handle]--;
            if (Arrays.equals(cached.opens, NO_OPENS.opens)) {
                cachedOpens.remove(file);
            }
        }
        Mappable its = mappable.get(file);
        if ((flags & O_ACCMODE) == O_RDWR && its != null && --its.opens == 0) {
            clear(its);
            mappable.remove(file);
            mappings.remove(file);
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

    /** The kernel reads these bytes into its cache, perhaps for a mapping. */
    void readIntoCache(RegularFile file, long from, long to) {
        cached(file, from, to);
        Mappable its = mappable.get(file);
        if (its != null && (its.hasOtherOpens || !file.isOfSqlite())) {
            mappings.add(file);
        }
    }

    /** A mapping has stored into the file, however that was opened. */
    void storedInto(RegularFile file) {
        if (mappable.containsKey(file)) {
            mappings.add(file);
        }
    }

    /** The kernel's cache is given these bytes as they are now. */
    private void cached(RegularFile file, long from, long to) {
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
