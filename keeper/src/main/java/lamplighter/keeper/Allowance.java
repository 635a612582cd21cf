package lamplighter.keeper;

/**
 * One volume's part of the keeper's heap. A volume that would pass it gets {@code ENOSPC} for new files, or waits for the bucket, and
 * its neighbours go on.
 *
 * @param tree for its names and extents, and the buffers that every volume has
 * @param resting for the same while its app sleeps, so that it takes nothing from those that are awake
 * @param transit for data that is on its way to or from the bucket
 * @param reserveBytes how far small volumes may overdraw the pool of trees
 */
record Allowance(Pool.Part tree, Pool.Part resting, Pool.Part transit, long reserveBytes) {
    /** What a volume takes beside its tree, unless it is busy. */
    static final long LEAST_BYTES = 512 << 10;

    /** About 5,000 files. */
    private static final long SMALL_BYTES = 2 << 20;

    /** The rest of the heap is for the collector, for what the estimates miss, and for indexes while they are read or written. */
    record Pools(Pool trees, Pool resting, Pool transit, long reserveBytes) {
        Pools(long heapBytes) {
            this(new Pool(heapBytes / 3), new Pool(heapBytes / 14), new Pool(heapBytes / 8), heapBytes / 16);
        }

        Allowance newAllowance() {
            return new Allowance(trees.newPart(), resting.newPart(), transit.newPart(), reserveBytes);
        }
    }

    /** Takes that much for a tree that is about to be read. False if there is too little. */
    boolean reserve(long treeBytes) {
        holdTree(treeBytes, false);
        // A tree may have grown to half of an empty pool, and must fit again beside others.
        return LEAST_BYTES + treeBytes <= 2 * most();
    }

    /** A sleeping volume that its own pool has no room for counts as awake, until the agent closes it. */
    void holdTree(long treeBytes, boolean isResting) {
        long bytes = LEAST_BYTES + treeBytes;
        boolean rests = isResting && bytes <= 2 * resting.most();
        resting.set(rests ? bytes : 0);
        tree.set(rests ? 0 : bytes);
    }

    long mostForTree() {
        return most() - LEAST_BYTES;
    }

    private long most() {
        return Math.max(tree.most(), Math.min(SMALL_BYTES, tree.most() + reserveBytes / 2));
    }

    void release() {
        tree.set(0);
        resting.set(0);
        transit.set(0);
    }
}
