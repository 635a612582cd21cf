package lamplighter.keeper;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import lamplighter.node.BootClock;
import lamplighter.node.DurableFiles;
import lamplighter.node.SystemCall;
import lamplighter.protocol.kernel.time.Waits;

/**
 * How far a volume's changes have been saved, in memory that the keeper shares with the gates. So output that follows no unsaved write
 * costs a few loads. Both count the same changes, and never fall. Each is raised before the app's call returns.
 *
 * <p>Nothing counts as saved before the volume is opened, nor ever again once it has ended other than by its last save. That holds when the
 * keeper is killed too: an app may take an unreadable file for an empty one, and say so. The volume's thread owns a robust futex here,
 * which the kernel marks before it closes the dead keeper's mounts.
 */
public final class Counters {
    private static final VarHandle LONG = JAVA_LONG.varHandle();
    private static final VarHandle INT = JAVA_INT.varHandle();
    private static final long WRITTEN = 0;
    private static final long SAVED = 8;
    private static final long OWNER = 16;

    /** A {@code struct robust_list_head}, and then its one entry. */
    private static final long LIST = 24;

    private static final long LIST_BYTES = 24;
    private static final long ENTRY = LIST + LIST_BYTES;

    /** A keeper of 0.7.0 has neither this nor what follows. While a wait lasts it is negative, and lacks the clock's reading. */
    private static final long WAITED = 56;

    private static final long MOVED = 64;
    private static final long NEXT_WRITE_BACK = 72;
    private static final long WRITTEN_BACK = 80;
    private static final long MARK = 88;

    /** In the same form as {@link #WAITED}. */
    private static final long WAITED_IN_CALLS = 96;

    private static final long SAVES = 104;
    private static final long CHANGED = 112;
    private static final int BYTES = 120;
    private static final int FUTEX_OWNER_DIED = 0x4000_0000;

    /** They let nothing pass. */
    public static final Counters FAILED = failed();

    /** It is unmapped once it is unreachable, so a gate can never read too late. */
    private final MemorySegment memory;

    private Counters(MemorySegment memory) {
        this.memory = memory;
    }

    private static Counters failed() {
        MemorySegment memory = Arena.global().allocate(BYTES, Long.BYTES);
        memory.set(JAVA_LONG, SAVED, -1);
        memory.set(JAVA_INT, OWNER, FUTEX_OWNER_DIED);
        return new Counters(memory);
    }

    /** For a gate, on any of its threads. */
    public static Counters map(Path path) throws IOException {
        try (var file = FileChannel.open(path)) {
            return new Counters(
                    file.map(FileChannel.MapMode.READ_ONLY, 0, Math.min(BYTES, file.size()), Arena.ofAuto()));
        }
    }

    /** For the calling thread, which must {@link #release} them before it ends. */
    static Counters create(Path path) throws IOException {
        Files.createDirectories(path.getParent());
        try (var file = FileChannel.open(path, Set.of(CREATE_NEW, READ, WRITE), DurableFiles.PRIVATE)) {
            // A store into a hole would be fatal if the disk were full.
            file.write(ByteBuffer.allocate(BYTES).putLong((int) SAVED, -1));
            MemorySegment memory = file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES, Arena.ofAuto());
            memory.set(JAVA_INT, OWNER, (int) SystemCall.GETTID.call());
            memory.set(JAVA_LONG, LIST, memory.address() + ENTRY);
            memory.set(JAVA_LONG, LIST + 8, OWNER - ENTRY);
            memory.set(JAVA_LONG, ENTRY, memory.address() + LIST);
            SystemCall.SET_ROBUST_LIST.call(memory.address() + LIST, LIST_BYTES);
            return new Counters(memory);
        }
    }

    /** The last change that output waits for: any but those to lazy files and to SQLite's scratch files. */
    public long written() {
        return hasOwnerDied() ? Long.MAX_VALUE : (long) LONG.getVolatile(memory, WRITTEN);
    }

    /** The app's last change, lazy or not. It stays true when the volume fails or its keeper dies, except in a keeper of 0.7.0. */
    public long changed() {
        return (long) LONG.getVolatile(memory, memory.byteSize() < BYTES ? WRITTEN : CHANGED);
    }

    /** The last change that is in the bucket. */
    public long saved() {
        return (long) LONG.getVolatile(memory, SAVED);
    }

    /** The mark of the last save. It is set first, so it covers what {@link #saved} has shown. */
    public long mark() {
        return memory.byteSize() < BYTES ? 0 : (long) LONG.getVolatile(memory, MARK);
    }

    /** For the limits on a run, which stand still while it waits for its volume. */
    public Waits waits() {
        if (memory.byteSize() < BYTES || hasOwnerDied()) {
            return Waits.NONE;
        }
        return new Waits(waitedAt(WAITED), waitedAt(WAITED_IN_CALLS), (long) LONG.getVolatile(memory, SAVES), (long)
                LONG.getVolatile(memory, MOVED));
    }

    private Duration waitedAt(long offset) {
        long waited = (long) LONG.getVolatile(memory, offset);
        return Duration.ofNanos(waited < 0 ? waited + 1 + BootClock.now().nanos() : waited);
    }

    /**
     * The write-back of mapped stores that output in hand must wait for, or 0 if it need wait for none. Read it before {@link #written}, which
     * shows the stores only once that write-back has ended.
     */
    public long nextWriteBack() {
        return memory.byteSize() < BYTES ? 0 : (long) LONG.getVolatile(memory, NEXT_WRITE_BACK);
    }

    /** The last write-back that has ended. */
    public long writtenBack() {
        return memory.byteSize() < BYTES ? 0 : (long) LONG.getVolatile(memory, WRITTEN_BACK);
    }

    private boolean hasOwnerDied() {
        return ((int) INT.getVolatile(memory, OWNER) & FUTEX_OWNER_DIED) != 0;
    }

    void setWritten(long written) {
        LONG.setVolatile(memory, WRITTEN, written);
    }

    void setChanged(long changed) {
        LONG.setVolatile(memory, CHANGED, changed);
    }

    void setNextWriteBack(long number) {
        LONG.setVolatile(memory, NEXT_WRITE_BACK, number);
    }

    void setWrittenBack(long number) {
        LONG.setVolatile(memory, WRITTEN_BACK, number);
    }

    void setMark(long mark) {
        LONG.setVolatile(memory, MARK, mark);
    }

    void setSaved(long saved) {
        LONG.setVolatile(memory, SAVED, saved);
    }

    /** It takes one store, so that no reader sees half a change. */
    void setWaited(boolean onlyInCalls, long nanos, boolean goesOn, long nowNanos) {
        LONG.setRelease(memory, onlyInCalls ? WAITED_IN_CALLS : WAITED, goesOn ? nanos - nowNanos - 1 : nanos);
    }

    void setSaves(long saves) {
        LONG.setRelease(memory, SAVES, saves);
    }

    void setMoved(long bytes) {
        LONG.setRelease(memory, MOVED, bytes);
    }

    /** They keep their values when the thread ends. */
    void release() {
        try {
            SystemCall.SET_ROBUST_LIST.call(0, LIST_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
