package lamplighter.e2e.apps;

import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A box ends every process that is its own, and no other. */
@Timeout(300)
@NeedsCgroups
@Execution(ExecutionMode.CONCURRENT)
class LeftoversIT {
    @TempDir
    Path dir;

    private Cluster cluster;
    private Probe probe;
    private Daemon edge;
    private TestCgroup cgroup;

    @BeforeEach
    void aFleetWithNoBox() throws IOException {
        probe = new Probe(dir);
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
        cgroup = new TestCgroup();
        cluster = Cluster.start(dir);
        cluster.ok("cluster", "set", "rebalance=off");
        cluster.ok("hosts", "add", "shop.test");
        edge = cluster.edge("e");
    }

    @AfterEach
    void stop() {
        cluster.close();
        cgroup.close();
    }

    @Test
    void theChildOfAPrepareStepEndsWithItsAgent() throws IOException {
        Path prepare = script("prepare", "sh -c 'echo $$ >download; exec sleep 600'; exit");
        String[] flags = probe.boxFlags("--app-prepare=" + prepare, "--start-timeout=10m");
        cluster.box("a", flags);
        edge.served("shop.test");
        Daemon heir = cluster.box("b", flags);
        cluster.awaitSettled(2);
        cluster.run("drain", "a", "--timeout=1s"); // It would wait for the step.
        long download = pidIn("download");

        heir.kill();

        Probe.awaitGone(List.of(download));
    }

