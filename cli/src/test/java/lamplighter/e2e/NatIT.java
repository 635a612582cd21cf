package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.e2e.tools.Tools;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Boxes behind Linux's own NAT, in three network namespaces of the test's: inside, router and outside. */
@Timeout(400)
class NatIT {
    private static final String SHOP = "shop.example";
    private static final String OUTSIDE = "198.51.100.1";

    /** The router lets nothing in, and silently forgets a connection that is idle for this long. */
    private static final Duration FORGETS_AFTER = Duration.ofSeconds(18);

    private static final String SET_UP = """
            at() { place=$1; shift; nsenter --net="$place" "$@"; }
            for place in inside router outside; do touch $place; unshare --net=$place ip link set lo up; done
            wire() {
              at router ip link add "to-$1" type veth peer name uplink netns "$PWD/$1"
              at router ip address add "$2/24" dev "to-$1"
              at router ip link set "to-$1" up
              at "$1" ip address add "$3/24" dev uplink
              at "$1" ip link set uplink up
            }
            wire inside 192.0.2.1 192.0.2.2
            wire outside 198.51.100.2 %s
            at inside ip route add default via 192.0.2.1
            at router nft 'table ip nat {
              chain out { type nat hook postrouting priority srcnat; oifname to-outside masquerade random; }
              chain in { type filter hook input priority filter; policy drop; }
              chain through { type filter hook forward priority filter; iifname to-outside ct state != established drop; }
            }'
            at router sh -ec 'cd /proc/sys/net; echo 1 >ipv4/ip_forward; echo 0 >netfilter/nf_conntrack_tcp_loose
              echo %d >netfilter/nf_conntrack_tcp_timeout_established'
            echo
            exec cat
            """.formatted(OUTSIDE, FORGETS_AFTER.toSeconds());

    @TempDir
    private Path dir;

    private final Map<String, Daemon> nodes = new HashMap<>();
    private Process network;

    @AfterEach
    void stop() {
        nodes.values().forEach(Daemon::powerOff);
        if (network != null) {
            network.destroyForcibly().onExit().join();
        }
    }

    @Test
    void aCounterLivesThroughIdlenessANewNatANewEdgeAFailoverAndAMoveToABoxThatListens() throws Exception {
        makeNetwork();
        start("outside", "store", "store --data=store --listen=" + OUTSIDE + ":9000");
        await().atMost(Cluster.PATIENCE)
                .until(() -> launcher("outside").run("init").exit() == 0);
        assertThat(launcher("outside").run("hosts", "add", SHOP).exit()).isZero();
        startEdge(1);
        startBox("inside", "a", "--dial-out");
        startBox("inside", "b", "--dial-out");
        await().atMost(Cluster.PATIENCE)
                .until(() -> launcher("outside").run("boxes").out().matches("(?s)(.* serving ){2}.*"));
        served(1, _ -> true);
        assertThat(increment(1)).isEqualTo(1);
        assertThat(run("inside", "ss -Hltn not src 127.0.0.1").orFail()).isEmpty();

        // On a pooled connection that the router had forgotten, this would get no answer.
        Thread.sleep(FORGETS_AFTER.plusSeconds(2));
        assertThat(increment(1)).isEqualTo(2);

        // With its address go all its mappings, and neither end is told.
        run("router", "ip address flush dev to-outside").orFail();
        run("router", "ip address add 198.51.100.3/24 dev to-outside").orFail();
        assertThat(request(1, "GET").output())
                .as("a request on a lost connection fails before its reply is overdue")
                .containsAnyOf("error: 502", "count");
        served(1, _ -> true);
        assertThat(increment(1)).isEqualTo(3);

        startEdge(2);
        JsonNode first = served(2, _ -> true);
        nodes.get(first.path("box").asText()).powerOff();
        JsonNode second = served(2, answer -> !answer.path("box").equals(first.path("box")));
        assertThat(second.path("generation").asLong())
                .isGreaterThan(first.path("generation").asLong());
        assertThat(increment(2)).isEqualTo(4);

        startBox("outside", "c", "--listen=" + OUTSIDE + ":6000");
        await().atMost(Cluster.PATIENCE).until(() -> nodes.get("c").log().contains("joined as incarnation"));
        assertThat(nodes.get(second.path("box").asText()).terminate()).isZero();
        served(1, answer -> answer.path("box").asText().equals("c"));
        assertThat(increment(1)).isEqualTo(5);
    }

    private void makeNetwork() throws IOException {
        assumeTrue(
                System.getProperty("user.name").equals("root")
                        || Boolean.parseBoolean(System.getenv("LAMPLIGHTER_TEST_REQUIRE_TOOLS")),
                "only root can make a NAT");
        Stream.of("ip", "nft", "curl").forEach(Tools::find);
        Path log = dir.resolve("network.log");
        network = new ProcessBuilder("unshare", "--net", "--mount", "sh", "-ec", SET_UP)
                .directory(dir.toFile())
                .redirectError(log.toFile())
                .start();
        int ready = network.getInputStream().read();
        assertThat(ready).as(Files.readString(log)).isNotNegative();
    }

    private List<String> in(String place) {
        return List.of("nsenter", "--net=/proc/%d/cwd/%s".formatted(network.pid(), place));
    }

    private Tools.Outcome run(String place, String command) throws IOException, InterruptedException {
        return Tools.run(
                Map.of(),
                Stream.concat(in(place).stream(), Stream.of(command.split(" "))).toArray(String[]::new));
    }

    private Launcher launcher(String place) {
        return new Launcher(
                dir,
                Map.of(
                        "LAMPLIGHTER_BUCKET",
                        Cluster.BUCKET,
                        "LAMPLIGHTER_ENDPOINT",
                        "http://" + OUTSIDE + ":9000",
                        "no_proxy",
                        "*"),
                in(place));
    }

    private void start(String place, String name, String command) {
        Path log = dir.resolve(name + ".log");
        nodes.put(name, new Daemon(name, launcher(place).start(log, command.split(" ")), "", "", log));
    }

    private void startEdge(int number) {
        start(
                "outside",
                "e" + number,
                "edge --name=e%1$d --pool=p --admin=127.0.0.1:0 --listen=127.0.0.1:808%1$d --box-listen=0.0.0.0:700%1$d --box-advertise=%2$s:700%1$d"
                        .formatted(number, OUTSIDE));
    }

    private void startBox(String place, String name, String flag) {
        start(
                place,
                name,
                "box --name=%1$s --data=%1$s --pool=p --admin=127.0.0.1:0 --demo-app %2$s".formatted(name, flag));
    }

    private Tools.Outcome request(int edge, String method) throws IOException, InterruptedException {
        return run(
                "outside",
                "curl --fail-with-body -sS -m 90 --noproxy * -X %s -H Host:%s 127.0.0.1:808%d"
                        .formatted(method, SHOP, edge));
    }

    private JsonNode served(int edge, Predicate<JsonNode> wanted) {
        return Launcher.parse(await().atMost(Cluster.PATIENCE)
                .until(
                        () -> request(edge, "GET"),
                        reply -> reply.exit() == 0 && wanted.test(Launcher.parse(reply.output())))
                .output());
    }

    /** One attempt. */
    private int increment(int edge) throws IOException, InterruptedException {
        return Launcher.parse(request(edge, "POST").orFail()).path("count").asInt();
    }
}
