package lamplighter.e2e.containers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a container can and cannot do, seen from inside. Each app runs the scripts that are posted to it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ContainerIsolationIT {
    private static final String FETCH = "busybox wget -Y off -qO- http://%s/ 2>&1 || true";

    private Machine machine;
    private Cluster cluster;
    private Daemon edge;
    private Daemon box;
    private String bystanderStarted;

    @BeforeAll
    void startFleet(@TempDir Path dir) throws IOException {
        Path layout = TestImages.layout();
        machine = new Machine(dir);
        cluster = Cluster.startUnder(machine.wrapper(), dir);
        edge = cluster.edge("e");
        box = cluster.box(
                "a",
                "--app-runtime=" + System.getenv().getOrDefault("LAMPLIGHTER_TEST_RUNTIME", "runc"),
                "--app-image=oci:" + layout + ":shell",
                "--app-memory=64MiB",
                "--app-cpu=0.5",
                "--app-processes=64",
                "--app-env=GREETING=hello",
                "--app-deny=" + Machine.ELSEWHERE,
                "--app-allow=" + Machine.OWN + ":81," + Machine.ELSEWHERE + "/32:81,10.1.2.0/24:81");
        TestImages.addApps(cluster, dir, List.of("shop", "bystander", "hog", "forker", "writer"));
        cluster.awaitSettled(1);
        bystanderStarted = await().atMost(Cluster.PATIENCE)
                .until(() -> in("bystander", "stat -c started:%y /tmp/started"), text -> text.startsWith("started:"));
    }

    @AfterEach
    void theBystanderRunsOn() {
        assertThat(in("bystander", "stat -c started:%y /tmp/started")).isEqualTo(bystanderStarted);
    }

    @AfterAll
    void stopFleet() {
        Optional.ofNullable(cluster).ifPresent(Cluster::close);
        Optional.ofNullable(machine).ifPresent(Machine::close);
    }

    @Test
    void onceItServesItIsNoLongerTheFirstToBeKilledForMemory() {
        await().atMost(Cluster.PATIENCE)
                .until(() -> in("bystander", "cat /proc/1/oom_score_adj /proc/self/oom_score_adj"), "500\n500"::equals);
    }

    @Test
    void itReachesTheOutsideByAddressAndByName() {
        assertThat(fetch(Machine.OUTSIDE)).isEqualTo("reached");
        assertThat(in("shop", "nslookup -type=a service.example")).contains(Machine.OUTSIDE);
    }

    /** Nothing listens at the first address, and nothing is at the second. */
    @Test
    void itFindsANameWhileOnlyTheMachinesLastNameServerAnswers() {
        String list = "printf 'nameserver %s\\n' \"$@\" >/etc/resolv.conf";
        machine.sh(list, "127.0.0.54", "198.51.100.200", "127.0.0.53");
        try {
            await().atMost(Cluster.PATIENCE)
                    .until(
                            () -> in("shop", "nslookup -type=a service.example"),
                            text -> text.contains(Machine.OUTSIDE));
        } finally {
            machine.sh(list, "127.0.0.53");
        }
    }

    @Test
    void itReachesTheStateApi() {
        assertThat(in(
                        "shop",
                        "wget -O- --header \"Authorization: Bearer $LAMPLIGHTER_STATE_TOKEN\" $LAMPLIGHTER_STATE_URL"))
                .contains("404 Not Found");
        assertThat(in("shop", "wget -O- $LAMPLIGHTER_STATE_URL")).contains("401 Unauthorized");
    }

    @ParameterizedTest
    @ValueSource(strings = {Machine.LINK_LOCAL, Machine.OWN, Machine.ELSEWHERE, "127.0.0.1"})
    void itIsKeptFromWhatTheMachineReaches(String address) {
        assertThat(machine.sh(FETCH.formatted(address))).isEqualTo("reached");
        assertThat(fetch(address)).contains("Connection refused");
    }

    @Test
    void theRoutersOwnAddressesLeadToNoPortOfTheMachine() {
        assertThat(fetch("169.254.64.1")).contains("Connection refused");
        assertThat(fetch("$(awk '{print $2}' /etc/resolv.conf)")).contains("Connection refused");
    }

    @Test
    void soItIsFromPrivateNetworks() {
        Machine.PRIVATE.forEach(this::itIsKeptFromWhatTheMachineReaches);
    }

    @Test
    void whatIsAllowedIsReachedAllTheSame() {
        assertThat(fetch(Machine.PRIVATE.getFirst() + ":81")).isEqualTo("reached");
        assertThat(fetch(Machine.OWN + ":81")).isEqualTo("reached");
        assertThat(fetch(Machine.ELSEWHERE + ":81")).isEqualTo("reached");
    }

    @Test
    void anAddressThatTheMachineGainsIsClosedToo() {
        machine.sh("ip address add 198.51.100.9/32 dev lo");
        try {
            assertThat(machine.sh(FETCH.formatted("198.51.100.9"))).isEqualTo("reached");
            await().atMost(Cluster.PATIENCE).until(() -> fetch("198.51.100.9").contains("Connection refused"));
        } finally {
            machine.sh("ip address del 198.51.100.9/32 dev lo");
        }
    }

    @Test
    void soIsAPrefixThatIsLocalAsAWhole() {
        machine.sh("ip route add local 198.51.100.64/26 dev lo");
        try {
            assertThat(machine.sh(FETCH.formatted("198.51.100.70"))).isEqualTo("reached");
            await().atMost(Cluster.PATIENCE).until(() -> fetch("198.51.100.70").contains("Connection refused"));
        } finally {
            machine.sh("ip route del local 198.51.100.64/26 dev lo");
        }
    }

    @Test
    void onlyTheBoxReachesItsPort() {
        String port = in("bystander", "ip -4 -o address show eth0 | awk -F '[ /]+' '{print $4}'") + ":8080";

        assertThat(in("bystander", FETCH.formatted(port))).isEqualTo("A shell.");
        assertThat(fetch(port)).contains("Connection refused");
        assertThat(machine.sh(FETCH.formatted("127.0.0.1:8080"))).contains("Connection refused");
        assertThat(machine.sh(FETCH.formatted(port))).contains("Connection refused");
    }

    @Test
    void anUplinkThatIsRemovedIsReplaced() {
        machine.sh("ip link delete $(ip -o link | grep -o 'lamplighter[0-9]*')");

        await().atMost(Cluster.PATIENCE).until(() -> fetch(Machine.OUTSIDE).equals("reached"));
        assertThat(fetch(Machine.OWN)).contains("Connection refused");
    }

    @Test
    void itHasNoPrivilegeThatCouldPassAGate() {
        // Docker's, less NET_RAW.
        assertThat(in("shop", "cat /proc/self/status"))
                .contains("Seccomp:	2", "CapBnd:	00000000a80405fb", "CapPrm:	00000000a80405fb");
        assertThat(in("shop", "unshare -U true")).contains("Function not implemented");
        assertThat(in("shop", "ip link set eth0 down")).contains("not permitted");
        assertThat(in("shop", "ip route add 10.0.0.0/8 dev eth0")).contains("not permitted");
        assertThat(in("shop", "ping -c 1 127.0.0.1")).contains("permission denied");
        assertThat(in("shop", "mknod /tmp/disk b 7 0")).contains("not permitted");
        assertThat(in("shop", "echo 1 >/proc/sys/net/ipv4/ip_forward")).contains("Read-only");
        assertThat(in("shop", "cd /sys/fs/cgroup; cd pids; echo max >pids.max"))
                .containsAnyOf("Read-only", "Permission denied");
        assertThat(in("shop", "chmod 777 /dev/init")).contains("Read-only");
        assertThat(in("shop", "chmod 600 /dev/null")).contains("not permitted");
    }

    @Test
    void itHasNamespacesAndIdsOfItsOwn() {
        String identity =
                "for kind in user pid mnt net ipc uts; do readlink /proc/self/ns/$kind; done; cat /proc/self/uid_map";

        assertThat(Stream.of(in("shop", identity), in("bystander", identity), machine.sh(identity))
                        .flatMap(String::lines))
                .hasSize(21)
                .doesNotHaveDuplicates();
    }

    @Test
    void itGetsItsOwnVariablesAndNoneOfTheBoxs() {
        assertThat(in("shop", "env"))
                .contains("GREETING=hello", "PORT=8080", "LAMPLIGHTER_APP=shop", "LAMPLIGHTER_POOL=test")
                .doesNotContain("AWS_");
    }

    @Test
    void itsOutputReachesTheBoxsLog() {
        in("shop", "echo a line >/proc/1/fd/1; echo a complaint >/proc/1/fd/2");

        awaitLogged("app shop: a line");
        awaitLogged("app shop: a complaint");
    }

    @Test
    void whatItWritesIsItsOwnHasABoundAndEndsWithTheRun() {
        assertThat(in("writer", "echo changed >/app/index.html; cat /app/index.html"))
                .isEqualTo("changed");
        assertThat(in("writer", "dd if=/dev/zero of=/big bs=1M count=40")).contains("No space left on device");

        assertThat(in("bystander", "echo room >/new && cat /app/index.html")).isEqualTo("A shell.");
        cluster.ok("apps", "restart", "writer");
        await().atMost(Cluster.PATIENCE)
                .until(() -> in("writer", "cat /app/index.html").equals("A shell."));
    }

    @Test
    void aKillForMemoryIsNamed() {
        in("hog", "dd if=/dev/zero of=/dev/null bs=200M count=1");

        awaitLogged("app hog .*ran out of memory");
    }

    @Test
    void itsProcessesAndCpuAreLimited() {
        assertThat(in("forker", "cd /sys/fs/cgroup; cat cpu.max cpu/cpu.cfs_quota_us"))
                .contains("50000");
        assertThat(in("forker", "for i in $(seq 100); do sleep 30 >/dev/null 2>&1 & done"))
                .contains("can't fork");
    }

    private void awaitLogged(String pattern) {
        box.awaitLogPattern(pattern);
    }

    private String fetch(String address) {
        return in("shop", FETCH.formatted(address));
    }

    private String in(String app, String script) {
        return machine.sh(
                "curl -sS -m 60 --noproxy '*' -H \"Host: $1.example\" --data-raw \"$2\" \"http://$3/cgi-bin/sh\" || true",
                app,
                script,
                edge.listen());
    }
}
