package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Converts each of {@code testing/buckets}, and serves it. */
class OldBucketIT {
    static final Path BUCKETS = Path.of(System.getProperty("lamplighter.launcher"))
            .resolveSibling("../testing/buckets")
            .normalize();

    @ParameterizedTest
    @CsvSource({"0.1.0, 519, 3", "0.4.0, 537, 4", "0.5.0, 536, 1799404909"})
    void aBucketOfAnEarlierReleaseOpensWholeAndServes(String release, int hostnames, long generation, @TempDir Path dir)
            throws IOException {
        try (var cluster = Cluster.storeOnly(dir)) {
            fill(cluster, BUCKETS.resolve(release));
            cluster.box("b0");
            Daemon edge = cluster.edge("e0");
            assertThat(cluster.run("hosts", "export").err()).contains("run 'lamplighter cluster upgrade'");

            assertThat(cluster.ok("cluster", "upgrade")).contains("now has format 5, with " + hostnames + " hostnames");

            for (String hostname : List.of("shop.example", "any.shop.example", "moved.example")) {
                JsonNode answer = edge.served(hostname);
                assertThat(answer.path("app").asText()).isEqualTo("shop");
                assertThat(answer.path("count").asInt()).isEqualTo(3);
                assertThat(answer.path("generation").asLong()).isGreaterThan(generation);
            }
            assertThat(edge.increment("shop.example").path("count").asInt()).isEqualTo(4);
            assertThat(cluster.ok("hosts", "export"))
                    .hasLineCount(1 + hostnames)
                    .contains("*.shop.example,shop,", "moved.example,shop,", "www0.example,site0.example,");
            assertThat(cluster.ok("cluster", "show")).contains("3070");
            assertThat(cluster.ok("boxes")).containsPattern("b1 .*drained");

            assertThat(cluster.run("hosts", "add", "dormant.example").err()).contains("keeps its state");
            cluster.ok("hosts", "add", "dormant.example", "--app", "dormant.example");
            cluster.ok("hosts", "add", "deleted.example");
            assertThat(edge.served("dormant.example").path("count").asInt()).isEqualTo(2);
            assertThat(edge.served("deleted.example").path("count").asInt()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBucketAndTheBackupOfFormat3OpenWhole(boolean fromBackup, @TempDir Path dir) throws IOException {
        try (var cluster = Cluster.storeOnly(dir)) {
            fill(cluster, fromBackup ? Files.createDirectory(dir.resolve("nothing")) : BUCKETS.resolve("0.6.0"));
            if (fromBackup) {
                cluster.ok(
                        "restore",
                        "--none-cut-off",
                        "--source-is-gone",
                        BUCKETS.resolve("0.6.0-backup").toAbsolutePath().toString());
            } else {
                assertThat(cluster.run("status").err()).contains("this bucket is a copy");
                cluster.ok("recover", "--none-cut-off");
            }
            cluster.box("b0");
            Daemon edge = cluster.edge("e0");

            for (String hostname : List.of("shop.example", "any.shop.example", "www600.example")) {
                JsonNode answer = edge.served(hostname);
                assertThat(answer.path("count").asInt()).isEqualTo(3);
                assertThat(answer.path("generation").asLong()).isGreaterThan(1799463600002L);
            }
            assertThat(edge.increment("shop.example").path("count").asInt()).isEqualTo(4);
            assertThat(cluster.ok("hosts", "export")).hasLineCount(1 + 604).doesNotContain("app-3.example.com");
            assertThat(cluster.ok("cluster", "show")).containsPattern("orphan-wait +7s");
            assertThat(cluster.ok("apps", "show", "shop")).containsPattern("env.V +3");
            cluster.ok("apps", "rollback", "shop");
            assertThat(cluster.ok("apps", "show", "shop")).containsPattern("env.V +2");
        }
    }

    private static void fill(Cluster cluster, Path objects) throws IOException {
        try (var storedObjects = cluster.storedObjects()) {
            storedObjects.createBucketFrom(objects);
        }
    }
}
