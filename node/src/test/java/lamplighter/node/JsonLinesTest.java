package lamplighter.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class JsonLinesTest {
    @TempDir
    private Path dir;

    private record Text(String text) implements JsonLines.Line {
        @Override
        public void writeFields(JsonGenerator json) throws IOException {
            json.writeStringField("text", text);
        }
    }

    @Test
    void timesAreAsInTheNodesOwnLog() {
        for (long millis = 1_800_000_000_000L; millis < 1_800_000_002_000L; millis++) {
            assertThat(JsonLines.time(millis)).isEqualTo(LogFormat.TIME.format(Instant.ofEpochMilli(millis)));
        }
    }

    @Test
    void anyTextIsOneLineOfAscii() throws Exception {
        Path file = dir.resolve("log");
        String text = "\"}\n{\r\0\033[2J\\ \u2028 \u009b \ud800 é";
        lines(file).offer(new Text(text));
        awaitTexts(file, List.of(text));
    }

    @Test
    void theFileMayBeRenamedTruncatedOrDeleted() throws Exception {
        Path file = dir.resolve("log");
        JsonLines lines = lines(file);
        for (String step : List.of("rename", "rename and create", "truncate", "delete", "end")) {
            lines.offer(new Text(step));
            awaitTexts(file, List.of(step));
            if (step.startsWith("rename")) {
                Files.move(file, dir.resolve(step));
            } else if (step.equals("delete")) {
                Files.delete(file);
            }
            if (step.endsWith("create") || step.equals("truncate")) {
                Files.write(file, new byte[0]);
            }
        }
    }

    @Test
    void linesWaitForAFullDiskAndTheRestAreRefused() throws Exception {
        Path file = Files.createSymbolicLink(dir.resolve("log"), Path.of("/dev/full"));
        List<String> taken = offerMany(lines(file));
        assertThat(taken).hasSizeBetween(1000, 2000);
        Files.delete(file);
        awaitTexts(file, taken);
    }

    @Test
    void aFileThatBlocksHoldsNobodyUp() throws Exception {
        Path pipe = dir.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        List<String> taken = offerMany(lines(pipe));
        assertThat(taken).hasSizeBetween(1000, 2000);
        try (var reader = Files.newBufferedReader(pipe)) {
            assertThat(reader.lines().limit(taken.size()).map(JsonLinesTest::textOf))
                    .isEqualTo(taken);
        }
    }

    @Test
    void linesOfManyThreadsStayWholeAndAreAllWrittenByAFlush() throws Exception {
        Path file = dir.resolve("log");
        var lines = new JsonLines("test log", 10 << 20, new LineFile(() -> file, false));
        List<String> texts =
                IntStream.range(0, 100_000).mapToObj(Integer::toString).toList();
        assertThat(texts.parallelStream().allMatch(text -> lines.offer(new Text(text))))
                .isTrue();
        lines.flush();
        assertThat(Files.readAllLines(file).stream()
                        .map(JsonLinesTest::textOf)
                        .sorted()
                        .toList())
                .isEqualTo(texts.stream().sorted().toList());
    }

    /** Of 100 bytes each. A thousand may wait while as many are being written. */
    private static List<String> offerMany(JsonLines lines) {
        return IntStream.range(0, 5000)
                .mapToObj("%088d"::formatted)
                .filter(text -> lines.offer(new Text(text)))
                .toList();
    }

    private static JsonLines lines(Path file) {
        return new JsonLines("test log", 100_000, new LineFile(() -> file, false));
    }

    private static void awaitTexts(Path file, List<String> texts) throws Exception {
        while (!Files.exists(file)
                || Files.readString(file, US_ASCII)
                                .chars()
                                .filter(c -> c == '\n')
                                .count()
                        < texts.size()) {
            Thread.sleep(10);
        }
        assertThat(Files.readAllLines(file, US_ASCII))
                .map(JsonLinesTest::textOf)
                .isEqualTo(texts);
    }

    private static String textOf(String line) {
        return Json.decode(line.getBytes(US_ASCII), Text.class).map(Text::text).orElse("not JSON");
    }
}
