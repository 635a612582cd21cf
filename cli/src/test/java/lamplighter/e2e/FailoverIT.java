package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A hostname's life on real processes: it moves for each reason there is, and its counter always comes along. */
@Execution(ExecutionMode.CONCURRENT)
class FailoverIT {
    private static final String SHOP = "shop.example";

    @TempDir
    Path dir;

    @Test
    void aSilentDeathAndAnEvictionMoveTheHostnameWithItsCounter() {
        try (var cluster = Cluster.start(dir)) {
            var boxes = Stream.of("a", "b", "c").collect(Collectors.toMap(name -> name, name -> cluster.box(name)));
            Daemon edge = cluster.edge("edge");
            cluster.ok("hosts", "add", SHOP);
            cluster.awaitSettled(3);
            edge.served(SHOP);
            JsonNode first = edge.increment(SHOP);
            String dead = first.path("box").asText();

            boxes.get(dead).powerOff();

            JsonNode second = assertMoved(edge, first);
            JsonNode shown = Launcher.parse(cluster.okOnceReached("hosts", "show", SHOP, "--json"));
            assertThat(shown.properties())
                    .containsAll(
                            Launcher.parse(edge.admin("/v1/hostnames/" + SHOP).body())
                                    .properties());
            assertThat(shown.at("/last_move/cause").asText()).contains("box " + dead + " left");

            String stuck = second.path("box").asText();
            boxes.get(stuck).signal("STOP");
            cluster.ok("evict", stuck);

            String last = assertMoved(edge, second).path("box").asText();
            assertThat(cluster.okOnceReached("hosts", "list", "--dark")).doesNotContain(SHOP);
            assertThat(cluster.okOnceReached("boxes")).containsPattern(last + " +test +serving +1 ");
            // This list gives no reason for what it leaves out.
            await().atMost(Cluster.PATIENCE)
                    .until(() -> cluster.ok("hosts", "list", "--box", last).contains(SHOP));
        }
    }

    @Test
    void operatorsMoveAHostnameBetweenBoxesAndApps() {
        try (var cluster = Cluster.start(dir)) {
            cluster.box("a");
            cluster.box("b");
            Daemon edge = cluster.edge("edge");
            cluster.ok("hosts", "add", SHOP, "--app", "shop");
            cluster.ok("cluster", "set", "lease=12s", "rebalance=off");
            cluster.awaitSettled(2);
            edge.served(SHOP);
            JsonNode first = edge.increment(SHOP);
            assertThat(cluster.json("cluster", "show").at("/settings/lease").asText())
                    .isEqualTo("12s");

            cluster.ok("drain", first.path("box").asText());
            JsonNode drained = assertMoved(edge, first);
            cluster.ok("undrain", first.path("box").asText());

            cluster.ok("hosts", "add", SHOP, "--app", "other", "--replace", "--create-app");
            JsonNode replaced =
                    edge.served(SHOP, answer -> answer.path("app").asText().equals("other"));
            assertThat(generation(replaced)).isGreaterThan(generation(drained));
            assertThat(replaced.path("count").asInt()).isZero();
            assertThat(cluster.json("apps", "show", "shop").path("state_bytes").asInt())
                    .isPositive();

            cluster.ok("apps", "delete", "shop");
            cluster.ok("hosts", "add", "again.example", "--app", "shop");
            assertThat(edge.served("again.example").path("count").asInt()).isZero();

            cluster.ok("hosts", "remove", SHOP);
            edge.awaitReply(SHOP, reply -> reply.statusCode() == 404);
        }
    }

    private static JsonNode assertMoved(Daemon edge, JsonNode before) {
        JsonNode after = edge.served(SHOP, answer -> !answer.path("box").equals(before.path("box")));
        assertThat(generation(after)).isGreaterThan(generation(before));
        assertThat(after.path("count").asInt()).isEqualTo(1);
        return after;
    }

    private static long generation(JsonNode answer) {
        return answer.path("generation").asLong();
    }
}
