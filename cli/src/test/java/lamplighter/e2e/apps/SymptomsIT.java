package lamplighter.e2e.apps;

import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code apps show} says of apps that risk a commit or an answer. */
@Timeout(300)
class SymptomsIT {
    /** It takes 2 s to exit, which is longer than its box allows. */
    private static final String APP = """
            #!/usr/bin/python3
            import http.server, json, os, signal, time

            class App(http.server.BaseHTTPRequestHandler):
                protocol_version = 'HTTP/1.1'

                def do_GET(self):
                    body = json.dumps({'peer': self.client_address[1]}).encode()
                    self.send_response(200)
                    if self.path == '/unframed':
                        self.close_connection = True
                    else:
                        self.send_header('Content-Length', len(body))
                    self.end_headers()
                    self.wfile.write(body + (b'x' if self.path == '/stray' else b''))

            signal.signal(signal.SIGTERM, lambda *_: time.sleep(2) or os._exit(0))
            http.server.ThreadingHTTPServer(('127.0.0.1', int(os.environ['PORT'])), App).serve_forever()
            """;

    private static Cluster cluster;
    private static Daemon edge;

    @BeforeAll
    static void startFleet(@TempDir Path dir) throws IOException {
        Path app = Files.writeString(dir.resolve("app"), APP);
        Files.setPosixFilePermissions(app, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
        cluster = Cluster.start(dir);
        cluster.ok("cluster", "set", "rebalance=off");
        cluster.ok("hosts", "add", "slow.test", "stray.test", "unframed.test");
        edge = cluster.edge("e");
        Stream.of("a", "b").forEach(box -> cluster.box(box, "--app-command=" + app, "--stop-timeout=300ms"));
        cluster.awaitSettled(2);
    }

    @AfterAll
    static void stopFleet() {
        cluster.close();
    }

    @Test
    void stopsThatEndInAKillAreCountedAcrossAMoveUntilTheAppHasTimeEnough() {
        edge.served("slow.test");
        cluster.ok("apps", "restart", "slow.test");
        edge.served("slow.test");
        cluster.ok("apps", "move", "slow.test");

        await().atMost(PATIENCE)
                .until(() -> symptomsOf("slow.test").path("killed_stops").asInt() == 2);
        assertThat(cluster.ok("apps", "show", "slow.test")).containsPattern("Killed stops +2 of version 0");

        cluster.ok("apps", "deploy", "slow.test", "stop-timeout=1m");
        cluster.ok("apps", "move", "slow.test");

        assertThat(symptomsOf("slow.test").path("version").asInt(-1)).isZero();
    }

    @Test
    void oneStrayByteEndsTheReuseOfThatVersionsConnectionsOnEveryBox() {
        cluster.ok("apps", "deploy", "stray.test", "keep-alive=on");
        await().atMost(PATIENCE).until(() -> connectionsForTwentyRequests() < 10);

        await().atMost(PATIENCE).until(() -> {
            assertThat(edge.request("GET", "stray.test", "/stray").statusCode()).isEqualTo(200);
            return symptomsOf("stray.test").path("stray_bytes").asBoolean();
        });

        assertThat(connectionsForTwentyRequests()).isGreaterThan(15);
        cluster.ok("apps", "move", "stray.test");
        assertThat(connectionsForTwentyRequests()).isGreaterThan(15);
        assertThat(cluster.ok("apps", "show", "stray.test")).contains("Stray bytes");

        cluster.ok("apps", "deploy", "stray.test", "env.MENDED=1");
        await().atMost(PATIENCE).until(() -> connectionsForTwentyRequests() < 10);
    }

    @Test
    void aReplyWithNeitherALengthNorChunksIsReported() {
        edge.served("unframed.test");
        assertThat(symptomsOf("unframed.test").path("unframed_replies").asBoolean())
                .isFalse();

        edge.request("GET", "unframed.test", "/unframed");

        await().atMost(PATIENCE)
                .until(() -> cluster.ok("apps", "show", "unframed.test").contains("Unframed replies"));
    }

    private static JsonNode symptomsOf(String app) {
        return cluster.json("apps", "show", app).path("symptoms");
    }

    private static long connectionsForTwentyRequests() {
        return Stream.generate(() -> edge.served("stray.test").path("peer").asInt())
                .limit(20)
                .distinct()
                .count();
    }
}
