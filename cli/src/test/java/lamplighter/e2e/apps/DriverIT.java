package lamplighter.e2e.apps;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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

/** Apps that are no children of the guard, under the example driver. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class DriverIT {
    @TempDir
    Path dir;

    private Cluster cluster;
    private Daemon edge;

    @BeforeEach
    void aFleetWithNoBox() {
        cluster = Cluster.start(dir);
        cluster.ok("hosts", "add", "shop.test", "blog.test");
        edge = cluster.edge("e");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void appsDieWhenAgentAndGuardAreKilledTogether() throws IOException {
        Daemon box = startBox("");
        edge.served("shop.test");
        edge.served("blog.test");
        List<Long> apps = List.of(pidOf("shop.test"), pidOf("blog.test"));
        long lastResort = switchOf(box);

        killAgentAndGuard(box);

        Probe.awaitGone(apps);
        Probe.awaitGone(List.of(lastResort)); // Until then it calls the driver, which writes in the test's folder.
    }

    @Test
    void theAppsPathChoosesNoToolOfTheSwitchs() throws IOException {
        Path tools = Files.createDirectory(dir.resolve("tools"));
        for (String name : List.of("timeout", "sleep")) {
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
    void theSwitchFreezesFirstWhatTheGuardWouldHaveReachedLast() throws IOException {
        List<String> names =
                IntStream.range(0, 9).mapToObj(n -> "app" + n + ".test").toList(); // One more than a round.
        cluster.ok(Stream.concat(Stream.of("hosts", "add"), names.stream()).toArray(String[]::new));
        Daemon box = startBox(
                List.of("env", "LAMPLIGHTER_JAVA_OPTS=-XX:ActiveProcessorCount=1"),
                "[ $1 = freeze ] && echo $LAMPLIGHTER_APP >>frozen");
        names.forEach(edge::served);
        long lastResort = switchOf(box);
        Files.deleteIfExists(dir.resolve("frozen"));

        killAgentAndGuard(box);

        Probe.awaitGone(List.of(lastResort));
        assertThat(Files.readAllLines(dir.resolve("frozen"))).element(8).isEqualTo(names.getFirst());
    }

    @Test
    void theNextAgentRelievesASwitchThatIsStillAtWorkOnceItsAppsAreGone() throws IOException {
        Daemon box = startBox("[ -e broken ] && exit 1");
        edge.served("shop.test");
        long app = pidOf("shop.test");
        long lastResort = switchOf(box);
        Path broken = Files.createFile(dir.resolve("broken"));
        killAgentAndGuard(box);

        Daemon next = startBox("[ -e broken ] && exit 1");
        await().atMost(PATIENCE).until(() -> next.log().contains("leftovers cannot be ruled out"));
        assertThat(Probe.isAlive(lastResort)).as("only it knows the apps").isTrue();
        Daemon.signal("STOP", List.of(ProcessHandle.of(lastResort).orElseThrow())); // Or it would end by itself.
        Files.delete(broken);

        Probe.awaitGone(List.of(app));
        edge.served("shop.test");
        assertThat(Probe.isAlive(lastResort)).isFalse();
    }

    @Test
    void itDoesSoTooIfItSpellsTheEndpointOtherwise() throws IOException {
        Daemon box = startBox("[ -e broken ] && exit 1");
        edge.served("shop.test");
        long lastResort = switchOf(box);
        Path broken = Files.createFile(dir.resolve("broken"));
        killAgentAndGuard(box);
        Daemon.signal("STOP", List.of(ProcessHandle.of(lastResort).orElseThrow())); // Or it would end by itself.
        Files.delete(broken);

        startBox(List.of("/bin/sh", "-c", "LAMPLIGHTER_ENDPOINT=$LAMPLIGHTER_ENDPOINT/ exec \"$@\"", "sh"), "");

        edge.served("shop.test");
        assertThat(Probe.isAlive(lastResort)).isFalse();
    }

    @Test
    void aTwinThatWaitsCallsNoDriverThoughItSpellsTheEndpointOtherwise() throws Exception {
        startBox("[ -n \"$TWIN\" ] && touch twin-called");
        edge.served("shop.test");
        String asTwin = """
                for word; do shift; [ "$word" = twin ] && word=a; set -- "$@" "$word"; done
                LAMPLIGHTER_ENDPOINT=$LAMPLIGHTER_ENDPOINT/ exec "$@"
                """;

        Daemon twin = cluster.boxUnder(
                List.of("/bin/sh", "-c", asTwin, "sh"),
                "twin",
                "--app-driver=" + dir.resolve("driver"),
                "--app-env=TWIN=yes",
                "--app-env=DRIVER_DIR=" + dir.resolve("records"),
                Probe.PATH);

        await().atMost(PATIENCE).until(() -> twin.log().contains("name_taken"));
        Thread.sleep(3000);
        assertThat(dir.resolve("twin-called")).doesNotExist();
    }

    @Test
    void theAgentMakesNoCallWhileTheSwitchIsFreezing() throws Exception {
        Daemon box = startBox("""
                if [ -e slow ] && [ $1 = freeze ]; then
                  mkdir first && sleep 1.5 && touch first/over
                  [ -e first/over ] || touch together
                fi
                """);
        edge.served("shop.test");
        long lastResort = switchOf(box);
        Files.createFile(dir.resolve("slow"));

        guardOf(box).destroyForcibly();

        assertThat(box.process().waitFor()).isOne();
        Probe.awaitGone(List.of(lastResort));
        assertThat(dir.resolve("together")).doesNotExist();
    }

    @Test
    void aStartThatADaemonFinishesAfterTheGuardHasDiedIsEndedBeforeTheSeal() throws Exception {
        // Only the agent's own calls count: the first listing misses the app, and the later ones have it.
        Daemon box = startBox("""
                [ $1 = start ] && touch began && exec sleep 600
                [ -e began ] && case $1 in
                  list) [ -e late ] && [ ! -e killed ] && echo shop.test; touch late; exit ;;
                  kill) [ -e late ] && touch killed; exit ;;
                esac
                """);
        cluster.awaitSettled(1);
        Thread.startVirtualThread(() -> edge.awaitReply("shop.test", _ -> Files.exists(dir.resolve("began"))));
        await().atMost(PATIENCE).until(() -> Files.exists(dir.resolve("began")));
        ProcessHandle guard = guardOf(box);
        Daemon.signal("STOP", List.of(guard));
        ProcessHandle.of(switchOf(box)).orElseThrow().destroyForcibly();
        guard.descendants().forEach(ProcessHandle::destroyForcibly);
        Files.deleteIfExists(dir.resolve("late"));

        guard.destroyForcibly();

        assertThat(box.process().waitFor()).isOne();
        assertThat(dir.resolve("killed")).exists();
    }

    @Test
    void theSwitchFreezesSuchAStartAgainWithoutAListing() throws Exception {
        Daemon box = startBox("""
                [ $1 = start ] && touch began && exec sleep 600
                [ -e broken ] && case $1 in
                  freeze) cut -d' ' -f1 /proc/uptime >>freezes; exit ;;
                  list) exit 1 ;;
                esac
                """);
        cluster.awaitSettled(1);
        Thread.startVirtualThread(() -> edge.awaitReply("shop.test", _ -> Files.exists(dir.resolve("began"))));
        await().atMost(PATIENCE).until(() -> Files.exists(dir.resolve("began")));
        long lastResort = switchOf(box);
        Path freezes = Files.createFile(dir.resolve("freezes"));
        Path broken = Files.createFile(dir.resolve("broken"));
        double killed =
                Double.parseDouble(Files.readString(Path.of("/proc/uptime")).split(" ", -1)[0]);

        killAgentAndGuard(box);

        await().atMost(PATIENCE).until(() -> {
            List<String> times = Files.readAllLines(freezes);
            return times.size() > 1 && Double.parseDouble(times.getLast()) >= killed + 2;
        });
        Files.delete(broken);
        Probe.awaitGone(List.of(lastResort));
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
        await().atMost(PATIENCE).pollInterval(Duration.ofMillis(20)).until(() -> Probe.state(app) == 'T');

        var reply = CompletableFuture.supplyAsync(() -> edge.request("POST", "shop.test", "/"));
        await().atMost(PATIENCE).until(() -> box.log().contains("the lease lapsed"));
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
        Daemon box = startBox("[ \"$1\" = start ] && [ ! -e began ] && touch began && exec sleep 600");
        cluster.awaitSettled(1);
        await().atMost(PATIENCE)
                .until(() -> edge.admin("/v1/hostnames/shop.test").statusCode() == 200);
        var reply = CompletableFuture.supplyAsync(() -> edge.request("GET", "shop.test", "/"));
        await().atMost(PATIENCE).until(() -> Files.exists(dir.resolve("began")));

        cluster.store().signal("STOP");
        await().atMost(PATIENCE).until(() -> box.log().contains("lapsed while it was starting"));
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
    void appsAreFrozenWithoutAListingWhenAgentAndGuardAreKilledTogether() throws IOException {
        Daemon box = startBox("[ -e broken ] && [ \"$1\" != freeze ] && exit 1");
        edge.served("shop.test");
        long app = pidOf("shop.test");
        long lastResort = switchOf(box);
        Path broken = Files.createFile(dir.resolve("broken"));

        killAgentAndGuard(box);

        await().atMost(PATIENCE).until(() -> Probe.state(app) == 'T');
        Files.delete(broken);
        Probe.awaitGone(List.of(app, lastResort));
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

    /** Without CAP_SYS_RESOURCE, the example driver must read such a worker's mark from /proc. */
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
    void aBoxWhoseDriverCannotListSaysThatItIsUnwell() throws IOException {
        Daemon box = startBox("[ -e broken ] && exit 1");
        edge.served("shop.test");

        Path broken = Files.createFile(dir.resolve("broken"));
        await().atMost(PATIENCE).until(() -> box.admin("/readyz").body().contains("the driver's list exited"));

        Files.delete(broken);
        await().atMost(PATIENCE).until(() -> box.admin("/readyz").statusCode() == 200);
    }

    @Test
    void anAppAtItsPortWakesThoughListingsFail() throws IOException {
        startBox("[ -e broken ] && [ $1 = list ] && exit 1");
        edge.served("shop.test");
        Path broken = Files.createFile(dir.resolve("broken"));

        edge.served("blog.test");

        Files.delete(broken);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unshare --pid --kill-child --mount-proc", "unshare --cgroup"})
    void aBoxInAContainerCallsItsDriverOnlyIfAskedTo(String container) throws Exception {
        assumeTrue(
                new ProcessBuilder("/bin/sh", "-c", container + " true").start().waitFor() == 0,
                "no namespace can be made");

        Daemon refused =
                startBox(List.of(("env -u LAMPLIGHTER_ALLOW_LATE_FREEZE " + container).split(" ", -1)), "touch called");

        await().atMost(PATIENCE).until(() -> !refused.process().isAlive() || Files.exists(dir.resolve("called")));
        assertThat(dir.resolve("called")).doesNotExist();
        assertThat(refused.process().exitValue()).isEqualTo(2);
        assertThat(refused.log()).contains("This box is in a container");

        startBox(List.of(container.split(" ", -1)), "");
        edge.served("shop.test");
    }

    @Test
    void anAppStartsThoughNothingCanBeWrittenUnderTheBoxsData() throws IOException {
        Files.createFile(Files.createDirectory(dir.resolve("a")).resolve("driver"));
        startBox("");

        edge.served("shop.test");
    }

    @Test
    void aProgramThatTakesAnAppsPortAsItStartsGetsNoRequest() throws IOException {
        startBox("""
                if [ "$1" = start ] && mkdir once; then
                  LAMPLIGHTER_APP=stranger "$DRIVER_PROGRAM" >/dev/null 2>&1 &
                  until python3 -c "import socket; socket.create_connection(('127.0.0.1', $PORT))" 2>/dev/null; do :; done
                fi
                """);

        assertThat(edge.served("shop.test").path("app").asText()).isEqualTo("shop.test");
    }

    @Test
    void aGuardThatStallsAsTheLeaseEndsIsNotWaitedFor() throws IOException {
        cluster.ok("cluster", "set", "lease=2s");
        Daemon box = startBox("");
        edge.served("shop.test");
        long app = pidOf("shop.test");
        try (var objects = cluster.storedObjects()) {
            await().atMost(PATIENCE).until(() -> objects.text("beats/a").contains("\"leaseMillis\":4000,"));
        }

        Daemon.signal("STOP", List.of(guardOf(box), cluster.store().process().toHandle()));

        Probe.awaitGone(List.of(app));
        await().atMost(PATIENCE).until(() -> box.log().contains("its guard stopped answering"));
        assertThat(box.log()).contains("when its freeze was due");
    }

    @Test
    void anAwakeAppIsNotStoppedForAMoveWhileNoListingCouldConfirmThat() throws IOException {
        cluster.ok("cluster", "set", "rebalance=off");
        Daemon box = startBox("[ -e broken ] && [ \"$1\" = list ] && exit 1");
        edge.served("shop.test");
        long app = pidOf("shop.test");
        cluster.box("b");
        cluster.awaitSettled(2);

        Path broken = Files.createFile(dir.resolve("broken"));
        edge.served("shop.test", _ -> !box.admin("/v1/hostnames").body().contains("blog.test"));

        await().during(Duration.ofSeconds(5)).atMost(Duration.ofSeconds(30)).until(() -> Probe.isAlive(app));
        assertThat(edge.served("shop.test").path("box").asText()).isEqualTo("a");
        Files.delete(broken);
    }

    @Test
    void aBoxThatRidesOutOutagesStatesBeforehandTheShortLeaseThatItsAppsMayNeed() throws IOException {
        cluster.ok("cluster", "set", "witness=on", "ride-out=on");
        startBox("");

        try (var objects = cluster.storedObjects()) {
            await().atMost(PATIENCE)
                    .ignoreExceptions()
                    .until(() -> objects.text("beats/a").contains("\"leaseMillis\":10000"));
        }
    }

    @Test
    void sessionsGetTheirRanksThoughTheKernelRefusesAtFirst() throws Exception {
        assumeSessionsCanBeRaised();
        cluster.ok("cluster", "set", "lease=4s");
        Daemon box = startBox(
                List.of("setpriv", "--bounding-set=-sys_admin"),
                "touch $1.began; case $1 in freeze | thaw) exit; esac");
        cluster.awaitSettled(1);
        await().atMost(PATIENCE)
                .until(() -> edge.admin("/v1/hostnames/shop.test").statusCode() == 200);

        whileOthersSetSessions(
                () -> Thread.startVirtualThread(() -> edge.request("GET", "shop.test", "/")), "start.began");
        edge.served("shop.test");
        awaitSessionNice(switchOf(box), -20);

        whileOthersSetSessions(() -> cluster.store().signal("STOP"), "freeze.began");
        awaitSessionNice(guardOf(box).pid(), -20);

        whileOthersSetSessions(() -> cluster.store().signal("CONT"), "thaw.began");
        awaitSessionNice(guardOf(box).pid(), 0);
    }

    @Test
    void aFreezeThatIsLateForWantOfPriorityIsLeftToTheSwitch() throws Exception {
        assumeSessionsCanBeRaised();
        cluster.ok("cluster", "set", "lease=4s");
        // As among many busy apps, only a call from a raised session gets anything done.
        Daemon box = startBox(List.of("setpriv", "--bounding-set=-sys_admin"), """
                [ -e busy ] && ! grep -q 'nice -20' /proc/self/autogroup && exec sleep 20
                [ "$1" = freeze ] && touch raised
                """);
        edge.served("shop.test");
        long app = pidOf("shop.test");
        long lastResort = switchOf(box);
        awaitSessionNice(lastResort, -20);
        Path busy = Files.createFile(dir.resolve("busy"));

        whileOthersSetSessions(() -> cluster.store().signal("STOP"), "raised");

        Files.delete(busy);
        cluster.store().signal("CONT");
        box.terminate();
        Probe.awaitGone(List.of(app, lastResort));
    }

    @Test
    void aFreezeThatFailsPromptlyIsNotLeftToTheSwitch() throws Exception {
        assumeSessionsCanBeRaised();
        cluster.ok("cluster", "set", "lease=4s");
        // The sixth kill comes over 1.5 s after the first.
        Daemon box = startBox(List.of("setpriv", "--bounding-set=-sys_admin"), """
                [ -e broken ] && case $1 in
                  freeze) exit 1 ;;
                  list) echo shop.test; exit ;;
                  kill) printf . >>kills; [ "$(cat kills)" = ...... ] && touch sixth; exit 1 ;;
                esac
                """);
        edge.served("shop.test");
        Path broken = Files.createFile(dir.resolve("broken"));

        whileOthersSetSessions(() -> cluster.store().signal("STOP"), "sixth");

        Files.delete(broken);
        cluster.store().signal("CONT");
        assertThat(box.log()).doesNotContain("the freeze is late");
        edge.served("shop.test");
    }

    @Test
    void sessionsThatAnAppBeginsAreLoweredByTheExampleDriver() throws IOException {
        assumeTrue(Files.exists(Path.of("/proc/self/autogroup")), "this kernel does not schedule by session");
        Path app = Files.writeString(dir.resolve("app"), """
                #!/bin/sh
                setsid sh -c 'echo $$ >worker; exec sleep 600' &
                until [ -s worker ]; do sleep 0.1; done
                exec ./counter.py
                """);
        Files.setPosixFilePermissions(app, PosixFilePermissions.fromString("rwx------"));
        Daemon box = startBox("DRIVER_PROGRAM='" + app + "'");
        edge.served("shop.test");

        Path session = Path.of("/proc", Files.readString(dir.resolve("worker")).strip(), "autogroup");
        await().atMost(PATIENCE).until(() -> !Files.readString(session).endsWith(" nice 0\n"));
        assertThat(box.terminate()).isZero();
    }

    @Test
    void aThawOutranksTheAppsAsAFreezeDoes() throws IOException {
        assumeSessionsCanBeRaised();
        cluster.ok("cluster", "set", "lease=4s");
        Daemon box = startBox("cat /proc/self/autogroup >>$1.sessions");
        edge.served("shop.test");
        cluster.store().signal("STOP");
        await().atMost(PATIENCE).until(() -> Probe.state(pidOf("shop.test")) == 'T');

        cluster.store().signal("CONT");

        edge.served("shop.test");
        assertThat(dir.resolve("thaw.sessions")).content().endsWith(" nice -20\n");
        awaitSessionNice(guardOf(box).pid(), 0);
    }

    private void assumeSessionsCanBeRaised() throws IOException {
        assumeTrue(Files.exists(Path.of("/proc/self/autogroup")), "this kernel does not schedule by session");
        assumeTrue(Files.getAttribute(dir, "unix:uid").equals(0), "only root can raise a session");
    }

    /** Root sets a session's nice value so often that nobody else gets a turn, until the driver has made that file. */
    private void whileOthersSetSessions(Runnable action, String file) throws Exception {
        String script = "while echo -20 >/proc/self/autogroup; do echo; sleep 0.01; done";
        Process other = new ProcessBuilder("setsid", "/bin/sh", "-c", script).start();
        try {
            var _ = other.getInputStream().read();
            action.run();
            await().atMost(PATIENCE).until(() -> Files.exists(dir.resolve(file)));
            Thread.sleep(500);
        } finally {
            other.destroyForcibly().waitFor();
        }
    }

    private static void awaitSessionNice(long pid, int nice) {
        Path session = Path.of("/proc/" + pid + "/autogroup");
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(session).content().endsWith(" nice " + nice + "\n"));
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
        Path app = Files.copy(Probe.EXAMPLE.resolve("counter.py"), dir.resolve("counter.py"), REPLACE_EXISTING);
        return cluster.boxUnder(
                wrapper,
                "a",
                "--app-driver=" + driver,
                "--app-env=DRIVER_PROGRAM=" + app,
                "--app-env=DRIVER_DIR=" + dir.resolve("records"),
                pathFlag);
    }

    static void killAgentAndGuard(Daemon box) {
        List<ProcessHandle> both = List.of(box.process().toHandle(), guardOf(box));
        Daemon.signal("STOP", both);
        Daemon.signal("KILL", both);
        box.process().onExit().join();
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
        return Long.parseLong(Files.readString(dir.resolve("records/a").resolve(app)));
    }
}
