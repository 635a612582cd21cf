package lamplighter.e2e.containers;

import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a box that dies leaves in its machine's network. */
class NetworkLeftoversIT {
    /** The guard's descriptor of the namespace that has the uplink. Others may close while they are listed. */
    private static final String FIND_ROUTER = """
            for file in $(find /proc/$1/fd -lname 'net:*' 2>/dev/null); do
              if nsenter --net=$file ip link show uplink >/dev/null 2>&1; then echo $file; exit; fi
            done
            exit 1
            """;

    /** As a container's socket would that outlasted the guard. It prints how many packets the machine took in or forwarded. */
    private static final String SEND_FROM_ROUTER = """
            own=$(ip route | awk '/lamplighter/ {split($1, part, "[./]"); print part[1] "." part[2] "." part[3] ".250"}')
            nsenter --net=router ip address replace $own/32 dev uplink
            nft 'table ip count { chain in { type filter hook prerouting priority raw; udp dport 9 counter; }; }'
            nsenter --net=router bash -c 'echo >/dev/udp/%s/9'
            nft list table ip count | grep -o 'packets [0-9]*'
            nft delete table ip count
            """.formatted(Machine.OUTSIDE);

    @TempDir
    Path dir;

    private Machine machine;
    private Cluster cluster;
    private Daemon box;
    private ProcessHandle guard;
    private int starts;

    @BeforeEach
    void aBox() throws IOException {
        TestImages.assumeContainersCanRun();
        machine = new Machine(dir);
        machine.sh("echo 0 >/proc/sys/net/ipv4/ip_forward");
        cluster = Cluster.startUnder(machine.wrapper(), dir);
        startBox();
    }

    @AfterEach
    void stop() {
        Optional.ofNullable(cluster).ifPresent(Cluster::close);
        Optional.ofNullable(machine).ifPresent(Machine::close);
    }

    @Test
    void whicheverOfAgentAndGuardSurvivesClearsAll() {
        killSweeperOf(guard);
        box.kill();
        await().atMost(PATIENCE).until(this::ownLines, String::isEmpty);
        await().atMost(PATIENCE).until(() -> !forwards());

        startBox();
        killSweeperOf(guard);
        guard.destroyForcibly();
        await().atMost(PATIENCE).until(this::ownLines, String::isEmpty);
        await().atMost(PATIENCE).until(() -> !forwards());
    }

    @Test
    void ifBothDieTheirSweeperDoes() {
        box.signal("STOP");
        guard.destroyForcibly();
        box.kill();

        await().atMost(PATIENCE).until(this::ownLines, String::isEmpty);
        await().atMost(PATIENCE).until(() -> !forwards());
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/flush-after-a-double-kill-leaves-a-router.md", withExceptions = Gap.class)
    void ifAllThreeDieAFlushStillLeavesNoRouter() {
        killSweeperOf(guard);
        box.signal("STOP");
        guard.destroyForcibly();
        await().atMost(PATIENCE).until(() -> !machine.sh("nft list tables").matches("(?s).*lamplighter\\d.*"));
        box.kill();
        assertThat(machine.sh("nft list tables")).contains("lamplighter-barrier");

        machine.sh("nft flush ruleset");

        if (forwards()) {
            throw new Gap();
        }
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    private boolean forwards() {
        return !machine.sh("cat /proc/sys/net/ipv4/conf/*/forwarding | sort -u").equals("0");
    }

    @Test
    void ifAllThreeDieNoPacketPassesAndTheNextBoxClearsTheRest() {
        killSweeperOf(guard);
        machine.sh("touch router; mount --bind $1 router", machine.sh(FIND_ROUTER, guard.pid()));
        assertThat(machine.sh(SEND_FROM_ROUTER)).isEqualTo("packets 1");

        box.signal("STOP");
        guard.destroyForcibly();
        await().atMost(PATIENCE).until(() -> !machine.sh("nft list tables").matches("(?s).*lamplighter\\d.*"));
        box.kill();

        assertThat(machine.sh(SEND_FROM_ROUTER)).isEqualTo("packets 0");
        startBox();
        assertThat(ownLines().lines().distinct()).hasSize(1);
    }

    static void killSweeperOf(ProcessHandle guard) {
        ProcessHandle sweeper = guard.children()
                .filter(child -> child.info().commandLine().orElse("").endsWith(" sweeper"))
                .findFirst()
                .orElseThrow();
        sweeper.destroyForcibly();
        await().atMost(PATIENCE).until(() -> !sweeper.isAlive());
    }

    private void startBox() {
        box = cluster.box("a", "--app-runtime=runc");
        starts++;
        await().atMost(PATIENCE).until(() -> box.log().split("joined as incarnation", -1).length > starts);
        guard = box.process().children().findFirst().orElseThrow();
        assertThat(ownLines()).isNotEmpty();
    }

    /** The name in each link, route, table and rule that is a box's. */
    private String ownLines() {
        return machine.sh(
                "(ip link; ip route; nft list tables; iptables -S) | grep -o 'lamplighter[0-9][0-9]*' || true");
    }
}
