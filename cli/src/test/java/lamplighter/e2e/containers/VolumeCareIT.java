package lamplighter.e2e.containers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Result;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** An operator looks after the volumes of real containers. Each test has apps of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class VolumeCareIT {
    private Path dir;
    private Path layout;
    private Cluster cluster;
    private Daemon edge;
    private Daemon box;

    @BeforeAll
    void startFleet(@TempDir Path folder) {
        dir = folder;
        layout = TestImages.layout();
        cluster = Cluster.start(dir);
        String key = dir.resolve("key").toString();
        cluster.ok(
                "cluster",
                "set",
                "secret-key=" + cluster.ok("secrets", "keygen", key).strip());
        edge = cluster.edge("e");
        startBox();
    }

    private void startBox() {
        box = cluster.box(
                "a", "--app-runtime=runc", "--app-image-dir=" + layout, "--secret-key-file=" + dir.resolve("key"));
        cluster.awaitSettled(1);
    }

    @AfterAll
    void stopFleet() throws IOException {
        cluster.close();
    }

    @Test
    void snapshotsOfABusyAppAndThoseBeforeDeploysAreRestoredAndUndone() throws InterruptedException {
        create("busy");
        var clients = new NoteWriters(edge, "busy.example").start();
        String snapshot = cluster.ok("volumes", "snapshot", "busy").strip();
        clients.awaitMore();
        await().atMost(Cluster.PATIENCE).untilAsserted(() -> {
            assertThat(cluster.run("status").out())
                    .containsPattern("Volumes +[1-9] open, with [1-9].*; [1-9][0-9,]* saves a minute");
            assertThat(box.admin("/metrics").body())
                    .containsPattern("\nlamplighter_volume_saves_total [1-9]")
                    .containsPattern("\nlamplighter_volume_bytes [1-9]");
        });
        clients.close();
        add("busy", "note-before-the-deploy");
        cluster.ok("apps", "deploy", "busy", "env.EDITION=2");
        add("busy", "note-after-the-deploy");

        String undo = cluster.json("volumes", "restore", "busy", snapshot)
                .path("undo_snapshot")
                .asText();
        assertThat(notes("busy")).isNotEmpty().allMatch(note -> note.matches("note-[0-9]+"));

        cluster.ok(
                "volumes",
                "restore",
                "busy",
                snapshots("busy").stream()
                        .filter(id -> id.startsWith("deploy-"))
                        .findFirst()
                        .orElseThrow());
        assertThat(notes("busy")).contains("note-before-the-deploy").doesNotContain("note-after-the-deploy");

        cluster.ok("volumes", "restore", "busy", undo);
        assertThat(notes("busy")).contains("note-after-the-deploy");
        clients.assertAllAreKept();
    }

    @Test
    void anExportOfABusyAppFillsOneThatHasNeverRunAndABadArchiveChangesNothing() throws InterruptedException {
        create("source");
        cluster.ok("apps", "create", "copy", "image=oci:" + layout + ":notes", "volume=/data", "volume-size=64MiB");
        add("source", "note-first");
        try (var _ = new NoteWriters(edge, "source.example").start()) {
            Result piped = cluster.sh("\"$@\" volumes export source | tee source.tar | \"$@\" volumes import copy");
            assertThat(piped.exit()).as(piped.toString()).isZero();
        }
        cluster.ok("hosts", "add", "copy.example", "--app", "copy");
        add("copy", "note-second");
        List<String> before = notes("copy");
        assertThat(before).contains("note-first", "note-second").allMatch(note -> note.startsWith("note-"));

        Result cut = cluster.sh(
                "mkdir data; truncate -s 9M data/large; tar -cf large.tar data; truncate -s 8M large.tar; \"$@\" volumes import copy <large.tar");

        assertThat(cut.exit()).isEqualTo(1);
        assertThat(cut.err()).contains("nothing was changed", "ends too soon");
        assertThat(notes("copy")).isEqualTo(before);
        assertThat(cluster.sh("\"$@\" volumes import copy <source.tar").exit()).isZero();
        assertThat(notes("copy")).contains("note-first").doesNotContain("note-second");
        JsonNode shown = cluster.json("volumes", "show", "copy");
        assertThat(shown.path("folders").toString()).isEqualTo("[\"/data\"]");
        assertThat(shown.path("quota_bytes").asLong()).isEqualTo(64 << 20);
        assertThat(shown.path("bytes").asLong()).isPositive();
        assertThat(cluster.ok("apps", "show", "copy")).contains("/data: ", "of 64.0 MiB");
    }

    @Test
    void aBackupBringsOneCustomerBackEvenAfterItsDeletionFromAnotherBucket() throws Exception {
        cluster.ok("cluster", "set", "volume-bucket=s3://fleet-data");
        create("customer", "secret.PASSWORD=@" + Files.writeString(dir.resolve("password"), "hunter2"));
        add("customer", "note-kept");
        cluster.ok("cluster", "set", "volume-bucket=");
        create("neighbour");
        assertThat(cluster.run("cluster", "move", "--to", "s3://far", "--to-endpoint", "http://127.0.0.1:1")
                        .err())
                .contains("the volumes in s3://fleet-data could not be reached");
        JsonNode volume = cluster.json("volumes", "show", "customer");
        assertThat(volume.path("bucket").asText()).isEqualTo("s3://fleet-data");
        String backup = dir.resolve("backup").toString();
        var neighbours = new NoteWriters(edge, "neighbour.example").start();
        cluster.ok("backup", backup);
        add("customer", "note-later");

        cluster.ok("restore", backup, "--app", "customer");
        assertThat(notes("customer")).containsExactly("note-kept");

        cluster.ok("apps", "delete", "customer");
        cluster.ok("restore", backup, "--app", "customer");
        assertThat(notes("customer")).containsExactly("note-kept");

        neighbours.close();
        neighbours.assertAllAreKept();
        String id = cluster.json("volumes", "show", "neighbour").path("id").asText();
        try (var objects = cluster.storedObjects()) {
            assertThat(objects.tags("volumes/" + id)).isNotEmpty();
            cluster.ok("apps", "delete", "neighbour");
            assertThat(objects.tags("volumes/" + id)).containsOnlyKeys("volumes/" + id + "/head");
        }
    }

    @Test
    void aBoxErasesWhatItHadCachedOfAnAppThatWasDeletedWhileItWasOff() throws InterruptedException {
        create("gone");
        add("gone", "note-private");
        String id = cluster.json("volumes", "show", "gone").path("id").asText();
        String findCache = "find . -path '*/volume-cache/%s/*'".formatted(id);
        // A small volume lies wholly in its head.
        try (var _ = new NoteWriters(edge, "gone.example").start()) {
            await().atMost(Cluster.PATIENCE)
                    .until(() -> !cluster.sh(findCache).out().isEmpty());
        }
        assertThat(box.terminate()).isZero();
        cluster.ok("apps", "delete", "gone");
        String left = cluster.sh(findCache).out();

        startBox();

        assertThat(left).isNotEmpty();
        await().atMost(Cluster.PATIENCE).until(() -> cluster.sh(findCache).out().isEmpty());
        assertThat(cluster.json("volumes", "orphans").path("orphans")).isEmpty();
    }

    @Test
    void anAppWhoseVolumeIsLostServesAgainAfterAnImport() {
        create("unlucky");
        add("unlucky", "note-exported");
        assertThat(cluster.sh("\"$@\" volumes export unlucky >unlucky.tar").exit())
                .isZero();
        String id = cluster.json("volumes", "show", "unlucky").path("id").asText();
        try (var objects = cluster.storedObjects()) {
            objects.delete("volumes/" + id + "/head");
        }
        assertThat(cluster.run("volumes", "show", "unlucky").out()).contains("LOST");

        assertThat(cluster.sh("\"$@\" volumes import unlucky <unlucky.tar").exit())
                .isZero();

        add("unlucky", "note-later");
        assertThat(notes("unlucky")).containsExactlyInAnyOrder("note-exported", "note-later");
    }

    @Test
    void aSuspendedAppKeepsItsLastWritesAndItsVolumeCanBeExportedAndImported() throws InterruptedException {
        create("unpaid", "always-on=on");
        add("unpaid", "note-first");
        var clients = new NoteWriters(edge, "unpaid.example").start();

        cluster.ok("apps", "suspend", "unpaid");

        clients.close();
        assertIsRefusedAsSuspended("unpaid");
        assertThat(cluster.run("apps", "deploy", "unpaid", "env.EDITION=2").err())
                .contains("is suspended");
        assertThat(cluster.ok("apps", "show", "unpaid")).contains("Suspended").doesNotContain("Dark");
        Result piped =
                cluster.sh("\"$@\" volumes export unpaid >unpaid.tar && \"$@\" volumes import unpaid <unpaid.tar");
        assertThat(piped.exit()).as(piped.toString()).isZero();
        assertIsRefusedAsSuspended("unpaid");

        cluster.ok("apps", "resume", "unpaid");

        assertThat(notes("unpaid")).contains("note-first");
        clients.assertAllAreKept();
    }

    private void assertIsRefusedAsSuspended(String app) {
        var reply = edge.awaitReply(
                app + ".example",
                any -> any.statusCode() == 200
                        || any.headers().allValues("Lamplighter-Refused").contains("suspended"));
        assertThat(reply.statusCode()).isEqualTo(503);
    }

    @Test
    void aRestoreOfTheFleetUnderARunningAppCanBeUndone() {
        create("shop");
        add("shop", "note-kept");
        String backup = dir.resolve("whole").toString();
        cluster.ok("backup", backup);
        add("shop", "note-later");

        cluster.ok("restore", backup, "--none-cut-off");

        assertThat(notes("shop")).containsExactly("note-kept");
        cluster.awaitSettled(1);
        List<String> unscheduled = snapshots("shop").stream()
                .filter(id -> !id.matches("(hourly|daily)-.*"))
                .toList();
        cluster.ok("volumes", "restore", "shop", unscheduled.getLast());
        assertThat(notes("shop")).containsExactlyInAnyOrder("note-kept", "note-later");
    }

    private void create(String app, String... keys) {
        cluster.ok(Stream.concat(
                        Stream.of("apps", "create", app, "image=oci:" + layout + ":notes", "volume=/data"),
                        Stream.of(keys))
                .toArray(String[]::new));
        cluster.ok("hosts", "add", app + ".example", "--app", app);
    }

    /** A write whose reply was lost may have been made, so each try looks first. */
    private void add(String app, String note) {
        await().atMost(Cluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> notes(app).contains(note)
                        || edge.request("POST", app + ".example", "/wal/" + note)
                                        .statusCode()
                                == 200);
    }

    private List<String> notes(String app) {
        return await().atMost(Cluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> edge.request("GET", app + ".example", "/wal"), reply -> reply.statusCode() == 200)
                .body()
                .lines()
                .toList();
    }

    /** Without the periodic ones, which come with the time. */
    private List<String> snapshots(String app) {
        return cluster.json("volumes", "show", app).path("snapshots").findValuesAsText("id").stream()
                .filter(id -> !id.matches("(hourly|daily)-.*"))
                .toList();
    }
}
