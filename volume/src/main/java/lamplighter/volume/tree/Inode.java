package lamplighter.volume.tree;

import org.jspecify.annotations.Nullable;

/** A file of any kind. A socket or a FIFO is no more than this, since the kernel keeps what passes through it. */
public sealed class Inode permits Folder, RegularFile, Symlink {
    public static final int TYPE = 0170000;
    public static final int SOCKET = 0140000;
    public static final int SYMLINK = 0120000;
    public static final int REGULAR = 0100000;
    public static final int FOLDER = 0040000;
    public static final int FIFO = 0010000;
    static final int PERMISSIONS = 07777;
    static final int SET_GID = 02000;

    /** It lasts from one opening to the next. As on a disk, a later file may get it once this one is gone. */
    int number;

    int mode;
    int uid;
    int gid;
    long accessed;
    long modified;
    long changed;
    long born;

    /** How many entries name it. */
    int names;

    /** Its entry, unless it has none or has had several at once. */
    @Nullable
    Entry entry;

    /** How often the kernel has been told of it, and has yet to forget. That keeps a deleted file while it is open. */
    long lookups;

    /** Whether a layer of the index has it. If not, the next layer describes it whole. */
    boolean isIndexed;

    Inode(int mode) {
        this.mode = mode;
    }

    public final int number() {
        return number;
    }

    /** The type and the permissions. */
    public final int mode() {
        return mode;
    }

    public final int uid() {
        return uid;
    }

    public final int gid() {
        return gid;
    }

    /** As it was made or last set. Reading does not move it, as under {@code noatime}. */
    public final long accessed() {
        return accessed;
    }

    public final long modified() {
        return modified;
    }

    public final long changed() {
        return changed;
    }

    public final long born() {
        return born;
    }

    /** As {@code stat} counts them. */
    public int links() {
        return names;
    }

    public long size() {
        return 0;
    }

    /** The bytes that count against the quota. */
    public long allocated() {
        return 0;
    }
}
