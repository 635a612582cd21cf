package lamplighter.e2e.containers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.tools.Tools;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the bucket and the backup that 0.7.0 wrote, each with a volume, and serves them. */
class Format4IT {
    private static final Map<String, Class<?>> TYPES = Map.of(
            "apps/.*", Binding.class,
            "beats/.*", Beat.class,
            "catalog/(head|copy)", CatalogHead.class,
            "edges", EdgeDirectory.Listing.class,
            "roster", RosterHead.class,
            "rosters/\\d.*", Roster.class,
            "state/.*", StatePage.class);

    @TempDir
    Path dir;

    @BeforeEach
    void unpack() {
        TestImages.sh("tar -C \"$1\" -xzf \"$2\"", dir, Tools.CHECKOUT.resolve("testing/buckets/0.7.0.tar.gz"));
    }

    /** A reader skips unknown fields, so one that was renamed or dropped would otherwise go unnoticed. */
    @Test
    void eachObjectIsReadAndWrittenUnchanged() throws IOException {
        List<String> keys = TestImages.sh("find \"$1\" -type f -printf '%P\\n'", dir.resolve("bucket"))
                .lines()
                .toList();
        for (var type : TYPES.entrySet()) {
            List<String> ofType =
                    keys.stream().filter(key -> key.matches(type.getKey())).toList();
            assertThat(ofType).as(type.getKey()).isNotEmpty();
            for (String key : ofType) {
                byte[] stored = Files.readAllBytes(dir.resolve("bucket").resolve(key));
                byte[] rewritten =
                        Json.encode(Json.decode(stored, type.getValue()).orElseThrow());
                assertThat(new String(rewritten, UTF_8)).as(key).isEqualTo(new String(stored, UTF_8).strip());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBucketAndTheBackupOpenWhole(boolean fromBackup) throws IOException {
        Path layout = TestImages.layout();
        try (var cluster = Cluster.storeOnly(dir)) {
            try (var objects = cluster.storedObjects()) {
                objects.createBucketFrom(
                        fromBackup ? Files.createDirectory(dir.resolve("nothing")) : dir.resolve("bucket"));
            }
            if (fromBackup) {
                cluster.ok("restore", "--none-cut-off", "--source-is-gone", "backup");
            } else {
                cluster.ok("recover", "--none-cut-off");
            }

            assertTheDefinitionsAreWhole(cluster);
            assertTheFilesAreWhole(cluster);

            cluster.box("a", "--app-runtime=runc", "--app-image-dir=" + layout);
            Daemon edge = cluster.edge("e");
            cluster.awaitSettled(1);
            cluster.ok("apps", "deploy", "notes", "image=oci:" + layout + ":notes");
            assertThat(notes(edge)).containsExactly("note-after", "note-before");
            assertThat(edge.awaitReply("unpaid.example", reply -> reply.body().contains("suspended"))
                            .statusCode())
                    .isEqualTo(503);

            if (!fromBackup) { // A backup has no snapshots.
                String snapshot =
                        cluster.json("volumes", "show", "notes").path("snapshots").findValuesAsText("id").stream()
                                .filter(id -> id.startsWith("manual-"))
                                .findFirst()
                                .orElseThrow();
                cluster.ok("volumes", "restore", "notes", snapshot);
                assertThat(notes(edge)).containsExactly("note-before");
            }
        }
    }

    private static void assertTheDefinitionsAreWhole(Cluster cluster) {
        assertThat(cluster.ok("apps", "show", "notes").replaceAll(" +", " "))
                .contains("early-start off", "env.V 2", "port 8080", "stop-timeout 7s", "Kept versions 2, 1")
                .contains("volume /data", "volume-lazy *.log", "volume-size 64MiB");
        assertThat(cluster.ok("apps", "show", "job").replaceAll(" +", " "))
                .contains("job-timeout 5m", "job-tries 2", "volume off");
    }

    private static void assertTheFilesAreWhole(Cluster cluster) {
        String found = cluster.sh("""
                "$@" volumes export notes | tar -x
                head -c 1500000 <(yes "$(seq 1000)") | cmp - data/deep/numbers
                readlink data/link
                stat -c '%h %a %u:%g %Y' data/small
                cat data/hard
                """).out();
        assertThat(found.lines()).containsExactly("deep/numbers", "2 640 1000:1000 1798761600", "hello");
    }

    private static List<String> notes(Daemon edge) {
        return await().atMost(Cluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> edge.request("GET", "notes.example", "/wal"), reply -> reply.statusCode() == 200)
                .body()
                .lines()
                .sorted()
                .toList();
    }
}
