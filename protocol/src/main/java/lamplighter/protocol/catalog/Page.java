package lamplighter.protocol.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable page of rows. Stored, it is gzipped text: its own key, then one row a line, sorted. In memory it stays
 * that text and is searched in place, so a million rows cost about 50 MB and no objects.
 */
public final class Page {
    /** A page of ten million hostnames is about 2 MB. A body that unpacks to more than this is corrupt. */
    private static final int MAX_BYTES = 64 << 20;

    private static final int BUFFER_BYTES = 16 << 10;

    private final PageRef ref;
    private final String text;

    /** Where each row starts, and then the end of the text. */
    private final int[] starts;

    private Page(PageRef ref, String text) {
        this.ref = ref;
        this.text = text;
        var found = IntStream.builder();
        for (int end = text.indexOf('\n'); end >= 0; end = text.indexOf('\n', end + 1)) {
            found.add(end + 1);
        }
        this.starts = found.build().toArray();
    }

    public static byte[] encode(PageRef ref, Collection<Row> rows) {
        var text = new StringBuilder(ref.key()).append('\n');
        rows.stream().sorted(Row.BY_KEY).forEach(row -> text.append(row.line()).append('\n'));
        var body = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(body, BUFFER_BYTES)) {
            gzip.write(text.toString().getBytes(ISO_8859_1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return body.toByteArray();
    }

    /** Gzip's checksum catches a changed or cut body, and the first line catches another page's. */
    public static Page decode(PageRef ref, byte[] body) {
        try (var gzip = new GZIPInputStream(new ByteArrayInputStream(body), BUFFER_BYTES)) {
            String text = new String(gzip.readNBytes(MAX_BYTES), ISO_8859_1);
            if (gzip.read() >= 0 || !text.startsWith(ref.key() + '\n')) {
                throw new CatalogDamage(ref.key() + " is corrupt: it holds something else");
            }
            return new Page(ref, text);
        } catch (IOException e) {
            throw new CatalogDamage(ref.key() + " is corrupt: " + e);
        }
    }

    public PageRef ref() {
        return ref;
    }

    public Stream<Row> rows() {
        return IntStream.range(0, size()).mapToObj(this::row);
    }

    /** The live row of exactly this name. */
    @Nullable
    Row live(String hostname) {
        int low = 0;
        int high = size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareHostname(middle, hostname) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (int i = low; i < size() && compareHostname(i, hostname) == 0; i++) {
            Row row = row(i);
            if (row.isLive()) {
                return row;
            }
        }
        return null;
    }

    private int size() {
        return starts.length - 1;
    }

    private Row row(int index) {
        return Row.parse(text.substring(starts[index], starts[index + 1] - 1));
    }

    private int compareHostname(int index, String hostname) {
        int start = starts[index];
        for (int i = 0; ; i++) {
            char stored = text.charAt(start + i);
            if (stored == ' ') {
                return i - hostname.length();
            }
            if (i == hostname.length()) {
                return 1;
            }
            if (stored != hostname.charAt(i)) {
                return stored - hostname.charAt(i);
            }
        }
    }
}
