package lamplighter.e2e.apps;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Installed;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** SIGUSR2 to real boxes and edges. */
@Timeout(300)
class UpgradeIT {
    private static final String APP = "committer.test";

    /** A box calls an upgrade off unless it fits well within its lease. On a short one, a busy machine decides that. */
    private static final Duration LEASE = Duration.ofSeconds(20);

    private static final int CLOSE_FRAME = 0x88;
    private static final String STALL_DISPATCHER = """
            import contextlib, ctypes, pathlib, sys, time
            SEIZE, INTERRUPT = 0x4206, 0x4207
            for each in pathlib.Path('/proc', sys.argv[1], 'task').iterdir():
                with contextlib.suppress(OSError):  # Other threads come and go.
                    if (each / 'comm').read_text().startswith('Signal Disp'):
                        thread = int(each.name)
            refused = any(ctypes.CDLL(None).ptrace(request, thread, None, None) for request in (SEIZE, INTERRUPT))
            print('refused' if refused else 'stalled', flush=True)
            time.sleep(0 if refused else 8)
            """;

    @TempDir
    private Path dir;

    private Cluster cluster;
    private Probe probe;
    private Daemon edge;

    @BeforeEach
    void start() throws IOException {
        probe = new Probe(dir);
        cluster = Cluster.start(dir);
        cluster.ok("cluster", "set", "lease=" + LEASE.toSeconds() + "s", "rebalance=off");
        cluster.ok("hosts", "add", APP);
        edge = cluster.edge("e");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void appsStreamsAndCommitsOutlastRepeatedUpgrades() throws Exception {
        Daemon box = cluster.box("a", probe.boxFlags());
        JsonNode pid = edge.served(APP).path("pid");
        try (var socket = Client.webSocket(edge, APP);
                var events = Client.events(edge, APP)) {
            underLoad(
                    () -> assertThat(edge.request("POST", APP, "/").statusCode())
                            .isEqualTo(200),
                    () -> {
                        List<ProcessHandle> successors = Stream.of(box, edge, box, edge, box, edge)
                                .map(Installed::upgrade)
                                .toList();
                        // The streams must outlast the lease that the first box last had.
                        Uninterruptibles.sleepUninterruptibly(LEASE);
                        // Only the first has connections left.
                        Probe.awaitEnded(successors.subList(0, 4));
                    });

            assertThat(socket.echo("still there")).isEqualTo("still there");
            events.in.skipNBytes(events.in.available());
            events.readThrough("data: " + pid);
            assertThat(probe.moments(APP, "start")).hasSize(1);
            assertThat(probe.moments(APP))
                    .extracting(Probe.Moment::role)
                    .containsOnly("start", "app", "daemon", "commit-204");

            cluster.box("b", probe.boxFlags());
            cluster.awaitSettled(2);
            cluster.ok("drain", "a");
            assertThat(socket.in.read()).isEqualTo(CLOSE_FRAME);
            events.awaitClosed();
        }
        edge.served(APP, answer -> !answer.path("pid").equals(pid));
        probe.assertNeverRanTwiceAtOnce(APP);

        await().atMost(Cluster.PATIENCE).ignoreExceptions().until(() -> !hasTcpSocket(edge));
        for (Daemon node : List.of(box, edge)) {
            awaitNoZombieOf(node);
            ProcessHandle last = Installed.upgrade(node);
            assertThat(node.terminate()).isZero();
            Probe.awaitGone(List.of(last.pid()));
        }
    }

    @Test
    void retiredProcessesStreamsEndWithTheLease() throws IOException {
        Daemon box = cluster.box("a", probe.boxFlags());
        edge.served(APP);
        try (var socket = Client.webSocket(edge, APP)) {
            Installed.upgrade(box);
            cluster.store().signal("STOP");
            socket.awaitClosed();
        }
        box.awaitLog("the lease lapsed");

        box.signal("USR2");
        box.awaitLog("carries on: the bucket is away");
    }

    @Test
    void halfSentCommitIsFinishedByTheNextProcess() throws IOException {
        Daemon box = cluster.box("a", probe.boxFlags());
        cluster.ok("hosts", "add", "quiet.test");
        JsonNode variables = edge.served("quiet.test").path("env");
        URI url = URI.create(variables.path("LAMPLIGHTER_STATE_URL").asText());
        try (var api = new Socket(url.getHost(), url.getPort())) {
            api.getOutputStream()
                    .write("PUT /v1/state HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: 10\r\n\r\nfirst"
                            .formatted(variables.path("LAMPLIGHTER_STATE_TOKEN").asText())
                            .getBytes(UTF_8));
            Installed.upgrade(box);
            Installed.upgrade(box);
            api.getOutputStream().write(" half".getBytes(UTF_8));

            assertThat(api.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 204");
        }
        assertThat(edge.request("GET", "quiet.test", "/state").body()).isEqualTo("first half");
    }

    @Test
    void demoAppCountsEachPostOnceUnderWitnesses() throws Exception {
        cluster.ok("cluster", "set", "witness=on");
        Daemon box = cluster.box("a");
        var count = new AtomicLong(edge.served(APP).path("count").asLong());
        ProcessHandle firstGuard = box.process().children().findFirst().orElseThrow();

        underLoad(
                () -> assertThat(edge.request("POST", APP, "/").body())
                        .contains("\"count\":" + count.incrementAndGet() + "}"),
                () -> {
                    Stream.of(box, edge, box).forEach(Installed::upgrade);
                    Uninterruptibles.sleepUninterruptibly(LEASE);
                });

        box.awaitLog("joined as incarnation", "claimed slot")
                .containsOnlyOnce("joined as incarnation")
                .containsOnlyOnce("claimed slot");
        Probe.awaitGone(List.of(firstGuard.pid()));
        box.kill();
        box.awaitLog("its agent died, and its guard stopped the apps");
    }

    @Test
    void brokenReleaseChangesNothingAndSignalsDuringAnUpgradeAreKept() throws IOException {
        var installed = Installed.in(dir, "a");
        Daemon box = cluster.boxUnder(installed.wrapper(), "a", probe.boxFlags());
        JsonNode pid = edge.served(APP).path("pid");

        installed.install("exit 3");
        box.signal("USR2");
        box.awaitLog("carries on: the new process exited with status 3");

        installed.install("mkdir %s/once && kill -USR2 $PPID; exec \"$real\" \"$@\"".formatted(dir));
        box.signal("USR2");
        await().atMost(Cluster.PATIENCE).until(() -> Installed.successors(box).size() == 2);
        Uninterruptibles.sleepUninterruptibly(LEASE);
        assertThat(edge.served(APP).path("pid")).isEqualTo(pid);
    }

    @Test
    void aBoxKeepsTheKeysThatTheRosterSaysItHas() {
        String keys = dir.resolve("secret.key").toString();
        cluster.ok("secrets", "keygen", keys);
        Daemon box = cluster.box("a", "--secret-key-file", keys);
        edge.served(APP);
        Installed.upgrade(box);

        cluster.ok("secrets", "keygen", "--rotate", keys);
        box.signal("USR2");

        box.awaitLog("carries on");
        box.awaitLog("the keys for secrets have changed");
        edge.served(APP);
    }

    @Test
    void aSignalThatComesBeforeTheJvmHasStartedIsKept() throws IOException {
        Daemon box = cluster.box("a", probe.boxFlags());
        await().pollInterval(Duration.ofMillis(1))
                .atMost(Cluster.PATIENCE)
                .until(() -> box.process().info().command().orElse("").endsWith("/java"));

        Installed.upgrade(box);

        Path status = Path.of("/proc", edge.served(APP).path("pid").asText(), "status");
        assertThat(status).content().containsPattern("SigBlk:\\s0+\n");
    }

    /** The JVM has caught the signal, and its thread that calls handlers gets no turn until the last connection has ended. */
    @Test
    void aSignalIsNotLostAsTheFirstProcessFinishes() throws Exception {
        Daemon box = cluster.box("a", probe.boxFlags());
        edge.served(APP);
        Process stall;
        try (var _ = Client.webSocket(edge, APP)) {
            Installed.upgrade(box);
            stall = new ProcessBuilder(
                            "python3",
                            "-c",
                            STALL_DISPATCHER,
                            Long.toString(box.process().pid()))
                    .start();
            assumeThat(stall.inputReader().readLine()).as("leave to trace").isNotEqualTo("refused");
            box.signal("TERM");
        }

        assertThat(stall.waitFor()).isZero();
        await().atMost(Cluster.PATIENCE).until(() -> !box.process().isAlive());
        assertThat(box.process().exitValue()).isZero();
    }

    private static boolean hasTcpSocket(Daemon first) throws IOException {
        Path process = Path.of("/proc/" + first.process().pid());
        try (var files = Files.list(process.resolve("fd"));
                var tables = Files.newDirectoryStream(process.resolve("net"), "tcp{,6}")) {
            var open = new HashSet<String>();
            for (Path file : files.toList()) {
                open.add(Files.readSymbolicLink(file).toString());
            }
            for (Path table : tables) {
                if (Files.readAllLines(table).stream()
                        .anyMatch(row -> open.contains("socket:[" + row.strip().split(" +", -1)[9] + "]"))) {
                    return true;
                }
            }
            return false;
        }
    }

    /** A process that has exited shows no command until its parent has cleared it away. */
    private static void awaitNoZombieOf(Daemon node) {
        await().atMost(Cluster.PATIENCE)
                .until(() -> node.process()
                        .children()
                        .allMatch(child -> child.info().command().isPresent()));
    }

    private static void underLoad(Runnable request, Runnable work) throws Exception {
        var over = new AtomicBoolean();
        var load = CompletableFuture.runAsync(
                () -> {
                    while (!over.get()) {
                        request.run();
                    }
                },
                Thread.ofPlatform().daemon()::start);
        try {
            work.run();
        } finally {
            over.set(true);
        }
        load.get();
    }
}
