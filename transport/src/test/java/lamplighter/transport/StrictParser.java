package lamplighter.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads requests by the grammar of RFC 9112 and tolerates nothing. It shares no code with the relay or with Netty. */
final class StrictParser {
    private static final String TOKEN = "[-!#$%&'*+.^_`|~0-9A-Za-z]+";
    private static final Pattern LINE = Pattern.compile("(" + TOKEN + ") ([!-~]+) HTTP/1\\.[01]");
    private static final Pattern FIELD = Pattern.compile("(" + TOKEN + "):[ \t]*([\t -~\\x80-\\xff]*?)[ \t]*");
    private static final Pattern CHUNK = Pattern.compile("([0-9a-fA-F]{1,6})(?:;" + TOKEN + "=" + TOKEN + ")?");
    private static final Pattern LENGTH = Pattern.compile("[0-9]{1,6}");

    /** @param fields {@code name: value}, with names in lower case */
    record Request(String method, String target, List<String> fields, String body) {}

    private final InputStream in;

    StrictParser(InputStream in) {
        this.in = in;
    }

    /** Throws {@link ProtocolException} at a byte that the grammar forbids, and {@link EOFException} at the end. */
    Request next() throws IOException {
        Matcher line = match(LINE, line());
        List<String> fields = fields();
        List<String> lengths = values(fields, "content-length");
        List<String> codings = values(fields, "transfer-encoding");
        if (lengths.size() + codings.size() > 1 || !codings.stream().allMatch("chunked"::equalsIgnoreCase)) {
            throw new ProtocolException("ambiguous framing: " + fields);
        }
        int length = lengths.isEmpty()
                ? 0
                : Integer.parseInt(match(LENGTH, lengths.getFirst()).group());
        return new Request(line.group(1), line.group(2), fields, codings.isEmpty() ? bytes(length) : chunks());
    }

    static List<String> values(List<String> fields, String name) {
        return fields.stream()
                .filter(field -> field.startsWith(name + ": "))
                .map(field -> field.substring(name.length() + 2))
                .toList();
    }

    private List<String> fields() throws IOException {
        List<String> fields = new ArrayList<>();
        for (String line = line(); !line.isEmpty(); line = line()) {
            Matcher field = match(FIELD, line);
            fields.add(field.group(1).toLowerCase(Locale.ROOT) + ": " + field.group(2));
        }
        return fields;
    }

    private String chunks() throws IOException {
        var body = new StringBuilder();
        for (int size; (size = Integer.parseInt(match(CHUNK, line()).group(1), 16)) > 0; ) {
            body.append(bytes(size));
            if (!line().isEmpty()) {
                throw new ProtocolException("a chunk is longer than it said");
            }
        }
        fields();
        return body.toString();
    }

    private String line() throws IOException {
        var line = new StringBuilder(bytes(2));
        while (line.indexOf("\r\n", line.length() - 2) < 0) {
            line.append(bytes(1));
        }
        return line.substring(0, line.length() - 2);
    }

    private String bytes(int count) throws IOException {
        byte[] bytes = in.readNBytes(count);
        if (bytes.length < count) {
            throw new EOFException();
        }
        return new String(bytes, ISO_8859_1);
    }

    private static Matcher match(Pattern pattern, String text) throws ProtocolException {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.matches()) {
            throw new ProtocolException("'" + text + "' is not " + pattern);
        }
        return matcher;
    }
}
