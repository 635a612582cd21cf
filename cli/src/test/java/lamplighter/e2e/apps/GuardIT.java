package lamplighter.e2e.apps;

import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Launcher;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each test wakes a real app, which has a child that daemonizes, and then does something to its box. The app's own
 * record must show that it never ran in two places at once.
 *
 * <p>Tests that wait for a lease to end have a short one. The others come last, and have a long one: no timer then races what they
 * are about, however slow the machine is. Their faults also come under the short lease, where either outcome of that race must be safe.
 */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GuardIT {
    private static final int LAST = Order.DEFAULT + 1;
    private static final int SHORT_LEASE_SECONDS = 4;
    private static final int LONG_LEASE_SECONDS = 20;
    private static final Map<String, Daemon> BOXES = new HashMap<>();

    private static Path dir;
    private static Cluster cluster;
    private static Probe probe;
    private static Daemon edge;
    private static int boxesMade;

    /** An app as the test found it. */
    private record Scene(
            String app, Daemon box, ProcessHandle guard, long generation, List<Long> pids, JsonNode environment) {}

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        dir = folder;
        probe = new Probe(dir);
        Files.writeString(dir.resolve("health"), "#!/bin/sh\ntest ! -e \"${0%/*}/sick-$LAMPLIGHTER_BOX\"\n");
        Files.setPosixFilePermissions(dir.resolve("health"), PosixFilePermissions.fromString("rwx------"));
        cluster = Cluster.start(dir);
        cluster.ok("cluster", "set", "lease=" + SHORT_LEASE_SECONDS + "s", "rebalance=off");
        edge = cluster.edge("e");
    }

    /** A test that fails may leave a box stopped, which would fail all the others. */
    @AfterEach
    void endStoppedBoxes() {
        BOXES.values().stream().filter(GuardIT::isStopped).forEach(Daemon::powerOff);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    @Order(LAST)
    void killedAgentsGuardKillsTheAppsAndSeals() {
        Scene scene = wakeUnderALongLease("killed.test");
        ProcessHandle guard = scene.guard();
        // What a terminal or a service manager may send first.
        Stream.of("TERM", "INT", "HUP").forEach(name -> Daemon.signal(name, List.of(guard)));

        scene.box().kill();

        assertMovesCleanly(scene);
        Probe.awaitGone(List.of(guard.pid()));
        scene.box().awaitLog("its agent died, and its guard stopped the apps");
    }

    /** After a move to a bucket that needs no endpoint, the variable still names the old store. */
    @Test
    void guardTakesItsEndpointFromItsAgentAlone() throws IOException {
        Path guard = Path.of("/proc/" + wake("endpoint.test").guard().pid());

        assertThat(Files.readString(guard.resolve("cmdline"))).contains("--endpoint=" + cluster.endpoint());
        assertThat(Files.readString(guard.resolve("environ")).split("\0"))
                .anyMatch(variable -> variable.startsWith("LAMPLIGHTER_BUCKET="))
                .noneMatch(variable -> variable.startsWith("LAMPLIGHTER_ENDPOINT="));
    }

    @Test
    void stoppedAgentsAppsAreFrozenAndThenKilledWithoutAThaw() {
        Scene scene = wake("stopped.test");

        scene.box().signal("STOP");
        awaitMoveFromStoppedBox(scene);
        assertThat(scene.pids()).allMatch(Probe::isAlive);
        scene.box().signal("CONT");

        assertMovesCleanly(scene);
    }

    @Test
    void boxWithoutTheBucketClosesStreamsAndFreezesItsApps() throws Exception {
        Scene scene = wake("cut.test");
        try (var socket = Client.webSocket(edge, scene.app())) {
            cutFromBucket(scene.box().name());
            socket.awaitClosed();
            awaitMove(scene);
            assertThat(scene.box().admin("/v1/hostnames").body()).doesNotContain(scene.app());
            assertThat(scene.box().admin("/readyz").statusCode()).isEqualTo(503);
        } finally {
            faults("{\"clients\": {}}");
        }
        assertMovesCleanly(scene);
    }

    @Test
    void outageFreezesAppsAndItsEndThawsTheSameProcesses() throws Exception {
        Scene scene = wake("outage.test");
        try {
            cutFromBucket("*");
            await().atMost(PATIENCE).until(() -> scene.pids().stream().allMatch(Probe::isFrozen));
        } finally {
            faults("{\"clients\": {}}");
        }
        assertThat(edge.served(scene.app()).path("env")).isEqualTo(scene.environment());
        await().atMost(PATIENCE).until(() -> scene.pids().stream().noneMatch(Probe::isFrozen));
    }

    @Test
    @Order(LAST)
    void drainFinishesRequestsClosesStreamsAndFailsNothing() throws Exception {
        assertDrainFailsNothing(wakeUnderALongLease("drained.test"));
    }

    @Test
    void soDoesOneUnderAShortLeaseUnlessThatLapses() throws Exception {
        Scene scene = wake("drained-in-haste.test");
        int logged = scene.box().log().length();
        try {
            assertDrainFailsNothing(scene);
        } catch (AssertionError | ExecutionException failure) {
            if (!scene.box().log().substring(logged).contains("the lease lapsed")) {
                throw failure;
            }
            assertMovesCleanly(scene);
        }
    }

    private static void assertDrainFailsNothing(Scene scene) throws Exception {
        long guard = scene.guard().pid();
        var slow = CompletableFuture.supplyAsync(
                () -> edge.request("GET", scene.app(), "/slow/2000"),
                Thread.ofPlatform().daemon()::start);
        await().atMost(PATIENCE).until(() -> !probe.moments(scene.app(), "slow").isEmpty());

        try (var events = Client.events(edge, scene.app())) {
            scene.box().process().destroy();
            while (scene.box().process().isAlive()) {
                assertThat(edge.request("POST", scene.app(), "/").statusCode()).isEqualTo(200);
            }
            assertThatThrownBy(() -> events.readThrough("\r\n0\r\n\r\n")) // It has no length, so is reset.
                    .hasMessage("Connection reset");
        }

        assertThat(slow.get().body()).isEqualTo("slow");
        assertThat(scene.box().process().exitValue()).isZero();
        assertThat(Probe.isAlive(guard)).isFalse();
        assertMovesCleanly(scene);
    }

    @Test
    @Order(LAST)
    void agentThatLosesItsGuardKillsTheAppsAndExits() {
        Scene scene = wakeUnderALongLease("unguarded.test");

        scene.guard().destroyForcibly();

        assertThat(scene.box().awaitExit()).isOne();
        assertMovesCleanly(scene);
    }

    @Test
    void soDoesOneWhoseGuardIsKilledAfterItsFreeze() {
        Scene scene = wake("frozen-first.test");
        scene.box().signal("STOP");
        await().atMost(PATIENCE).until(() -> scene.pids().stream().allMatch(Probe::isFrozen));
        awaitMoveFromStoppedBox(scene);
        scene.guard().destroyForcibly();
        Probe.awaitGone(scene.pids());

        scene.box().signal("CONT");

        assertThat(scene.box().awaitExit()).isOne();
        assertMovesCleanly(scene);
    }

    @Test
    @Order(LAST)
    void guardThatStopsAnsweringCountsAsDead() {
        Scene scene = wakeUnderALongLease("stuck.test");

        Daemon.signal("STOP", List.of(scene.guard()));

        assertThat(scene.box().awaitExit()).isOne();
        scene.box().awaitLog("exiting, because its guard stopped answering");
        assertMovesCleanly(scene);
    }

    @ParameterizedTest
    @ValueSource(strings = {"KILL", "STOP"})
    void underAShortLeaseAnAgentThatLosesItsGuardExitsOrReplacesIt(String signal) {
        Scene scene = wake("unguarded-by-" + signal.toLowerCase(Locale.ROOT) + ".test");
        int logged = scene.box().log().length();

        Daemon.signal(signal, List.of(scene.guard()));

        await().atMost(PATIENCE)
                .until(() -> !scene.box().process().isAlive()
                        || scene.box().log().substring(logged).contains("Starting a new guard"));
        Probe.awaitGone(scene.pids());
        Probe.awaitGone(List.of(scene.guard().pid()));
        if (scene.box().process().isAlive()) {
            probe.awaitRunning(scene.app(), generation(edge.served(scene.app())));
            probe.assertNeverRanTwiceAtOnce(scene.app());
        } else {
            assertThat(scene.box().awaitExit()).isOne();
            assertMovesCleanly(scene);
        }
    }

    @Test
    void underAShortLeaseAKilledAgentsAppsMoveCleanly() {
        Scene scene = wake("killed-in-haste.test");
        Stream.of("TERM", "INT", "HUP").forEach(name -> Daemon.signal(name, List.of(scene.guard())));

        scene.box().kill();

        assertMovesCleanly(scene);
        Probe.awaitGone(List.of(scene.guard().pid()));
    }

    @Test
    void appsDieWhenAgentAndGuardAreKilledTogether() {
        Scene scene = wake("together.test");

        DriverIT.killAgentAndGuard(scene.box());

        assertMovesCleanly(scene);
    }

    @Test
    @NeedsCgroups
    void nextAgentKillsWhatOutlivedAgentGuardAndSwitch() throws IOException {
        Scene scene = wake("leftover.test");
        List<ProcessHandle> all = List.of(
                scene.box().process().toHandle(),
                scene.guard(),
                ProcessHandle.of(DriverIT.switchOf(scene.box())).orElseThrow());
        // A process of a stranger's group, which the guard leaves to its switch.
        Process stranger = new ProcessBuilder("setsid", "sh", "-c", "sleep 600 & echo $!; wait").start();
        long survivor = Long.parseLong(stranger.inputReader().readLine());
        Files.writeString(TestCgroup.of(scene.pids().getFirst()).resolve("cgroup.procs"), Long.toString(survivor));
        Daemon.signal("STOP", all);
        Daemon.signal("KILL", all.reversed()); // The switch first, or the guard's death would wake it.
        scene.box().awaitExit();
        Probe.awaitGone(scene.pids());
        assertThat(Probe.isAlive(survivor)).isTrue();

        Daemon next = startBox(scene.box().name());

        Probe.awaitGone(List.of(survivor));
        next.awaitLog("an earlier agent left running");
        awaitMove(scene);
    }

    @Test
    void commitOfAnAppThatWakesFromAMachinePauseIsRefused() throws Exception {
        Scene scene = wake("committer.test");
        await().atMost(PATIENCE)
                .until(() -> !probe.moments(scene.app(), "commit-204").isEmpty());
        var machine = new ArrayList<ProcessHandle>();
        scene.pids().forEach(pid -> machine.add(ProcessHandle.of(pid).orElseThrow()));
        machine.addAll(List.of(scene.box().process().toHandle(), scene.guard()));

        Daemon.signal("STOP", machine);
        JsonNode heir = awaitMoveFromStoppedBox(scene);
        await().atMost(PATIENCE).until(() -> state(scene).endsWith(" " + generation(heir)));
        Daemon.signal("CONT", machine);

        assertThat(commitAs(scene)).isIn(409, 503);
        Probe.awaitGone(scene.pids());
        assertThat(commitAs(scene)).isEqualTo(409);
        assertThat(state(scene)).endsWith(" " + generation(heir));
        assertThat(cluster.ok("apps", "show", scene.app()))
                .contains(heir.at("/env/LAMPLIGHTER_BOX").asText());
    }

    @Test
    void aPausedBoxsAppsNeverRunAgainAndTheBoxServesOn() {
        Scene scene = wake("paused.test");
        Process agent = scene.box().process();
        List<ProcessHandle> machine =
                Stream.concat(Stream.of(agent.toHandle()), agent.descendants()).toList();

        Daemon.signal("STOP", machine);
        awaitMoveFromStoppedBox(scene);
        assertThat(scene.pids()).noneMatch(Probe::isAlive);
        Daemon.signal("CONT", machine.reversed());

        scene.box().awaitLog("the lease ended with the apps unfrozen");
        assertMovesCleanly(scene);
        await().atMost(PATIENCE).until(() -> scene.box().admin("/readyz").statusCode() == 200);
        cluster.awaitSettled(2);
        cluster.ok("apps", "move", scene.app(), "--to", scene.box().name());
        edge.served(
                scene.app(),
                answer -> answer.at("/env/LAMPLIGHTER_BOX")
                        .asText()
                        .equals(scene.box().name()));
        probe.assertNeverRanTwiceAtOnce(scene.app());
    }

    @Test
    @Order(LAST)
    void boxWhoseHealthCommandFailsGivesUpItsApps() throws IOException {
        assertSickBoxGivesUpItsApps(wakeUnderALongLease("sick.test"));
    }

    @Test
    void soDoesOneUnderAShortLease() throws IOException {
        assertSickBoxGivesUpItsApps(wake("sick-in-haste.test"));
    }

    private static void assertSickBoxGivesUpItsApps(Scene scene) throws IOException {
        Files.createFile(dir.resolve("sick-" + scene.box().name()));

        assertMovesCleanly(scene);
        assertThat(scene.box().admin("/readyz").body()).contains("the health command exited with status 1");
        assertThat(scene.box().terminate()).isZero();
    }

    private static Scene wake(String app) {
        return wake(app, SHORT_LEASE_SECONDS);
    }

    private static Scene wakeUnderALongLease(String app) {
        cluster.ok("cluster", "set", "lease=" + LONG_LEASE_SECONDS + "s");
        return wake(app, LONG_LEASE_SECONDS);
    }

    /** Brings the fleet back to two healthy boxes, and wakes a new app on one of them. */
    private static Scene wake(String app, int leaseSeconds) {
        BOXES.values().removeIf(box -> !box.process().isAlive());
        while (BOXES.size() < 2) {
            // Any agent of the same name on this machine would clear away what this one leaves behind.
            startBox("box-" + ProcessHandle.current().pid() + "-" + ++boxesMade);
        }
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> BOXES.values().stream()
                        .allMatch(box -> box.admin("/readyz").statusCode() == 200));
        try (var objects = cluster.storedObjects()) {
            String terms = "\"leaseMillis\":" + leaseSeconds * 1000 + ",";
            await().atMost(PATIENCE)
                    .until(() -> BOXES.keySet().stream()
                            .allMatch(name -> objects.text("beats/" + name).contains(terms)));
        }
        cluster.ok("hosts", "add", app);
        JsonNode answer = edge.served(app);
        Daemon box = BOXES.get(answer.at("/env/LAMPLIGHTER_BOX").asText());
        List<Long> pids = probe.awaitRunning(app, generation(answer));
        if (Launcher.HAS_CGROUPS) {
            TestCgroup.giveCpuToTheBoxOf(pids.getFirst());
        }
        return new Scene(app, box, DriverIT.guardOf(box), generation(answer), pids, answer.path("env"));
    }

    private static Daemon startBox(String name) {
        Daemon box = cluster.box(
                name, probe.boxFlags("--health-command=" + dir.resolve("health"), "--health-interval=300ms"));
        BOXES.put(name, box);
        return box;
    }

    private static JsonNode awaitMove(Scene scene) {
        return edge.served(scene.app(), answer -> generation(answer) > scene.generation());
    }

    /** A box that is continued before its seal rightly keeps its apps, so that is told apart from a failover that never comes. */
    private static JsonNode awaitMoveFromStoppedBox(Scene scene) {
        await().atMost(PATIENCE).until(() -> isStopped(scene.box()));
        return edge.served(scene.app(), answer -> {
            assertThat(isStopped(scene.box()))
                    .as("nothing has continued the agent, yet %s", answer)
                    .isTrue();
            return generation(answer) > scene.generation();
        });
    }

    private static boolean isStopped(Daemon box) {
        return box.process().isAlive() && Probe.state(box.process().pid()) == 'T';
    }

    private static void assertMovesCleanly(Scene scene) {
        probe.awaitRunning(scene.app(), generation(awaitMove(scene)));
        Probe.awaitGone(scene.pids());
        probe.assertNeverRanTwiceAtOnce(scene.app());
    }

    private static long generation(JsonNode answer) {
        return answer.at("/env/LAMPLIGHTER_GENERATION").asLong();
    }

    private static String state(Scene scene) {
        return edge.request("GET", scene.app(), "/state").body();
    }

    private static int commitAs(Scene scene) throws Exception {
        JsonNode variables = scene.environment();
        return put(
                variables.path("LAMPLIGHTER_STATE_URL").asText(),
                variables.path("LAMPLIGHTER_STATE_TOKEN").asText(),
                "stale");
    }

    private static void cutFromBucket(String box) throws Exception {
        faults("{\"clients\": {\"%s\": {\"cut\": true}}}".formatted(box));
    }

    private static void faults(String json) throws Exception {
        assertThat(put(cluster.endpoint() + "/_control/faults", "devsecret123", json))
                .isBetween(200, 204);
    }

    private static int put(String url, String token, String body) throws Exception {
        try (var http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            var request = HttpRequest.newBuilder(URI.create(url))
                    .header("Authorization", "Bearer " + token)
                    .PUT(BodyPublishers.ofString(body));
            return http.send(request.build(), BodyHandlers.discarding()).statusCode();
        }
    }
}
