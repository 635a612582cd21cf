package lamplighter.runner.linux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import lamplighter.fuzz.Fuzz;
import lamplighter.protocol.kernel.Quantities;
import lamplighter.runner.process.Lines;
import org.junit.jupiter.api.Test;

/** What a running app chooses: the names of its processes, its output, and the one body of the state API that is parsed. */
class RunFuzzTest {
    private static final int TRIES = 3000;

    /** This thread takes each name, so the kernel's own files are read. */
    @Test
    void aNameChangesNothingThatIsReadOfItsProcess() throws IOException {
        Path own = Path.of("/proc/thread-self").toRealPath();
        int thread = Integer.parseInt(own.getFileName().toString());
        byte[] name = Files.readAllBytes(own.resolve("comm"));
        long born = ProcessStat.of(thread).orElseThrow().startTicks();
        long process = Counters.of(own, "status").get("Tgid:");
        try {
            Fuzz.parser(
                    TRIES, Fuzz.texts("a\rSigCgt:", "\nSigCgt:\t0", "\nTgid:\t7", "a) Z 1 (", "\rShdPnd: x"), bytes -> {
                        Files.write(own.resolve("comm"), bytes);

                        assertThat(ProcessStat.of(thread).orElseThrow().startTicks())
                                .isEqualTo(born);
                        assertThat(Counters.of(own, "status").get("Tgid:")).isEqualTo(process);
                        assertThat(Manners.catches(thread, StopSignal.TERM)).isTrue();
                        assertThat(Manners.isPending(thread, StopSignal.TERM)).isFalse();
                    });
        } finally {
            Files.write(own.resolve("comm"), Arrays.copyOf(name, name.length - 1));
        }
    }

    @Test
    void outputBecomesShortPlainLines() {
        Fuzz.parser(TRIES, Fuzz.texts("caf\u00e9 \033[1;31mred\033[0m\r\nnext\n"), bytes -> {
            var lines = new Lines(line -> assertThat(line).hasSizeLessThan(4200).doesNotContain("\n", "\r", "\033"));
            lines.takeAll(bytes, 0, bytes.length);
            lines.finish();
        });
    }

    @Test
    void aTimeToStayAwakeIsReadOrRefused() {
        Fuzz.parser(TRIES, Fuzz.texts("90s", "5m", "1500ms", "2h"), bytes -> {
            try {
                var _ = Quantities.duration(new String(bytes, UTF_8));
            } catch (IllegalArgumentException refusal) {
                assertThat(refusal.getMessage()).isNotBlank();
            }
        });
    }
}
