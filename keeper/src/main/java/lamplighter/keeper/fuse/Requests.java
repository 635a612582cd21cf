package lamplighter.keeper.fuse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static lamplighter.volume.tree.Errno.EINVAL;
import static lamplighter.volume.tree.Errno.ENAMETOOLONG;
import static lamplighter.volume.tree.Errno.ENOSYS;
import static lamplighter.volume.tree.Errno.ENOTDIR;
import static lamplighter.volume.tree.Errno.EOPNOTSUPP;

import com.google.common.collect.Range;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiPredicate;
import lamplighter.keeper.loop.Buffer;
import lamplighter.volume.tree.Attributes;
import lamplighter.volume.tree.Folder;
import lamplighter.volume.tree.Inode;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Piece;
import lamplighter.volume.tree.Refusal;
import lamplighter.volume.tree.RegularFile;
import lamplighter.volume.tree.Symlink;
import lamplighter.volume.tree.Tree;

/** Turns each request that needs no waiting into one call on the tree. */
final class Requests {
    /** The size of {@code fuse_in_header}, after which a request's own structure begins. */
    static final int BODY = 40;

    static final int FORGET = 2;
    static final int OPEN = 14;
    static final int READ = 15;
    static final int WRITE = 16;
    static final int RELEASE = 18;
    static final int INTERRUPT = 36;
    static final int BATCH_FORGET = 42;

    private static final int LOOKUP = 1;
    private static final int GETATTR = 3;
    private static final int SETATTR = 4;
    private static final int READLINK = 5;
    private static final int SYMLINK = 6;
    private static final int MKNOD = 8;
    private static final int MKDIR = 9;
    private static final int UNLINK = 10;
    private static final int RMDIR = 11;
    private static final int RENAME = 12;
    private static final int LINK = 13;
    private static final int STATFS = 17;
    private static final int FSYNC = 20;
    private static final int INIT = 26;
    private static final int READDIR = 28;
    private static final int FSYNCDIR = 30;
    private static final int CREATE = 35;
    private static final int FALLOCATE = 43;
    private static final int READDIRPLUS = 44;
    private static final int RENAME2 = 45;
    private static final int TMPFILE = 51;
    private static final int STATX = 52;

    private static final int SET_MODE = 1;
    private static final int SET_UID = 1 << 1;
    private static final int SET_GID = 1 << 2;
    private static final int SET_SIZE = 1 << 3;
    private static final int SET_ATIME = 1 << 4;
    private static final int SET_MTIME = 1 << 5;
    private static final int ATIME_NOW = 1 << 7;
    private static final int MTIME_NOW = 1 << 8;
    private static final int WRITE_CACHE = 1;
    private static final int KILL_SUIDGID = 4;
    private static final int READ_LOCKOWNER = 2;

    /** {@code O_SYNC} includes it. */
    private static final int O_DSYNC = 010000;

    private static final int KEEP_SIZE = 1;
    private static final int PUNCH_HOLE = 2;
    private static final int ZERO_RANGE = 0x10;

    /** Times are nanoseconds in 64 bits, which reach from 1678 to 2262. Others are clamped, as a disk's are. */
    private static final long MOST_SECONDS = Long.MAX_VALUE / Replies.NANOS - 1;

    /** Enough for a table of locks. Longer runs of pages have almost always changed. */
    private static final int MOST_COMPARED_BYTES = 64 << 10;

    private final Tree tree;
    private final Ids ids;
    private final Replies replies;
    private final Mappings mappings;
    private final Opens opens;
    private final BiPredicate<List<Piece>, ByteBuffer> fillFromCache;

    /** @param fillFromCache false if it could not fill them all */
    Requests(Tree tree, Ids ids, Mappings mappings, BiPredicate<List<Piece>, ByteBuffer> fillFromCache) {
        this.mappings = mappings;
        this.fillFromCache = fillFromCache;
        opens = new Opens(mappings);
        this.tree = tree;
        this.ids = ids;
        replies = new Replies(tree, ids);
    }

    static int operation(ByteBuffer in) {
        return in.getInt(4);
    }

    static long unique(ByteBuffer in) {
        return in.getLong(8);
    }

    int openFiles() {
        return opens.count();
    }

    void forget(ByteBuffer in) {
        if (operation(in) == FORGET) {
            tree.forget(in.getLong(16), in.getLong(BODY));
            return;
        }
        in.position(BODY + 8);
        for (int left = in.getInt(BODY); left > 0; left--) {
            tree.forget(in.getLong(), in.getLong());
        }
    }

