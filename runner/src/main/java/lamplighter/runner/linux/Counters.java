package lamplighter.runner.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Longs;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The numbers in one of the kernel's files, at one moment. A file that cannot be read has none. */
public record Counters(String text) {
    private static final Pattern MASK = Pattern.compile("[ \t]+([0-9a-f]{1,16})");

    public static Counters of(Path folder, String file) {
        try (var content = new FileInputStream(folder.resolve(file).toFile())) {
            return new Counters("\n" + new String(content.readAllBytes(), ISO_8859_1));
        } catch (IOException _) {
            return new Counters("");
        }
    }

    /** The number that the file begins with. */
    public OptionalLong first() {
        return numberAt(1);
    }

    /** The number after that name, at the start of a line. */
    public OptionalLong find(String name) {
        int at = after(name);
        return at < 0 ? OptionalLong.empty() : numberAt(at);
    }

    /** The same for a set of 64 bits in hexadecimal. It is empty if the file has none. */
    public long mask(String name) {
        int at = after(name);
        Matcher digits = MASK.matcher(text);
        return at >= 0 && digits.region(at, text.length()).lookingAt()
                ? Long.parseUnsignedLong(digits.group(1), 16)
                : 0;
    }

    /** Only a line feed ends a line. The kernel escapes that in a name which a process chose, but not a carriage return. */
    private int after(String name) {
        int at = Math.max(text.indexOf("\n" + name + " "), text.indexOf("\n" + name + "\t"));
        return at < 0 ? at : at + 1 + name.length();
    }

    public long get(String name) {
        return find(name).orElse(0);
    }

    /** The last number of the file. */
    public OptionalLong last() {
        int at = text.stripTrailing().length();
        while (at > 0 && Character.isDigit(text.charAt(at - 1))) {
            at--;
        }
        return numberAt(at);
    }

    private OptionalLong numberAt(int from) {
        while (from < text.length() && (text.charAt(from) == ' ' || text.charAt(from) == '\t')) {
            from++;
        }
        int end = from;
        while (end < text.length() && Character.isDigit(text.charAt(end))) {
            end++;
        }
        Long number = end == from ? null : Longs.tryParse(text.substring(from, end));
        return number == null ? OptionalLong.empty() : OptionalLong.of(number);
    }
}
