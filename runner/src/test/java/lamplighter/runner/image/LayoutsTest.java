package lamplighter.runner.image;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import lamplighter.runner.tools.Tool;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayoutsTest {
    private static final int FETCHES = 64;

    @ParameterizedTest
    @CsvSource({"{}, 1300000", "{}, 140000", "{\"a\":{\"a\":{\"a\":{}}}}, 27000"})
    void craftedManifestsAreRefusedWithinAGuardsHeap(String layer, int count, @TempDir Path dir) throws Exception {
        String manifest = "{\"layers\":[" + (layer + ",").repeat(count) + "{}]}";
        String digest = Hashing.sha256().hashString(manifest, UTF_8).toString();
        Files.writeString(Files.createDirectories(dir.resolve("blobs/sha256")).resolve(digest), manifest);

        Process guard = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Xmx96m",
                        "-XX:+UseSerialGC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Fetcher.class.getName(),
                        dir.toString(),
                        digest)
                .redirectErrorStream(true)
                .start();

        String output = new String(guard.getInputStream().readAllBytes(), UTF_8);
        assertThat(guard.waitFor()).as(output).isZero();
        assertThat(output.lines().filter("refused"::equals)).as(output).hasSize(FETCHES);
    }

    static final class Fetcher {
        private Fetcher() {}

        static void main(String[] arguments) {
            var layout = new ImageRef.Layout(Path.of(arguments[0]), "");
            try (var threads = Executors.newCachedThreadPool()) {
                for (int i = 0; i < FETCHES; i++) {
                    threads.execute(() -> {
                        try {
                            var _ = Manifest.read(new LayoutSource(layout), arguments[1], Tool.Watch.NONE);
                        } catch (IOException _) {
                            System.out.println("refused");
                        }
                    });
                }
            }
        }
    }
}
