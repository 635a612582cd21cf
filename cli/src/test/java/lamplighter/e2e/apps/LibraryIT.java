package lamplighter.e2e.apps;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Compiles the library's example against the built jars, and runs it behind a real edge. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class LibraryIT {
    private static final Path JARS = Probe.ROOT.resolve("cli/target/lib");
    private static final Path SOURCE =
            Probe.ROOT.resolve("examples/embedded-box/src/main/java/example/CounterBox.java");

    @TempDir
    Path dir;

    @Test
    void embeddedBoxServesCommitsAndHandsOverWhenClosed() throws IOException {
        String classPath = JARS.resolve("lamplighter.jar").toString();
        String[] arguments = {
            "-Xlint:all,-path", "-Werror", "-proc:none", "-cp", classPath, "-d", dir.toString(), SOURCE.toString()
        };
        assertThat(ToolProvider.findFirst("javac").orElseThrow().run(System.out, System.err, arguments))
                .isZero();

        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", "shop.test");
            Daemon edge = cluster.edge("e");
            Daemon first = startExample(cluster, "first", classPath);
            Daemon second = null;
            try {
                edge.served("shop.test");
                JsonNode before = edge.increment("shop.test");
                second = startExample(cluster, "second", classPath);
                cluster.awaitSettled(2);

                first.terminate();

                JsonNode after = edge.increment("shop.test");
                assertThat(after.path("box").asText()).isEqualTo("second");
                assertThat(after.path("count").asInt()).isEqualTo(2);
                assertThat(after.path("generation").asLong())
                        .isGreaterThan(before.path("generation").asLong());
                assertThat(first.log()).contains("joined a fleet of 1", "closed shop.test", "drained and shut down");
            } finally {
                first.kill();
                if (second != null) {
                    second.kill();
                }
            }
        }
    }

    @Test
    void aLogThatNobodyReadsHoldsUpNoOtherApp() throws IOException {
        Path source = Files.writeString(dir.resolve("Host.java"), """
                void main(String[] arguments) throws Exception {
                    lamplighter.box.embed.EmbeddedBox.builder("s3://fleet", "a", "p").endpoint(arguments[0]).start(app -> exchange -> {
                        if (app.app().equals("buggy.test")) throw new IllegalStateException("x".repeat(100_000));
                        exchange.sendResponseHeaders(200, 2);
                        exchange.getResponseBody().write("{}".getBytes());
                    });
                    Thread.currentThread().join();
                }
                """);
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", "buggy.test", "shop.test");
            Daemon edge = cluster.edge("e");
            Process host = java(JARS.resolve("lamplighter.jar").toString(), source.toString(), cluster.endpoint())
                    .start();
            try {
                edge.awaitReply("buggy.test", reply -> reply.statusCode() == 502);

                assertThat(edge.served("shop.test")).isEmpty();
            } finally {
                host.destroyForcibly();
            }
        }
    }

    private static ProcessBuilder java(String classPath, String... arguments) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        var builder = new ProcessBuilder(java, "--enable-native-access=ALL-UNNAMED", "-cp", classPath);
        builder.command().addAll(List.of(arguments));
        return builder;
    }

    private Daemon startExample(Cluster cluster, String name, String classPath) throws IOException {
        Path log = dir.resolve(name + ".log");
        Process process = java(dir + ":" + classPath, "example.CounterBox", "s3://fleet", cluster.endpoint(), name)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        return new Daemon(name, process, "", "", log);
    }
}
