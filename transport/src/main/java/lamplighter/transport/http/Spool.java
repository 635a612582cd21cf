package lamplighter.transport.http;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.DefaultFileRegion;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The start of one upload, in a temporary file that has no name, until its length is known. Its app is charged for each
 * MiB. It is used from its loop, and another thread waits for the disk.
 */
final class Spool {
    private static final System.Logger LOG = System.getLogger(Spool.class.getName());
    private static final int MEBIBYTE = 1 << 20;

    /** For all uploads together. */
    static final int ROOM_MEBIBYTES = 4096;

    private static final int MOST_UNWRITTEN = 128 * 1024;
    private static final Executor DISK = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("spool").daemon().factory());

    private final Loop loop;
    private final Path folder;
    private final String app;
    private final Runnable written;
    private final Consumer<Rejection> failed;
    private final List<Shares.Place> places = new ArrayList<>();
    private long size;
    private long unwritten;
    private boolean closed;
    private volatile @Nullable FileChannel file;

    Spool(Loop loop, Path folder, String app, Runnable written, Consumer<Rejection> failed) {
        this.loop = loop;
        this.folder = folder;
        this.app = app;
        this.written = written;
        this.failed = failed;
    }

    /** Takes ownership of the bytes. */
    void append(ByteBuf bytes) {
        int count = bytes.readableBytes();
        while (size + count > (long) places.size() * MEBIBYTE) {
            Shares.Place place = loop.spooledMebibytes().take(app);
            if (place == null) {
                bytes.release();
                boolean byItself = places.size() >= ROOM_MEBIBYTES / 2;
                failed.accept(byItself ? Rejection.LARGE_CHUNKED_BODY : Rejection.NO_ROOM_FOR_BODY);
                return;
            }
            places.add(place);
        }
        size += count;
        unwritten += count;
        DISK.execute(() -> {
            boolean saved = write(bytes);
            loop.execute(() -> wrote(count, saved));
        });
    }

    private boolean write(ByteBuf bytes) {
        try {
            FileChannel open = file;
            if (open == null) {
                Path name = Files.createTempFile(Files.createDirectories(folder), "upload", null);
                open = FileChannel.open(name, READ, WRITE, DELETE_ON_CLOSE);
                file = open;
            }
            if (folder.toFile().getUsableSpace() < open.size()) {
                throw new IOException("it would take over half of what is free in " + folder);
            }
            while (bytes.isReadable()) {
                bytes.readBytes(open, bytes.readableBytes());
            }
            return true;
        } catch (IOException e) {
            LOG.log(Level.WARNING, "an upload for app " + app + " is refused, as it cannot be kept: " + e);
            return false;
        } finally {
            bytes.release();
        }
    }

    private void wrote(int count, boolean saved) {
        if (!closed && saved) {
            unwritten -= count;
            written.run();
        } else if (!closed) {
            failed.accept(Rejection.NO_ROOM_FOR_BODY);
        }
    }

    boolean hasRoom() {
        return unwritten < MOST_UNWRITTEN;
    }

    boolean isWritten() {
        return unwritten == 0;
    }

    /** Once, when it {@link #isWritten}. */
    void sendTo(Outbound outbound) {
        if (size > 0) {
            // Retained, or the loop would close the file, and wait while its blocks are freed.
            outbound.write(new DefaultFileRegion(requireNonNull(file), 0, size).retain());
        }
    }

    void close() {
        closed = true;
        places.forEach(Shares.Place::release);
        DISK.execute(() -> {
            FileChannel open = file;
            try {
                if (open != null) {
                    open.close();
                }
            } catch (IOException e) {
                LOG.log(Level.WARNING, "closing an upload's file failed: " + e);
            }
        });
    }
}
