package lamplighter.e2e.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A box whose garbage outlives the young generation, as a warden's listings do. */
@Timeout(300)
class BoxHeapIT {
    private static final int ROUNDS = 20;
    private static final int CLIENTS = 200;
    private static final String COOKIE = "Cookie: " + "c".repeat(30_000);

    @TempDir
    Path dir;

    @Test
    void promotedGarbageDoesNotSwellTheHeap() throws IOException {
        try (var cluster = Cluster.start(dir)) {
            List<String> mutes = IntStream.range(0, ROUNDS)
                    .mapToObj("mute.%d.test"::formatted)
                    .toList();
            cluster.ok(Stream.concat(Stream.of("hosts", "add", "shop.test"), mutes.stream())
                    .toArray(String[]::new));
            Daemon edge = cluster.edge("e");
            Daemon box = cluster.box("a", new Probe(dir).boxFlags("--start-timeout=2s"));
            edge.served("shop.test");
            for (String mute : mutes) {
                waitForAnAppThatNeverListens(edge, mute);
            }
            assertThat(box.metric("lamplighter_heap_bytes{state=\"committed\"}"))
                    .isLessThan(80 << 20);
        }
    }

    /** The box keeps 6 MB of headers, more than its young generation holds, until it gives the app up. */
    private static void waitForAnAppThatNeverListens(Daemon edge, String hostname) throws IOException {
        var clients = new ArrayList<Client>();
        try {
            for (int i = 0; i < CLIENTS; i++) {
                clients.add(new Client(edge, "GET /", hostname, COOKIE));
            }
            for (Client client : clients) {
                client.readThrough("\r\n\r\n");
            }
        } finally {
            for (Client client : clients) {
                client.close();
            }
        }
    }
}
