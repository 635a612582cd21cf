package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each box has a mount namespace of its own, in which the kernel seems to give the boot id and the hardware id that the test chooses. */
@Execution(ExecutionMode.CONCURRENT)
@EnabledIfSystemProperty(named = "user.name", matches = "root", disabledReason = "only root can mount")
class PowerCutIT {
    private static final String SHOP = "shop.example";
    private static final Duration LEASE = Duration.ofSeconds(12);

    private static final String MACHINE = """
            mount -t tmpfs machine /sys/class
            mkdir -p /sys/class/dmi/id
            echo "$1" >/sys/class/dmi/id/product_uuid
            echo "$2" >/sys/class/boot_id
            mount --bind /sys/class/boot_id /proc/sys/kernel/random/boot_id
            shift 2
            exec "$@"
            """;

    @TempDir
    Path dir;

    @Test
    void aBoxThatHasBootedAgainSealsItsPredecessorAndServesItsState() throws InterruptedException {
        try (var cluster = Cluster.start(dir)) {
            Daemon first = cluster.boxUnder(machine("hardware", "first boot"), "a");
            Daemon edge = serveTheShop(cluster);
            JsonNode before = edge.increment(SHOP);

            powerOffBetweenBeats(cluster, first);
            Thread.sleep(LEASE.plusSeconds(10));
            Daemon second = cluster.boxUnder(machine("hardware", "second boot"), "a");

            JsonNode after = edge.served(SHOP);
            assertThat(after.path("count").asInt()).isOne();
            assertThat(after.path("generation").asLong())
                    .isGreaterThan(before.path("generation").asLong());
            second.awaitLog("sealed_predecessor").doesNotContain("name_taken");
        }
    }

    @Test
    void aCloneLeavesItsOriginalServing() throws IOException, InterruptedException {
        try (var cluster = Cluster.start(dir)) {
            Daemon original = cluster.boxUnder(machine("hardware", "first boot"), "a");
            Daemon edge = serveTheShop(cluster);
            JsonNode before = edge.increment(SHOP);

            // Its logbook is the original's own, and so as new as can be.
            assertThat(dir.resolve("a/last-beat.json")).exists();
            Files.move(original.logFile(), dir.resolve("original.log"));
            Daemon clone = cluster.boxUnder(machine("hardware", "the clone's boot"), "a");
            clone.awaitLog("name_taken");
            Thread.sleep(LEASE.plusSeconds(3));

            assertThat(clone.log()).doesNotContain("sealed_predecessor");
            assertThat(edge.increment(SHOP).path("generation")).isEqualTo(before.path("generation"));
        }
    }

    /** A beat that has landed, and is not yet in the logbook, would have to be watched. */
    private void powerOffBetweenBeats(Cluster cluster, Daemon box) {
        try (StoredObjects bucket = cluster.storedObjects()) {
            await().atMost(Cluster.PATIENCE).ignoreException(IOException.class).until(() -> {
                box.signal("CONT");
                Thread.sleep(300);
                box.signal("STOP");
                Thread.sleep(500);
                return sequenceIn(Files.readString(dir.resolve("a/last-beat.json")))
                        .equals(sequenceIn(bucket.text("beats/a")));
            });
        }
        box.powerOff();
    }

    private static JsonNode sequenceIn(String json) {
        return Launcher.parse(json).required("sequence");
    }

    private static Daemon serveTheShop(Cluster cluster) {
        Daemon edge = cluster.edge("edge");
        cluster.ok("cluster", "set", "lease=" + LEASE.toSeconds() + "s");
        cluster.ok("hosts", "add", SHOP);
        cluster.awaitSettled(1);
        edge.served(SHOP);
        return edge;
    }

    private static List<String> machine(String hardware, String boot) {
        return List.of("unshare", "--mount", "sh", "-ec", MACHINE, "sh", hardware, boot);
    }
}
