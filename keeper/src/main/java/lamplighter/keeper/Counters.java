package lamplighter.keeper;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import lamplighter.node.DurableFiles;

/**
 * How far a volume's changes have been saved, in memory that the keeper shares with the gates. So output that follows no unsaved write
 * costs two loads. All three count the same changes, and never fall. Each is raised before the app's call returns.
 *
 * <p>Nothing counts as saved before the volume is opened, nor ever again once it has ended other than by its last save.
 */
@SuppressWarnings("MustBeClosedChecker") // Its close() closes the arena.
public final class Counters implements AutoCloseable {
    private static final VarHandle LONG = JAVA_LONG.varHandle();
    private static final long WRITTEN = 0;
    private static final long SYNCED = 8;
    private static final long SAVED = 16;
    private static final int BYTES = 24;

    private final Arena arena;
    private final MemorySegment memory;

    private Counters(FileChannel file, FileChannel.MapMode mode, Arena arena) throws IOException {
        this.arena = arena;
        memory = file.map(mode, 0, BYTES, arena);
    }

    /** For a gate, on any of its threads. */
    public static Counters map(Path path) throws IOException {
        try (var file = FileChannel.open(path)) {
            return new Counters(file, FileChannel.MapMode.READ_ONLY, Arena.ofShared());
        }
    }

    /** For the calling thread alone. */
    static Counters create(Path path) throws IOException {
        try (var file = FileChannel.open(path, Set.of(CREATE_NEW, READ, WRITE), DurableFiles.PRIVATE)) {
            // A store into a hole would be fatal if the disk were full.
            file.write(ByteBuffer.allocate(BYTES).putLong((int) SAVED, -1));
            return new Counters(file, FileChannel.MapMode.READ_WRITE, Arena.ofConfined());
        }
    }

    /** The last change that replies wait for: any but those to lazy files and to SQLite's scratch files. */
    public long written() {
        return (long) LONG.getVolatile(memory, WRITTEN);
    }

    /** The last change that packets wait for: {@link #written} at the last {@code fsync} or {@code msync}. */
    public long synced() {
        return (long) LONG.getVolatile(memory, SYNCED);
    }

    /** The last change that is in the bucket. */
    public long saved() {
        return (long) LONG.getVolatile(memory, SAVED);
    }

    void setChanges(long written, long synced) {
        LONG.setVolatile(memory, WRITTEN, written);
        LONG.setVolatile(memory, SYNCED, synced);
    }

    void setSaved(long saved) {
        LONG.setVolatile(memory, SAVED, saved);
    }

    @Override
    public void close() {
        arena.close();
    }
}
