package lamplighter.e2e.apps;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Installed;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Apps that are no children of the guard, under the example driver. */
@Timeout(300)
@NeedsCgroups
@Execution(ExecutionMode.CONCURRENT)
class DriverIT {
    @TempDir
    Path dir;

    private Cluster cluster;
    private Daemon edge;
    private TestCgroup cgroup;

    @BeforeEach
    void aFleetWithNoBox() {
        cgroup = new TestCgroup();
        cluster = Cluster.start(dir);
        cluster.ok("hosts", "add", "shop.test", "blog.test");
        edge = cluster.edge("e");
    }

    @AfterEach
    void stop() {
        cluster.close();
        cgroup.close();
    }

    @Test
    void appsDieWhenAgentAndGuardAreKilledTogether() throws IOException {
        Daemon box = startBox("[ $1 = start ] || exit 1; exec setsid -w '" + Probe.EXAMPLE + "/driver.py' start");
        edge.served("shop.test");
        edge.served("blog.test");
        List<Long> apps = List.of(pidOf("shop.test"), pidOf("blog.test"));
        long lastResort = switchOf(box);

        killAgentAndGuard(box);

        Probe.awaitGone(apps);
        Probe.awaitGone(List.of(lastResort));
    }

    @Test
    void aBoxWhoseProcessesWouldAllDieWithAPidNamespaceTakesNoDriver() throws IOException {
        Daemon box = startBox(List.of("unshare", "--pid", "--fork", "--kill-child", "--mount-proc"), "touch called");

        assertThat(box.awaitExit()).isEqualTo(2);
        box.awaitLog("--app-driver does not go with a PID namespace");
        assertThat(dir.resolve("called")).doesNotExist();
    }

    @Test
    void appsOutlastAnUpgradeAndDieWithTheFirstProcess() throws IOException {
        Daemon box = startBox("");
        edge.served("shop.test");
        edge.increment("shop.test");
        long app = pidOf("shop.test");

        Installed.upgrade(box);
        assertThat(edge.increment("shop.test").path("count").asInt()).isEqualTo(2);
        edge.served("blog.test");
        assertThat(pidOf("shop.test")).isEqualTo(app);

        box.kill();
        Probe.awaitGone(List.of(app, pidOf("blog.test")));
    }

    @Test
    void aDefinitionsVariablesReachTheAppAloneAndItHasNotTheDriversRights() throws IOException {
        var probe = new Probe(dir);
        Path other = Files.writeString(dir.resolve("other"), "#!/bin/sh\ntouch '" + dir + "/chosen'\n");
        Files.setPosixFilePermissions(other, PosixFilePermissions.fromString("rwx------"));
        String[] flags = probe.boxFlags("--app-driver=" + Probe.EXAMPLE.resolve("driver.py"));
        flags[0] = flags[0].replace("--app-command=", "--app-env=DRIVER_PROGRAM=");
        cluster.box("a", flags);

        cluster.ok(
                "apps", "deploy", "shop.test", "env.DRIVER_PROGRAM=" + other, "env.DRIVER_USER=root", "env.HOME=/x y");

        JsonNode answer = edge.served("shop.test");
        assertThat(answer.at("/env/HOME").asText()).isEqualTo("/x y");
        assertThat(answer.path("uid").asInt()).isPositive();
        assertThat(dir.resolve("chosen")).doesNotExist();
    }

    @Test
    void theAppsPathChoosesNoToolOfTheSwitchs() throws IOException {
        Path tools = Files.createDirectory(dir.resolve("tools"));
        for (String name : List.of("find", "sleep", "nice")) {
            Path tool = Files.writeString(
                    tools.resolve(name), "#!/bin/sh\ntouch '" + dir + "/chosen'\nexec /bin/" + name + " \"$@\"\n");
            Files.setPosixFilePermissions(tool, PosixFilePermissions.fromString("rwx------"));
        }
        Daemon box = startBox(List.of(), "", "--app-env=PATH=" + tools + ":/usr/bin:/bin");
        edge.served("shop.test");
        List<Long> appAndSwitch = List.of(pidOf("shop.test"), switchOf(box));

        killAgentAndGuard(box);

        Probe.awaitGone(appAndSwitch);
        assertThat(dir.resolve("chosen")).doesNotExist();
    }

