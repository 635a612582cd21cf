package lamplighter.e2e.containers;

import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An app's database is on another machine, and the way there can be cut. */
@Execution(ExecutionMode.CONCURRENT)
class LateWritesIT {
    /** It notes what its one session sends, and that session's end. */
    private static final String DATABASE = """
            import os, socket, time
            server = socket.create_server(("%s", 5432))
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
            print("up")
            try:
                for line in server.accept()[0].makefile():
                    print(line.strip())
                    while line.strip() == "wait" and not os.path.exists("go"):
                        time.sleep(0.1)
            except ConnectionResetError:
                open("reset", "w")
            print("ended")
            """.formatted(Machine.OUTSIDE);

    /** It sends the path of each request to the database. */
    private static final String APP = """
            #!/usr/bin/python3
            import functools, http.server, os, socket
            database = functools.cache(lambda: socket.create_connection(("%s", 5432)))
            class Handler(http.server.BaseHTTPRequestHandler):
                def do_GET(self):
                    if self.path != "/":
                        database().sendall(self.path[1:].encode() + b"\\n")
                    self.wfile.write(b"HTTP/1.0 200 OK\\r\\n\\r\\n" + os.environb[b"LAMPLIGHTER_BOX"])
            http.server.HTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
            """.formatted(Machine.OUTSIDE);

    @TempDir
    Path dir;

    private Machine machine;
    private Process database;
    private Cluster cluster;
    private Daemon edge;

    @BeforeEach
    void aFleetWithNoBox() throws IOException {
        TestImages.assumeContainersCanRun();
        for (Path path : List.of(dir, Files.writeString(dir.resolve("app"), APP))) {
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
        }
        machine = new Machine(dir);
        var line = new ArrayList<>(machine.wrapper());
        line.addAll(List.of("nsenter", "--net=world", "python3", "-uc", DATABASE));
        database = new ProcessBuilder(line)
                .redirectOutput(dir.resolve("database").toFile())
                .start();
        awaitAtTheDatabase("up");
        cluster = Cluster.startUnder(machine.wrapper(), dir);
        cluster.ok("cluster", "set", "rebalance=off", "lease=20s"); // A busy machine must not end the first run.
        cluster.ok("hosts", "add", "shop.test");
        edge = cluster.edge("e");
    }

    @AfterEach
    void stop() {
        Optional.ofNullable(cluster).ifPresent(Cluster::close);
        Optional.ofNullable(database).ifPresent(Process::destroyForcibly);
        Optional.ofNullable(machine).ifPresent(Machine::close);
    }

    @Test
    void aBoxThatLosesTheBucketAndItsEdgesEndsItsAppsSessions() {
        serveFrom("a");
        assertThat(get("first")).isEqualTo("a");
        awaitAtTheDatabase("first");

        cluster.store().signal("STOP");
        edge.signal("STOP");
        try {
            awaitAtTheDatabase("ended");
        } finally {
            cluster.store().signal("CONT");
            edge.signal("CONT");
        }
    }

    @Test
    void aWriteThatOutlastsTheLeaseNeverArrivesAndItsSessionEnds() throws IOException {
        Daemon box = serveFrom("a");
        writeIntoACut();
        loseTheLease(box);

        assertThat(heal()).containsExactly("up", "first", "ended");
    }

    @Test
    void likewiseAcrossACrashOfTheAgent() throws IOException {
        Daemon box = serveFrom("a");
        writeIntoACut();
        List<ProcessHandle> guard = box.process().children().toList();
        box.kill();
        await().atMost(PATIENCE)
                .until(() ->
                        guard.stream().allMatch(child -> child.info().command().isEmpty()));
        serveFrom("a");
        awaitTheLossOfTheReset();

        assertThat(heal()).containsExactly("up", "first", "ended");
    }

    @Test
    void likewiseAcrossAPlannedMove() throws IOException {
        keepClosedSockets();
        serveFrom("a");
        start("b");
        cluster.awaitSettled(2);
        writeIntoACut();
        cluster.ok("drain", "a");
        awaitAnswerFrom("b");

        assertThat(heal()).containsExactly("up", "first", "ended");
    }

    @Test
    void likewiseIfTheBoxGetsSigtermDuringTheCut() throws IOException {
        keepClosedSockets();
        Daemon box = serveFrom("a");
        start("b");
        cluster.awaitSettled(2);
        writeIntoACut();
        terminate(box);
        awaitAnswerFrom("b");
        start("a");

        assertThat(heal()).containsExactly("up", "first", "ended");
    }

