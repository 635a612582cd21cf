package lamplighter.e2e.containers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Installed;
import lamplighter.e2e.UsageFiles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * An app keeps notes in SQLite, in both journal modes, and in plain files, and never syncs. Clients write and read through each event.
 * Every test ends by finding all that any client was ever told. A box that has gone is replaced by one with an empty disk.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class VolumesIT {
    private final Map<String, Daemon> boxes = new HashMap<>();
    private Path dir;
    private Path layout;
    private Cluster cluster;
    private Daemon edge;
    private NoteWriters clients;
    private Daemon owner;
    private String app;
    private String hostname;
    private int started;

    @BeforeAll
    void startFleet(@TempDir Path dir) {
        this.dir = dir;
        layout = TestImages.layout();
        cluster = Cluster.start(dir);
        cluster.ok("cluster", "set", "rebalance=off");
        edge = cluster.edge("e");
    }

    @BeforeEach
    void write() {
        haveTwoBoxes();
        app = "notes" + ++started; // One that had been on two dead boxes would be suspected of harming them.
        hostname = app + ".example";
        assertThat(create(app)).contains("Its volume keeps /data.");
        clients = new NoteWriters(edge, hostname).start();
        owner = boxes.get(servingBox());
        owner.awaitLog("app " + app + " woke");
    }

    @AfterEach
    void nothingIsLost() throws InterruptedException {
        clients.close();
        clients.assertAllAreKept();
        delete(app);
    }

    @AfterAll
    void stopFleet() throws IOException {
        cluster.close();
    }

    @Test
    void aSleep() throws InterruptedException {
        clients.close();
        cluster.ok("apps", "set", app, "idle-timeout=200ms");
        owner.awaitLog("app " + app + " is asleep");
        cluster.ok("apps", "set", app, "idle-timeout=");
    }

    @Test
    void itsSavesAndSizeAreInItsUsage() {
        await().atMost(Cluster.PATIENCE)
                .untilAsserted(() -> assertThat(
                                UsageFiles.linesIn(dir.resolve(owner.name()).resolve("usage")))
                        .filteredOn(record -> record.path("app").asText().equals(app))
                        .anyMatch(record -> Stream.of(
                                        "volume_saves", "volume_bytes", "cpu_seconds", "memory_byte_seconds")
                                .allMatch(field -> record.path(field).asDouble() > 0)));
    }

    @Test
    void aDeployAndItsRollback() {
        cluster.ok("apps", "deploy", app, "env.EDITION=2");
        clients.awaitMore();
        assertThat(cluster.ok("apps", "rollback", app)).contains("Its volume keeps /data.");
        clients.awaitMore();
    }

    @Test
    void aFolderThatIsTakenAwayKeepsItsData() throws InterruptedException {
        clients.close();
        cluster.ok("apps", "deploy", app, "volume=off");
        assertThat(edge.request("GET", hostname, "/wal").body()).isEmpty();
        cluster.ok("apps", "deploy", app, "volume=");
    }

    @Test
    void aDrain() {
        cluster.ok("drain", owner.name());
        awaitAnotherBox();
        cluster.ok("undrain", owner.name());
    }

    @Test
    void anUpgradeInPlace() {
        Installed.upgrade(owner);
        clients.awaitMore();
        assertThat(owner.log()).containsOnlyOnce("app " + app + " woke");
    }

    @Test
    void theLossOfItsBoxWithItsDisk() {
        owner.powerOff();
        boxes.remove(owner.name());
        awaitAnotherBox();
    }

    @Test
    void aPausePastTheLease() {
        List<ProcessHandle> machine = Stream.concat(
                        Stream.of(owner.process().toHandle()), owner.process().descendants())
                .toList();
        Daemon.signal("STOP", machine);
        try {
            awaitAnotherBox();
        } finally {
            // The app and its keeper wake first, with requests in hand.
            Daemon.signal("CONT", machine.reversed());
        }
        clients.awaitMore();
    }

    @Test
    void anOutageOfTheBucket() {
        cluster.store().signal("STOP");
        try {
            var write = CompletableFuture.supplyAsync(
                    () -> edge.request("POST", hostname, "/files/note-in-the-outage"),
                    Thread.ofPlatform().daemon()::start);
            assertThat(write.join().statusCode()).isGreaterThan(500);
        } finally {
            cluster.store().signal("CONT");
        }
        clients.awaitMore();
    }

    @Test
    void anAppWhoseHeadIsGoneIsRefused() {
        create("unlucky");
        edge.awaitReply("unlucky.example", reply -> reply.statusCode() == 200);
        String id = cluster.json("apps", "show", "unlucky").path("id").asText();
        try (var objects = cluster.storedObjects()) {
            objects.tags("volumes/" + id).keySet().forEach(objects::delete);
        }

        await().atMost(Cluster.PATIENCE).until(() -> {
            var reply = edge.request("POST", "unlucky.example", "/files/note-1");
            assertThat(reply.statusCode()).isNotEqualTo(200);
            return reply.headers().allValues("Lamplighter-Refused").contains("state-lost");
        });
        delete("unlucky");
    }

    private void delete(String name) {
        cluster.ok("hosts", "remove", name + ".example");
        cluster.ok("apps", "delete", name);
    }

    private String create(String name) {
        String said = cluster.ok("apps", "create", name, "image=oci:" + layout + ":notes");
        cluster.ok("hosts", "add", name + ".example", "--app", name);
        return said;
    }

    private void haveTwoBoxes() {
        while (boxes.size() < 2) {
            String name = "box" + ++started;
            boxes.put(name, cluster.box(name, "--app-runtime=runc", "--app-image-dir=" + layout));
        }
        cluster.awaitSettled(2);
    }

    private String servingBox() {
        return edge.awaitReply(hostname, reply -> reply.statusCode() == 200).body();
    }

    private void awaitAnotherBox() {
        edge.awaitReply(
                hostname, reply -> reply.statusCode() == 200 && !reply.body().equals(owner.name()));
        clients.awaitMore();
    }
}
