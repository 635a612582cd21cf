package lamplighter.keeper.cache;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static lamplighter.volume.StoredObject.PAGE;
import static lamplighter.volume.StoredObject.STORED_PAGE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import lamplighter.keeper.loop.Buffer;
import lamplighter.keeper.loop.Syscalls;
import lamplighter.node.SystemCall;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.volume.ObjectId;
import lamplighter.volume.StoredObject;
import lamplighter.volume.tree.Piece;

/** One volume's cached objects, each in a file as the bucket has it. It is used on that volume's thread. */
public final class Shelf implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Shelf.class.getName());
    private static final int PAGES_AT_ONCE = Buffer.MOST_DATA / PAGE + 1;
    private static final int O_NONBLOCK = 04000;

    /** To note the time of a read would wait for the disk's journal. */
    private static final int O_NOATIME = 01000000;

    private final DiskCache cache;
    private final String volume;
    private final Path folder;
    private final byte[] prefix;

    /** A channel would take as long to make and close as the read itself takes. */
    private final Syscalls calls = new Syscalls();

    private volatile boolean hasComplained;
    private volatile boolean isFailing;

    Shelf(DiskCache cache, String volume, Path folder) {
        this.cache = cache;
        this.volume = volume;
        this.folder = folder;
        prefix = (folder + "/").getBytes(Charset.forName(System.getProperty("native.encoding")));
    }

    /** Whether the object was cached. Only a read tells whether it still is. */
    public boolean has(ObjectId object) {
        return cache.use(volume, object);
    }

    /** Whether it is worth fetching objects on a guess: they would be kept, and within the volume's share. */
    public boolean hasRoom() {
        return !isFailing && !cache.disk.isStalled() && cache.hasRoom(volume);
    }

    /** Shared by all volumes: when one that needs little from the bucket last missed the cache. */
    public AtomicReference<LocalTick> lightMissAt() {
        return cache.lightMissAt;
    }

    /** Fills pieces of that one object. False if it is missing or damaged, or the disk stalls, and then it is no longer cached. The volume's own thread reads only what the kernel has in memory. */
    public boolean fill(ObjectId object, List<Piece> pieces, ByteBuffer out) {
        if (cache.disk.isStalled() || !has(object)) {
            return false;
        }
        return fill(calls, false, object, pieces, out) || fillFromDisk(object, pieces, out);
    }

    /** On one of the disk's threads, and into buffers of its own, since a read that has been given up may still end. */
    private boolean fillFromDisk(ObjectId object, List<Piece> pieces, ByteBuffer out) {
        var apart = new ArrayList<Piece>();
        int length = 0;
        for (Piece piece : pieces) {
            apart.add(new Piece(object, piece.offset(), piece.length(), length));
            length += piece.length();
        }
        var bytes = ByteBuffer.allocate(length);
        var isWhole = new CompletableFuture<Boolean>();
        cache.disk.change(() -> isWhole.complete(fill(new Syscalls(), true, object, apart, bytes)));
        if (!isWhole.getNow(false)) {
            remove(object);
            return false;
        }
        for (int i = 0; i < pieces.size(); i++) {
            out.put(
                    pieces.get(i).position(),
                    bytes,
                    apart.get(i).position(),
                    apart.get(i).length());
        }
        return true;
    }

    private boolean fill(Syscalls calls, boolean mayWait, ObjectId object, List<Piece> pieces, ByteBuffer out) {
        try (var scratch = Buffer.borrow()) {
            scratch.bytes()
                    .put(prefix)
                    .put(object.toString().getBytes(US_ASCII))
                    .put((byte) 0);
            int file = calls.open(
                    scratch.address(), SystemCall.O_CLOEXEC | O_NOATIME | (mayWait ? 0 : O_NONBLOCK), mayWait);
            boolean isWhole = file >= 0;
            try {
                for (Piece piece : pieces) {
                    isWhole = isWhole && fill(calls, mayWait, file, piece, scratch, out);
                }
                return isWhole;
            } finally {
                calls.close(file);
            }
        }
    }

    private static boolean fill(
            Syscalls calls, boolean mayWait, int file, Piece piece, Buffer scratch, ByteBuffer out) {
        int end = Math.ceilDiv(piece.offset() + piece.length(), PAGE);
        for (int first = piece.offset() / PAGE; first < end; first += PAGES_AT_ONCE) {
            int pages = Math.min(end - first, PAGES_AT_ONCE);
            int length = calls.pread(file, scratch.address(), pages * STORED_PAGE, (long) first * STORED_PAGE, mayWait);
            ByteBuffer stored = scratch.bytes().clear().limit(Math.max(0, length));
            for (int i = 0; i < pages; i++) {
                stored.position(Math.min(i * STORED_PAGE, stored.limit()));
                if (!StoredObject.holdsPage(piece.object(), first + i, stored)) {
                    return false;
                }
                copy(piece, first + i, stored, out);
            }
        }
        return true;
    }

    /** Fills a piece of an object that has just been fetched. */
    public static void fill(StoredObject object, Piece piece, ByteBuffer out) {
        for (int page = piece.offset() / PAGE; page * PAGE < piece.offset() + piece.length(); page++) {
            copy(piece, page, object.page(page), out);
        }
    }

    /** Copies the piece's part of a page, which begins at its buffer's position. */
    private static void copy(Piece piece, int page, ByteBuffer bytes, ByteBuffer out) {
        int from = Math.max(piece.offset(), page * PAGE);
        int to = Math.min(piece.offset() + piece.length(), (page + 1) * PAGE);
        out.put(piece.position() + from - piece.offset(), bytes, bytes.position() + from - page * PAGE, to - from);
    }

    /** A disk that is full, broken or stalled makes reads slow, and no more. */
    public void put(StoredObject object) {
        if (!cache.disk.isStalled()) {
            cache.disk.change(() -> write(object));
        }
    }

    private void write(StoredObject object) {
        try (var scratch = Buffer.borrow()) {
            if (!Files.isDirectory(folder)) {
                DiskCache.makeFolder(folder);
            }
            try (var file = FileChannel.open(folder.resolve(object.id().toString()), CREATE, WRITE)) {
                byte[] bytes = object.bytes();
                // Given the array itself, the JDK would keep a native copy for each thread.
                for (int at = 0; at < bytes.length; ) {
                    ByteBuffer part = scratch.bytes().clear();
                    at += file.write(part.put(bytes, at, Math.min(part.remaining(), bytes.length - at))
                            .flip());
                }
            }
            cache.admit(volume, object.id());
            isFailing = false;
        } catch (IOException e) {
            isFailing = true;
            remove(object.id());
            if (!hasComplained) {
                hasComplained = true;
                LOG.log(Level.WARNING, "volume " + volume + " cannot be cached, so its reads will be slow: " + e);
            }
        }
    }

    public void remove(ObjectId object) {
        cache.remove(volume, object);
    }

    /** Removes all others. */
    public void keepOnly(Set<ObjectId> wanted) {
        cache.remove(volume, object -> !wanted.contains(object));
    }

    @Override
    public void close() {
        cache.close(volume);
    }
}
