package lamplighter.e2e.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Installed;
import lamplighter.e2e.Launcher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Boxes that dial out, on loopback. {@code NatIT} has them behind a NAT. */
@Timeout(300)
class DialOutIT {
    private static final String APP = "shop.test";

    @TempDir
    private Path dir;

    private final String boxPort = "--box-listen=" + Launcher.freeAddress();

    @Test
    void requestsAndAWebSocketOutlastUpgradesOfBothEnds() throws IOException {
        var probe = new Probe(dir);
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("cluster", "set", "lease=4s");
            cluster.ok("hosts", "add", APP);
            Daemon edge = cluster.edge("e", boxPort);
            Daemon box = cluster.box("a", probe.boxFlags("--dial-out"));
            edge.served(APP);
            try (var socket = Client.webSocket(edge, APP)) {
                // The edge's first process keeps the WebSocket only if it can link to the box's last, through its own
                // third.
                var upgrades = CompletableFuture.runAsync(
                        () -> {
                            List<ProcessHandle> successors = Stream.of(edge, edge, box, edge)
                                    .map(Installed::upgrade)
                                    .toList();
                            Probe.awaitEnded(successors.subList(0, 2));
                        },
                        Thread.ofPlatform().daemon()::start);
                while (!upgrades.isDone()) {
                    assertThat(edge.request("POST", APP, "/").statusCode()).isEqualTo(200);
                }
                upgrades.join();
                assertThat(socket.echo("still there")).isEqualTo("still there");
            }
            assertThat(probe.moments(APP, "start")).hasSize(1);
        }
    }

    @Test
    void theOnlyWitnessRestartsWithoutTheBucketAndItsBoxFindsItAgain() throws InterruptedException {
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("cluster", "set", "witness=on", "ride-out=10m", "lease=4s");
            cluster.ok("hosts", "add", APP);
            Daemon box = cluster.box("a", "--dial-out");
            await().atMost(Cluster.PATIENCE).until(() -> box.log().contains("no edge has --box-listen yet"));
            String data = "--data=" + dir.resolve("edge-data");
            Daemon edge = cluster.edge("e", boxPort, data);
            JsonNode before = edge.served(APP);
            await().atMost(Cluster.PATIENCE).until(() -> cluster.ok("status").contains("too few witnesses: only e."));

            cluster.store().kill();
            edge.kill();
            Thread.sleep(Duration.ofSeconds(4)); // The beat's lease.

            assertThat(cluster.edge("e", boxPort, data).served(APP).path("generation"))
                    .isEqualTo(before.path("generation"));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "box --demo-app --data=d, exactly one of --listen and --dial-out",
        "box --demo-app --data=d --dial-out --listen=127.0.0.1:1, exactly one of --listen and --dial-out",
        "box --demo-app --data=d --dial-out --advertise=127.0.0.1:1, does not go with --dial-out",
        "edge --listen=127.0.0.1:0 --box-advertise=127.0.0.1:1, needs --box-listen",
        "edge --listen=127.0.0.1:0 --box-listen=0.0.0.0:1, Boxes cannot connect to 0.0.0.0:1",
        "edge --listen=127.0.0.1:0 --box-listen=127.0.0.1:0, a port other than 0"
    })
    void flagsThatCannotWorkAreRefused(String command, String complaint) {
        var launcher = new Launcher(
                dir,
                Map.of("LAMPLIGHTER_BUCKET", "s3://none", "LAMPLIGHTER_ENDPOINT", "http://" + Launcher.freeAddress()));
        var result = launcher.run((command + " --name=n --pool=p --admin=127.0.0.1:0").split(" "));
        assertThat(result.err()).contains(complaint);
        assertThat(result.exit()).isEqualTo(2);
        assertThat(dir.resolve("d")).doesNotExist();
    }
}
