package lamplighter.e2e.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Installed;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kills or stops either process at each step of a box's upgrade. By the app's own record, it never runs in two places at once. */
@Timeout(300)
class UpgradeFaultsIT {

    private static Path dir;
    private static Cluster cluster;
    private static Probe probe;
    private static Daemon edge;
    private static int boxesMade;
    private static int appsMade;

    // The one live box. A test that ends it starts another.
    private static Daemon box;
    private static Installed installed;

    private String app;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        dir = folder;
        probe = new Probe(dir);
        try (var source = Probe.class.getResourceAsStream("/apps/go_between.py")) {
            Files.copy(source, dir.resolve("go_between.py"));
        }
        cluster = Cluster.start(dir);
        cluster.ok("cluster", "set", "lease=4s", "rebalance=off");

        edge = cluster.edge("e");
        startBox();
    }

    /** One that saw box after box die would be held back as the cause. */
    @BeforeEach
    void addApp() {
        app = "committer.test" + ++appsMade;
        cluster.ok("hosts", "add", app);
    }

    @AfterEach
    void deleteApp() {
        cluster.ok("apps", "delete", app);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"Offer,KILL", "Ready,KILL", "State,KILL", "Ready,STOP", "State,STOP"})
    void oldProcessCarriesOnWithoutTheNew(String step, String signal) throws IOException {
        JsonNode before = edge.served(app);
        int logged = box.log().length();
        try (var socket = Client.webSocket(edge, app)) {
            long victim = upgradeWithFault(step, "new", signal);

            await().atMost(Cluster.PATIENCE)
                    .until(() ->
                            box.log().substring(logged).contains("the upgrade failed, and this process carries on"));
            Probe.awaitGone(List.of(victim));
            assertThat(socket.echo("still there")).isEqualTo("still there");
        }
        assertThat(edge.served(app).path("pid")).isEqualTo(before.path("pid"));
        int commits = probe.moments(app, "commit-204").size();
        await().atMost(Cluster.PATIENCE)
                .until(() -> probe.moments(app, "commit-204").size() > commits);
    }

    @ParameterizedTest
    @CsvSource({
        "Offer,old,KILL",
        "Ready,old,KILL",
        "State,old,KILL",
        "Accepted,old,KILL",
        "Commit,old,KILL",
        "Commit,new,KILL",
        "State,old,STOP",
        "Accepted,old,STOP",
        "Accepted,new,STOP"
    })
    void appMovesAndNeverRunsTwice(String step, String whom, String signal) throws IOException {
        long generation = generationIn(edge.served(app));
        List<Long> pids = probe.awaitRunning(app, generation);
        Daemon first = box;

        long victim = upgradeWithFault(step, whom, signal);
        startBox();
        probe.awaitRunning(app, generationIn(edge.served(app, answer -> generationIn(answer) > generation)));
        if (signal.equals("STOP")) {
            Daemon.signal("CONT", List.of(ProcessHandle.of(victim).orElseThrow()));
            Probe.awaitGone(pids);
            first.terminate();
        }

        Probe.awaitGone(pids);
        Probe.awaitGone(List.of(first.process().pid()));
        Probe.awaitGone(Installed.successors(first));
        probe.assertNeverRanTwiceAtOnce(app);
    }

    @Test
    void newProcessServesWhileTheRetiredOneIsStopped() throws IOException {
        JsonNode before = edge.served(app);

        upgradeWithFault("Commit", "old", "STOP");
        await().atMost(Cluster.PATIENCE).until(() -> !Installed.successors(box).isEmpty());
        int commits = probe.moments(app, "commit-204").size();
        await().atMost(Cluster.PATIENCE)
                .until(() -> probe.moments(app, "commit-204").size() > commits + 50);
        box.signal("CONT");

        assertThat(edge.served(app).path("pid")).isEqualTo(before.path("pid"));
        Daemon first = box;
        startBox();
        assertThat(first.terminate()).isZero();
    }

    private static void startBox() throws IOException {
        String name = "box-" + ++boxesMade;
        installed = Installed.in(dir, name);
        box = cluster.boxUnder(installed.wrapper(), name, probe.boxFlags());
    }

    /** Returns the victim's id, once it has been signalled. */
    private static long upgradeWithFault(String step, String whom, String signal) throws IOException {
        installed.install("exec python3 %s/go_between.py %s %s %s \"$real\" \"$@\"".formatted(dir, step, whom, signal));
        int logged = box.log().length();
        box.signal("USR2");
        return await().atMost(Cluster.PATIENCE)
                .until(
                        () -> Pattern.compile("signalled (\\d+)")
                                .matcher(box.log().substring(logged))
                                .results()
                                .findFirst(),
                        Optional::isPresent)
                .map(found -> Long.parseLong(found.group(1)))
                .orElseThrow();
    }

    private static long generationIn(JsonNode answer) {
        return answer.at("/env/LAMPLIGHTER_GENERATION").asLong();
    }
}
