package lamplighter.runner.image;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static lamplighter.node.SystemCall.LSETXATTR;
import static lamplighter.node.SystemCall.MKNODAT;
import static lamplighter.node.SystemCall.OPENAT;
import static lamplighter.node.SystemCall.O_CLOEXEC;
import static lamplighter.node.SystemCall.UNLINKAT;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import lamplighter.node.SystemCall;

/** Turns the files by which a layer deletes those below it from OCI's form into that of overlayfs. Names stay bytes, since they need not be text. */
final class Whiteouts {
    /** The guard does this work, so a layer with a longer list is left to a tool. */
    static final int MOST_LIST_BYTES = 1 << 20;

    private static final String PREFIX = ".wh.";
    private static final String OF_ALL = ".wh..wh..opq";
    private static final int CHARACTER_DEVICE = 0x2000;

    private Whiteouts() {}

    /**
     * Blocks. Nothing else may change the layer meanwhile.
     *
     * @param list from find, so no path in it leads through a link: each whiteout's path within the layer, and a zero byte
     */
    static void convert(Path layer, Path list) throws IOException {
        try (var root = SystemCall.open(layer.toString())) {
            for (String path : Splitter.on('\0').omitEmptyStrings().split(Files.readString(list, ISO_8859_1))) {
                int name = path.lastIndexOf('/') + 1;
                try (var arena = Arena.ofConfined();
                        var folder = OPENAT.descriptor(
                                root.number(), bytes(arena, "./" + path.substring(0, name)), O_CLOEXEC)) {
                    convert(arena, folder.number(), path.substring(name));
                }
            }
        }
    }

    private static void convert(Arena arena, int folder, String name) throws IOException {
        Path here = Path.of("/proc/self/fd/" + folder);
        FileTime changed = Files.getLastModifiedTime(here);
        UNLINKAT.call(folder, bytes(arena, name), 0);
        if (name.equals(OF_ALL)) {
            makeOpaque(bytes(arena, here + "/."));
        } else {
            String deleted = name.substring(PREFIX.length());
            try {
                MKNODAT.call(folder, bytes(arena, deleted), CHARACTER_DEVICE, 0);
                // Or a folder that no other layer has would list its whiteouts.
                LSETXATTR.call(here + "/.", "trusted.overlay.origin", "", 0, 0);
            } catch (SystemCall.Failure e) {
                if (!e.isAlreadyThere()) {
                    throw e;
                }
                makeOpaque(bytes(arena, here + "/" + deleted)); // The layer has put another in its place.
            }
        }
        Files.setLastModifiedTime(here, changed);
    }

    private static void makeOpaque(MemorySegment path) throws IOException {
        LSETXATTR.call(path, "trusted.overlay.opaque", "y", 1, 0);
    }

    private static MemorySegment bytes(Arena arena, String name) {
        return arena.allocateFrom(JAVA_BYTE, (name + '\0').getBytes(ISO_8859_1));
    }
}
