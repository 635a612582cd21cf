package lamplighter.e2e.containers;

import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An app's database is on another machine, and the way there can be cut. */
class LateWritesIT {
    /** It notes what its one session sends, and that session's end. */
    private static final String DATABASE = """
            import contextlib, os, socket, time
            server = socket.create_server(("%s", 5432))
            print("up")
            with contextlib.suppress(ConnectionResetError):
                for line in server.accept()[0].makefile():
                    print(line.strip())
                    while line.strip() == "wait" and not os.path.exists("go"):
                        time.sleep(0.1)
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
    @ExpectedToFail(value = "journal/bugs/G441-late-write-after-a-planned-move.md", withExceptions = Gap.class)
    void likewiseAcrossAPlannedMove() throws IOException {
        keepClosedSockets();
        serveFrom("a");
        start("b");
        cluster.awaitSettled(2);
        writeIntoACut();
        cluster.ok("drain", "a");
        awaitAnswerFrom("b");

        if (heal().contains("late")) {
            throw new Gap();
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G441-late-write-after-a-planned-move.md", withExceptions = Gap.class)
    void likewiseIfTheBoxGetsSigtermDuringTheCut() throws IOException {
        keepClosedSockets();
        Daemon box = serveFrom("a");
        start("b");
        cluster.awaitSettled(2);
        writeIntoACut();
        terminate(box);
        awaitAnswerFrom("b");
        start("a");

        if (heal().contains("late")) {
            throw new Gap();
        }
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
    @ExpectedToFail(value = "journal/bugs/G441-late-write-after-a-planned-move.md", withExceptions = Gap.class)
    void likewiseAcrossAContainersMove() throws IOException {
        keepClosedSockets();
        String image = "--app-image=oci:" + TestImages.layout() + ":shell";
        cluster.box("a", "--app-runtime=runc", image, "--app-env=PLACE=a");
        await().atMost(PATIENCE).until(() -> inContainer("echo $PLACE"), "a"::equals);
        cluster.box("b", "--app-runtime=runc", image, "--app-env=PLACE=b");
        cluster.awaitSettled(2);
        inContainer("echo first >/tmp/q; (tail -f /tmp/q | nc " + Machine.OUTSIDE + " 5432) >/dev/null 2>&1 &");
        cutAfterTheFirstWrite();
        inContainer("echo late >>/tmp/q");
        await().atMost(PATIENCE).until(() -> machine.sh("ss -Htn dport = 5432 | awk '{print $3}'"), "5"::equals);
        cluster.ok("drain", "a");
        await().atMost(PATIENCE).until(() -> inContainer("echo $PLACE"), "b"::equals);

        if (heal().contains("late")) {
            throw new Gap();
        }
    }

    /** The numbers before "last" overfill the uplink, and those after it push it out of the container's pipe. */
    @Test
    @ExpectedToFail(value = "journal/bugs/G585-box-stop-drops-a-containers-data.md", withExceptions = Gap.class)
    void aContainersDataReachesASlowReaderThoughItsBoxStops() throws IOException {
        machine.sh("echo 4096 16384 65536 >/proc/sys/net/ipv4/tcp_wmem");
        Daemon box = cluster.box("a", "--app-runtime=runc", "--app-image=oci:" + TestImages.layout() + ":shell");
        await().atMost(PATIENCE).until(() -> inContainer("echo up"), "up"::equals);
        inContainer("((echo wait; seq 150000; echo last; seq 30000; echo yes >/tmp/sent; sleep 600) | nc "
                + Machine.OUTSIDE + " 5432) >/dev/null 2>&1 &");
        await().atMost(PATIENCE).until(() -> inContainer("cat /tmp/sent"), "yes"::equals);
        terminate(box);
        Files.createFile(dir.resolve("go"));
        awaitAtTheDatabase("ended");

        if (!Files.readAllLines(dir.resolve("database")).contains("last")) {
            throw new Gap();
        }
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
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
