package lamplighter.protocol.kernel.packed;

import java.util.function.IntFunction;

/** Finds where a list has a key, without keeping the keys. */
public final class HashIndex<K> {
    private final IntFunction<K> keyAt;

    /** Each has a key's hash above its index plus one, or is 0. A full one passes its keys on to the next. */
    private long[] cells = new long[16];

    private int size;

    public HashIndex(IntFunction<K> keyAt) {
        this.keyAt = keyAt;
    }

    /** -1 if it has none. */
    public int find(K key) {
        return (int) cells[cellOf(key)] - 1;
    }

    /** Returns the index that the key had already, or else this one. */
    public int putIfAbsent(K key, int index) {
        int cell = cellOf(key);
        if (cells[cell] != 0) {
            return (int) cells[cell] - 1;
        }
        cells[cell] = ((long) key.hashCode() << Integer.SIZE) | (index + 1);
        if (++size > cells.length / 4 * 3) {
            grow();
        }
        return index;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    private int cellOf(K key) {
        int hash = key.hashCode();
        int cell = firstCell(hash);
        while (cells[cell] != 0 && !(hashIn(cells[cell]) == hash && key.equals(keyAt.apply((int) cells[cell] - 1)))) {
            cell = after(cell);
        }
        return cell;
    }

    private void grow() {
        long[] old = cells;
        cells = new long[2 * old.length];
        for (long entry : old) {
            if (entry != 0) {
                int cell = firstCell(hashIn(entry));
                while (cells[cell] != 0) {
                    cell = after(cell);
                }
                cells[cell] = entry;
            }
        }
    }

    private int firstCell(int hash) {
        return (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(cells.length - 1);
    }

    private int after(int cell) {
        return (cell + 1) & (cells.length - 1);
    }

    private static int hashIn(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
