package lamplighter.node.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.Arrays;

/** Writes a tar archive in the pax format. A file with holes gets GNU's sparse format 1.0, which bsdtar and Python read too. */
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
        boolean isSparse = member.storedBytes() < member.size();
        byte[] map = isSparse ? mapOf(member) : new byte[0];
        if (isSparse) {
            record(records, "GNU.sparse.major", 1);
            record(records, "GNU.sparse.minor", 0);
            record(records, "GNU.sparse.name", member.name());
            record(records, "GNU.sparse.realsize", member.size());
        } else if (member.name().length() > LONGEST_NAME) {
            record(records, "path", member.name());
        }
        if (member.target().length() > LONGEST_NAME) {
            record(records, "linkpath", member.target());
        }
        if (member.modified() % SECOND != 0) {
            record(records, "mtime", BigDecimal.valueOf(member.modified(), 9).toPlainString());
        }
        if (!records.isEmpty()) {
            header("PaxHeader", 'x', records.length(), member);
            write(records.toString().getBytes(ISO_8859_1), records.length());
        }
        header(
                isSparse ? "GNUSparseFile.0/file" : member.name(),
                member.kind().flag,
                map.length + member.storedBytes(),
                member);
        write(map, map.length);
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

    /** GNU tar gives a file its size by an empty part at its end. */
    private static byte[] mapOf(Member member) {
        var lines = new StringBuilder().append(member.parts().size() + 1).append('\n');
        member.parts()
                .forEach(part -> lines.append(part.offset())
                        .append('\n')
                        .append(part.length())
                        .append('\n'));
        lines.append(member.size()).append("\n0\n");
        return Arrays.copyOf(lines.toString().getBytes(ISO_8859_1), lines.length() + Member.padding(lines.length()));
    }

    /** A record begins with its own length, whose digits count too. */
    private static void record(StringBuilder records, String key, Object value) {
        String rest = " " + key + "=" + value + "\n";
        int digits = Integer.toString(
                        rest.length() + Integer.toString(rest.length()).length())
                .length();
        records.append(rest.length() + digits).append(rest);
    }

    private void header(String name, char flag, long size, Member member) throws IOException {
        var header = new byte[Member.BLOCK];
        write(header, Member.padding(position));
        text(header, 0, name);
        number(header, 100, 8, member.permissions());
        number(header, 108, 8, member.owner().uid());
        number(header, 116, 8, member.owner().gid());
        number(header, 124, 12, size);
        number(header, 136, 12, Math.floorDiv(member.modified(), SECOND));
        header[156] = (byte) flag;
        text(header, 157, flag == 'x' ? "" : member.target());
        text(header, 257, "ustar\0" + "00");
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
