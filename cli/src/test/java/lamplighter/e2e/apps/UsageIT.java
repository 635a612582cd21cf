package lamplighter.e2e.apps;

import static lamplighter.e2e.UsageFiles.linesIn;
import static lamplighter.e2e.UsageFiles.sum;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Installed;
import lamplighter.runner.cgroups.Accounts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The usage records, the apps' metrics and the access log, held to what visitors sent and got. */
@Timeout(420)
class UsageIT {
    private static final String APP = "metered.test";

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    /** What the app has answered, by the fields of a usage record. */
    private final Map<String, Long> sent = new ConcurrentHashMap<>();

    @TempDir
    private Path dir;

    private Cluster cluster;

    @BeforeEach
    void start() throws IOException {
        try (var source = UsageIT.class.getResourceAsStream("/apps/metered.py")) {
            Files.copy(source, dir.resolve("metered.py"));
        }
        for (Path open : List.of(dir, dir.resolve("metered.py"))) {
            Files.setPosixFilePermissions(open, PosixFilePermissions.fromString("rwxr-xr-x"));
        }
        cluster = Cluster.start(dir);
        cluster.ok("cluster", "set", "rebalance=off");
        cluster.ok("hosts", "add", APP);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theyAddUpThroughUpgradesARotationAndADrain() throws Exception {
        cluster.ok("cluster", "set", "lease=20s");
        Path accessLog = Files.createDirectory(dir.resolve("access")).resolve("log");
        Daemon edge = cluster.edge("e", "--access-log", accessLog.toString());
        Daemon a = box("a");
        edge.awaitListening();
        long began = System.nanoTime();
        visit(edge, "GET", "/burn", 0, 200);
        visit(edge, "GET", "/fail", 0, 500);
        Daemon b = box("b");
        String id = cluster.json("apps", "show", APP).path("id").asText();
        String failures =
                "lamplighter_app_responses_total{app=\"%s\",app_id=\"%s\",status=\"5xx\"} 1.0".formatted(APP, id);
        await().atMost(Cluster.PATIENCE).until(() -> a.admin("/metrics").body().contains(failures));

        var done = new AtomicBoolean();
        var load = CompletableFuture.runAsync(
                () -> {
                    for (int i = 0; !done.get(); i++) {
                        visit(edge, "POST", "/", i * 7919 % 100_000, 200);
                        LockSupport.parkNanos(20_000_000);
                    }
                },
                Thread.ofPlatform().daemon()::start);
        Installed.upgrade(a);
        Files.move(accessLog, accessLog.resolveSibling("log.1"));
        Installed.upgrade(edge);
        cluster.awaitSettled(2);
        assertThat(a.terminate()).isZero();
        done.set(true);
        load.join();
        visit(edge, "POST", "/", 3_000_000, 200);
        assertThat(b.terminate()).isZero();
        double seconds = (System.nanoTime() - began) / 1e9;

        List<JsonNode> usage = usage();
        assertThat(sums(usage)).isEqualTo(sent);
        assertThat(sum(usage, "status_5xx")).isOne();
        assertThat(usage).extracting(record -> record.path("id").asText()).doesNotHaveDuplicates();
        assertThat(usage).extracting(record -> record.path("app_id").asText()).containsOnly(id);
        assertThat(sum(usage, "awake_seconds")).isBetween(5.0, seconds);
        assertThat(sum(usage, "cpu_seconds")).isGreaterThan(0.45);
        assertThat(sum(usage, "memory_byte_seconds") / sum(usage, "awake_seconds"))
                .isBetween(2e6, 100e6);

        try (var odd = new Client(
                        edge,
                        "GET /\"},{\\",
                        "unknown.test",
                        "X-Forwarded-For: 192.0.2.1",
                        "User-Agent: \"\\ caf\u00c3\u00a9 \u00ff");
                var malformed = new Client(edge, "NONSENSE", APP);
                var _ = new Client(edge, "GET /dark", APP)) {
            odd.readThrough(" 404 ");
            malformed.readThrough(" 400 ");
            await().atMost(Cluster.PATIENCE).until(() -> edge.metric("lamplighter_edge_held_requests") == 1);
        }
        assertThat(edge.terminate()).isZero();
        List<JsonNode> lines = linesIn(accessLog.getParent());
        List<JsonNode> answered = lines.stream()
                .filter(line -> !line.has("refused") && line.path("status").asInt() != 0)
                .toList();
        assertThat(answered)
                .hasSize(sent.get("requests").intValue())
                .allMatch(line -> line.path("app_id").asText().equals(id)
                        && line.path("complete").asBoolean());
        assertThat(sums(answered))
                .containsEntry("bytes_in", sent.get("bytes_in"))
                .containsEntry("bytes_out", sent.get("bytes_out"));
        assertThat(answered).extracting(line -> line.path("box").asText()).containsOnly("a", "b");
        assertThat(lines)
                .allMatch(line -> line.path("client").asText().equals("127.0.0.1"))
                .anyMatch(line -> line.path("path").asText().equals("/\"},{\\")
                        && line.path("user_agent").asText().equals("\"\\ caf\u00e9 \ufffd"))
                .anyMatch(line -> line.path("path").asText().equals("/dark")
                        && line.path("app").asText().equals(APP))
                .anyMatch(line -> line.path("status").asInt() == 400);
        assertThat(accessLog).isNotEmptyFile();
    }

    @Test
    @NeedsCgroups
    void upgradesCountARunAndItsWebSocketOnce() throws Exception {
        cluster.ok("cluster", "set", "lease=20s");
        Daemon edge = cluster.edge("e");
        Daemon a = cluster.box("a", new Probe(dir).boxFlags());
        long asked = System.nanoTime();
        long pid = edge.served(APP).path("pid").asLong();
        long awake = System.nanoTime();
        try (var socket = Client.webSocket(edge, APP)) {
            socket.echo("before");
            await("a stream is counted while it lasts")
                    .atMost(Cluster.PATIENCE)
                    .until(() -> sum(usage(), "bytes_in") == 6 + 6);
            Installed.upgrade(a);
            Installed.upgrade(a);
            socket.echo("after");
        }
        double cpuBefore = new Accounts(TestCgroup.of(pid)).cpuNanos().orElseThrow() / 1e9;
        long stopping = System.nanoTime();
        assertThat(a.terminate()).isZero();

        assertThat(sums(usage())).containsEntry("requests", 2L).containsEntry("bytes_in", 6L + 6 + 6 + 5);
        assertThat(sum(usage(), "awake_seconds"))
                .isBetween((stopping - awake) / 1e9, (System.nanoTime() - asked) / 1e9);
        assertThat(sum(usage(), "cpu_seconds")).isBetween(cpuBefore, 1.5 * cpuBefore);
    }

    @Test
    @NeedsCgroups
    void aPausedBoxAndItsHeirNeverBillTheSameTimeAndARestartRepeatsNothing() throws Exception {
        Daemon edge = cluster.edge("e");
        Daemon a = box("a");
        edge.awaitListening();
        cluster.awaitSettled(1);
        long began = System.nanoTime();
        visit(edge, "GET", "/", 0, 200);
        Daemon b = box("b");
        cluster.awaitSettled(2);
        a.signal("STOP");
        await().atMost(Cluster.PATIENCE)
                .until(() -> edge.admin("/v1/hostnames/" + APP).body().contains("\"box\":\"b\""));
        visit(edge, "POST", "/", 1000, 200);
        await().atMost(Cluster.PATIENCE).until(() -> sum(linesIn(dir.resolve("b/usage")), "requests") == 1);
        a.signal("CONT");
        await().atMost(Cluster.PATIENCE).until(() -> sum(usage(), "requests") == 2);
        assertThat(sum(usage(), "awake_seconds")).isBetween(1.0, (System.nanoTime() - began) / 1e9);

        var _ = a.terminate();
        b.powerOff();
        Daemon again = box("b");
        again.awaitAdminPort();
        await().atMost(Cluster.PATIENCE).until(() -> again.metric("lamplighter_slots_held") > 0);
        visit(edge, "POST", "/", 10, 200);
        var _ = again.terminate();
        assertThat(sums(usage())).isEqualTo(sent);
        assertThat(usage()).extracting(record -> record.path("id").asText()).doesNotHaveDuplicates();
    }

    private Daemon box(String name) {
        return cluster.box(name, "--app-command=" + dir.resolve("metered.py"), Probe.PATH);
    }

    /** Only a refusal is tried again, since no app has seen that. */
    private void visit(Daemon edge, String method, String path, int bytes, int status) {
        var request = HttpRequest.newBuilder(URI.create("http://" + edge.listen() + path))
                .header("Host", APP)
                .method(method, HttpRequest.BodyPublishers.ofString("x".repeat(bytes)))
                .build();
        HttpResponse<String> reply = await().pollDelay(Duration.ZERO)
                .atMost(Cluster.PATIENCE)
                .until(
                        () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
                        answer -> answer.headers()
                                .firstValue("Lamplighter-Refused")
                                .isEmpty());
        assertThat(reply.statusCode()).isEqualTo(status);
        sent.merge("requests", 1L, Long::sum);
        sent.merge("bytes_in", (long) bytes, Long::sum);
        sent.merge("bytes_out", (long) reply.body().length(), Long::sum);
    }

    private List<JsonNode> usage() throws IOException {
        return linesIn(dir.resolve("a/usage"), dir.resolve("b/usage"));
    }

    private static Map<String, Long> sums(List<JsonNode> lines) {
        return Stream.of("requests", "bytes_in", "bytes_out")
                .collect(Collectors.toMap(field -> field, field -> (long) sum(lines, field)));
    }
}
