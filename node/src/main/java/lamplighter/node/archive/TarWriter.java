package lamplighter.node.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;

/** Writes a tar archive in the pax format. A file with holes gets GNU's older sparse header, which bsdtar and Python read too. A tar that
 * knows no holes, as BusyBox's, stops at that header. With the newer one it would write a file of other bytes, and report success. */
final class TarWriter {
    private static final int LONGEST_NAME = 100;
    private static final long SECOND = 1_000_000_000;

    private final OutputStream out;
    private long position;

    TarWriter(OutputStream out) {
        this.out = out;
    }

    /** Write the bytes of its parts next. */
    void begin(Member member) throws IOException {
        var records = new StringBuilder();
        if (member.name().length() > LONGEST_NAME) {
            record(records, "path", member.name());
        }
        if (member.target().length() > LONGEST_NAME) {
            record(records, "linkpath", member.target());
        }
        if (member.modified() % SECOND != 0) {
            record(records, "mtime", BigDecimal.valueOf(member.modified(), 9).toPlainString());
        }
        if (!records.isEmpty()) {
            seal(header("PaxHeader", 'x', records.length(), member));
            write(records.toString().getBytes(ISO_8859_1), records.length());
        }
        if (member.storedBytes() < member.size()) {
            beginSparse(member);
        } else {
            seal(header(member.name(), member.kind().flag, member.storedBytes(), member));
        }
    }

    void write(byte[] bytes, int length) throws IOException {
        out.write(bytes, 0, length);
        position += length;
    }

    void finish() throws IOException {
        int length = Member.padding(position) + 2 * Member.BLOCK;
        write(new byte[length], length);
        out.flush();
    }

    /** The header lists the first parts, and further blocks the rest. GNU tar gives a file its size by an empty part at its end. */
    private void beginSparse(Member member) throws IOException {
        var parts = new ArrayDeque<>(member.parts());
        parts.add(new Member.Part(member.size(), 0));
        byte[] header = header(member.name(), 'S', member.storedBytes(), member);
        text(header, 257, "ustar  \0");
        list(parts, header, 386, 4);
        number(header, 483, 12, member.size());
        seal(header);
        while (!parts.isEmpty()) {
            var block = new byte[Member.BLOCK];
            list(parts, block, 0, 21);
            write(block, block.length);
        }
    }

    /** Takes up to that many parts. The byte after their room says whether more follow. */
    private static void list(Deque<Member.Part> parts, byte[] block, int at, int most) {
        for (int i = 0; i < most && !parts.isEmpty(); i++) {
            Member.Part part = parts.remove();
            number(block, at + 24 * i, 12, part.offset());
            number(block, at + 24 * i + 12, 12, part.length());
        }
        block[at + 24 * most] = (byte) (parts.isEmpty() ? 0 : 1);
    }

    /** A record begins with its own length, whose digits count too. */
    private static void record(StringBuilder records, String key, Object value) {
        String rest = " " + key + "=" + value + "\n";
        int digits = Integer.toString(
                        rest.length() + Integer.toString(rest.length()).length())
                .length();
        records.append(rest.length() + digits).append(rest);
    }

    private static byte[] header(String name, char flag, long size, Member member) {
        var header = new byte[Member.BLOCK];
        text(header, 0, name);
        number(header, 100, 8, member.permissions());
        number(header, 108, 8, member.owner().uid());
        number(header, 116, 8, member.owner().gid());
        number(header, 124, 12, size);
        number(header, 136, 12, Math.floorDiv(member.modified(), SECOND));
        header[156] = (byte) flag;
        text(header, 157, flag == 'x' ? "" : member.target());
        text(header, 257, "ustar\0" + "00");
        return header;
    }

    /** Writes the header, with its checksum, at the next block. */
    private void seal(byte[] header) throws IOException {
        write(new byte[Member.BLOCK], Member.padding(position));
        text(header, 148, "%06o\0 ".formatted(Member.checksum(header)));
        write(header, header.length);
    }

    private static void text(byte[] header, int at, String text) {
        System.arraycopy(text.getBytes(ISO_8859_1), 0, header, at, Math.min(text.length(), LONGEST_NAME));
    }

    /** In octal if that fits, and otherwise in two's complement after a first bit that is set. */
    private static void number(byte[] header, int at, int length, long value) {
        String octal = Long.toOctalString(value);
        if (octal.length() < length) {
            text(header, at, "0".repeat(length - 1 - octal.length()) + octal);
            return;
        }
        for (int i = 0; i < length; i++) {
            header[at + length - 1 - i] = (byte) (value >> Math.min(8 * i, Long.SIZE - 1));
        }
        header[at] |= (byte) 0x80;
    }
}
