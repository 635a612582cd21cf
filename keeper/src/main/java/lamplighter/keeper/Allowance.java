package lamplighter.keeper;

/**
 * One volume's part of the keeper's heap. A volume that would pass it gets {@code ENOSPC} for new files, or waits for the bucket, and
 * its neighbours go on.
 *
 * @param tree for its names and extents, and the buffers that every volume has
 * @param transit for data that is on its way to or from the bucket
 */
record Allowance(Pool.Part tree, Pool.Part transit) {
    /** What a volume takes beside its tree, unless it is busy. */
    static final long LEAST_BYTES = 512 << 10;

    /** The rest of the heap is for the collector, for what the estimates miss, and for indexes while they are read or written. */
    record Pools(Pool trees, Pool transit) {
        Pools(long heapBytes) {
            this(new Pool(heapBytes / 3), new Pool(heapBytes / 8));
        }

        Allowance newAllowance() {
            return new Allowance(trees.newPart(), transit.newPart());
        }
    }

    /** Takes that much for a tree that is about to be read. False if there is too little. */
    boolean reserve(long treeBytes) {
        tree.set(LEAST_BYTES + treeBytes);
        // A tree may have grown to half of an empty pool, and must fit again beside others.
        return LEAST_BYTES + treeBytes <= 2 * tree.most();
    }

    long mostForTree() {
        return tree.most() - LEAST_BYTES;
    }

    void release() {
        tree.set(0);
        transit.set(0);
    }
}
