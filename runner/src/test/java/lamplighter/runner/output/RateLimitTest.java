package lamplighter.runner.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.link.OutputLine.Kind;
import org.junit.jupiter.api.Test;

class RateLimitTest {
    private final BoxRate box = new BoxRate();
    private LocalTick now = new LocalTick(0);

    private final class App implements OutputSink {
        final List<String> lines = new ArrayList<>();
        final RateLimit limit = new RateLimit(this, box);
        long dropped;

        @Override
        public void line(Kind stream, String text) {
            lines.add(text);
        }

        @Override
        public void dropped(long count) {
            dropped += count;
            lines.add("dropped");
        }

        App write(Kind stream, String text) {
            byte[] bytes = text.getBytes(UTF_8);
            for (int from = 0; from < bytes.length; from += 1001) {
                byte[] read = Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + 1001));
                limit.take(stream, read, read.length, now);
            }
            return this;
        }

        List<String> exit() {
            limit.finish(Kind.STDOUT);
            limit.finish(Kind.STDERR);
            return lines;
        }
    }

    private static List<String> numbers(int first, int last) {
        return IntStream.rangeClosed(first, last).mapToObj(Integer::toString).toList();
    }

    private static String upTo(int last) {
        return numbers(1, last).stream().collect(Collectors.joining("\n", "", "\n"));
    }

    private List<String> linesOf(String output) {
        return new App().write(Kind.STDOUT, output).exit();
    }

    @Test
    void longLinesAreSplitAndControlCharactersCannotForgeOne() {
        assertThat(linesOf("x".repeat(4097) + "\nlast\rforged\r\n\nunfinished"))
                .containsExactly("x".repeat(4096), "x", "last forged", "", "unfinished");
    }

    @Test
    void noLineCanSteerATerminal() {
        String others = new String(new char[] {0x7f, 0x9b, 0x2028, 0x202e, 0x2067});
        assertThat(linesOf("\033[1;31mred\033[0m \033]0;title\007" + others + "."))
                .containsExactly("red  ]0;title      .");
    }

    @Test
    void aLongLineIsSplitOnlyBetweenCharacters() {
        for (int shift = 0; shift < 9; shift++) {
            String line = "x".repeat(shift) + "é語😀".repeat(1000);

            List<String> parts = linesOf(line + "\n");

            assertThat(parts).hasSize(3);
            assertThat(String.join("", parts)).isEqualTo(line);
        }
    }

    @Test
    void blankLinesAreKeptAndNoneIsMadeUp() {
        assertThat(linesOf("\n" + "x".repeat(4096) + "\n\nend\n")).containsExactly("", "x".repeat(4096), "", "end");
    }

    @Test
    void aFloodIsCountedAndItsLastLinesPass() {
        App app = new App().write(Kind.STDOUT, upTo(50_000)).write(Kind.STDERR, "out of memory");
        List<String> lines = app.exit();

        assertThat(lines.subList(0, 1000)).isEqualTo(numbers(1, 1000));
        assertThat(lines.get(1000)).isEqualTo("dropped");
        assertThat(lines.subList(1001, 1101)).isEqualTo(numbers(49_901, 50_000));
        assertThat(lines).hasSize(1102).endsWith("out of memory");
        assertThat(app.dropped).isEqualTo(50_000 - 1100);
    }

    @Test
    void whatWasHeldPassesWhenTheSecondEndsThoughNoMoreComes() {
        App app = new App().write(Kind.STDOUT, upTo(1050) + "begun");
        assertThat(app.lines).hasSize(1000);

        now = now.plus(Duration.ofSeconds(1));
        assertThat(app.limit.due()).isEqualTo(now);
        app.limit.tick(now);
        assertThat(app.lines).isEqualTo(numbers(1, 1050));
        assertThat(app.write(Kind.STDOUT, " and ended\n").lines).endsWith("1050", "begun and ended");
    }

    @Test
    void longLinesCountAsSeveral() {
        App app = new App().write(Kind.STDOUT, "x".repeat(10 << 20));
        assertThat(String.join("", app.exit()).length()).isBetween(256_000, 280_000);
        assertThat(app.dropped).isPositive();
    }

    @Test
    void chattyAppsShareABoundAndLeaveAQuietOneItsLines() {
        int passed = IntStream.range(0, 50)
                .map(_ -> new App().write(Kind.STDOUT, upTo(5000)).lines.size())
                .sum();
        assertThat(passed).isBetween(BoxRate.LINES, BoxRate.LINES + 50 * RateLimit.ASSURED_LINES);
        assertThat(new App().write(Kind.STDOUT, upTo(100)).lines).isEqualTo(numbers(1, 100));
    }
}