    @Test
    void aProcessThatLeavesItsGroupAsTheGuardDiesIsKilledByTheAgent() throws IOException {
        Daemon box = unwatchedBox(List.of(), leavingApp());
        long escaped = leaveWhileNobodyLooks(box);

        DriverIT.guardOf(box).destroyForcibly();
        box.signal("CONT");

        Probe.awaitGone(List.of(escaped));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsKilledThoughAgentAndGuardDieTogether(boolean andTheirShell) throws IOException {
        String[] flags = leavingApp();
        Daemon box = unwatchedBox(List.of(), flags);
        long escaped = leaveWhileNobodyLooks(box);
        ProcessHandle guard = DriverIT.guardOf(box);

        if (andTheirShell) {
            guard.children()
                    .filter(child -> List.of(child.info().arguments().orElse(new String[0]))
                            .contains("dead-mans-switch"))
                    .findFirst()
                    .orElseThrow()
                    .destroyForcibly();
        }
        box.kill();
        guard.destroyForcibly();
        if (andTheirShell) {
            cluster.box("a", flags);
        }

        try {
            Probe.awaitGone(List.of(escaped));
        } finally {
            ProcessHandle.of(escaped).ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void andThoughEveryProcessThatNamesTheProgramIsKilled() throws IOException {
        Daemon box = unwatchedBox(List.of(), leavingApp());
        long escaped = leaveWhileNobodyLooks(box);
        List<ProcessHandle> named = Stream.concat(
                        Stream.of(box.process().toHandle()), box.process().descendants())
                .filter(process -> process.info().commandLine().orElse("").contains("lamplighter"))
                .toList();
        assertThat(named).hasSizeGreaterThan(1);

        Daemon.signal("STOP", named);
        Daemon.signal("KILL", named.reversed());

        try {
            Probe.awaitGone(List.of(escaped));
        } finally {
            ProcessHandle.of(escaped).ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andAlsoIfItHasTheAgentsUser(boolean appIsRoot) throws IOException {
        Daemon box = appIsRoot
                ? unwatchedBox(List.of("env", "LAMPLIGHTER_APP_USER=root"), leavingApp())
                : unwatchedBox(cgroup.enterAs(54321), leavingApp());
        long escaped = leaveWhileNobodyLooks(box);

        DriverIT.killAgentAndGuard(box);

        try {
            Probe.awaitGone(List.of(escaped));
        } finally {
            ProcessHandle.of(escaped).ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    /** As {@code su} does, when it opens a login session. */
    @Test
    void aProcessOfRootsThatLeavesItsCgroupIsTakenBackOrKilled() throws IOException {
        Path leave = script("leave", "echo 0 >" + cgroup.folder() + "/cgroup.procs && echo $$ >$1 && exec sleep 600");
        String[] flags = probe.boxFlags("--app-user=root");
        flags[0] = "--app-command="
                + script("app", "(setsid %1$s orphan &); setsid %1$s child & exec ./probe.py".formatted(leave));
        Daemon box = cluster.box("a", flags);
        edge.served("shop.test");
        long child = pidIn("child");

        box.signal("STOP");

        await().atMost(PATIENCE).until(() -> Probe.isFrozen(child));
        Probe.awaitGone(List.of(pidIn("orphan")));
        box.kill();
        Probe.awaitGone(List.of(child));
    }

    private String[] leavingApp() throws IOException {
        Path app = script("app", """
                (until [ -e go ]; do sleep 0.05; done;
                  exec setsid sh -c 'echo $$ >escaped; exec sleep 600') &
                exec ./probe.py
                """);
        String[] flags = probe.boxFlags();
        flags[0] = "--app-command=" + app;
        return flags;
    }

    /** One whose guard does not hear of new process groups, as under a container manager that has a seccomp listener of its own. */
    private Daemon unwatchedBox(List<String> wrapper, String... flags) {
        var line = new ArrayList<>(
                List.of("/usr/bin/python3", Probe.ROOT + "/cli/src/test/resources/apps/listening-filter.py"));
        line.addAll(wrapper);
        return cluster.boxUnder(line, "a", flags);
    }

    /** Leaves agent and guard stopped. */
    private long leaveWhileNobodyLooks(Daemon box) throws IOException {
        edge.served("shop.test");
        Daemon.signal("STOP", List.of(box.process().toHandle(), DriverIT.guardOf(box)));
        Files.createFile(dir.resolve("go"));
        return pidIn("escaped");
    }

    @Test
    void anAppThatWaitsForItsDaemonsAtSigtermSeesThemGo() throws IOException {
        // Three in turn, since the guard also clears zombies away now and then for other reasons.
        Path app = script("app", """
                stop() {
                  for _ in 1 2 3; do
                    daemon=$(sleep 0.1 >/dev/null & echo $!)
                    while kill -0 $daemon; do sleep 0.02; done
                  done
                  touch saved
                  exit
                }
                trap stop TERM
                ./probe.py &
                while :; do sleep 1; done
                """);
        String[] flags = probe.boxFlags("--stop-timeout=15s");
        flags[0] = "--app-command=" + app;
        Daemon box = cluster.box("a", flags);
        edge.served("shop.test");

        assertThat(box.terminate()).isZero();

        assertThat(dir.resolve("saved")).exists();
    }

    @Test
    void theKernelKillsTheAppsAtALapseThoughAgentAndGuardHaveStalled() {
        Daemon box = cluster.box("a", probe.boxFlags());
        List<Long> pids = probe.awaitRunning(
                "shop.test",
                edge.served("shop.test").at("/env/LAMPLIGHTER_GENERATION").asLong());
        cluster.box("b", probe.boxFlags());

        Daemon.signal("STOP", List.of(box.process().toHandle(), DriverIT.guardOf(box)));

        edge.served(
                "shop.test",
                answer -> answer.at("/env/LAMPLIGHTER_BOX").asText().equals("b"));
        assertThat(pids).noneMatch(Probe::isAlive);
        probe.assertNeverRanTwiceAtOnce("shop.test");
    }

    /** As by {@code docker pause} or {@code systemctl freeze}, where no process of the box can be woken. */
    @Test
    void andAlsoIfTheBoxsOwnCgroupIsFrozen() throws IOException {
        cluster.boxUnder(cgroup.enter(0), "a", probe.boxFlags());
        List<Long> appAndDaemon = probe.awaitRunning(
                "shop.test",
                edge.served("shop.test").at("/env/LAMPLIGHTER_GENERATION").asLong());
        // The guard takes its orders in turn, so by then it has seen the first app's start end.
        cluster.ok("hosts", "add", "next.test");
        edge.served("next.test");
        cluster.box("b", probe.boxFlags());

        cgroup.freeze();

        edge.served(
                "shop.test",
                answer -> answer.at("/env/LAMPLIGHTER_BOX").asText().equals("b"));
        assertThat(appAndDaemon).noneMatch(Probe::isAlive);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void evenADaemonThatHasOnlyJustStarted(boolean asRoot) throws IOException {
        cluster.ok("cluster", "set", "lease=10s"); // The freeze must come before the guard's timer.
        cluster.boxUnder(asRoot ? cgroup.enter(0) : cgroup.enterAs(54321), "a", leavingApp());
        edge.served("shop.test");
        Files.createFile(dir.resolve("go"));
        long escaped = pidIn("escaped");
        cgroup.freeze();

        cluster.box("b", probe.boxFlags());
        edge.served(
                "shop.test",
                answer -> answer.at("/env/LAMPLIGHTER_BOX").asText().equals("b"));

        assertThat(Probe.isAlive(escaped)).isFalse();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/N2-daemon-runs-for-an-instant-after-a-pause.md", withExceptions = Gap.class)
    void andOneThatTheGuardCannotHearOf() throws IOException {
        cluster.ok("cluster", "set", "lease=20s");
        long escaped = leaveWhileNobodyLooks(unwatchedBox(cgroup.enter(0), leavingApp()));
        cgroup.freeze();

        cluster.box("b", probe.boxFlags());
        edge.served("shop.test");

        if (Probe.isAlive(escaped)) {
            throw new Gap();
        }
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    @ParameterizedTest
    @ValueSource(strings = {"keep-alive=off", "keep-alive=on"})
    void aProgramThatTakesThePortOfALiveAppGetsNoRequest(String setting) throws Exception {
        cluster.ok("apps", "set", "shop.test", setting);
        Path app = script("app", "./probe.py & exec sleep 600");
        String[] flags = probe.boxFlags();
        flags[0] = "--app-command=" + app;
        cluster.box("a", flags);
        JsonNode first = edge.served("shop.test");
        ProcessHandle.of(first.path("pid").asLong()).orElseThrow().destroyForcibly();
        var port = new InetSocketAddress(
                InetAddress.getLoopbackAddress(), first.at("/env/PORT").asInt());
        var requests = new AtomicInteger();
        HttpServer stranger =
                await().atMost(PATIENCE).ignoreExceptions().until(() -> HttpServer.create(port, 0), Objects::nonNull);
        stranger.createContext("/", exchange -> {
            requests.incrementAndGet();
            exchange.sendResponseHeaders(418, -1);
        });
        stranger.start();
        try {
            edge.awaitReply("shop.test", reply -> reply.statusCode() == 200 || requests.get() > 0);

            assertThat(requests).hasValue(0);
        } finally {
            stranger.stop(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"exec ./busy.py", "./busy.py & exec sleep 600"})
    void norOneThatWasWaitingForAConnectionToIt(String command) throws Exception {
        // It hangs on its first POST, and lets its listen queue fill.
        Path busy = Files.writeString(
                dir.resolve("busy.py"), """
                #!/usr/bin/env python3
                import http.server, os, time
                class Busy(http.server.BaseHTTPRequestHandler):
                    def do_GET(self):
                        body = b'{"pid": %d, "port": %d}' % (os.getpid(), self.server.server_port)
                        self.send_response(200)
                        self.send_header("Content-Length", str(len(body)))
                        self.end_headers()
                        self.wfile.write(body)
                    def do_POST(self):
                        if not os.path.exists("blocked"):
                            open("blocked", "w").close()
                            time.sleep(600)
                        self.do_GET()
                http.server.HTTPServer(("127.0.0.1", int(os.environ["PORT"])), Busy).serve_forever()
                """.replace("\"blocked\"", "\"" + dir.resolve("blocked") + "\""));
        Files.setPosixFilePermissions(busy, PosixFilePermissions.fromString("rwxr-xr-x"));
        String[] flags = probe.boxFlags();
        flags[0] = "--app-command=" + script("app", command.replace("./busy.py", busy.toString()));
        cluster.box("a", flags);
        JsonNode first = edge.served("shop.test");
        var port = new InetSocketAddress(
                InetAddress.getLoopbackAddress(), first.path("port").asInt());
        var replies = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> edge.request("POST", "shop.test", "/"), Thread::startVirtualThread))
                .limit(30)
                .toList();
        await().atMost(PATIENCE).until(() -> Files.exists(dir.resolve("blocked")));
        Thread.sleep(2000); // By then the box dials seldom, so that it is unlikely to find the port closed.
        var requests = new AtomicInteger();

        ProcessHandle.of(first.path("pid").asLong()).orElseThrow().destroyForcibly();
        HttpServer stranger = await().atMost(PATIENCE)
                .pollInterval(Duration.ofMillis(2))
                .ignoreExceptions()
                .until(() -> HttpServer.create(port, 0), Objects::nonNull);

        stranger.createContext("/", exchange -> {
            requests.incrementAndGet();
            exchange.sendResponseHeaders(418, -1);
        });
        stranger.start();
        try {
            replies.forEach(CompletableFuture::join);
            assertThat(requests).hasValue(0);
        } finally {
            stranger.stop(0);
        }
    }

    @Test
    void aProgramThatTheBoxsStartScriptLeftRunningOutlivesTheGuard() throws Exception {
        Path enter = script("enter", "tail -f \"$0\" >/dev/null & echo $! >sidecar; exec \"$@\"");
        Daemon box = cluster.boxUnder(List.of(enter.toString()), "a", probe.boxFlags());
        edge.served("shop.test");

        DriverIT.guardOf(box).destroyForcibly();

        assertThat(box.process().waitFor()).isOne();
        assertThat(Probe.isAlive(pidIn("sidecar"))).isTrue();
    }

    @Test
    void aBoxOfTheSameNameAndEndpointInAnotherNetworkNamespaceLeavesTheAppsAlone() throws Exception {
        assumeTrue(new ProcessBuilder("unshare", "-nm", "true").start().waitFor() == 0, "no namespace can be made");
        Daemon box = cluster.box("a", probe.boxFlags());
        long app = edge.served("shop.test").path("pid").asLong();
        Path otherFleet = script("other-fleet", """
                python3 -c 'import fcntl, socket, struct
                fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH22x", b"lo", 0x41))' # Sets loopback up.
                mount -t tmpfs tmpfs a
                "$1" store --listen "${LAMPLIGHTER_ENDPOINT#http://}" --data "$PWD/other-store" &
                until "$1" init; do sleep 0.5; done
                "$1" hosts add other.test
                exec "$@"
                """);

        cluster.boxUnder(List.of("unshare", "-nm", otherFleet.toString()), "a", probe.boxFlags());

        await().atMost(PATIENCE).until(() -> box.log().split("claimed slot", -1).length > 2);
        await().during(Duration.ofSeconds(2)).atMost(PATIENCE).until(() -> Probe.isAlive(app));
        assertThat(edge.served("shop.test").path("pid").asLong()).isEqualTo(app);
    }

    private Path script(String name, String text) throws IOException {
        Path file = Files.writeString(dir.resolve(name), "#!/bin/sh\n" + text + "\n");
        return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    private long pidIn(String name) throws IOException {
        Path file = dir.resolve(name);
        await().atMost(PATIENCE).until(() -> Files.exists(file) && Files.size(file) > 0);
        return Long.parseLong(Files.readString(file).strip());
    }
}
