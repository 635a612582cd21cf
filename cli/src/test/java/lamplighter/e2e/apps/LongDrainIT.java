package lamplighter.e2e.apps;

import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A box waits long for a download, and its edge only briefly for a route or for a reply to begin. */
@Timeout(300)
class LongDrainIT {
    private static final Duration EDGES_PATIENCE = Duration.ofSeconds(6);

    /** A download goes on until the file "finish" exists. Every body is the run's process id. */
    private static final String APP = """
            #!/usr/bin/env python3
            import http.server, os, pathlib, time
            folder = pathlib.Path(__file__).parent
            class Files(http.server.BaseHTTPRequestHandler):
                def do_GET(self):
                    left = 2000
                    self.send_response(200)
                    self.send_header("Content-Length", str(left))
                    self.end_headers()
                    while self.path == "/download" and not (folder / "finish").exists():
                        (folder / "began").touch()
                        self.wfile.write(b" ")
                        left -= 1
                        time.sleep(0.2)
                    self.wfile.write(str(os.getpid()).rjust(left).encode())
            http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Files).serve_forever()
            """;

    @Test
    void aRequestWaitsOutARestartThatOutlastsBothOfTheEdgesTimeouts(@TempDir Path dir) throws IOException {
        Path app = Files.writeString(dir.resolve("app.py"), APP);
        // A box that is root runs the app as another user.
        Files.setPosixFilePermissions(app, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("cluster", "set", "lease=20s");
            cluster.ok("hosts", "add", "shop.test");
            cluster.box("a", "--app-command=" + app, Probe.PATH, "--drain-timeout=4m");
            String patience = EDGES_PATIENCE.toSeconds() + "s";
            Daemon edge = cluster.edge("e", "--reply-timeout=" + patience, "--hold-timeout=" + patience);
            String firstRun = edge.served("shop.test").asText();
            var downloads = new ArrayList<CompletableFuture<HttpResponse<String>>>();
            Runnable download = () -> downloads.add(start(() -> edge.request("GET", "shop.test", "/download")));
            download.run();
            await().atMost(PATIENCE).until(() -> Files.exists(dir.resolve("began")));

            var restart = start(() -> cluster.ok("apps", "restart", "shop.test"));
            await().atMost(PATIENCE).pollInterval(Duration.ofMillis(400)).until(() -> {
                download.run();
                return edge.metric("lamplighter_edge_held_requests") > 0;
            });
            await().during(EDGES_PATIENCE.plusSeconds(2))
                    .atMost(PATIENCE)
                    .until(() -> downloads.stream().noneMatch(CompletableFuture::isDone));
            Files.createFile(dir.resolve("finish"));

            assertThat(downloads).allMatch(reply -> reply.join().statusCode() == 200);
            assertThat(downloads.getFirst().join().body().strip()).isEqualTo(firstRun);
            assertThat(downloads.getLast().join().body().strip()).isNotEqualTo(firstRun);
            restart.join();
        }
    }

    private static <T> CompletableFuture<T> start(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, Thread.ofPlatform().daemon()::start);
    }
}
