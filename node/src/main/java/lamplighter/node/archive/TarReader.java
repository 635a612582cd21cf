package lamplighter.node.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lamplighter.volume.tree.Owner;
import org.jspecify.annotations.Nullable;

/**
 * Reads a tar archive from a stream: ustar, pax and GNU's format, with the sparse files that GNU tar and bsdtar write. An archive that lacks
 * its end is refused, since a pipe may break between two members. Commons Compress accepts that, and cannot keep a name that is not UTF-8.
 */
final class TarReader {
    private static final int MOST_EXTENDED_BYTES = 1 << 20;

    /** Each takes about 40 bytes, and they may have a tenth of the heap, which an edge shares with its visitors. */
    private static final long MOST_PARTS =
            Math.min(4_000_000, Runtime.getRuntime().maxMemory() / 400);

    private static final String CUT_SHORT = "it ends too soon";
    private static final String SPARSE = "GNU.sparse.";

    /** Only these are kept, so that no series of headers fills the memory. */
    private static final Set<String> KNOWN = Set.of(
            "path",
            "linkpath",
            "size",
            "uid",
            "gid",
            "mtime",
            SPARSE + "major",
            SPARSE + "name",
            SPARSE + "realsize",
            SPARSE + "size");

    private final InputStream in;
    private final byte[] header = new byte[Member.BLOCK];
    private final Map<String, String> global = new HashMap<>();
    private long position;

    TarReader(InputStream in) {
        this.in = in;
    }

    long position() {
        return position;
    }

    /** Null at the end. Read all of the last member's parts first. */
    @Nullable
    Member next() throws IOException, BadArchive {
        var extended = new HashMap<String, String>();
        while (readHeader()) {
            char flag = (char) header[156];
            switch (flag) {
                case 'x' -> readRecords(extended);
                case 'g' -> readRecords(global);
                case 'L' -> extended.put("path", untilNul(readExtension()));
                case 'K' -> extended.put("linkpath", untilNul(readExtension()));
                case 'V' -> {}
                default -> {
                    global.forEach(extended::putIfAbsent);
                    try {
                        return member(flag, extended);
                    } catch (NumberFormatException | ArithmeticException _) {
                        throw new BadArchive(
                                "the member before byte " + position + " has a number that makes no sense");
                    }
                }
            }
        }
        for (var rest = new byte[1 << 16]; in.read(rest) >= 0; ) {
            BadArchive.when(!isZeros(rest), "it goes on after its end, as two archives in a row would");
        }
        return null;
    }

    void read(byte[] buffer, int length) throws IOException, BadArchive {
        BadArchive.when(in.readNBytes(buffer, 0, length) < length, CUT_SHORT);
        position += length;
    }

    /** False at the end. */
    private boolean readHeader() throws IOException, BadArchive {
        read(header, Member.padding(position));
        int length = in.readNBytes(header, 0, Member.BLOCK);
        boolean isFirst = position == 0;
        position += length;
        if (length == Member.BLOCK
                && (isZeros(header)
                        || text(148, 8).trim().matches("0*" + Integer.toOctalString(Member.checksum(header))))) {
            return !isZeros(header);
        }
        BadArchive.when(isFirst && length == 0, "it is empty");
        BadArchive.when(isFirst, "it is not a tar archive. If it is compressed, unpack it first, as with zcat");
        throw new BadArchive(length < Member.BLOCK ? CUT_SHORT : "the header before byte " + position + " is damaged");
    }

    private Member member(char flag, Map<String, String> extended) throws IOException, BadArchive {
        String prefix = text(257, 6).equals("ustar") ? text(345, 155) : "";
        String name = extended.getOrDefault(
                SPARSE + "name", extended.getOrDefault("path", (prefix.isEmpty() ? "" : prefix + "/") + text(0, 100)));
        Member.Kind kind = switch (flag) {
            case '0', '\0', '7', 'S' -> name.endsWith("/") ? Member.Kind.FOLDER : Member.Kind.FILE;
            case '1' -> Member.Kind.HARD_LINK;
            case '2' -> Member.Kind.SYMLINK;
            case '5' -> Member.Kind.FOLDER;
            case '6' -> Member.Kind.FIFO;
            default ->
                throw new BadArchive(
                        Member.quoted(name) + " is a device, or of another kind that a volume cannot hold");
        };
        String target = extended.getOrDefault("linkpath", text(157, 100));
        int permissions = (int) (number(100, 8) & 07777);
        var owner = new Owner(
                Math.toIntExact(count(extended, "uid", 108, 8)), Math.toIntExact(count(extended, "gid", 116, 8)));
        long modified = nanos(extended.get("mtime"));
        long stored = count(extended, "size", 124, 12);
        long size = stored;
        List<Member.Part> parts = List.of(new Member.Part(0, stored));
        if (flag == 'S') {
            size = number(483, 12);
            parts = readGnuMap();
        } else if (extended.containsKey(SPARSE + "major") || extended.containsKey(SPARSE + "size")) {
            BadArchive.when(
                    !"1".equals(extended.get(SPARSE + "major")),
                    Member.quoted(name) + " is in an old sparse format; use --sparse-version=1.0");
            size = Long.parseLong(extended.getOrDefault(SPARSE + "realsize", ""));
            long before = position;
            parts = readPaxMap();
            stored -= position - before;
        }
        check(name, parts, size, kind == Member.Kind.FILE ? stored : 0);
        return new Member(name, kind, target, permissions, owner, modified, size, parts);
    }