    /** Appends the reply's body, if it has one. */
    void answer(ByteBuffer in, ByteBuffer out) throws Refusal {
        switch (operation(in)) {
            case INIT -> replies.init(out, in.getInt(BODY + 12), in.limit() > BODY + 16 ? in.getInt(BODY + 16) : 0);
            case LOOKUP -> {
                String name = text(in, BODY);
                Refusal.when(name.length() > Tree.LONGEST_NAME, ENAMETOOLONG);
                replies.entry(out, folder(in).child(name));
            }
            case GETATTR -> replies.attributes(out, inode(in));
            case STATX -> replies.statx(out, inode(in));
            case SETATTR -> {
                tree.set(inode(in), attributes(in));
                replies.attributes(out, inode(in));
            }
            case READLINK -> {
                if (!(inode(in) instanceof Symlink link)) {
                    throw new Refusal(EINVAL);
                }
                out.put(link.target().getBytes(ISO_8859_1));
            }
            case SYMLINK ->
                replies.entry(out, tree.symlink(folder(in), text(in, BODY), text(in, in.position()), creator(in)));
            case MKNOD -> replies.entry(out, tree.create(folder(in), text(in, BODY + 16), mode(in), creator(in)));
            case MKDIR ->
                replies.entry(out, tree.create(folder(in), text(in, BODY + 8), mode(in) | Inode.FOLDER, creator(in)));
            case CREATE ->
                opened(in, out, (RegularFile)
                        tree.create(folder(in), text(in, BODY + 16), in.getInt(BODY + 4) & 0xffff, creator(in)));
            case TMPFILE -> opened(in, out, tree.createNameless(folder(in), in.getInt(BODY + 4), creator(in)));
            case LINK -> {
                Inode linked = tree.inode(in.getLong(BODY));
                tree.link(folder(in), text(in, BODY + 8), linked);
                replies.entry(out, linked);
            }
            case UNLINK, RMDIR -> tree.unlink(folder(in), text(in, BODY), operation(in) == RMDIR);
            case RENAME -> rename(in, BODY + 8, 0);
            case RENAME2 -> rename(in, BODY + 16, in.getInt(BODY + 8));
            case OPEN -> {
                if (isKeepersOwn(in)) {
                    opens.openToSync(out);
                } else {
                    opens.open(file(in), in.getInt(BODY), out);
                }
            }
            case RELEASE -> opens.release(file(in), in.getLong(BODY), in.getInt(BODY + 8));
            case WRITE -> out.putInt(write(in)).putInt(0);
            case FALLOCATE -> allocate(file(in), in.getLong(BODY + 8), in.getLong(BODY + 16), in.getInt(BODY + 24));
            case FSYNC, FSYNCDIR -> {
                // Without lazy files a sync changes nothing, and after this refusal the kernel sends no more.
                Refusal.when(!tree.progress().hasLazyFiles(), ENOSYS);
                if (!isKeepersOwn(in)) {
                    tree.progress().sync();
                }
            }
            case STATFS -> replies.statistics(out);
            case READDIR, READDIRPLUS -> {
                out.limit(out.position() + Math.min(in.getInt(BODY + 16), out.remaining()));
                replies.listing(out, folder(in), in.getLong(BODY + 8), operation(in) == READDIRPLUS);
            }
            // The kernel asks once, and then does without: flush, opening of folders, extended attributes,
            // poll and ioctl.
            // Nor is it told where holes are, since it would not first write back what a mapping has stored in them.
            default -> throw new Refusal(ENOSYS);
        }
        switch (operation(in)) {
            case LINK, UNLINK, RENAME, RENAME2 -> mappings.namesChanged();
            default -> {}
        }
    }

    private boolean isKeepersOwn(ByteBuffer in) {
        return mappings.isSyncer(in.getInt(32));
    }

    private void opened(ByteBuffer in, ByteBuffer out, RegularFile file) {
        replies.entry(out, file);
        opens.open(file, in.getInt(BODY), out);
    }

    private int write(ByteBuffer in) throws Refusal {
        RegularFile file = file(in);
        long offset = in.getLong(BODY + 8);
        int size = in.getInt(BODY + 16);
        if (isMapped(in)) {
            mappings.pagesArrived();
            opens.storedInto(file);
            for (Range<Long> part : opens.unshielded(file, offset, offset + size)) {
                long from = part.lowerEndpoint();
                ByteBuffer bytes = in.slice(BODY + 40 + (int) (from - offset), (int) (part.upperEndpoint() - from));
                if (!isUnchanged(file, from, bytes)) {
                    tree.data().write(file, from, bytes, true);
                }
            }
            return size;
        }
        tree.data().write(file, offset, in.slice(BODY + 40, size), false);
        opens.written(file, in.getLong(BODY), offset, offset + size);
        // In direct I/O the kernel sends no FSYNC for such a write.
        if ((in.getInt(BODY + 32) & O_DSYNC) != 0) {
            tree.progress().sync();
        }
        // The kernel leaves this to the server in direct I/O.
        int kept = file.mode() & ~04000 & ((file.mode() & 010) == 0 ? ~0 : ~02000);
        if ((in.getInt(BODY + 20) & KILL_SUIDGID) != 0 && kept != file.mode()) {
            tree.set(file, new Attributes(kept, null, null, null, null, null));
        }
        return size;
    }

