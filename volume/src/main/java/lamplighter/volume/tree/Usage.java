package lamplighter.volume.tree;

/** What a tree holds, deleted files that are still open included. */
public final class Usage {
    private static final int MEMORY_PER_INODE = 168;
    private static final int MEMORY_PER_NAME = 120;

    /** Cleaning keeps the extents of a large volume this long on average, so that its index is quick to load. */
    static final int BYTES_PER_EXTENT = 32 << 10;

    /** So many take 2 MB of an index, and 50 ms to read. */
    private static final int HARMLESS_EXTENTS = 1 << 18;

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

    /**
     * About the {@link #memory} of a tree that has yet to be read. It errs low, so that whatever had room to grow has room to be read.
     * A name, a link's target and an extent take at least as much memory as they do in the layers.
     */
    static long memoryOf(long files, long layerBytes) {
        return files * (MEMORY_PER_INODE + MEMORY_PER_NAME - Index.MOST_BYTES_PER_INODE - Index.MOST_BYTES_PER_NAME)
                + layerBytes;
    }

    boolean isFragmented() {
        return extents - inodes > Math.max(HARMLESS_EXTENTS, bytes / BYTES_PER_EXTENT);
    }

    /** About what the tree takes of the heap, without the data that is not yet in the bucket. */
    public long memory() {
        return (long) inodes * MEMORY_PER_INODE + (long) names * MEMORY_PER_NAME + text + extents * Extents.BYTES_EACH;
    }
}
