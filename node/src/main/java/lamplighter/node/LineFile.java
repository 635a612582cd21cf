package lamplighter.node;

import static java.lang.System.Logger.Level.WARNING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file that grows by whole lines. It goes by its name, so it may be renamed, truncated or deleted at any time, with no signal. Two
 * processes may append at once, as they do after an upgrade. For one thread.
 */
public final class LineFile {
    private static final System.Logger LOG = System.getLogger("lamplighter.log");
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final Name name;
    private final boolean isDurable;
    private @Nullable FileChannel channel;
    private @Nullable Object opened;
    private boolean failing;

    /** Says which file the next lines go to. */
    public interface Name {
        Path get() throws IOException;
    }

    /** @param isDurable whether each write is synced */
    public LineFile(Name name, boolean isDurable) {
        this.name = name;
        this.isDurable = isDurable;
    }

    /** Makes the file if it is missing, closed to other users. */
    public static FileChannel open(Path path) throws IOException {
        return FileChannel.open(
                path,
                Set.of(CREATE, APPEND),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----")));
    }

    /** Tries until all of the lines are written. */
    void append(byte[] lines) {
        var rest = ByteBuffer.wrap(lines);
        while (rest.hasRemaining()) {
            try {
                write(current(), rest);
                failing = false;
            } catch (IOException | UncheckedIOException e) {
                if (!failing) {
                    LOG.log(
                            WARNING,
                            "the " + Thread.currentThread().getName() + " cannot be written, so its lines wait: " + e);
                }
                failing = true;
                Uninterruptibles.sleepUninterruptibly(PAUSE);
            }
        }
    }

    private void write(FileChannel file, ByteBuffer rest) throws IOException {
        try {
            while (rest.hasRemaining()) {
                file.write(rest);
            }
        } catch (IOException e) {
            // A full disk takes part of a line. Left there, it would spoil the next one too.
            int written = rest.position();
            while (rest.position() > 0 && rest.get(rest.position() - 1) != '\n') {
                rest.position(rest.position() - 1);
            }
            if (written > rest.position()) {
                file.truncate(Math.max(0, file.size() - (written - rest.position())));
            }
            throw e;
        }
        if (isDurable) {
            file.force(false);
        }
    }

    private FileChannel current() throws IOException {
        Path path = name.get();
        Object found = identityOf(path);
        if (channel != null && found != null && found.equals(opened)) {
            return channel;
        }
        if (channel != null) {
            FileChannel last = channel;
            channel = null;
            last.close();
            if (found == null) {
                // Logrotate creates the next file just after the rename, and moves aside any that it finds there.
                Uninterruptibles.sleepUninterruptibly(PAUSE);
            }
        }
        opened = found; // From before the opening, so that a rename in between is noticed at the next write.
        channel = open(path);
        if (isDurable) {
            try (var folder = FileChannel.open(path.toAbsolutePath().resolveSibling("."))) {
                folder.force(true);
            }
        }
        return channel;
    }

    private static @Nullable Object identityOf(Path path) throws IOException {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
        } catch (NoSuchFileException _) {
            return null;
        }
    }
}
