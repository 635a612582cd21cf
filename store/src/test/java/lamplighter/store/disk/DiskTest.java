package lamplighter.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.CharRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
    private static final Comparator<String> BY_BYTES =
            Comparator.comparing(text -> text.getBytes(UTF_8), Arrays::compareUnsigned);
    private static final Write.Content CONTENT = new Write.Content("0a".repeat(16), 1, Map.of(), new byte[] {'x'});
    private static final Write WRITE = new Write(new Address("demo", "k"), new Condition.Always(), CONTENT, "box/a");

    @TempDir
    Path directory;

    @Property
    void recordRoundTrips(
            @ForAll byte[] body,
            @ForAll long number,
            @ForAll Map<@AlphaChars String, @CharRange(from = ' ', to = '\u00ff') String> headers) {
        StoredObject object = new Write.Content("0a".repeat(16), number, headers, body).stamped(number);

        assertThat(StoredObject.decode(object.encode())).isEqualTo(object);
    }

    @Test
    void pagesAddUpToWhatAPlainFilterWouldList() throws IOException {
        var random = new Random(1);
        List<String> keys = Stream.generate(() -> word(random, 5))
                .filter(key -> !key.isEmpty())
                .distinct()
                .limit(150)
                .toList();
        try (var disk = Disk.open(directory)) {
            for (String bucket : List.of("dem", "demo", "demo-2", "demo2")) {
                disk.commit(
                        keys.stream()
                                .collect(Collectors.toMap(
                                        key -> new Address(bucket, key), _ -> Optional.of(CONTENT.stamped(0)))),
                        new byte[0]);
            }
            for (int i = 0; i < 2000; i++) {
                String prefix = word(random, 2);
                String delimiter = word(random, 2);
                String after = word(random, 3);
                int pageSize = 1 + random.nextInt(20);
                var listed = new ArrayList<String>();
                for (byte[] from = {}; from != null; ) {
                    Page page = disk.list(new Page.Query("demo", prefix, delimiter, after, from, pageSize));
                    var names = Stream.concat(page.items().stream().map(Page.Item::key), page.commonPrefixes().stream())
                            .sorted(BY_BYTES)
                            .toList();
                    assertThat(names).hasSizeLessThanOrEqualTo(pageSize);
                    listed.addAll(names);
                    from = page.next();
                }

                assertThat(listed)
                        .as("%s %s %s", prefix, delimiter, after)
                        .isEqualTo(keys.stream()
                                .filter(key -> key.startsWith(prefix))
                                .map(key -> {
                                    int cut = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
                                    return cut < 0 ? key : key.substring(0, cut + delimiter.length());
                                })
                                .filter(name -> BY_BYTES.compare(name, after) > 0)
                                .distinct()
                                .sorted(BY_BYTES)
                                .toList());
            }
        }
    }

    /** The last two letters sort one way in UTF-8 and the other way in Java's strings. */
    private static String word(Random random, int maxLength) {
        List<String> letters = List.of("a", "b", "/", "\uFF21", "\uD83D\uDE00");
        return random.ints(random.nextInt(maxLength + 1), 0, letters.size())
                .mapToObj(letters::get)
                .collect(Collectors.joining());
    }

    @Test
    void auditAppendCutAtAnyByteIsFinishedOnceAtTheNextStart() throws IOException {
        Path file = directory.resolve("audit");
        var decision = new Decision(5, WRITE, null, Outcome.APPLIED);
        byte[] tail;
        int earlier;
        try (var log = AuditLog.open(file, new byte[0])) {
            log.append(log.tailFor(List.of(decision)));
            earlier = (int) Files.size(file);
            tail = log.tailFor(List.of(decision, decision));
            log.append(tail);
        }
        byte[] whole = Files.readAllBytes(file);

        for (int length = earlier; length <= whole.length; length++) {
            Files.write(file, Arrays.copyOf(whole, length));
            AuditLog.open(file, tail).close();
            assertThat(file).hasBinaryContent(whole);
        }
        Files.delete(file);
        AuditLog.open(file, tail).close();
        assertThat(file).as("a rotated log").isEmptyFile();
    }
}