    @Test
    void aTwinThatWaitsLeavesTheAppsAloneWhateverItsEndpointAndDriver() throws Exception {
        startBox("[ -n \"$TWIN\" ] && touch twin-called");
        edge.served("shop.test");
        long app = pidOf("shop.test");

        Daemon twin = startTwin();
        twin.awaitLog("name_taken");
        Thread.sleep(3000);

        assertThat(dir.resolve("twin-called")).doesNotExist();
        assertThat(Probe.isAlive(app)).isTrue();
    }

    @Test
    void theEndOfAnAgentThatHungHarmsNoAppOfItsSuccessor() throws Exception {
        Daemon hung = startBox("");
        edge.served("shop.test");
        long old = pidOf("shop.test");
        List<Long> ofTheOld = List.of(old, guardOf(hung).pid(), switchOf(hung));
        hung.signal("STOP");
        startTwin();
        edge.served("shop.test");
        long app = pidOf("shop.test");
        assertThat(app).isNotEqualTo(old);

        hung.kill();
        while (ofTheOld.stream().anyMatch(Probe::isAlive)) {
            assertThat(edge.request("POST", "shop.test", "/").statusCode()).isEqualTo(200);
        }

        assertThat(Probe.isAlive(app)).isTrue();
    }

    /** A second agent of the box's name, with a copy of its driver, and its endpoint and PATH spelled otherwise. */
    private Daemon startTwin() throws IOException {
        String asTwin = """
                for word; do shift; [ "$word" = twin ] && word=a; set -- "$@" "$word"; done
                LAMPLIGHTER_ENDPOINT=$LAMPLIGHTER_ENDPOINT/ exec "$@"
                """;
        return cluster.boxUnder(
                List.of("/bin/sh", "-c", asTwin, "sh"),
                "twin",
                "--app-driver=" + Files.copy(dir.resolve("driver"), dir.resolve("copy")),
                "--app-env=TWIN=yes",
                "--app-env=DRIVER_PROGRAM=" + dir.resolve("noted"),
                Probe.PATH + ":/more");
    }

