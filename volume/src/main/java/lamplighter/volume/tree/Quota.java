package lamplighter.volume.tree;

/**
 * The most that a volume may hold. A call that would pass it gets {@code ENOSPC}.
 *
 * @param bytes of data, holes left out
 * @param files of any kind. Each further name of a file counts too.
 */
public record Quota(long bytes, int files) {
    /** Beyond these, packs or inodes could outnumber what an index can name. */
    public static final Quota MOST = new Quota(256L << 30, 2_000_000);

    private static final int BYTES_PER_FILE = 32 << 10;
    private static final int LEAST_FILES = 100_000;
    private static final int MOST_FILES = 1_000_000;

    /** The keeper holds every file's name in memory, so their number has a bound too. */
    public static Quota of(long bytes) {
        return new Quota(bytes, Math.clamp(bytes / BYTES_PER_FILE, LEAST_FILES, MOST_FILES));
    }

    /** The fewest bytes with which {@link #of} allows so many files, or {@link Long#MAX_VALUE} if none does. */
    public static long bytesFor(long files) {
        return files <= LEAST_FILES ? 0 : files <= MOST_FILES ? files * BYTES_PER_FILE : Long.MAX_VALUE;
    }

    public boolean isWithin(Quota other) {
        return bytes <= other.bytes && files <= other.files;
    }

    /** The keeper's memory for the tree. It allows every file a long name, and every KiB of data an extent of its own. */
    public long memory() {
        return 512L * files + (1 << 16) + bytes / 1024 * Extents.BYTES_EACH;
    }
}
