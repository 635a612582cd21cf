package lamplighter.e2e.apps;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Real apps that fail, are prepared, and move between two boxes. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class SickAppsAndMovesIT {
    @TempDir
    Path dir;

    @Test
    void anAppThatDoesNotStartIsNamedAndThenServedByAnotherBox() throws IOException {
        var probe = new Probe(dir);
        Path picky = script("picky", "[ $LAMPLIGHTER_BOX = a ] && exit 9\nexec " + dir.resolve("probe.py"));
        String[] flags = Stream.of(probe.boxFlags())
                .map(flag -> flag.startsWith("--app-command") ? "--app-command=" + picky : flag)
                .toArray(String[]::new);
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", "shop.test");
            Daemon box = cluster.box("a", flags);
            Daemon edge = cluster.edge("e");
            edge.awaitReply(
                    "shop.test",
                    reply -> reply.headers().allValues("Lamplighter-Refused").contains("app-failed"));

            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(cluster.ok("status"))
                            .contains("app shop.test on a: it does not start: exited with status 9"));
            assertThat(cluster.run("status", "--strict").exit()).isEqualTo(1);
            assertThat(cluster.json("hosts", "show", "shop.test")
                            .path("why_dark")
                            .asText())
                    .contains("app shop.test", "status 9");
            assertThat(cluster.ok("hosts", "list", "--dark")).contains("shop.test");
            assertThat(box.metric("lamplighter_app_failing{app=\"shop.test\"}")).isEqualTo(1);

            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(edge.admin("/v1/status").body())
                            .contains("\"failing_count\":1", "it does not start: exited with status 9"));

            cluster.box("b", flags);

            assertThat(edge.served("shop.test").at("/env/LAMPLIGHTER_BOX").asText())
                    .isEqualTo("b");
            // Commands learn of the answer from b's beat, and the next to land may have been sent before it.
            try (var objects = cluster.storedObjects()) {
                for (int beat = 0; beat < 2; beat++) {
                    String last = objects.text("beats/b");
                    await().atMost(PATIENCE)
                            .until(() -> !objects.text("beats/b").equals(last));
                }
            }
            assertThat(cluster.ok("apps", "show", "shop.test"))
                    .contains("does not start there")
                    .doesNotContain("Dark");
        }
    }

    @Test
    void aDrainPreparesTheHeirCutsNoRequestAndTellsAWebSocketToGo() throws IOException {
        var probe = new Probe(dir);
        Path prepared = Files.createFile(dir.resolve("prepared"));
        Files.setPosixFilePermissions(prepared, PosixFilePermissions.fromString("rw-rw-rw-"));
        Path prepare =
                script("prepare", "echo \"$LAMPLIGHTER_APP $LAMPLIGHTER_BOX $LAMPLIGHTER_STATE_TOKEN.\" >>" + prepared);
        String[] flags = probe.boxFlags("--app-prepare=" + prepare, "--drain-timeout=1m");
        try (var cluster = Cluster.start(dir, "--slots=1")) {
            cluster.ok("hosts", "add", "chat.test", "report.test", "asleep.test");
            Daemon first = cluster.box("a", flags);
            Daemon edge = cluster.edge("e");
            edge.served("report.test");
            edge.served("chat.test");
            try (var socket = Client.webSocket(edge, "chat.test")) {
                cluster.box("b", flags);
                cluster.awaitSettled(2);
                await().pollDelay(Duration.ofSeconds(3)).until(() -> true); // A beat names the apps.
                var report = CompletableFuture.supplyAsync(
                        () -> edge.request("GET", "report.test", "/slow/6000"),
                        Thread.ofPlatform().daemon()::start);
                await().atMost(PATIENCE)
                        .until(() -> !probe.moments("report.test", "slow").isEmpty());

                assertThat(first.terminate()).isZero();

                assertThat(report.join().body()).isEqualTo("slow");
                assertThat(new String(socket.in.readNBytes(4), ISO_8859_1))
                        .as("a close frame with code 1012")
                        .matches("(?s)\u0088.\u0003\u00f4");
            }
            assertThat(edge.served("chat.test").at("/env/LAMPLIGHTER_BOX").asText())
                    .isEqualTo("b");
            assertThat(Files.readAllLines(prepared)).containsExactlyInAnyOrder("chat.test b .", "report.test b .");
        }
    }

    private Path script(String name, String text) throws IOException {
        Path file = Files.writeString(dir.resolve(name), "#!/bin/sh\n" + text + "\n");
        return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
}