    @Test
    void theLeaseIsTheFleetsAndAGuardThatStallsAsItEndsIsNotWaitedFor() throws IOException {
        cluster.ok("cluster", "set", "lease=2s");
        Daemon box = startBox("");
        edge.served("shop.test");
        long app = pidOf("shop.test");
        try (var objects = cluster.storedObjects()) {
            await().atMost(PATIENCE).until(() -> objects.text("beats/a").contains("\"leaseMillis\":2000,"));
        }

        // In this order, or a last beat would give the agent a longer lease than its guard has heard of.
        Daemon.signal("STOP", List.of(cluster.store().process().toHandle()));
        Daemon.signal("STOP", List.of(guardOf(box)));

        Probe.awaitGone(List.of(app));
        box.awaitLog("the kernel killed them");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStartThatADaemonFinishesAfterTheGuardHasDiedNeverRuns(boolean agentDiesToo) throws Exception {
        Daemon box = boxWithAStalledStart(List.of());
        long lastResort = switchOf(box);
        if (agentDiesToo) {
            killAgentAndGuard(box);
        } else {
            guardOf(box).destroyForcibly();
        }
        Probe.awaitGone(List.of(lastResort, box.process().pid()));

        assertThatALateContainerNeverRuns();
    }

    /** The test stands in for systemd: it runs the unit's last commands, and then removes every cgroup that it can. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatItFinishesAfterTheUnitHasStopped(boolean guardDiesToo) throws Exception {
        Daemon box = boxWithAStalledStart(cgroup.enter(0));
        if (guardDiesToo) {
            killAgentAndGuard(box);
        } else {
            box.process().destroyForcibly();
        }
        Probe.awaitGone(List.of(box.process().pid()));

        String unit = cgroup.folder().toString();
        for (String line : Files.readAllLines(Probe.ROOT.resolve("deploy/systemd/lamplighter-box.service"))) {
            if (line.startsWith("ExecStopPost=-")) {
                runQuietly(line.replace("ExecStopPost=-", "")
                        .replace("/sys/fs/cgroup/system.slice/%n", unit)
                        .replace("$$", "$"));
            }
        }
        runQuietly("find '" + unit + "' -depth -type d -delete");

        assertThatALateContainerNeverRuns();

        Path events = Path.of(Files.readString(dir.resolve("cgroup")).strip(), "cgroup.events");
        assertThat(Files.readString(events)).contains("populated 1");
        startBox(cgroup.enter(0), "");
        await().atMost(PATIENCE).until(() -> Files.readString(events).contains("populated 0"));
        edge.served("shop.test");
    }

    private static void runQuietly(String command) throws Exception {
        new ProcessBuilder("/bin/sh", "-c", command + " >/dev/null 2>&1")
                .start()
                .waitFor();
    }

    private Daemon boxWithAStalledStart(List<String> wrapper) throws IOException {
        Daemon box = startBox(wrapper, "echo $LAMPLIGHTER_CGROUP >cgroup && touch began && exec sleep 600");
        cluster.awaitSettled(1);
        Thread.startVirtualThread(() -> edge.awaitReply("shop.test", _ -> Files.exists(dir.resolve("began"))));
        await().atMost(PATIENCE).until(() -> Files.exists(dir.resolve("began")));
        return box;
    }

    private void assertThatALateContainerNeverRuns() throws IOException {
        String asARuntime = "c=$(cat cgroup)/container; mkdir -p $c && echo 0 >$c/cgroup.procs; touch ran";
        Process late = new ProcessBuilder("/bin/sh", "-c", asARuntime)
                .directory(dir.toFile())
                .start();
        try {
            await().atMost(PATIENCE).until(() -> !late.isAlive() || Probe.isFrozen(late.pid()));
            assertThat(dir.resolve("ran")).doesNotExist();
        } finally {
            late.destroyForcibly();
        }
    }

    @Test
    void aRequestThatComesWhileTheAppsAreFrozenAndTheLeaseStillRunsWaitsForTheHeir() throws Exception {
        cluster.ok("cluster", "set", "rebalance=off");
        Daemon box = startBox("");
        edge.served("shop.test");
        long app = pidOf("shop.test");
        cluster.box("b");
        cluster.awaitSettled(2);
        cluster.store().signal("STOP");
        await().atMost(PATIENCE).pollInterval(Duration.ofMillis(20)).until(() -> Probe.isFrozen(app));

        var reply = CompletableFuture.supplyAsync(
                () -> edge.request("POST", "shop.test", "/"),
                Thread.ofPlatform().daemon()::start);
        box.awaitLog("the lease lapsed");
        // That is logged before the box gives its requests back. One that a box takes with it rightly gets 502.
        await().atMost(PATIENCE).until(() -> edge.metric("lamplighter_edge_dark_slots") > 0);
        await().atMost(PATIENCE).until(() -> reply.isDone() || edge.metric("lamplighter_edge_held_requests") == 1);
        box.kill();
        cluster.store().signal("CONT");

        assertThat(reply.join().statusCode()).as("no app has seen it").isIn(200, 503);
    }

    @Test
    void anAddressThatHasPassedToAnotherAppGetsNoRequestOfTheFirst() throws IOException {
        // As a container's address does, the port goes to the next app that starts after its holder has crashed.
        startBox("""
                [ "$1" = start ] && [ -e freed ] && PORT=$(cat freed) && rm freed
                [ "$1" = start ] && [ ! -e first ] && PORT=$(python3 -c '
                import socket
                with socket.create_server(("127.0.0.1", 0)) as s: print(s.getsockname()[1])') && echo $PORT >first
                """);
        edge.served("shop.test");
        long crashed = pidOf("shop.test");
        ProcessHandle.of(crashed).orElseThrow().destroyForcibly();
        await().atMost(PATIENCE).until(() -> !Probe.isAlive(crashed));
        Files.copy(dir.resolve("first"), dir.resolve("freed"));
        edge.served("blog.test");

        assertThat(edge.served("shop.test").path("app").asText()).isEqualTo("shop.test");
    }

    @Test
    void aRequestWhoseAppIsStartingWhenTheLeaseLapsesIsHeldAndThenServed() throws IOException {
        Daemon box = startBox("[ \"$1\" = start ] && touch began && until [ -e lapsed ]; do sleep 0.1; done");
        cluster.awaitSettled(1);
        edge.awaitAdminPort();
        await().atMost(PATIENCE)
                .until(() -> edge.admin("/v1/hostnames/shop.test").statusCode() == 200);
        var reply = CompletableFuture.supplyAsync(
                () -> edge.request("GET", "shop.test", "/"), Thread.ofPlatform().daemon()::start);
        await().atMost(PATIENCE).until(() -> Files.exists(dir.resolve("began")));

        cluster.store().signal("STOP");
        box.awaitLog("the lease lapsed");
        Files.createFile(dir.resolve("lapsed"));
        cluster.store().signal("CONT");

        assertThat(reply.join().statusCode()).isEqualTo(200);
        assertThat(box.log()).doesNotContain("app shop.test failed");
    }

    @Test
    void theKeysOfAgentAndGuardAreNotInTheirVisibleEnvironments() throws IOException {
        Daemon box = startBox("");
        edge.served("shop.test");

        for (long pid : List.of(box.process().pid(), guardOf(box).pid())) {
            assertThat(Path.of("/proc", Long.toString(pid), "environ"))
                    .content(ISO_8859_1)
                    .contains("AWS_SECRET_ACCESS_KEY=")
                    .doesNotContain("devsecret");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"tail -f /dev/null --pid=$$ <\"$0\" & exec 2>\"$0\"", "true <\"$0\" & exec 2>\"$0\"; wait"})
    void aDriverThatTalksStopsItsAppThoughTheBoxsLogIsStalledOrClosed(String log) throws IOException {
        var wrapper = List.of(
                "/bin/sh",
                "-c",
                "mkfifo \"$0\"; " + log + "; exec \"$@\"",
                dir.resolve("log").toString());
        Daemon box = startBox(wrapper, "head -c 100000 /dev/zero >&2 || exit");
        edge.served("shop.test");
        long app = pidOf("shop.test");

        assertThat(box.terminate()).isZero();

        assertThat(Probe.isAlive(app)).isFalse();
    }

    @Test
    void aDriverIsStillCalledOnceTheJdkHasBeenRemoved() throws Exception {
        Path java = Path.of("/proc/" + cluster.store().process().pid(), "exe").toRealPath();
        Path original = java.resolve("../..").normalize();
        Path jdk = dir.resolve("jdk");
        run("cp", "-a", original.toString(), jdk.toString());
        // A JDK from conda finds the system's libraries beside its folder.
        Daemon box = startBox(
                List.of("env", "JAVA_HOME=" + jdk, "LD_LIBRARY_PATH=" + original.getParent(), "LAMPLIGHTER_AOT=off"),
                "");
        edge.served("shop.test");
        long app = pidOf("shop.test");
        assertThat(guardOf(box).info().command()).contains(jdk + "/bin/java");
        run("rm", "-r", jdk.toString());

        box.kill();

        Probe.awaitGone(List.of(app));
    }

    @Test
    void aWorkerThatOutlastsItsAppsFirstProcessIsKilledBeforeTheStopIsConfirmed() throws IOException {
        Path app = Files.writeString(dir.resolve("app"), """
                #!/bin/bash
                (trap '' TERM; echo $BASHPID >worker; for fd in {3..20}; do eval "exec $fd<&-"; done; exec sleep 600) &
                exec ./counter.py
                """);
        Files.setPosixFilePermissions(app, PosixFilePermissions.fromString("rwx------"));
        Daemon box = startBox("DRIVER_PROGRAM='" + app + "'");
        edge.served("shop.test");
        long worker = Long.parseLong(Files.readString(dir.resolve("worker")).strip());

        assertThat(box.terminate()).isZero();

        assertThat(Probe.isAlive(worker)).isFalse();
    }

    @Test
    void soIsAWorkerThatHasBecomeAnotherUser() throws IOException {
        assumeTrue(Files.getAttribute(dir, "unix:uid").equals(0), "only root can change user");
        Path app = Files.writeString(dir.resolve("app"), """
                #!/bin/sh
                setsid setpriv --reuid=65534 --regid=65534 --clear-groups sleep 600 &
                echo $! >worker
                until [ "$(stat -c %u /proc/$!)" = 65534 ]; do sleep 0.1; done
                exec ./counter.py
                """);
        Files.setPosixFilePermissions(app, PosixFilePermissions.fromString("rwx------"));
        Daemon box = startBox("DRIVER_PROGRAM='" + app + "'");
        edge.served("shop.test");
        long worker = Long.parseLong(Files.readString(dir.resolve("worker")).strip());
        assertThat(Probe.isAlive(worker)).isTrue();

        assertThat(box.terminate()).isZero();

        assertThat(Probe.isAlive(worker)).isFalse();
    }

    @Test
    void anAppStartsThoughNothingCanBeWrittenUnderTheBoxsData() throws IOException {
        Files.createFile(Files.createDirectory(dir.resolve("a")).resolve("driver"));
        startBox("");

        edge.served("shop.test");
    }

    @Test
    void aProgramThatTakesAnAppsPortAsItStartsGetsNoRequest() throws Exception {
        startBox("""
                if [ "$1" = start ] && mkdir once; then
                  export -p >variables.new && mv variables.new variables
                  until python3 -c "import socket; socket.create_connection(('127.0.0.1', $PORT))" 2>/dev/null; do :; done
                fi
                """);
        var answer = CompletableFuture.supplyAsync(() -> edge.served("shop.test"), Thread::startVirtualThread);
        await().atMost(PATIENCE).until(() -> Files.exists(dir.resolve("variables")));

        // Not a child of the driver's, which the guard would take back into the run's cgroup.
        Process stranger = new ProcessBuilder(
                        "/bin/sh", "-c", ". ./variables; LAMPLIGHTER_APP=stranger exec \"$DRIVER_PROGRAM\"")
                .directory(dir.toFile())
                .start();

        assertThat(answer.get().path("app").asText()).isEqualTo("shop.test");
        assertThat(stranger.isAlive()).isTrue();
    }

    @Test
    void aProgramThatSharesAnAppsPortGetsNoRequest() throws Exception {
        Path app = Files.writeString(dir.resolve("app"), """
                #!/usr/bin/python3
                import http.server, json, os
                class Page(http.server.BaseHTTPRequestHandler):
                    def do_GET(self):
                        self.send_response(200)
                        self.end_headers()
                        self.wfile.write(json.dumps({"port": self.server.server_port}).encode())
                        if "LAMPLIGHTER_APP" not in os.environ: open("reached", "w")
                http.server.HTTPServer.allow_reuse_port = True
                server = http.server.HTTPServer(("127.0.0.1", int(os.environ["PORT"])), Page)
                print(flush=True)
                server.serve_forever()
                """);
        Files.setPosixFilePermissions(app, PosixFilePermissions.fromString("rwx------"));
        startBox("DRIVER_PROGRAM='" + app + "'");
        int port = edge.served("shop.test").path("port").asInt();
        Process stranger = new ProcessBuilder("env", "PORT=" + port, app.toString())
                .directory(dir.toFile())
                .start();
        assertThat(stranger.getInputStream().read()).as("it listens").isEqualTo('\n');

        for (int i = 0; i < 20; i++) {
            edge.served("shop.test");
        }

        assertThat(dir.resolve("reached")).doesNotExist();
        edge.served("shop.test", answer -> answer.path("port").asInt() != port);
    }

    private static void run(String... command) throws Exception {
        assertThat(new ProcessBuilder(command).inheritIO().start().waitFor()).isZero();
    }

    private Daemon startBox(String preamble) throws IOException {
        return startBox(List.of(), preamble);
    }

    private Daemon startBox(List<String> wrapper, String preamble) throws IOException {
        return startBox(wrapper, preamble, Probe.PATH);
    }

    /** The preamble is run in the test's folder before each call of the example driver. */
    private Daemon startBox(List<String> wrapper, String preamble, String pathFlag) throws IOException {
        Path driver = Files.writeString(
                dir.resolve("driver"),
                "#!/bin/sh\ncd '" + dir + "'\n" + preamble + "\nexec '" + Probe.EXAMPLE + "/driver.py' \"$1\"\n");
        Files.setPosixFilePermissions(driver, PosixFilePermissions.fromString("rwx------"));
        // A copy, because the cluster ends by killing whatever runs from its folder.
        Files.copy(Probe.EXAMPLE.resolve("counter.py"), dir.resolve("counter.py"), REPLACE_EXISTING);
        Path app = Files.writeString(
                dir.resolve("noted"), "#!/bin/sh\necho $$ >$LAMPLIGHTER_APP.pid\nexec \"$PWD/counter.py\"\n");
        Files.setPosixFilePermissions(app, PosixFilePermissions.fromString("rwx------"));
        return cluster.boxUnder(
                wrapper,
                "a",
                "--app-driver=" + driver,
                "--app-env=DRIVER_PROGRAM=" + app,
                "--app-env=OUTSIDE=" + cgroup.folder(),
                pathFlag);
    }

    static void killAgentAndGuard(Daemon box) {
        List<ProcessHandle> both = List.of(box.process().toHandle(), guardOf(box));
        Daemon.signal("STOP", both);
        Daemon.signal("KILL", both);
        box.awaitExit();
    }

    static ProcessHandle guardOf(Daemon box) {
        return box.process()
                .children()
                .filter(child -> child.info().commandLine().orElse("").contains(" guard "))
                .findAny()
                .orElseThrow();
    }

    static long switchOf(Daemon box) {
        return guardOf(box)
                .children()
                .filter(child -> child.info().commandLine().orElse("").contains("dead-mans-switch"))
                .findAny()
                .orElseThrow()
                .pid();
    }

    private long pidOf(String app) throws IOException {
        return Long.parseLong(Files.readString(dir.resolve(app + ".pid")).strip());
    }
}