    private static void check(String name, List<Member.Part> parts, long size, long stored) throws BadArchive {
        boolean isSound = true;
        long end = 0;
        long sum = 0;
        for (Member.Part part : parts) {
            isSound &= part.offset() >= end && part.length() >= 0;
            end = Math.addExact(part.offset(), part.length());
            sum += part.length();
        }
        if (!isSound || end > size || sum != stored) {
            throw new BadArchive("the sizes of " + Member.quoted(name) + " do not add up");
        }
    }

    /** Four parts in the header, and 21 in each block that follows it. */
    private List<Member.Part> readGnuMap() throws IOException, BadArchive {
        var parts = new ArrayList<Member.Part>();
        for (int from = 386, to = 482; ; from = 0, to = 504) {
            for (int at = from; at < to && header[at] != 0; at += 24) {
                add(parts, number(at, 12), number(at + 12, 12));
            }
            if (header[to] == 0) {
                return parts;
            }
            read(header, Member.BLOCK);
        }
    }

    /** A count, and then an offset and a length for each part, one to a line. */
    private List<Member.Part> readPaxMap() throws IOException, BadArchive {
        var parts = new ArrayList<Member.Part>();
        for (long left = readLine(); left > 0; left--) {
            add(parts, readLine(), readLine());
        }
        read(header, Member.padding(position));
        return parts;
    }

    private static void add(List<Member.Part> parts, long offset, long length) throws BadArchive {
        BadArchive.when(parts.size() == MOST_PARTS, "a sparse file has more parts than there is memory for");
        parts.add(new Member.Part(offset, length));
    }

    private long readLine() throws IOException, BadArchive {
        var line = new StringBuilder();
        for (read(header, 1); header[0] != '\n' && line.length() < 32; read(header, 1)) {
            line.append((char) header[0]);
        }
        return Long.parseLong(line.toString());
    }

    /** Each is its own length, a space, a key, an equals sign, a value and a newline. */
    private void readRecords(Map<String, String> into) throws IOException, BadArchive {
        String records = readExtension();
        Matcher start = Pattern.compile("([0-9]{1,7}) ([^=]*)=").matcher(records);
        for (int at = 0, end; at < records.length(); at = end) {
            end = start.region(at, records.length()).lookingAt() ? at + Integer.parseInt(start.group(1)) : at;
            if (end == at || end <= start.end() || end > records.length() || records.charAt(end - 1) != '\n') {
                throw new BadArchive("the extended header before byte " + position + " is damaged");
            } else if (KNOWN.contains(start.group(2))) {
                into.put(start.group(2), records.substring(start.end(), end - 1));
            }
        }
    }

    private String readExtension() throws IOException, BadArchive {
        long size = number(124, 12);
        BadArchive.when(size < 0 || size > MOST_EXTENDED_BYTES, "a member's name or attributes are too long");
        var bytes = new byte[(int) size];
        read(bytes, bytes.length);
        return new String(bytes, ISO_8859_1);
    }

    /** A time that a volume cannot hold becomes the nearest that it can. */
    private long nanos(@Nullable String extended) throws BadArchive {
        if (extended != null && !extended.matches("-?[0-9]{1,30}(\\.[0-9]{0,30})?")) {
            throw new NumberFormatException();
        }
        BigDecimal seconds = extended == null ? BigDecimal.valueOf(number(136, 12)) : new BigDecimal(extended);
        return seconds.movePointRight(9)
                .min(BigDecimal.valueOf(Long.MAX_VALUE))
                .max(BigDecimal.valueOf(Long.MIN_VALUE))
                .longValue();
    }

    private long count(Map<String, String> extended, String key, int at, int length) throws BadArchive {
        long value = extended.containsKey(key) ? Long.parseLong(extended.get(key)) : number(at, length);
        if (value < 0) {
            throw new NumberFormatException();
        }
        return value;
    }

    /** In octal, or in two's complement after a first bit that is set. */
    private long number(int at, int length) throws BadArchive {
        try {
            if (header[at] >= 0) {
                String digits = text(at, length).trim();
                return digits.isEmpty() ? 0 : Long.parseLong(digits, 8);
            }
            byte[] bytes = Arrays.copyOfRange(header, at, at + length);
            bytes[0] = (byte) ((byte) (bytes[0] << 1) >> 1);
            return new BigInteger(bytes).longValueExact();
        } catch (NumberFormatException | ArithmeticException _) {
            throw new BadArchive("the header before byte " + position + " has a number that makes no sense");
        }
    }

    private String text(int at, int length) {
        return untilNul(new String(header, at, length, ISO_8859_1));
    }

    private static String untilNul(String text) {
        return text.indexOf(0) < 0 ? text : text.substring(0, text.indexOf(0));
    }

    private static boolean isZeros(byte[] bytes) {
        return Arrays.equals(bytes, new byte[bytes.length]);
    }
}
