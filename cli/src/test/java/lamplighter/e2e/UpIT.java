package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import lamplighter.e2e.containers.TestImages;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows what {@code up} prints, as a newcomer would. */
class UpIT {
    private static final String SAMPLE = "app-1.example.com";

    @TempDir
    Path dir;

    @Test
    void theTourWorksAndTheCounterOutlastsARestart() {
        followTheTour();
    }

    @Test
    void soItDoesWithContainers() {
        TestImages.assumeContainersCanRun();
        followTheTour("--app-runtime", "runc");
        assertThat(dir.resolve("demo/box-1/images")).isDirectory();
    }

    @Test
    void anAppHasItsWholeStopTimeoutThoughAnotherBoxIsPaused() throws IOException {
        TestImages.assumeContainersCanRun();
        Path images = Files.createDirectories(dir.resolve("demo/images"));
        TestImages.sh("""
                skopeo copy -q "oci:$2:express" "oci:$1/slow:app"
                umoci config --image "$1/slow:app" --config.cmd node --config.cmd=-e --config.cmd '
                  require("http").createServer((_, reply) => reply.end(`"${process.env.LAMPLIGHTER_BOX}"`)).listen(process.env.PORT);
                  process.on("SIGTERM", () => setTimeout(() => (console.log("saved"), process.exit()), 12000 * (process.env.SLOW ?? 0)))'
                """, images, TestImages.layout());
        Daemon up = up("up.log", "--hostnames", "1", "--app-image", "oci:%s/slow:app".formatted(images));
        try {
            List<String> withItsVariables = List.of("sh", "-c", ". demo/env && exec \"$@\"", "sh");
            var operator = new Launcher(dir, Map.of(), withItsVariables);
            assertThat(operator.run("apps", "deploy", SAMPLE, "stop-timeout=1m", "env.SLOW=1")
                            .exit())
                    .isZero();
            String box = up.served(SAMPLE).asText();
            Path log = dir.resolve("demo/logs/%s.log".formatted(box));
            int earlier = Files.readString(log).length();
            String other = Files.readString(dir.resolve(box.equals("box-1") ? "demo/box-2.pid" : "demo/box-1.pid"));
            Daemon.signal(
                    "STOP",
                    ProcessHandle.of(Long.parseLong(other.strip())).stream().toList());

            assertThat(up.terminate()).isZero();

            assertThat(Files.readString(log).substring(earlier)).contains("saved");
        } finally {
            up.powerOff();
        }
    }

    private void followTheTour(String... flags) {
        Daemon first = up("first.log", flags);
        try {
            JsonNode before = first.increment(SAMPLE);

            ProcessHandle.of(Long.parseLong(printed(first, "kill -9 (\\d+)")))
                    .orElseThrow()
                    .destroyForcibly();

            JsonNode after = first.served(SAMPLE, answer -> !answer.path("box").equals(before.path("box")));
            assertThat(after.path("generation").asLong())
                    .isGreaterThan(before.path("generation").asLong());
            assertThat(after.path("count").asInt()).isEqualTo(1);

            List<ProcessHandle> children = first.process().descendants().toList();
            assertThat(first.terminate()).isZero();
            await().atMost(Cluster.PATIENCE).until(() -> children.stream().noneMatch(ProcessHandle::isAlive));
        } finally {
            first.powerOff();
        }

        Daemon second = up("second.log", flags);
        try {
            assertThat(second.served(SAMPLE).path("count").asInt()).isEqualTo(1);
        } finally {
            second.powerOff();
        }
    }

    /** The result's listener is the edge's. */
    private Daemon up(String logName, String... flags) {
        Path log = dir.resolve(logName);
        String port = Integer.toString(PortBlocks.claim());
        var arguments =
                Stream.concat(Stream.of("up", "--boxes", "2", "--dir", "demo", "--port", port), Stream.of(flags));
        Process process = new Launcher(dir, Map.of()).start(log, arguments.toArray(String[]::new));
        var starting = new Daemon("up", process, "", "", log);
        try {
            await().atMost(Cluster.PATIENCE.multipliedBy(3))
                    .until(() -> !process.isAlive() || starting.log().contains("Ctrl-C stops"));
            return new Daemon("up", process, printed(starting, "curl .* http://([0-9.:]+)/"), "", log);
        } catch (RuntimeException | AssertionError e) {
            starting.powerOff();
            throw e;
        }
    }

    private static String printed(Daemon up, String pattern) {
        var match = Pattern.compile(pattern).matcher(up.log());
        assertThat(match.find()).as("%s in: %s", pattern, up.log()).isTrue();
        return match.group(1);
    }
}
