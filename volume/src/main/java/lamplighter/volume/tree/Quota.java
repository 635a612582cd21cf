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

    /** The keeper holds every file's name in memory, so their number has a bound too. */
    public static Quota of(long bytes) {
        return new Quota(bytes, Math.clamp(bytes / (32 << 10), 100_000, 1_000_000));
    }

    public boolean isWithin(Quota other) {
        return bytes <= other.bytes && files <= other.files;
    }

    /** The keeper's memory for the tree. It allows every file a long name, and every KiB of data an extent of its own. */
    public long memory() {
        return 512L * files + (1 << 16) + bytes / 1024 * Extents.BYTES_EACH;
    }
}
