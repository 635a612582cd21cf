package lamplighter.e2e.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code apps top}, {@code restart} and {@code move} on real app processes that share a slot, under requests. */
@Timeout(300)
class AppCommandsIT {
    private static final String HOT = "hot.test";
    private static final String NEIGHBOUR = "neighbour.test";

    @Test
    void aHotAppIsFoundRestartedAndMovedWithNoFailedRequest(@TempDir Path dir) throws IOException {
        var probe = new Probe(dir);
        var done = new AtomicBoolean();
        try (var cluster = Cluster.start(dir, "--slots=1")) {
            cluster.ok("hosts", "add", HOT, NEIGHBOUR);
            cluster.box("a", probe.boxFlags());
            cluster.awaitSettled(1);
            cluster.box("b", probe.boxFlags());
            Daemon edge = cluster.edge("e");
            cluster.awaitSettled(2);
            edge.served(HOT);
            edge.served(NEIGHBOUR);
            CompletableFuture<List<Integer>> statuses = CompletableFuture.supplyAsync(
                    () -> Stream.generate(
                                    () -> edge.request("GET", HOT, "/slow/50").statusCode())
                            .takeWhile(_ -> !done.get())
                            .toList(),
                    Thread.ofVirtual()::start);

            await().atMost(Cluster.PATIENCE)
                    .until(() -> cluster.json("apps", "top").findValuesAsText("app"), List.of(HOT, NEIGHBOUR)::equals);

            cluster.ok("apps", "restart", HOT);
            edge.served(HOT);
            List<Probe.Moment> starts = probe.moments(HOT, "start");
            assertThat(starts).hasSize(2);
            assertThat(Probe.isAlive(starts.getFirst().pid())).isFalse();
            assertThat(probe.moments(NEIGHBOUR, "start"))
                    .singleElement()
                    .matches(start -> Probe.isAlive(start.pid()), "still runs");

            assertThat(cluster.ok("apps", "move", HOT)).contains("from a to b");
            edge.served(HOT);
            assertThat(probe.moments(HOT, "start").getLast().box()).isEqualTo("b");
            probe.assertNeverRanTwiceAtOnce(HOT);

            done.set(true);
            assertThat(statuses.join()).isNotEmpty().containsOnly(200);
        } finally {
            done.set(true);
        }
    }
}
