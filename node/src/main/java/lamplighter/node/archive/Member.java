package lamplighter.node.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import lamplighter.protocol.kernel.Names;
import lamplighter.volume.tree.Owner;

/**
 * One member of a tar archive. Names are bytes, held one to a character as a tree holds them.
 *
 * @param target of a link, and otherwise empty
 * @param modified in nanoseconds since 1970
 * @param size of a file, with its holes
 * @param parts those of a file that the archive has, in order
 */
record Member(
        String name,
        Kind kind,
        String target,
        int permissions,
        Owner owner,
        long modified,
        long size,
        List<Part> parts) {
    static final int BLOCK = 512;

    enum Kind {
        FILE('0'),
        HARD_LINK('1'),
        SYMLINK('2'),
        FOLDER('5'),
        FIFO('6');

        final char flag;

        Kind(char flag) {
            this.flag = flag;
        }
    }

    record Part(long offset, long length) {}

    long storedBytes() {
        return parts.stream().mapToLong(Part::length).sum();
    }

    static int padding(long bytes) {
        return (int) (-bytes & (BLOCK - 1));
    }

    /** The sum of a header's bytes, with spaces in place of the field that holds it. */
    static int checksum(byte[] header) {
        int sum = 0;
        for (int at = 0; at < BLOCK; at++) {
            sum += at >= 148 && at < 156 ? ' ' : Byte.toUnsignedInt(header[at]);
        }
        return sum;
    }

    static String asBytes(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1);
    }

    /** For a message. */
    static String quoted(String name) {
        return Names.quote(new String(name.getBytes(ISO_8859_1), UTF_8));
    }
}
