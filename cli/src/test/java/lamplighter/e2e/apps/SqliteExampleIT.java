package lamplighter.e2e.apps;

import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code examples/sqlite-app}, written to all the time while its box is drained, killed and powered off, and its disk goes bad. */
@Timeout(600)
class SqliteExampleIT {
    private static final String HOST = "notes.test";
    private static final Path EXAMPLE = Probe.ROOT.resolve("examples/sqlite-app");
    private static final int CHUNK_BYTES = 64 * 1024;
    private static final int WRITERS = 4;

    /** The path of each note that was acknowledged, by its text. */
    private final Map<String, String> acknowledged = new ConcurrentHashMap<>();

    private volatile boolean writing = true;

    @TempDir
    Path dir;

    @BeforeEach
    void aCacheThatAnyAppCanUse() throws IOException {
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.setPosixFilePermissions(
                Files.createDirectory(dir.resolve("cache")), PosixFilePermissions.fromString("rwxrwxrwx"));
    }

    @Test
    void anAppWithTheLongestNameStarts() {
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", HOST, "--app", "a".repeat(253));
            box(cluster, "box");
            servedBy(cluster.edge("e"), "box");
        }
    }

    @Test
    void anAppThatHasSavedNothingLetsItsBoxDrain() {
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("cluster", "set", "rebalance=off");
            cluster.ok("hosts", "add", HOST);
            box(cluster, "a");
            Daemon edge = cluster.edge("e");
            servedBy(edge, "a");
            Daemon heir = box(cluster, "b");
            cluster.awaitSettled(2);

            cluster.ok("drain", "a");

            servedBy(edge, "b");
            heir.awaitLog("app " + HOST + " was prepared");
        }
    }

    @Test
    void cachedFilesThatCanBeNeitherReadNorReplacedCostOnlyADownload() throws IOException {
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", HOST);
            box(cluster, "box");
            Daemon edge = cluster.edge("e");
            servedBy(edge, "box");
            assertThat(edge.request("POST", HOST, "/").statusCode()).isEqualTo(200);
            cluster.ok("apps", "restart", HOST);
            servedBy(edge, "box");

            assertThat(cachedFiles()).isNotEmpty();
            for (Path file : cachedFiles()) {
                Files.delete(file);
                Files.createDirectories(file.resolveSibling(file.getFileName() + "-stale"));
                Files.createDirectory(file);
            }
            cluster.ok("apps", "restart", HOST);

            assertThat(servedBy(edge, "box").path("downloaded_at_start").asInt())
                    .isPositive();
            assertThat(edge.request("GET", HOST, "/1").statusCode()).isEqualTo(200);
        }
    }

    @Test
    void noAcknowledgedNoteIsLost() throws Exception {
        try (var cluster = Cluster.start(dir);
                var http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build();
                ExecutorService writers = Executors.newFixedThreadPool(WRITERS)) {
            cluster.ok("cluster", "set", "lease=4s", "rebalance=off");
            cluster.ok("hosts", "add", HOST);
            Daemon edge = cluster.edge("e");
            Daemon first = box(cluster, "a");
            edge.served(HOST);
            while (acknowledged.size() < 8) {
                post(http, edge, UUID.randomUUID().toString().repeat(20_000));
            }
            Daemon second = box(cluster, "b");
            cluster.awaitSettled(2);
            Callable<Void> writer = () -> {
                while (writing) {
                    post(http, edge, UUID.randomUUID().toString());
                    Thread.sleep(20);
                }
                return null;
            };
            var running =
                    Stream.generate(() -> writers.submit(writer)).limit(WRITERS).toList();
            try {
                awaitMoreNotes();
                assertThat(first.terminate()).isZero();
                JsonNode prepared = servedBy(edge, "b");
                assertThat(prepared.path("bytes").asLong()).isGreaterThan(5_000_000);
                second.awaitLog("app " + HOST + " was prepared");
                assertThat(prepared.path("downloaded_at_start").asLong())
                        .isLessThan(prepared.path("bytes").asLong() / CHUNK_BYTES / 2);

                Daemon third = box(cluster, "c");
                cluster.awaitSettled(2);
                spoilEveryCachedFile();
                awaitMoreNotes();
                second.powerOff();
                servedBy(edge, "c");

                // Its cache and its own copy of the file are now stale.
                box(cluster, "a");
                cluster.awaitSettled(2);
                awaitMoreNotes();
                third.kill();
                servedBy(edge, "a");
                awaitMoreNotes();
            } finally {
                writing = false;
            }
            for (var finished : running) {
                finished.get();
            }

            acknowledged.forEach((text, path) -> assertThat(
                            edge.request("GET", HOST, path).body().equals(text))
                    .as("note %s is as it was written", path)
                    .isTrue());
        }
    }

    private Daemon box(Cluster cluster, String name) {
        return cluster.box(
                name,
                "--app-command=" + EXAMPLE.resolve("notes.py"),
                "--app-prepare=" + EXAMPLE.resolve("prepare.py"),
                "--app-env=NOTES_CACHE=" + dir.resolve("cache"),
                "--app-env=NOTES_BUCKET_URL=" + cluster.endpoint() + "/fleet/notes",
                "--app-env=NOTES_ACCESS_KEY=devkey",
                "--app-env=NOTES_SECRET_KEY=devsecret123");
    }

    private void post(HttpClient http, Daemon edge, String text) throws InterruptedException {
        var request = HttpRequest.newBuilder(URI.create("http://" + edge.listen() + "/"))
                .header("Host", HOST)
                .POST(BodyPublishers.ofString(text));
        try {
            var reply = http.send(request.build(), BodyHandlers.ofString());
            if (reply.statusCode() == 200) {
                acknowledged.put(text, "/" + reply.body().replaceAll("[^0-9]", ""));
            }
        } catch (IOException notAcknowledged) {
            // A reply that is cut off by the box's end promises nothing.
        }
    }

    /** One block of each then reads as zeros. */
    private void spoilEveryCachedFile() throws IOException {
        for (Path file : cachedFiles()) {
            try (var disk = new RandomAccessFile(file.toFile(), "rw")) {
                disk.seek(5 * 4096);
                disk.write(new byte[4096]);
            }
        }
    }

    private List<Path> cachedFiles() throws IOException {
        try (Stream<Path> files = Files.walk(dir.resolve("cache"))) {
            return files.filter(Files::isRegularFile).toList();
        }
    }

    private void awaitMoreNotes() {
        int before = acknowledged.size();
        await().atMost(PATIENCE).until(() -> acknowledged.size() >= before + 5 * WRITERS);
    }

    private static JsonNode servedBy(Daemon edge, String box) {
        return edge.served(HOST, answer -> answer.path("box").asText().equals(box));
    }
}
