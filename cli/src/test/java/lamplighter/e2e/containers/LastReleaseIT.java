package lamplighter.e2e.containers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lamplighter.drill.fleet.TestNetwork;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Launcher;
import lamplighter.e2e.tools.Tools;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts this release on the disks that a fleet of 0.6.1 left in a power cut. The nodes' disks name the store's address, so the store
 * needs that same port, and these tests a network of their own.
 */
class LastReleaseIT {
    private static final String STORE = "127.0.0.1:9000";
    private static final long GENERATION = 1799566281001L;

    @TempDir
    Path dir;

    @BeforeEach
    void unpackTheDisks() {
        assumeTrue(Launcher.HAS_CGROUPS, "only root can make a network namespace");
        TestNetwork.require();
        TestImages.sh("tar -C \"$1\" -xzf \"$2\"", dir, Tools.CHECKOUT.resolve("testing/buckets/0.6.1.tar.gz"));
    }

    @Test
    void theFleetCarriesOnWithNoRecoveryAndTakesTheNewestFormat() {
        try (var cluster = Cluster.storeOnlyAt(STORE, dir)) {
            cluster.store().powerOff();
            Daemon edge = cluster.edge("e", "--data", dir.resolve("e").toString());
            edge.awaitAdminPort();
            await().atMost(Cluster.PATIENCE)
                    .untilAsserted(() -> assertThat(edge.admin("/v1/members").body())
                            .as("what the edge knows from its disk alone")
                            .contains("0fbfbad35e05b07b"));

            cluster.startStore();
            cluster.box("a");
            assertWhole(cluster, edge);

            cluster.awaitSettled(1);
            assertThat(cluster.ok("cluster", "upgrade")).contains("format 5");
            assertThat(edge.increment("shop.example").path("count").asInt()).isEqualTo(4);
        }
    }

    @Test
    void theBoxsDiskStillShowsABucketThatHasGoneBack() throws IOException {
        Files.move(dir.resolve("store"), dir.resolve("later-store"));
        Files.move(dir.resolve("earlier-store"), dir.resolve("store"));
        try (var cluster = Cluster.storeOnlyAt(STORE, dir)) {
            cluster.box("a");

            await().atMost(Cluster.PATIENCE)
                    .untilAsserted(() -> assertThat(cluster.run("status").out()).contains("HALTED", "went back"));
        }
    }

    @Test
    void theBackupRestoresIntoAnotherStore() throws IOException {
        try (var cluster = Cluster.storeOnly(Files.createDirectory(dir.resolve("elsewhere")))) {
            String backup = dir.resolve("backup").toString();
            cluster.ok("restore", "--none-cut-off", "--source-is-gone", backup);
            cluster.box("b");

            assertWhole(cluster, cluster.edge("f"));
        }
    }

    private static void assertWhole(Cluster cluster, Daemon edge) {
        for (String hostname : List.of("shop.example", "any.shop.example", "www600.example")) {
            JsonNode answer = edge.served(hostname);
            assertThat(answer.path("count").asInt()).isEqualTo(3);
            assertThat(answer.path("generation").asLong()).isGreaterThan(GENERATION);
        }
        assertThat(edge.served("blog.example").path("count").asInt()).isEqualTo(1);
        assertThat(cluster.ok("hosts", "export")).hasLineCount(1 + 603).doesNotContain("gone.example");
        assertThat(cluster.ok("cluster", "show")).containsPattern("orphan-wait +7s");
        assertThat(cluster.ok("apps", "show", "shop")).containsPattern("env.V +3");
        cluster.ok("apps", "rollback", "shop");
        assertThat(cluster.ok("apps", "show", "shop")).containsPattern("env.V +2");
    }
}
