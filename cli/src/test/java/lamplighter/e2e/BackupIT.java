package lamplighter.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import lamplighter.protocol.state.binding.Binding;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Backups, copies and lost state, through the commands. */
@Execution(ExecutionMode.CONCURRENT)
class BackupIT {
    private static final String SHOP = "shop.example";

    @TempDir
    Path dir;

    private Cluster cluster;
    private Daemon box;
    private Daemon edge;
    private String backup;

    @BeforeEach
    void aRunningFleetIsBackedUp() {
        cluster = Cluster.start(dir, "--slots=1");
        box = cluster.box("a");
        edge = cluster.edge("edge");
        cluster.ok("hosts", "add", SHOP);
        edge.served(SHOP);
        edge.increment(SHOP);
        backup = dir.resolve("backups/first").toString();
        assertThat(cluster.ok("backup", backup)).contains("1 hostname and 1 app");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRestoreTakesTheFleetBackAndADamagedBackupDoesNot() throws IOException {
        long generation = edge.increment(SHOP).path("generation").asLong();
        assertThat(cluster.run("backup", backup).err()).contains("is not empty");
        Path state = Path.of(backup, "state/0.json");
        Files.move(state, dir.resolve("aside"));
        Result refused = cluster.run("restore", backup);
        assertThat(refused.exit()).isOne();
        assertThat(refused.err()).contains("damaged", "state/0.json");
        assertThat(edge.increment(SHOP).path("count").asInt()).isEqualTo(3);
        Files.move(dir.resolve("aside"), state);

        cluster.ok("restore", backup);

        JsonNode answer = edge.served(SHOP);
        assertThat(answer.path("count").asInt()).isOne();
        assertThat(answer.path("generation").asLong()).isGreaterThan(generation);
    }

    @Test
    void anotherStoreNeedsNoInit() throws IOException {
        assertThat(box.terminate()).isZero();
        try (Cluster other = Cluster.storeOnly(Files.createDirectory(dir.resolve("other")))) {
            other.ok("restore", backup, "--none-cut-off");
            other.box("b");

            assertThat(other.edge("edge").served(SHOP).path("count").asInt()).isOne();
            assertThat(cluster.run("hosts", "add", "late.example").err()).contains("has been restored into");
        }
    }

    @Test
    void aRehearsalServesBesideItsFleetAndGivesItNoState() throws IOException {
        try (Cluster other = Cluster.storeOnly(Files.createDirectory(dir.resolve("other")))) {
            assertThat(other.run("restore", backup, "--none-cut-off").err()).contains("still runs", "--rehearsal");
            other.ok("restore", backup, "--none-cut-off", "--rehearsal");
            assertThat(other.ok("cluster", "show")).contains("rehearsal");
            other.box("b");

            assertThat(other.edge("edge").served(SHOP).path("count").asInt()).isOne();

            String rehearsed = dir.resolve("backups/rehearsed").toString();
            other.ok("backup", rehearsed);
            assertThat(cluster.run("restore", rehearsed, "--lost-only").err()).contains("backup of a rehearsal");
        }
    }

    @Test
    void aFreshBoxOnACopyOfTheBucketDoesNotServeBesideTheOriginal() throws IOException {
        try (Cluster other = Cluster.storeOnly(Files.createDirectory(dir.resolve("other")));
                var original = cluster.storedObjects();
                var copy = other.storedObjects()) {
            copy.createBucket();
            original.tags("")
                    .keySet()
                    .forEach(key -> copy.create(key, original.text(key).getBytes(UTF_8)));

            Daemon fresh = other.box("fresh");

            fresh.awaitLog("is a copy");
            assertThat(other.run("status").err()).contains("is a copy", "lamplighter recover");
            assertThat(fresh.log()).doesNotContain("joined as incarnation");
        }
    }

    @Test
    void stateThatDiesWithItsOwnerIsRefusedUntilItIsRestoredOrGivenUp() throws IOException {
        String later = "later.example";
        cluster.ok("hosts", "add", later);
        box.powerOff();
        try (var storedObjects = cluster.storedObjects()) {
            storedObjects.delete(Binding.key(0));
        }

        assertThat(cluster.ok("recover", "--none-cut-off")).contains("state is lost: later.example, shop.example");
        cluster.box("b");
        edge.awaitReply(
                SHOP, reply -> reply.headers().allValues("Lamplighter-Refused").contains("state-lost"));
        Result status = cluster.run("status", "--strict");
        assertThat(status.exit()).isOne();
        assertThat(status.out()).contains("the state of later.example, shop.example");

        assertThat(cluster.run("restore", backup, "--lost-only").out()).contains("has none for: later.example");
        assertThat(edge.served(SHOP).path("count").asInt()).isOne();
        assertThat(edge.request("GET", later, "/").statusCode()).isEqualTo(503);
        assertThat(cluster.ok("apps", "show", later))
                .contains("restore that, or run 'lamplighter apps confirm-lost " + later + "'");
        cluster.ok("apps", "confirm-lost", later);
        assertThat(edge.served(later).path("count").asInt()).isZero();
        assertThat(cluster.json("status").path("lost_apps")).isEmpty();
    }
}
