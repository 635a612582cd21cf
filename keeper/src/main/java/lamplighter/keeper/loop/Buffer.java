package lamplighter.keeper.loop;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;

/**
 * Native memory for one request or reply. All volumes borrow from one pool, so an idle volume holds none, and a busy one
 * usually two or three. A buffer comes with another volume's bytes in it: send only what was written since.
 */
public final class Buffer implements AutoCloseable {
    /** The longest read or write of a file. */
    public static final int MOST_DATA = 128 << 10;

    private static final ArrayDeque<Buffer> POOL = new ArrayDeque<>();

    private final ByteBuffer bytes = ByteBuffer.allocateDirect(MOST_DATA + (12 << 10));
    private final long address = MemorySegment.ofBuffer(bytes).address();

    private Buffer() {}

    /** Cleared, and in the machine's byte order. */
    public static Buffer borrow() {
        Buffer free;
        synchronized (POOL) {
            free = POOL.poll();
        }
        Buffer buffer = free == null ? new Buffer() : free;
        buffer.bytes.clear().order(ByteOrder.nativeOrder());
        return buffer;
    }

    public ByteBuffer bytes() {
        return bytes;
    }

    public long address() {
        return address;
    }

    @Override
    public void close() {
        synchronized (POOL) {
            POOL.push(this);
        }
    }
}
