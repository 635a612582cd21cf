package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@code buckets/0.1.0} is every object of a bucket that release 0.1.0 wrote, never to be edited. It has four slots, a
 * roster with snapshots, catalog pages and a log, and a removed, a moved and a deleted hostname. Box b1 was drained and
 * stopped, and box b0 lost its power while it held everything.
 */
class OldBucketIT {
    @Test
    void aBucketOfTheFirstReleaseOpensWholeAndServes(@TempDir Path dir) throws IOException, URISyntaxException {
        try (var cluster = Cluster.storeOnly(dir)) {
            fill(cluster, Path.of(getClass().getResource("/buckets/0.1.0").toURI()));

            assertThat(cluster.ok("hosts", "export").lines())
                    .hasSize(1 + 519)
                    .contains("*.shop.example,shop", "moved.example,shop", "www0.example,site0.example");
            assertThat(cluster.ok("cluster", "show")).contains("3070");
            assertThat(cluster.ok("boxes")).containsPattern("b1 .*drained");

            assertThat(cluster.run("status").out()).containsPattern("Format +1, .* upgrade box b0");
            assertThat(cluster.run("cluster", "upgrade").err()).contains("still runs on box b0");

            cluster.box("b0");
            Daemon edge = cluster.edge("e0");
            for (String hostname : new String[] {"shop.example", "any.shop.example", "moved.example"}) {
                JsonNode answer = edge.served(hostname);
                assertThat(answer.path("app").asText()).isEqualTo("shop");
                assertThat(answer.path("count").asInt()).isEqualTo(3);
                assertThat(answer.path("generation").asLong()).isGreaterThan(3);
            }
            cluster.awaitSettled(1);
            assertThat(cluster.ok("cluster", "upgrade", "--force")).contains("now has format 2");

            assertThat(cluster.json("hosts", "collect").path("forgotten").asInt())
                    .as("the deleted app; the other two tombstones keep the names of apps")
                    .isOne();
            assertThat(cluster.run("hosts", "add", "dormant.example").err()).contains("keeps its state");
            cluster.ok("hosts", "add", "dormant.example", "--app", "dormant.example");
            cluster.ok("hosts", "add", "deleted.example");
            assertThat(edge.served("dormant.example").path("count").asInt()).isEqualTo(2);
            assertThat(edge.served("deleted.example").path("count").asInt()).isZero();
        }
    }

    private static void fill(Cluster cluster, Path objects) throws IOException {
        try (var storedObjects = cluster.storedObjects();
                Stream<Path> files = Files.walk(objects)) {
            storedObjects.createBucket();
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                storedObjects.create(objects.relativize(file).toString(), Files.readAllBytes(file));
            }
        }
    }
}
