package lamplighter.e2e.containers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Installed;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** {@code apps exec}, through the command and the API. Each test has an app of its own, with a volume and no hostname. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExecIT {
    private static final String SUCCESS = "{\"exit_code\":0}";

    private final Map<String, Daemon> boxes = new HashMap<>();
    private final List<ExecCaller> callers = new ArrayList<>();
    private Path dir;
    private Path layout;
    private Cluster cluster;
    private Daemon edge;
    private String app;
    private int made;

    @BeforeAll
    void startFleet(@TempDir Path temporary) throws IOException {
        dir = temporary;
        layout = TestImages.layout();
        cluster = Cluster.start(dir);
        cluster.ok("cluster", "set", "rebalance=off");
        Path tokens = Files.writeString(dir.resolve("tokens"), "runner exec\noperator fleet\n");
        edge = cluster.edge("e", "--admin-token-file=" + tokens);
        edge.awaitAdminPort();
    }

    @BeforeEach
    void createApp() {
        app = "app" + ++made;
        cluster.ok("apps", "create", app, "image=oci:" + layout + ":shell", "volume=/data", "env.GREETING=hello");
        while (boxes.size() < 2) {
            String name = "box" + ++made;
            boxes.put(name, cluster.box(name, "--app-runtime=runc", "--app-image-dir=" + layout, "--drain-timeout=2s"));
        }
        cluster.awaitSettled(2);
    }

    @AfterEach
    void leave() {
        callers.forEach(ExecCaller::close);
        callers.clear();
    }

    @AfterAll
    void stopFleet() throws IOException {
        cluster.close();
    }

    @Test
    void streamsWordsAndStatusPassUnchanged() throws IOException {
        byte[] bytes = new byte[5 << 20];
        new Random(1).nextBytes(bytes);
        Files.write(dir.resolve("in"), bytes);

        var result = cluster.sh(command() + " sh -c 'tee /tmp/copy; cat /tmp/copy >&2; exit 7' <in >out 2>err");

        assertThat(result.exit()).isEqualTo(7);
        assertThat(dir.resolve("out")).hasBinaryContent(bytes);
        assertThat(dir.resolve("err")).hasBinaryContent(bytes);
        assertThat(cluster.sh(command() + " printf '[%s]' '' 'a b;&+%41' --help $'\\303\\251' hunter2")
                        .out())
                .isEqualTo("[][a b;&+%41][--help][\u00e9][hunter2]");
        var missing = cluster.sh(command() + " no-such-program");
        assertThat(missing.exit()).isEqualTo(127);
        assertThat(cluster.sh(command() + " sh -c 'exit 255'").exit()).isEqualTo(255);
        assertThat(missing.err()).contains("no-such-program");
        assertThat(edge.log() + owner().log())
                .contains(
                        "exec in app " + app + " is asked for from",
                        "exec of 'printf' in app " + app,
                        "exited with status 7")
                .doesNotContain("hunter2");
    }

    @Test
    void aCommandMayLeaveItsInputUnread() {
        String script = "read -r first; exec </dev/null; for i in 1 2 3 4 5; do sleep 0.1; echo $first; done";

        var result = cluster.sh(command() + " sh -c '" + script + "' < <(yes)");

        assertThat(result.out()).isEqualTo("y\n".repeat(5));
        assertThat(result.exit()).isZero();
    }

    @Test
    void itIsConfinedAsItsAppIsAndFreezesWithIt() throws IOException {
        String describe = """
                d() { for n in $1/ns/*; do readlink $n; done; grep -E '^(Uid|Gid|Cap|Seccomp)' $1/status; readlink $1/cwd; }
                d /proc/$(pidof httpd); echo =; d /proc/$$; echo =; echo $GREETING
                """;
        String[] parts = run(describe).split("=\n", -1);
        assertThat(parts[1]).contains("Seccomp:\t2", "pid:[", "user:[").isEqualTo(parts[0]);
        assertThat(parts[2]).isEqualTo("hello\n");

        Daemon owner = owner();
        call("echo ready; exec sleep 7001").awaitOutput("ready");
        List<ProcessHandle> all = await().atMost(Cluster.PATIENCE)
                .until(() -> processesWith("sleep 7001"), found -> found.size() == 3); // With nsenter and the runtime.
        Path events = null;
        for (ProcessHandle process : all) {
            String cgroup = Files.readAllLines(Path.of("/proc/" + process.pid() + "/cgroup"))
                    .getLast();
            assertThat(cgroup).matches("0::.*/container-\\w+/main/exec-\\w+");
            events = Path.of(TestImages.sh("findmnt -fno TARGET -t cgroup2") + cgroup.substring(3), "cgroup.events");
        }
        Path watched = events;
        owner.signal("STOP");
        try {
            await().atMost(Cluster.PATIENCE)
                    .until(() -> Files.readString(watched).contains("frozen 1"));
        } finally {
            owner.powerOff();
            boxes.remove(owner.name());
        }
    }

    @Test
    void aCallerWhoLeavesEndsAllOfItThoughItsInputIsUnread() {
        var caller = call("setsid sleep 7002 & echo ready; sleep 7002").awaitOutput("ready");
        var reader = call("echo ready; cat >/dev/null; touch /data/input-ended; sleep 7002")
                .awaitOutput("ready");
        boolean isTaken = true;
        while (isTaken) { // Until every buffer on the way is full.
            isTaken = caller.send(new byte[1 << 16])
                    .thenApply(_ -> true)
                    .completeOnTimeout(false, 1, SECONDS)
                    .join();
        }
        assertThat(processesWith("sleep 7002")).hasSizeGreaterThan(6);

        caller.close();
        reader.close();

        await().atMost(Cluster.PATIENCE).until(() -> processesWith("sleep 7002").isEmpty());
        assertThat(run("ls /data; setsid sleep 7002 </dev/null >/dev/null 2>&1 &"))
                .isEmpty();
        assertThat(processesWith("sleep 7002")).isEmpty();
    }

    @Test
    void outputAndStatusWaitForTheSave() {
        var writer = call("echo ready; read _; echo kept >/data/a; touch /tmp/a; echo written")
                .awaitOutput("ready");
        var quiet = call("echo ready; read _; echo kept >/data/b; touch /tmp/b").awaitOutput("ready");
        call("echo ready; sleep 7003; exit").awaitOutput("ready"); // A way to its files that outlasts the others.
        Path seen = processesWith("sleep 7003; exit").stream()
                .map(process -> Path.of("/proc/" + process.pid() + "/root"))
                .filter(root -> Files.exists(root.resolve("dev/init")))
                .findAny()
                .orElseThrow()
                .resolve("tmp");

        cluster.store().signal("STOP");
        try {
            writer.sendLine();
            quiet.sendLine();
            await().atMost(Cluster.PATIENCE)
                    .pollInterval(Duration.ofMillis(10))
                    .until(() -> Files.exists(seen.resolve("a")) && Files.exists(seen.resolve("b")));
            await().during(Duration.ofMillis(700))
                    .until(() -> !writer.output().contains("written") && !quiet.hasEnded());
        } finally {
            cluster.store().signal("CONT");
        }

        assertThat(writer.awaitOutput("written").awaitEnd()).isEqualTo(SUCCESS);
        assertThat(quiet.awaitEnd()).isEqualTo(SUCCESS);
    }

    @Test
    void aLostBoxIsAnErrorAndNothingIsRunAgain() throws IOException {
        Daemon owner = owner();
        Path told = Files.createFile(dir.resolve("told"));
        var lost = CompletableFuture.supplyAsync(
                () -> cluster.sh(command() + " sh -c 'echo once >>/data/runs; echo done; sleep 600' >told"),
                Thread.ofPlatform().daemon()::start);
        await().atMost(Cluster.PATIENCE).until(() -> Files.readString(told).equals("done\n"));

        owner.powerOff();
        boxes.remove(owner.name());

        assertThat(lost.join().exit()).isEqualTo(255);
        assertThat(lost.join().err()).contains("cut off", "may have run");
        cluster.awaitSettled(1);
        assertThat(run("cat /data/runs")).isEqualTo("once\n");
    }

    @Test
    void itKeepsItsAppAwakeThroughAnUpgradeAndHoldsNoDeployUp() {
        cluster.ok("apps", "set", app, "idle-timeout=200ms");
        var caller = call("trap 'exit 0' TERM; echo $LAMPLIGHTER_BOX; read _; sleep 2; echo awake; read _")
                .awaitOutput("\n");
        Installed.upgrade(boxes.get(caller.output().strip()));
        caller.sendLine();
        caller.awaitOutput("awake");

        cluster.ok("apps", "deploy", app, "env.GREETING=again");

        assertThat(caller.awaitEnd()).isEqualTo(ExecCaller.CUT);
        assertThat(run("echo $GREETING")).isEqualTo("again\n");
    }

    @Test
    void anEdgeThatIsStoppedLetsItFinish() {
        Daemon leaving = cluster.edge("leaving", "--admin-token-file=" + dir.resolve("tokens"));
        leaving.awaitAdminPort();
        await().atMost(Cluster.PATIENCE).until(() -> leaving.admin("/readyz").statusCode() == 200);
        var caller = new ExecCaller(leaving, "Bearer runner", app, "echo ready; read _; sleep 1");
        callers.add(caller.awaitOutput("ready"));

        leaving.signal("TERM");
        await().atMost(Cluster.PATIENCE)
                .until(() ->
                        caller.hasEnded() || leaving.admin("/readyz").body().contains("draining"));
        caller.sendLine();

        assertThat(caller.awaitEnd()).isEqualTo(SUCCESS);
        caller.close();
        assertThat(leaving.awaitExit()).isZero();
    }

    @Test
    void itDiesWithTheProcessThatHeldItAndTakesThatForNoEndOfInput() {
        Daemon owner = owner();
        ProcessHandle former = Installed.upgrade(owner);
        await().atMost(Cluster.PATIENCE).until(() -> {
            leave(); // The first process may have taken the last call.
            call("echo ready; cat >/dev/null; touch /data/input-ended; sleep 7004; exit")
                    .awaitOutput("ready");
            return former.children().anyMatch(process -> commandLineOf(process).contains("sleep 7004"));
        });
        ExecCaller caller = callers.getLast();
        Installed.upgrade(owner);
        try {
            former.destroyForcibly();

            assertThat(caller.awaitEnd()).isEqualTo(ExecCaller.CUT);
            await().atMost(Cluster.PATIENCE)
                    .until(() -> !run("cat /proc/[0-9]*/cmdline; :").contains("sleep 7004"));
            assertThat(run("ls /data")).isEmpty();
        } finally {
            owner.powerOff();
            boxes.remove(owner.name());
        }
    }

    @Test
    void theEndOfItsContainerIsNoStatusOfItsOwn() {
        assertThat(call("kill -9 $(pidof httpd); sleep 600").awaitEnd()).contains("the app's container has ended");
    }

    @Test
    void refusals() {
        String basic = "Basic " + Base64.getEncoder().encodeToString(":runner".getBytes(UTF_8));
        assertThat(call("Bearer operator", app, ":").refusal())
                .startsWith("403")
                .contains("scope exec");
        assertThat(call(basic, app, ":").refusal()).startsWith("401");
        assertThat(edge.call("runner", "DELETE", "/v1/apps/" + app, "").statusCode())
                .isEqualTo(403);
        assertThat(edge.call("runner", "GET", "/v1/apps/" + app + "/exec", "").statusCode())
                .isEqualTo(426);
        assertThat(call("\0").awaitEnd()).contains("the first message must be");
        assertThat(call("Bearer runner", "nobody", ":").refusal())
                .startsWith("404 {\"error\":\"there is no app named nobody");
        var another = cluster.sh(command().replace(" -- ", " --expect-app-id " + "f".repeat(32) + " -- ") + " id");
        assertThat(another.exit()).isOne();
        assertThat(another.err()).contains("another id");

        List<ExecCaller> eight = Stream.generate(() -> call("echo ready; read _"))
                .limit(8)
                .map(caller -> caller.awaitOutput("ready"))
                .toList();
        assertThat(call(":").refusal()).startsWith("429");
        eight.forEach(ExecCaller::sendLine);
        await().atMost(Cluster.PATIENCE).until(() -> call(":").refusal().isEmpty());

        cluster.ok("apps", "suspend", app);
        assertThat(call(":").refusal()).startsWith("503").contains("suspended");
    }

    private String command() {
        return "\"$@\" apps exec %s --edge http://%s --admin-token runner -- ".formatted(app, edge.admin());
    }

    private ExecCaller call(String script) {
        return call("Bearer runner", app, script);
    }

    private ExecCaller call(String authorization, String name, String script) {
        callers.add(new ExecCaller(edge, authorization, name, script));
        return callers.getLast();
    }

    private String run(String script) {
        ExecCaller caller = call(script);
        assertThat(caller.awaitEnd()).as(caller.output()).isEqualTo(SUCCESS);
        return caller.output();
    }

    private Daemon owner() {
        return boxes.get(run("echo $LAMPLIGHTER_BOX").strip());
    }

    /** Among this JVM's descendants, where other tests' are too. */
    private List<ProcessHandle> processesWith(String words) {
        return ProcessHandle.current()
                .descendants()
                .filter(process -> commandLineOf(process).contains(words))
                .toList();
    }

    private static String commandLineOf(ProcessHandle process) {
        try {
            return new String(Files.readAllBytes(Path.of("/proc/" + process.pid() + "/cmdline")), UTF_8)
                    .replace('\0', ' ');
        } catch (IOException _) {
            return "";
        }
    }
}