    @Test
    void likewiseIfTheBoxRestartsAfterItsResetWasLost() throws IOException {
        Daemon box = serveFrom("a");
        writeIntoACut();
        // They share a machine, so either's guard may have reset the socket.
        List.of(box, loseTheLease(box)).forEach(LateWritesIT::terminate);
        start("a");
        start("b");

        assertThat(heal()).containsExactly("up", "first", "ended");
    }

    @Test
    void likewiseAcrossARestartOfTheApp() throws IOException {
        keepClosedSockets();
        Daemon box = serveFrom("a");
        writeIntoACut();
        cluster.ok("apps", "restart", "shop.test");
        awaitAnswerFrom("a");

        assertThat(heal()).containsExactly("up", "first", "ended");
        box.awaitLog("dropped 5 bytes that its last run had yet to deliver, and reset its connection to "
                + Machine.OUTSIDE + ":5432");
    }

    /** The app is asleep by then, so that only the successor of its agent can know that it still sends. */
    @Test
    void likewiseAcrossAMoveAfterASleepAndAnUpgrade() throws IOException {
        keepClosedSockets();
        Daemon box = cluster.box("a", "--app-command=" + dir.resolve("app"), "--idle-timeout=5s");
        awaitAnswerFrom("a");
        start("b");
        cluster.awaitSettled(2);
        writeIntoACut();
        await().atMost(PATIENCE)
                .until(() ->
                        !machine.sh("ss -Htn state fin-wait-1 dport = 5432").isEmpty());
        box.signal("USR2");
        box.awaitLog("has taken over");
        cluster.ok("drain", "a");
        awaitAnswerFrom("b");

        assertThat(heal()).containsExactly("up", "first", "ended");
    }

    /** Its agent seals at once, long before the lease would have ended. */
    @Test
    void likewiseAcrossACrashOfTheGuard() throws IOException {
        keepClosedSockets();
        Daemon box = serveFrom("a");
        start("b");
        cluster.awaitSettled(2);
        writeIntoACut();
        guardOf(box).destroyForcibly();
        awaitAnswerFrom("b");

        assertThat(heal()).containsExactly("up", "first", "ended");
    }

    @ParameterizedTest
    @ValueSource(strings = {"drain", "restart", "SIGTERM", "agent's crash", "guard's crash", "pause"})
    void likewiseAContainers(String event) throws IOException {
        Daemon box = startWithContainers("a");
        await().atMost(PATIENCE).until(() -> inContainer("echo $PLACE"), "a"::equals);
        startWithContainers("b");
        cluster.awaitSettled(2);
        inContainer("echo first >/tmp/q; (tail -f /tmp/q | nc " + Machine.OUTSIDE + " 5432) >/dev/null 2>&1 &");
        cutAfterTheFirstWrite();
        inContainer("echo late >>/tmp/q");
        await().atMost(PATIENCE).until(() -> inContainer("netstat -tn | awk '/:5432/ {print $3}'"), "5"::equals);
        switch (event) {
            case "drain" -> cluster.ok("drain", "a");
            case "restart" -> cluster.ok("apps", "restart", "shop.test");
            case "SIGTERM" -> terminate(box);
            case "agent's crash" -> box.kill();
            case "guard's crash" -> guardOf(box).destroyForcibly();
            default ->
                TestImages.sh(
                        "kill -STOP $1 $2", box.process().pid(), guardOf(box).pid());
        }
        await().atMost(PATIENCE).until(() -> inContainer("test -e /tmp/q || echo new"), "new"::equals);
        if (event.equals("pause")) {
            box.signal("CONT");
        } else if (event.matches("SIGTERM|.*crash")) {
            await().atMost(PATIENCE).until(() -> !box.process().isAlive());
            startWithContainers("a"); // The cut has lost the reset, and the box's next guard tells the database.
        }

        assertThat(heal()).containsExactly("up", "first", "ended");
    }

