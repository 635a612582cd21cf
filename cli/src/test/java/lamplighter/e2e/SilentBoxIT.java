package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentBoxIT {
    @Test
    void withOrphanWaitAndRetryReadsAReaderSeesOnlyAPause(@TempDir Path dir) throws Exception {
        try (var cluster = Cluster.start(dir);
                var clients = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.ok("cluster", "set", "lease=4s", "orphan-wait=15s", "retry-reads=on");
            assertThat(cluster.json("cluster", "show").path("settings").toString())
                    .contains("\"orphan-wait\":\"15s\"", "\"retry-reads\":\"on\"");
            Map<String, Daemon> boxes = Map.of("a", cluster.box("a"), "b", cluster.box("b"));
            Daemon edge = cluster.edge("e");
            cluster.ok("hosts", "add", "shop.example");
            cluster.awaitSettled(2);
            Daemon owner = boxes.get(edge.served("shop.example").path("box").asText());

            owner.signal("STOP");
            var replies = new ArrayList<Future<HttpResponse<String>>>();
            try {
                do {
                    replies.add(clients.submit(() -> edge.request("GET", "shop.example", "/")));
                    Thread.sleep(20);
                } while (!replies.getFirst().isDone());
            } finally {
                owner.powerOff();
            }

            for (var reply : replies) {
                assertThat(reply.get().statusCode()).isEqualTo(200);
                assertThat(reply.get().body()).doesNotContain("\"" + owner.name() + "\"");
            }
            assertThat(edge.metric("lamplighter_edge_read_retries_total"))
                    .as("only the first were sent to the silent box")
                    .isBetween(1.0, replies.size() - 1.0);
        }
    }
}
