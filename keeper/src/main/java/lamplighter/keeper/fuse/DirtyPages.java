package lamplighter.keeper.fuse;

import static java.lang.System.Logger.Level.DEBUG;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import lamplighter.node.SystemCall;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the pages that mappings may have changed in one mount before the kernel has sent them. A reply waits for up to two write-backs of all
 * of those, so a program that stores into a mapping must be slowed to the pace of the bucket, as one that calls {@code write} is.
 *
 * <p>Each FUSE mount has a backing device of its own, whose limit is strict. By default that is a hundredth of the machine's limit.
 */
final class DirtyPages {
    private static final System.Logger LOG = System.getLogger(DirtyPages.class.getName());

    /** About as much as a volume may have unsent. */
    private static final long MOST_BYTES = 32 << 20;

    private static final int AT_EMPTY_PATH = 0x1000;
    private static final int AT_STATX_DONT_SYNC = 0x4000;
    private static final int STATX_BYTES = 256;
    private static final int DEVICE_MAJOR = 136;
    private static final int DEVICE_MINOR = 140;

    private @Nullable Path limit;
    private long usualBytes;

    /** The default stays where it is lower, and where {@code /sys} is read-only. Use this only while the root is open. */
    DirtyPages(int root) {
        try (var arena = Arena.ofConfined()) {
            var status = arena.allocate(STATX_BYTES, Long.BYTES);
            // It must send the mount no request, since this is the thread that would answer.
            SystemCall.STATX.call(root, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, status);
            String device = status.get(JAVA_INT, DEVICE_MAJOR) + ":" + status.get(JAVA_INT, DEVICE_MINOR);
            Path file = Path.of("/sys/class/bdi", device, "max_bytes");
            usualBytes =
                    Math.min(MOST_BYTES, Long.parseLong(Files.readString(file).strip()));
            limit = file;
        } catch (IOException e) {
            LOG.log(DEBUG, "a mount keeps the kernel's limit on dirty pages: " + e);
        }
        allowUsual();
    }

    void allowUsual() {
        allow(usualBytes);
    }

    /**
     * Makes those who store wait until the kernel has sent nearly all. An {@code fsync} waits for the pages in the order of their offsets, also
     * for those that were changed after it began, so it could otherwise follow a writer to the end of the file.
     */
    void allowNone() {
        allow(0);
    }

    private void allow(long bytes) {
        try {
            if (limit != null) {
                Files.writeString(limit, Long.toString(bytes), WRITE);
            }
        } catch (IOException e) {
            LOG.log(DEBUG, "a mount's limit on dirty pages cannot be set: " + e);
        }
    }
}