    /** The cut makes sure that no close slips out as the link goes. A socket of the machine would repeat its close. */
    @Test
    void aContainersSessionEndsThoughAgentAndGuardDieTogether() {
        killAgentAndGuardInACut(startWithContainers("a"));

        await().atMost(PATIENCE).until(this::sessionHasEnded);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/R1-sessions-outlive-agent-and-guard.md", withExceptions = Gap.class)
    void andThoughTheirSweeperDiesToo() {
        Daemon box = startWithContainers("a");
        await().atMost(PATIENCE).until(() -> inContainer("echo up"), "up"::equals);
        NetworkLeftoversIT.killSweeperOf(guardOf(box));
        killAgentAndGuardInACut(box);

        try {
            await().atMost(Duration.ofSeconds(10)).until(this::sessionHasEnded);
        } catch (ConditionTimeoutException _) {
            throw new Gap();
        }
    }

    private void killAgentAndGuardInACut(Daemon box) {
        await().atMost(PATIENCE).until(() -> inContainer("echo up"), "up"::equals);
        inContainer("echo first >/tmp/q; (tail -f /tmp/q | nc " + Machine.OUTSIDE + " 5432) >/dev/null 2>&1 &");
        cutAfterTheFirstWrite();
        ProcessHandle client = client(box).orElseThrow();
        TestImages.sh(
                "kill -STOP $1 $2; kill -KILL $1 $2",
                box.process().pid(),
                guardOf(box).pid());
        await().atMost(PATIENCE).until(() -> client.info().command().isEmpty());
        machine.sh("nsenter --net=world nft delete table inet cut");
    }

    private boolean sessionHasEnded() throws IOException {
        return Files.readAllLines(dir.resolve("database")).contains("ended");
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    @Test
    void aSleepingContainersDataFlowsOnPastItsStopTimeout() throws IOException {
        Daemon box = startWithContainers("a", "--idle-timeout=3s", "--stop-timeout=100ms");
        writeToASlowReader();
        await().atMost(PATIENCE).until(() -> client(box).isEmpty());
        await().during(Duration.ofSeconds(5))
                .atMost(PATIENCE)
                .until(() -> !box.log().contains("dropped"));

        assertThat(letTheReaderGoOn()).contains("last");
        assertThat(dir.resolve("reset")).doesNotExist();
        terminate(box);
        assertThat(box.log()).doesNotContain("its last run");
    }

    @Test
    void ifTheKernelGivesThatDataUpTheLogSaysSoAndTheReaderIsReset() throws IOException {
        Daemon box = startWithContainers("a", "--idle-timeout=3s");
        writeToASlowReader();
        machine.sh(
                "nsenter --net=/proc/$1/ns/net sh -c 'echo 1 >/proc/sys/net/ipv4/tcp_orphan_retries'",
                client(box).orElseThrow().pid());
        cutTheDatabaseOff();

        box.awaitLogPattern("up to \\d{4,} bytes of its last run were never delivered to " + Machine.OUTSIDE);
        machine.sh("nsenter --net=world nft delete table inet cut");

        assertThat(letTheReaderGoOn()).doesNotContain("last");
        assertThat(dir.resolve("reset")).exists();
    }

    @Test
    void aBoxThatStopsWaitsForASlowReaderWithinTheStopTimeout() throws IOException {
        Daemon box = startWithContainers("a", "--stop-timeout=60s");
        writeToASlowReader();
        box.signal("TERM");
        await().atMost(PATIENCE).until(() -> client(box).isEmpty());

        assertThat(letTheReaderGoOn()).contains("last");
        await().atMost(PATIENCE).until(() -> !box.process().isAlive());
    }

    @Test
    void afterThatTheReaderGetsAResetAndTheLogSaysWhatWasDropped() throws IOException {
        Daemon box = startWithContainers("a", "--stop-timeout=1s");
        writeToASlowReader();
        terminate(box);

        assertThat(letTheReaderGoOn()).doesNotContain("last");
        assertThat(dir.resolve("reset")).exists();
        assertThat(box.log()).containsPattern("dropped \\d{4,} bytes that its last run had yet to deliver");
    }

    private Daemon startWithContainers(String name, String... more) {
        var flags = new ArrayList<>(List.of(more));
        flags.addAll(List.of(
                "--app-runtime=runc", "--app-image=oci:" + TestImages.layout() + ":shell", "--app-env=PLACE=" + name));
        return cluster.box(name, flags.toArray(String[]::new));
    }

    private static ProcessHandle guardOf(Daemon box) {
        return box.process().children().findFirst().orElseThrow();
    }

    private static Optional<ProcessHandle> client(Daemon box) {
        return box.process()
                .descendants()
                .filter(process -> process.info().commandLine().orElse("").endsWith(Machine.OUTSIDE + " 5432"))
                .findAny();
    }

    /** Writes more than the reader's socket holds, and then the line "last". Returns once the container's own socket has the rest. */
    private void writeToASlowReader() {
        await().atMost(PATIENCE).until(() -> inContainer("echo up"), "up"::equals);
        inContainer("echo wait >/tmp/q; (tail -f /tmp/q | nc " + Machine.OUTSIDE + " 5432) >/dev/null 2>&1 &");
        awaitAtTheDatabase("wait");
        inContainer("seq 2500 >/tmp/more; echo last >>/tmp/more; cat /tmp/more >>/tmp/q");
        String received = "nsenter --net=world ss -Htn sport = 5432 | awk '{print $2}'";
        await().atMost(PATIENCE).until(() -> {
            int unsent = Integer.parseInt(inContainer("netstat -tn | awk '/:5432/ {print $3}'"));
            return unsent + Integer.parseInt(machine.sh(received)) == Integer.parseInt(inContainer("wc -c </tmp/more"));
        });
    }

    /** Returns all that it has noted, once the session has ended. */
    private List<String> letTheReaderGoOn() throws IOException {
        Files.createFile(dir.resolve("go"));
        awaitAtTheDatabase("ended");
        return Files.readAllLines(dir.resolve("database"));
    }

    @Test
    void writesPassInATimeNamespaceWhoseClockIsBehind() {
        assumeTrue(Files.exists(Path.of("/proc/self/timens_offsets")), "the kernel has no time namespaces");
        serveFrom("a", "unshare", "--time", "--boottime=-30", "--fork", "--kill-child");

        assertThat(get("first")).isEqualTo("a");
        awaitAtTheDatabase("first");
    }

    /** By default the kernel repeats their data for under a minute, and a slow move would hide a late write. */
    private void keepClosedSockets() {
        machine.sh("echo 15 >/proc/sys/net/ipv4/tcp_orphan_retries");
    }

    private static void terminate(Daemon box) {
        box.signal("TERM");
        await().atMost(PATIENCE).until(() -> !box.process().isAlive());
    }

    /** Returns its successor. */
    private Daemon loseTheLease(Daemon box) {
        box.signal("STOP");
        Daemon successor = serveFrom("b");
        box.signal("CONT");
        awaitTheLossOfTheReset();
        return successor;
    }

    private void writeIntoACut() {
        assertThat(get("first")).isEqualTo("a");
        cutAfterTheFirstWrite();
        assertThat(get("late")).isEqualTo("a");
    }

    private void cutAfterTheFirstWrite() {
        awaitAtTheDatabase("first");
        cutTheDatabaseOff();
    }

    private void cutTheDatabaseOff() {
        machine.sh(
                "nsenter --net=world nft \"$1\"",
                "table inet cut { chain in { type filter hook input priority 0; tcp dport 5432 drop; }; }");
    }

    private void awaitTheLossOfTheReset() {
        await().atMost(PATIENCE)
                .until(() -> machine.sh("ss -Htn state established state fin-wait-1 dport = 5432"), String::isEmpty);
    }

    /** Returns all that the database has noted, once the session has ended. */
    private List<String> heal() throws IOException {
        machine.sh("nsenter --net=world nft delete table inet cut");
        awaitAtTheDatabase("ended");
        return Files.readAllLines(dir.resolve("database"));
    }

    private void awaitAtTheDatabase(String line) {
        await().atMost(PATIENCE)
                .untilAsserted(() ->
                        assertThat(Files.readAllLines(dir.resolve("database"))).contains(line));
    }

    private Daemon serveFrom(String name, String... wrapper) {
        Daemon box = start(name, wrapper);
        awaitAnswerFrom(name);
        return box;
    }

    private Daemon start(String name, String... wrapper) {
        return cluster.boxUnder(List.of(wrapper), name, "--app-command=" + dir.resolve("app"));
    }

    private void awaitAnswerFrom(String box) {
        await().atMost(PATIENCE).until(() -> get(""), box::equals);
    }

    private String inContainer(String script) {
        return machine.sh(
                "curl -s -m 60 --noproxy '*' -H 'Host: shop.test' --data-raw \"$2\" \"http://$1/cgi-bin/sh\" || true",
                edge.listen(),
                script);
    }

    private String get(String path) {
        return machine.sh(
                "curl -s -m 60 --noproxy '*' -H 'Host: shop.test' \"http://$1/$2\" || true", edge.listen(), path);
    }
}
