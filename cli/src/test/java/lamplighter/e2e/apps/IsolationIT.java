package lamplighter.e2e.apps;

import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.Installed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What keeps apps from each other and within the guard's reach, with no flag given. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class IsolationIT {
    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void appOfARootAgentReadsNeitherItsNeighboursEnvironmentNorTheAgents(boolean everyoneCanRunIt) throws IOException {
        assumeTrue(Files.getAttribute(dir, "unix:uid").equals(0), "only root can separate apps");
        var probe = new Probe(dir);
        Files.setPosixFilePermissions(
                dir, PosixFilePermissions.fromString(everyoneCanRunIt ? "rwxr-xr-x" : "rwx------"));
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", "shop.test", "blog.test");
            Daemon edge = cluster.edge("e");
            Daemon box = cluster.box("a", probe.boxFlags("--allow-shared-user=" + !everyoneCanRunIt));
            JsonNode shop = edge.served("shop.test");
            JsonNode blog = edge.served("blog.test");

            assertThat(environmentStatus(edge, shop.path("pid").asLong())).isEqualTo(200);
            assertThat(environmentStatus(edge, blog.path("pid").asLong())).isEqualTo(403);
            assertThat(environmentStatus(edge, box.process().pid())).isEqualTo(403);
            assertThat(shop.path("uid").asInt() != 0).isEqualTo(everyoneCanRunIt);
            assertThat(box.log().contains("apps can read and change root's files"))
                    .isNotEqualTo(everyoneCanRunIt);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".", "open"})
    void appOfAnotherUserCanOpenItsOutputByNameAndStartsOutsideAClosedFolder(String below) throws IOException {
        assumeTrue(Files.getAttribute(dir, "unix:uid").equals(0), "only root can separate apps");
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
        Path counter = Files.copy(Probe.EXAMPLE.resolve("counter.py"), dir.resolve("counter.py"));
        Path app = Files.writeString(
                dir.resolve("app"),
                "#!/bin/sh\necho \"I am $(id -u) in $(pwd -P).\" >/dev/stdout && ls . && exec '" + counter + "'\n");
        for (Path program : List.of(app, counter)) {
            Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwxr-xr-x"));
        }
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", "shop.test");
            Path closed = Files.createTempDirectory(dir, "roots-own");
            Files.setPosixFilePermissions(
                    Files.createDirectory(closed.resolve("open")), PosixFilePermissions.fromString("rwxr-xr-x"));
            Daemon box = cluster.boxUnder(
                    List.of("env", "-C", closed.resolve(below).toString()), "a", "--app-command=" + app, Probe.PATH);

            cluster.edge("e").served("shop.test");

            box.awaitLogPattern("app shop.test: I am [1-9][0-9]* in /[.]");
        }
    }

    @Test
    @NeedsCgroups
    void frozenWorkersStayFrozenWhenTheGuardDies() throws IOException {
        var probe = new Probe(dir);
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("cluster", "set", "lease=4s");
            cluster.ok("hosts", "add", "workers.test");
            Daemon edge = cluster.edge("e");
            Daemon box = cluster.box("a", probe.boxFlags());
            long app = edge.served("workers.test").path("pid").asLong();
            ProcessHandle first = ProcessHandle.of(app).orElseThrow();
            List<Long> workers = first.children().map(ProcessHandle::pid).toList();
            assertThat(workers).isNotEmpty();
            box.signal("STOP");
            await().atMost(PATIENCE).until(() -> workers.stream().allMatch(Probe::isFrozen));

            first.parent().orElseThrow().destroyForcibly();

            Probe.awaitGone(workers);
            assertThat(probe.moments("workers.test", "woke")).isEmpty();
        }
    }

    @Test
    @NeedsCgroups
    void boxThatTheOlderFreezerCanPauseStartsOnlyIfAskedTo() throws Exception {
        Path own = Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
                .filter(line -> line.contains(":freezer:"))
                .map(line -> Path.of("/sys/fs/cgroup/freezer", line.split(":", 3)[2]))
                .findAny()
                .orElse(dir.resolve("none"));
        assumeTrue(Files.isWritable(own), "this machine has no freezer of cgroup v1");
        var probe = new Probe(dir);
        Path freezer = Files.createTempDirectory(own, "box");
        List<String> wrapper = List.of("sh", "-c", "echo 0 >$0/cgroup.procs && exec \"$@\"", freezer.toString());
        try (var cluster = Cluster.start(dir)) {
            Daemon refused = cluster.boxUnder(wrapper, "a", probe.boxFlags("--allow-v1-freezer=false"));
            assertThat(refused.process().waitFor()).isEqualTo(2);
            refused.awaitLog("add --allow-v1-freezer");

            cluster.boxUnder(wrapper, "b", probe.boxFlags("--allow-v1-freezer"));
            cluster.ok("hosts", "add", "shop.test");
            cluster.edge("e").served("shop.test");
        } finally {
            await().atMost(PATIENCE).until(freezer.toFile()::delete);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @NeedsCgroups
    void boxThatCannotMakeCgroupsOrOutrankItsAppsStartsOnlyIfAskedTo(boolean hasACgroup) throws Exception {
        var probe = new Probe(dir);
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));
        try (var cgroup = new TestCgroup();
                var cluster = Cluster.start(dir)) {
            var wrapper = new ArrayList<>(cgroup.enter(hasACgroup ? 54321 : 0));
            wrapper.addAll(List.of("env", "LAMPLIGHTER_ALLOW_SHARED_USER=true", "prlimit", "--nice=0:0"));
            wrapper.addAll(AppUsersIT.AS_NOBODY);
            Daemon refused = cluster.boxUnder(wrapper, "a", probe.boxFlags());
            await().atMost(PATIENCE).until(() -> !refused.process().isAlive());
            assertThat(refused.process().exitValue()).isEqualTo(2);
            refused.awaitLog("add --without-cgroups");

            cluster.boxUnder(wrapper, "b", probe.boxFlags("--without-cgroups"));
            cluster.ok("hosts", "add", "shop.test");
            cluster.edge("e").served("shop.test");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rootAgentRaisesItselfSoThatAppsRankWithTheMachinesOtherPrograms(boolean upgraded) throws IOException {
        assumeTrue(Files.exists(Path.of("/proc/self/autogroup")), "this kernel does not schedule by session");
        assumeTrue(Files.getAttribute(dir, "unix:uid").equals(0), "only root can raise a process");
        assumeTrue(niceOf(ProcessHandle.current().pid()) == 0, "an agent keeps a nice value that it was given");
        var probe = new Probe(dir);
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", "shop.test");
            Daemon edge = cluster.edge("e");
            Daemon box = cluster.boxUnder(List.of("setsid"), "a", probe.boxFlags());
            if (upgraded) {
                box.awaitLog("joined as incarnation");
                Installed.upgrade(box);
            }
            long app = edge.served("shop.test").path("pid").asLong();
            ProcessHandle guard =
                    ProcessHandle.of(app).flatMap(ProcessHandle::parent).orElseThrow();

            assertRank(guard.pid(), -20);
            assertRank(guard.parent().orElseThrow().pid(), -10);
            assertRank(app, 0);
        }
    }

    @Test
    void agentThatSharesItsSessionOutranksItsAppsByACgroupWhichItsGuardLeaves() throws IOException {
        Path root = Path.of("/sys/fs/cgroup/cpu");
        assumeTrue(
                Files.isWritable(root.resolve("release_agent"))
                        && cpuCgroupOf(ProcessHandle.current()).isEmpty(),
                "only in the root of v1's hierarchy do apps compete with the agent's whole session");
        var probe = new Probe(dir);
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", "shop.test");
            Daemon box = cluster.box("a", probe.boxFlags());
            ProcessHandle app = ProcessHandle.of(
                            cluster.edge("e").served("shop.test").path("pid").asLong())
                    .orElseThrow();

            Path allApps = root.resolve(Path.of(cpuCgroupOf(app)).getName(0));
            Path agent = root.resolve(cpuCgroupOf(box.process().toHandle()));
            assertThat(allApps.resolve("cpu.shares")).hasContent("1024");
            assertThat(agent.resolve("cpu.shares")).hasContent("10240");
            assertThat(cpuCgroupOf(app.parent().orElseThrow())).isEmpty();
        }
    }

    /** Its path from the root of v1's hierarchy. */
    private static String cpuCgroupOf(ProcessHandle process) throws IOException {
        return Files.readString(Path.of("/proc/" + process.pid() + "/cgroup"))
                .replaceFirst("(?s).*:cpu(?:,cpuacct)?:/(\\S*).*", "$1");
    }

    private static void assertRank(long pid, int nice) throws IOException {
        assertThat(niceOf(pid)).isEqualTo(nice);
        assertThat(Files.readString(Path.of("/proc/" + pid + "/autogroup"))).endsWith(" nice " + nice + "\n");
    }

    private static int niceOf(long pid) throws IOException {
        String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }

    private static int environmentStatus(Daemon edge, long pid) {
        return edge.request("GET", "shop.test", "/environment/" + pid).statusCode();
    }
}
