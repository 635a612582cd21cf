package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** SIGHUP comes from log rotation and from closed terminals, and neither means that a node should stop. */
@Timeout(300)
class HangUpIT {
    @Test
    void everyKindOfNodeCarriesOn(@TempDir Path dir) {
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", "shop.test");
            List<Daemon> nodes = List.of(cluster.edge("e"), cluster.box("a"), cluster.store());
            Daemon edge = nodes.getFirst();
            edge.served("shop.test");

            nodes.forEach(node -> node.signal("HUP"));

            cluster.ok("hosts", "add", "blog.test");
            assertThat(nodes).allMatch(node -> node.process().isAlive());
            assertThat(edge.increment("shop.test").path("count").asInt()).isOne();
        }
    }
}
