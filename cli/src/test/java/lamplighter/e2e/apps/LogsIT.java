package lamplighter.e2e.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Installed;
import lamplighter.e2e.Launcher;
import lamplighter.e2e.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What readers get of an app's output, held to what the app wrote. */
@Timeout(420)
class LogsIT {
    private static final String APP = "talker.test";
    private static final String LOGS = "/v1/apps/" + APP + "/logs";
    private static final String TOKEN = "--admin-token=secret";

    @TempDir
    private Path dir;

    private Cluster cluster;

    @BeforeEach
    void start() throws IOException {
        try (var source = LogsIT.class.getResourceAsStream("/apps/talker.py")) {
            Files.copy(source, dir.resolve("talker.py"));
        }
        for (Path open : List.of(dir, dir.resolve("talker.py"))) {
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
    void aFollowerGetsEachLineOnceThroughADeployAMoveAnUpgradeAndAFailover() {
        box("a");
        Daemon first = edge("e1");
        awaitServed(first, "a");
        Daemon follower = cluster.command("follower", "apps", "logs", APP, "-f", "--json", TOKEN);
        awaitRuns(follower, 1);
        Daemon edge = edge("e2");
        Daemon b = box("b", "--dial-out");

        cluster.ok("apps", "deploy", APP, "env.A=1");
        cluster.awaitSettled(2);
        cluster.okOnceReached("apps", "move", APP, "--to", "b");
        awaitServed(edge, "b");
        awaitRuns(follower, 3);
        first.kill();
        Installed.upgrade(b);
        int read = entries(follower).size();
        await().atMost(Cluster.PATIENCE).until(() -> entries(follower).size() > read + 20);
        assertThat(texts(entries(follower), "gap")).isEmpty();

        b.powerOff();
        awaitServed(edge, "a");
        List<List<String>> runs = awaitRuns(follower, 4);
        assertThat(runs.stream().map(run -> run.remove("bye"))).containsExactly(true, true, false, false);
        runs.forEach(run -> assertThat(run)
                .isEqualTo(IntStream.rangeClosed(1, run.size())
                        .mapToObj(Integer::toString)
                        .toList()));
        assertThat(texts(entries(follower), "gap")).containsExactly("the last lines on box b may be missing");

        JsonNode last = read(edge, "?last=1");
        cluster.ok("apps", "delete", APP);
        assertThat(follower.awaitExit()).isOne();
        cluster.ok("hosts", "add", APP);
        awaitServed(edge, "a");
        String newId = cluster.json("apps", "show", APP).path("id").asText();
        await().atMost(Cluster.PATIENCE)
                .until(() -> !texts(read(edge, "").path("entries"), "stdout").isEmpty());
        assertThat(cluster.ok("apps", "logs", APP, TOKEN).lines())
                .isNotEmpty()
                .allMatch(line -> line.startsWith(newId));
        assertThat(call(edge, "?since=" + last.path("cursor").asText()).statusCode())
                .isEqualTo(410);
        assertThat(call(edge, "?since=junk").statusCode()).isEqualTo(400);
        assertThat(edge.admin(LOGS).statusCode()).isEqualTo(401);
        assertThat(follower.log()).contains("was deleted").doesNotContain(newId);
    }

    @Test
    void aCustomerSeesWhyADeployFailedAndWhyARunCrashedOnAnotherBox() {
        Daemon a = box("a", "--log-format=json");
        Daemon first = edge("e1");
        awaitServed(first, "a");
        String id = cluster.json("apps", "show", APP).path("id").asText();

        Result deploy = cluster.run("apps", "deploy", APP, "env.BROKEN=users", TOKEN);
        assertThat(deploy.exit()).isOne();
        assertThat(deploy.err())
                .containsSubsequence("did not become ready", "\n | no such table:  ]0;users\n", "exited with status 1")
                .doesNotContain(id, "\033");
        HttpResponse<String> byApi =
                first.call("secret", "POST", "/v1/apps/" + APP + "/deploy", "{\"env.BROKEN\": \"orders\"}");
        assertThat(byApi.statusCode()).isEqualTo(422);
        assertThat(texts(Launcher.parse(byApi.body()).path("output"), "std..."))
                .containsExactly("no such table:  ]0;orders");

        awaitServed(first, "a");
        assertThat(first.request("GET", APP, "/flood").statusCode()).isEqualTo(200);
        var _ = first.request("GET", APP, "/crash");
        a.awaitLog("exited with status 3", "app " + APP + " writes too much");
        a.awaitLog(("\"app\":\"%s\",\"app_id\":\"%s\",\"stream\":\"stderr\",\"event\":\"app\","
                        + "\"message\":\"app %1$s: segmentation fault\"")
                .formatted(APP, id));

        box("b");
        cluster.awaitSettled(2);
        cluster.okOnceReached("apps", "move", APP, "--to", "b");
        Installed.upgrade(a);
        Daemon later = edge("e2");
        awaitServed(later, "b");
        await().atMost(Cluster.PATIENCE).untilAsserted(() -> {
            Result logs = cluster.run("apps", "logs", APP, "--edge", later.admin(), TOKEN);
            assertThat(logs.out()).containsSubsequence("the flood is over\n", "segmentation fault\n", id);
            assertThat(logs.out().lines().filter(line -> line.matches("\\w{32} .*")))
                    .allMatch(line -> line.startsWith(id));
            assertThat(logs.err())
                    .containsSubsequence("lines were dropped", "status 3", "a: the app leaves this box", "b: version");
        });
    }

    @Test
    void theLinesOfAnIdleBoxOutlastItsUpgrade() {
        Daemon a = box("a");
        Daemon edge = edge("e1");
        awaitServed(edge, "a");
        ProcessHandle guard = DriverIT.guardOf(a);
        cluster.ok("apps", "suspend", APP);
        await().atMost(Cluster.PATIENCE)
                .until(() ->
                        !texts(read(edge, "?last=10").path("entries"), "end").isEmpty());

        JsonNode before = read(edge, "?last=10");

        Installed.upgrade(a);
        await().atMost(Cluster.PATIENCE).until(() -> !guard.isAlive());

        await().atMost(Cluster.PATIENCE)
                .untilAsserted(
                        () -> assertThat(read(edge, "?last=10").path("entries")).isEqualTo(before.path("entries")));
        cluster.ok("apps", "resume", APP);
        awaitServed(edge, "a");
        JsonNode since = await().atMost(Cluster.PATIENCE)
                .until(
                        () -> read(edge, "?since=" + before.path("cursor").asText())
                                .path("entries"),
                        lines -> !lines.isEmpty());
        assertThat(texts(since, "gap")).isEmpty();
    }

    private Daemon box(String name, String... more) {
        return cluster.box(
                name,
                Stream.concat(Stream.of("--app-command=" + dir.resolve("talker.py"), Probe.PATH), Stream.of(more))
                        .toArray(String[]::new));
    }

    private Daemon edge(String name) {
        return cluster.edge(name, "--box-listen", Launcher.freeAddress(), TOKEN);
    }

    private static HttpResponse<String> call(Daemon edge, String query) {
        return edge.call("secret", "GET", LOGS + query, "");
    }

    private static JsonNode read(Daemon edge, String query) {
        return Launcher.parse(await().atMost(Cluster.PATIENCE)
                .until(() -> call(edge, query), reply -> reply.statusCode() == 200)
                .body());
    }

    private static void awaitServed(Daemon edge, String box) {
        edge.awaitReply(APP, reply -> reply.body().equals(box));
    }

    /** The last words of each process's lines. */
    private static List<List<String>> awaitRuns(Daemon follower, int count) {
        return await().atMost(Cluster.PATIENCE)
                .until(
                        () -> List.copyOf(texts(entries(follower), "stdout").stream()
                                .map(line -> line.split(" ", -1))
                                .collect(Collectors.groupingBy(
                                        words -> words[1],
                                        LinkedHashMap::new,
                                        Collectors.mapping(words -> words[2], Collectors.toList())))
                                .values()),
                        runs -> runs.size() >= count);
    }

    /** The last line may still be on its way. */
    private static List<JsonNode> entries(Daemon follower) {
        String log = follower.log();
        return log.substring(0, log.lastIndexOf('\n') + 1)
                .lines()
                .filter(line -> line.startsWith("{"))
                .map(Launcher::parse)
                .toList();
    }

    private static List<String> texts(Iterable<JsonNode> entries, String kinds) {
        return StreamSupport.stream(entries.spliterator(), false)
                .filter(entry -> entry.path("kind").asText().matches(kinds))
                .map(entry -> entry.path("text").asText())
                .toList();
    }
}
