package lamplighter.keeper.tree;

/**
 * The most that a volume may hold. A call that would pass it gets {@code ENOSPC}.
 *
 * @param bytes of data, holes left out
 * @param files of any kind. Each further name of a file counts too.
 */
public record Quota(long bytes, int files) {
    public Quota {
        if (bytes <= 0 || files <= 0) {
            throw new IllegalArgumentException("a volume's quota must be above zero");
        }
    }

    /** The keeper's memory for the tree. It allows every file a long name, and every KiB of data an extent of its own. */
    long memory() {
        return 1024L * files + bytes / 1024 * Extents.BYTES_EACH;
    }
}
