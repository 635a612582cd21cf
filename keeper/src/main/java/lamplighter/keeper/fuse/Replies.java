package lamplighter.keeper.fuse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import lamplighter.keeper.loop.Buffer;
import lamplighter.volume.tree.Folder;
import lamplighter.volume.tree.Inode;
import lamplighter.volume.tree.Quota;
import lamplighter.volume.tree.Tree;
import lamplighter.volume.tree.Usage;
import org.jspecify.annotations.Nullable;

/** Writes the structures of replies, every byte of each. */
final class Replies {
    static final long NANOS = 1_000_000_000;

    private static final int MAJOR = 7;
    private static final int MINOR = 31;
    private static final int ASYNC_READ = 1;
    private static final int BIG_WRITES = 1 << 5;
    private static final int DO_READDIRPLUS = 1 << 13;
    private static final int READDIRPLUS_AUTO = 1 << 14;
    private static final int PARALLEL_DIROPS = 1 << 18;
    private static final int CACHE_SYMLINKS = 1 << 23;
    private static final int INIT_EXT = 1 << 30;

    /** Of the second word of flags. */
    private static final int DIRECT_IO_ALLOW_MMAP = 1 << 4;

    /** Each cached read takes one of these places, also while it waits for the bucket. */
    private static final short MOST_IN_BACKGROUND = 1024;

    private static final long FOR_EVER_SECONDS = 1L << 30;
    private static final int STATX_BASIC_AND_BIRTH = 0xfff;
    private static final int BLOCK = 4096;

    /** Programs size their buffers by it, and each write is a trip. This is the most that glibc takes, and more would make small reads dearer. */
    private static final int IO_BLOCK = 8192;

    private static final int ENTRY_BYTES = 128;
    private static final int DIRENT_BYTES = 24;
    private static final byte[] ZEROS = new byte[ENTRY_BYTES];

    private final Tree tree;
    private final Ids ids;

    Replies(Tree tree, Ids ids) {
        this.tree = tree;
        this.ids = ids;
    }

    /** {@code fuse_init_out} */
    void init(ByteBuffer out, int offeredFlags, int moreOffered) {
        if ((offeredFlags & INIT_EXT) == 0 || (moreOffered & DIRECT_IO_ALLOW_MMAP) == 0) {
            throw new UnsupportedOperationException("volumes need Linux 6.6 or later");
        }
        int wanted = ASYNC_READ | BIG_WRITES | DO_READDIRPLUS | READDIRPLUS_AUTO | PARALLEL_DIROPS | CACHE_SYMLINKS;
        out.putInt(MAJOR).putInt(MINOR).putInt(Buffer.MOST_DATA).putInt((wanted & offeredFlags) | INIT_EXT);
        out.putShort(MOST_IN_BACKGROUND).putShort(MOST_IN_BACKGROUND);
        out.putInt(Buffer.MOST_DATA)
                .putInt(1)
                .putInt(0)
                .putInt(DIRECT_IO_ALLOW_MMAP)
                .put(ZEROS, 0, 28);
    }

    /** {@code fuse_entry_out}. The kernel caches an absence too. */
    void entry(ByteBuffer out, @Nullable Inode inode) {
        out.putLong(inode == null ? 0 : inode.number()).putLong(0);
        out.putLong(FOR_EVER_SECONDS).putLong(FOR_EVER_SECONDS).putLong(0);
        if (inode == null) {
            out.put(ZEROS, 0, 88);
        } else {
            tree.remember(inode);
            attr(out, inode);
        }
    }

    /** {@code fuse_attr_out} */
    void attributes(ByteBuffer out, Inode inode) {
        attr(out.putLong(FOR_EVER_SECONDS).putLong(0), inode);
    }

    private void attr(ByteBuffer out, Inode inode) {
        out.putLong(inode.number()).putLong(inode.size()).putLong(blocks(inode));
        long[] times = {inode.accessed(), inode.modified(), inode.changed()};
        for (long time : times) {
            out.putLong(Math.floorDiv(time, NANOS));
        }
        for (long time : times) {
            out.putInt((int) Math.floorMod(time, NANOS));
        }
        out.putInt(inode.mode()).putInt(inode.links());
        out.putInt(ids.outside(inode.uid())).putInt(ids.outside(inode.gid()));
        out.putInt(0).putInt(IO_BLOCK).putInt(0);
    }

    /** {@code fuse_statx_out}, which alone has the time of birth. */
    void statx(ByteBuffer out, Inode inode) {
        out.putLong(FOR_EVER_SECONDS).put(ZEROS, 0, 24);
        out.putInt(STATX_BASIC_AND_BIRTH).putInt(IO_BLOCK).putLong(0);
        out.putInt(inode.links()).putInt(ids.outside(inode.uid())).putInt(ids.outside(inode.gid()));
        out.putShort((short) inode.mode()).putShort((short) 0);
        out.putLong(inode.number()).putLong(inode.size()).putLong(blocks(inode)).putLong(0);
        for (long time : new long[] {inode.accessed(), inode.born(), inode.changed(), inode.modified()}) {
            out.putLong(Math.floorDiv(time, NANOS))
                    .putInt((int) Math.floorMod(time, NANOS))
                    .putInt(0);
        }
        out.put(ZEROS, 0, 128);
    }

    /** Given no blocks, tar takes a file for one hole without reading it, and misses what a mapping has stored there. */
    private static long blocks(Inode inode) {
        return Math.max(Math.ceilDiv(inode.allocated(), 512), Math.min(inode.size(), 1));
    }

    /** {@code fuse_kstatfs} */
    void statistics(ByteBuffer out) {
        Quota quota = tree.quota();
        Usage usage = tree.usage();
        long free = Math.max(0, quota.bytes() - usage.bytes()) / BLOCK;
        out.putLong(quota.bytes() / BLOCK).putLong(free).putLong(free);
        out.putLong(quota.files()).putLong(Math.max(0, quota.files() - usage.files()));
        out.putInt(BLOCK).putInt(Tree.LONGEST_NAME).putInt(BLOCK).put(ZEROS, 0, 28);
    }

    /** As many of {@code fuse_dirent}, or of {@code fuse_direntplus}, as fit before the buffer's limit. */
    void listing(ByteBuffer out, Folder folder, long after, boolean plus) {
        if ((after >= 1 || listed(out, ".", 1, folder, plus))
                && (after >= Folder.DOTS || listed(out, "..", Folder.DOTS, folder.parent(), plus))) {
            folder.list(after, entry -> listed(out, entry.name(), entry.position(), entry.inode(), plus));
        }
    }

    private boolean listed(ByteBuffer out, String name, long position, Inode inode, boolean plus) {
        int padding = -name.length() & 7;
        if (out.remaining() < (plus ? ENTRY_BYTES : 0) + DIRENT_BYTES + name.length() + padding) {
            return false;
        }
        if (plus) {
            // The kernel counts no lookup for the dots.
            entry(out, position <= Folder.DOTS ? null : inode);
        }
        out.putLong(inode.number()).putLong(position).putInt(name.length()).putInt(inode.mode() >> 12);
        out.put(name.getBytes(ISO_8859_1)).put(ZEROS, 0, padding);
        return true;
    }
}