    /** A reader of LMDB stores into its table of locks, and then puts back what was there. That must not cost its reply a save. */
    private boolean isUnchanged(RegularFile file, long offset, ByteBuffer bytes) {
        if (bytes.remaining() > MOST_COMPARED_BYTES) {
            return false;
        }
        try (var buffer = Buffer.borrow()) {
            ByteBuffer present = buffer.bytes().limit(bytes.remaining());
            List<Piece> pieces = tree.data().read(file, offset, present);
            boolean isFilled = fillFromCache.test(pieces, present);
            pieces.forEach(tree.data()::release);
            return isFilled && present.equals(bytes);
        }
    }

    /** The file of a read that is being answered. Only a direct read names a lock's owner. */
    RegularFile fileToRead(ByteBuffer in) throws Refusal {
        RegularFile file = file(in);
        if ((in.getInt(BODY + 20) & READ_LOCKOWNER) == 0) {
            opens.readIntoCache(file, in.getLong(BODY + 8), in.getLong(BODY + 8) + in.getInt(BODY + 16));
        }
        return file;
    }

    /** Cuts a write that lacks space down to what it overwrites, as a disk would. */
    void shorten(ByteBuffer in) throws Refusal {
        if (operation(in) == WRITE && !isMapped(in)) {
            int length = tree.data().untilHole(file(in), in.getLong(BODY + 8), in.getInt(BODY + 16));
            if (length > 0) {
                in.putInt(BODY + 16, length);
            }
        }
    }

    /** Whether it writes pages of a mapping back. */
    static boolean isMapped(ByteBuffer in) {
        return operation(in) == WRITE && (in.getInt(BODY + 20) & WRITE_CACHE) != 0;
    }

    private RegularFile file(ByteBuffer in) throws Refusal {
        if (inode(in) instanceof RegularFile file) {
            return file;
        }
        throw new Refusal(EINVAL);
    }

    private void rename(ByteBuffer in, int names, int flags) throws Refusal {
        Tree.Renaming renaming = switch (flags) {
            case 0 -> Tree.Renaming.REPLACE;
            case 1 -> Tree.Renaming.NO_REPLACE;
            case 2 -> Tree.Renaming.EXCHANGE;
            default -> throw new Refusal(EINVAL);
        };
        Folder to = asFolder(tree.inode(in.getLong(BODY)));
        tree.rename(folder(in), text(in, names), to, text(in, in.position()), renaming);
    }

    private void allocate(RegularFile file, long offset, long length, int mode) throws Refusal {
        switch (mode & ~KEEP_SIZE) {
            case 0, ZERO_RANGE ->
                tree.data().allocate(file, offset, length, (mode & ZERO_RANGE) != 0, (mode & KEEP_SIZE) != 0);
            case PUNCH_HOLE -> tree.data().punch(file, offset, length);
            default -> throw new Refusal(EOPNOTSUPP);
        }
    }

    /** {@code fuse_setattr_in} */
    private Attributes attributes(ByteBuffer in) throws Refusal {
        int set = in.getInt(BODY);
        return new Attributes(
                (set & SET_MODE) == 0 ? null : in.getInt(BODY + 68),
                (set & SET_UID) == 0 ? null : ids.inside(in.getInt(BODY + 76)),
                (set & SET_GID) == 0 ? null : ids.inside(in.getInt(BODY + 80)),
                (set & SET_SIZE) == 0 ? null : in.getLong(BODY + 16),
                (set & SET_ATIME) == 0 ? null : time(set & ATIME_NOW, in.getLong(BODY + 32), in.getInt(BODY + 56)),
                (set & SET_MTIME) == 0 ? null : time(set & MTIME_NOW, in.getLong(BODY + 40), in.getInt(BODY + 60)));
    }

    private long time(int isNow, long seconds, int nanos) {
        return isNow != 0 ? tree.now() : Math.clamp(seconds, -MOST_SECONDS, MOST_SECONDS) * Replies.NANOS + nanos;
    }

    private Inode inode(ByteBuffer in) throws Refusal {
        return tree.inode(in.getLong(16));
    }

    private Folder folder(ByteBuffer in) throws Refusal {
        return asFolder(inode(in));
    }

    private static Folder asFolder(Inode inode) throws Refusal {
        if (inode instanceof Folder folder) {
            return folder;
        }
        throw new Refusal(ENOTDIR);
    }

    private static int mode(ByteBuffer in) {
        return in.getInt(BODY) & 0xffff;
    }

    private Owner creator(ByteBuffer in) {
        return ids.owner(in.getInt(24), in.getInt(28));
    }

    /** Reads up to a zero byte, and leaves the position after it. */
    private static String text(ByteBuffer in, int start) {
        int end = start;
        while (in.get(end) != 0) {
            end++;
        }
        byte[] bytes = new byte[end - start];
        in.get(start, bytes).position(end + 1);
        return new String(bytes, ISO_8859_1);
    }
}
