package lamplighter.e2e.apps;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Installed;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What has waited in a socket does not act once its hostname has changed hands. */
@Timeout(400)
class ChangeOfHandsIT {
    private static final String APP = "shop.test";
    private static final String ALIAS = "alias.test";
    private static final String TOKEN = "a-token-that-is-long-enough";

    @TempDir
    Path dir;

    private Cluster cluster;
    private Daemon box;
    private Daemon edge;

    @BeforeEach
    void start() throws IOException {
        Path app = Files.copy(Probe.ROOT.resolve("cli/src/test/resources/apps/busy.py"), dir.resolve("busy.py"));
        Files.setPosixFilePermissions(app, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
        cluster = Cluster.start(dir);
        cluster.ok("cluster", "set", "lease=15s");
        cluster.ok("hosts", "add", APP, ALIAS, "--app=shop");
        box = cluster.box(
                "a",
                "--app-command=" + app,
                Probe.PATH,
                "--app-env=FOLDER=" + dir,
                "--drain-timeout=1s",
                "--hang-timeout=5m");
        edge = cluster.edge("e", "--admin-token=" + TOKEN + " fleet");
        edge.served(ALIAS);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRemovalWaitsForAMessageOnAWebSocketThatWasReset(boolean upgrades) throws Exception {
        var run = edge.served(APP);
        try (var visitor = Client.webSocket(edge, ALIAS)) {
            assertThat(visitor.echo("order")).isEqualTo("busy");
        }
        await().atMost(PATIENCE).until(() -> Files.exists(dir.resolve("reset")));
        if (upgrades) {
            Installed.upgrade(box);
        }

        var removal = CompletableFuture.supplyAsync(() -> cluster.ok("hosts", "remove", ALIAS));

        edge.awaitReply(ALIAS, reply -> reply.statusCode() != 200);
        await().during(Duration.ofSeconds(5))
                .atMost(Duration.ofSeconds(60))
                .failFast(removal::isDone)
                .until(() -> !removal.isDone());
        Files.createFile(dir.resolve("go"));
        removal.get();
        await().atMost(PATIENCE)
                .untilAsserted(() ->
                        assertThat(dir.resolve("read")).content(ISO_8859_1).contains("order"));
        assertThat(edge.served(APP)).isEqualTo(run);
    }

    @Test
    void aCallThatWaitedForAPausedEdgeLeavesALaterCustomerAlone() throws Exception {
        assertThat(callPausedEdge(
                        "DELETE /v1/hostnames/" + ALIAS,
                        "",
                        () -> cluster.ok("hosts", "add", ALIAS, "--app=later", "--replace", "--create-app")))
                .contains("may have changed hands");
        assertThat(cluster.ok("hosts", "list")).contains(ALIAS);
    }

    @Test
    void aCallThatWaitedForAPausedEdgeLeavesALaterSettingAlone() throws Exception {
        String reply = callPausedEdge("PATCH /v1/cluster", "{\"retry-reads\": \"on\"}", () -> {
            cluster.ok("cluster", "set", "retry-reads=on");
            cluster.ok("cluster", "set", "retry-reads=off");
        });
        assertThat(reply).contains("the settings have been changed since");
    }

    private String callPausedEdge(String call, String body, Runnable meanwhile) throws Exception {
        Probe.pause(edge);
        try (var api = new Socket(
                InetAddress.getLoopbackAddress(),
                URI.create("http://" + edge.admin()).getPort())) {
            api.setSoTimeout((int) PATIENCE.toMillis());
            api.getOutputStream()
                    .write(
                            "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s"
                                    .formatted(call, TOKEN, body.length(), body)
                                    .getBytes(ISO_8859_1));
            Thread.sleep(Duration.ofSeconds(7)); // More than the store's clock can blur.
            meanwhile.run();
            edge.signal("CONT");
            return new String(api.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }
}
