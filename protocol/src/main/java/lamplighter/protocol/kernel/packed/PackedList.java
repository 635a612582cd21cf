package lamplighter.protocol.kernel.packed;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A list that keeps its elements as bytes, and makes each anew when it is asked for. One that is replaced still takes its room. */
public final class PackedList<T> extends AbstractList<T> implements RandomAccess {
    /** An address has a chunk's number above this many bits of offset. */
    private static final int OFFSET_BITS = 18;

    private static final int CHUNK = 1 << OFFSET_BITS;
    private static final int MOST_CHUNKS = 1 << (Integer.SIZE - OFFSET_BITS);

    private final BiConsumer<Packer, T> pack;
    private final Function<Unpacker, T> unpack;
    private final List<ByteBuffer> chunks = new ArrayList<>(List.of(ByteBuffer.allocate(128)));
    private int[] addresses = new int[8];
    private int size;

    @SuppressWarnings("UnusedVariable") // Without it, the compiler would drop the reads.
    private int warmed;

    public PackedList(BiConsumer<Packer, T> pack, Function<Unpacker, T> unpack) {
        this.pack = pack;
        this.unpack = unpack;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public T get(int index) {
        int address = addresses[Objects.checkIndex(index, size)];
        return unpack.apply(new Unpacker(chunks.get(address >>> OFFSET_BITS), address & (CHUNK - 1)));
    }

    @Override
    public boolean add(T element) {
        if (size == addresses.length) {
            addresses = Arrays.copyOf(addresses, size + size / 2);
        }
        addresses[size] = store(element);
        size++;
        return true;
    }

    /** Unlike {@link List#set}, it does not unpack the old element. */
    public void replace(int index, T element) {
        addresses[Objects.checkIndex(index, size)] = store(element);
    }

    /**
     * Brings these into the processor's cache. Their reads do not depend on each other, so they wait for memory together, where
     * unpacking each in turn would wait for each.
     */
    public void warm(int[] indexes) {
        int[] found = Arrays.stream(indexes).map(index -> addresses[index]).toArray();
        for (int address : found) {
            warmed += chunks.get(address >>> OFFSET_BITS).array()[address & (CHUNK - 1)];
        }
    }

    private int store(T element) {
        var packer = new Packer();
        pack.accept(packer, element);
        if (chunks.getLast().remaining() < packer.size()) {
            if (chunks.size() == MOST_CHUNKS) {
                throw new IllegalStateException("this takes over 4 GiB; split it into parts");
            }
            chunks.add(ByteBuffer.allocate(
                    Math.max(packer.size(), Math.min(CHUNK, 2 * chunks.getLast().capacity()))));
        }
        int address = ((chunks.size() - 1) << OFFSET_BITS) | chunks.getLast().position();
        chunks.getLast().put(packer.toBytes());
        return address;
    }
}
