package lamplighter.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cloud is a stand-in on loopback. */
class ReclaimIT {
    private static final String SHOP = "shop.example";

    @TempDir
    Path dir;

    @Test
    void aBoxHandsOverAtTheNoticeAndStaysOutWhileThatStands() throws IOException {
        var preempted = new AtomicReference<>("FALSE");
        HttpServer cloud =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody().write(preempted.get().getBytes(UTF_8));
                    }
                });
        cloud.start();
        String[] flags = {
            "--cloud=google",
            "--cloud-metadata=http://127.0.0.1:" + cloud.getAddress().getPort()
        };
        try (var cluster = Cluster.start(dir)) {
            Daemon spot = cluster.box("spot", flags);
            Daemon edge = cluster.edge("edge");
            cluster.ok("cluster", "set", "rebalance=off");
            cluster.ok("hosts", "add", SHOP);
            edge.served(SHOP);
            assertThat(edge.increment(SHOP).path("box").asText()).isEqualTo("spot");
            cluster.box("other");
            cluster.awaitSettled(2);

            preempted.set("TRUE");

            assertThat(spot.awaitExit()).isZero();
            assertThat(edge.served(SHOP).path("count").asInt()).isOne();

            Daemon waiting = cluster.box("spot", flags);
            waiting.awaitLog("so the box does not join");
            waiting.awaitAdminPort();
            cluster.awaitSettled(1);
            assertThat(waiting.terminate()).isZero();

            cluster.box("spot", flags);
            preempted.set("FALSE");
            cluster.awaitSettled(2);
        } finally {
            cloud.stop(0);
        }
    }
}
