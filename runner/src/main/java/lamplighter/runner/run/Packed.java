package lamplighter.runner.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ForwardingList;
import com.google.common.collect.ForwardingMap;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a customer's words in as much heap as they have bytes, which is what their limits count. A string of its own takes 50 bytes more.
 * Each use of such a list or map unpacks all of it, so iterate or copy it.
 */
public final class Packed {
    /** UTF-8 never has this byte. */
    private static final char BEFORE_EACH = 0xff;

    private Packed() {}

    public static List<String> list(List<String> words) {
        var bytes = new StringBuilder();
        words.forEach(word -> bytes.append(BEFORE_EACH).append(new String(word.getBytes(UTF_8), ISO_8859_1)));
        String packed = bytes.toString();
        return new ForwardingList<>() {
            @Override
            protected List<String> delegate() {
                return Splitter.on(BEFORE_EACH)
                        .splitToStream(packed)
                        .skip(1)
                        .map(word -> new String(word.getBytes(ISO_8859_1), UTF_8))
                        .toList();
            }
        };
    }

    public static Map<String, String> map(Map<String, String> entries) {
        var words = new ArrayList<String>();
        entries.forEach((key, value) -> Collections.addAll(words, key, value));
        List<String> packed = list(words);
        return new ForwardingMap<>() {
            @Override
            protected Map<String, String> delegate() {
                var unpacked = new LinkedHashMap<String, String>();
                Lists.partition(List.copyOf(packed), 2).forEach(pair -> unpacked.put(pair.getFirst(), pair.getLast()));
                return Collections.unmodifiableMap(unpacked);
            }
        };
    }
}
