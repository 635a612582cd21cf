package lamplighter.volume.tree;

/** What a tree holds, deleted files that are still open included. */
public final class Usage {
    private static final int MEMORY_PER_INODE = 160;
    private static final int MEMORY_PER_NAME = 120;

    long bytes;
    long extents;
    int inodes;
    int names;

    /** The length of all names and all targets of symbolic links. */
    long text;

    public long bytes() {
        return bytes;
    }

    public int files() {
        return Math.max(inodes, names);
    }

    /** About what the tree takes of the heap, without the data that is not yet in the bucket. */
    public long memory() {
        return (long) inodes * MEMORY_PER_INODE + (long) names * MEMORY_PER_NAME + text + extents * Extents.BYTES_EACH;
    }
}
