package lamplighter.runner.image;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static lamplighter.node.SystemCall.LGETXATTR;
import static lamplighter.node.SystemCall.LSETXATTR;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;
import lamplighter.node.SystemCall;
import lamplighter.runner.tools.Tool;

/**
 * The kernel refuses to start a program whose file asks for a capability that its container lacks. Of Docker's usual ones a container
 * lacks only {@code NET_RAW}, so that is taken off the files. Such a program then starts, and is refused only a raw socket.
 */
final class FileCapabilities {
    private static final String NAME = "security.capability";
    private static final int MOST_BYTES = 24;

    // In a struct vfs_cap_data, whose permitted set is little-endian.
    private static final int NET_RAW_BYTE = 5;
    private static final int NET_RAW_BIT = 1 << (13 - Byte.SIZE);

    private static final int FILES_BETWEEN_LOOKS = 4096;

    private FileCapabilities() {}

    /**
     * Blocks. Nothing else may change the layer meanwhile.
     *
     * @param list from find, so no path in it leads through a link: each program's path within the layer, and a zero byte
     */
    static void dropNetRaw(Path layer, Path list, Tool.Watch watch) throws IOException {
        try (var root = SystemCall.open(layer.toString());
                var paths = new Scanner(Files.newInputStream(list, NOFOLLOW_LINKS), ISO_8859_1).useDelimiter("\0")) {
            for (long count = 1; paths.hasNext(); count++) {
                dropNetRaw("/proc/self/fd/" + root.number() + "/" + paths.next());
                if (count % FILES_BETWEEN_LOOKS == 0) {
                    watch.check();
                }
            }
        }
    }

    private static void dropNetRaw(String file) throws IOException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment path = arena.allocateFrom(JAVA_BYTE, (file + '\0').getBytes(ISO_8859_1));
            MemorySegment value = arena.allocate(MOST_BYTES);
            long length;
            try {
                length = LGETXATTR.call(path, NAME, value, MOST_BYTES);
            } catch (SystemCall.Failure _) {
                return; // It has none, as nearly all.
            }
            byte permitted = value.get(JAVA_BYTE, NET_RAW_BYTE);
            if ((permitted & NET_RAW_BIT) != 0) {
                value.set(JAVA_BYTE, NET_RAW_BYTE, (byte) (permitted & ~NET_RAW_BIT));
                LSETXATTR.call(path, NAME, value, length, 0);
            }
        }
    }
}
