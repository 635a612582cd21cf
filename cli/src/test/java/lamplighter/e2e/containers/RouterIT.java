package lamplighter.e2e.containers;

import static lamplighter.e2e.Cluster.PATIENCE;
import static lamplighter.e2e.containers.TestImages.sh;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import jdk.net.ExtendedSocketOptions;
import lamplighter.node.NetworkNamespace;
import lamplighter.runner.network.Destination;
import lamplighter.runner.network.Firewall;
import lamplighter.runner.network.Router;
import lamplighter.runner.network.RunLink;
import lamplighter.runner.run.Connections;
import lamplighter.runner.run.Reach;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The containers' network with no box. This test's own namespace is the machine, and it holds the sockets of containers and peers. */
class RouterIT {
    private static final InetSocketAddress DATABASE = new InetSocketAddress(Machine.OUTSIDE, 5432);
    private static final InetSocketAddress ON_THE_MACHINE = new InetSocketAddress(Machine.OWN, 81);
    private static final int MILLIS = (int) PATIENCE.toMillis();

    /** For what must not happen. A loaded machine can only make such a test pass. */
    private static final int SILENCE_MILLIS = 500;

    @TempDir
    Path dir;

    private final List<Closeable> open = new ArrayList<>();
    private final List<Router> routers = new ArrayList<>();
    private NetworkNamespace world;
    private ServerSocket database;

    private record Container(NetworkNamespace network, RunLink link) {}

    @BeforeEach
    void aMachineOneLinkFromADatabase() throws IOException {
        TestImages.assumeContainersCanRun();
        sh("nft flush ruleset; iptables -P FORWARD ACCEPT; iptables -F; echo 0 >/proc/sys/net/ipv4/ip_forward");
        world = neighbour("out", Machine.OWN, Machine.OUTSIDE);
        database = keep(world.inside(ServerSocketChannel::open))
                .bind(DATABASE, 100)
                .socket();
        database.setSoTimeout(MILLIS);
    }

    @AfterEach
    void closeAll() throws IOException {
        routers.forEach(Router::close);
        for (Closeable each : open.reversed()) {
            each.close();
        }
    }

    @Test
    void eachEndSeesTheOthersReset() throws IOException {
        Container shop = container(router());
        for (boolean byTheApp : List.of(true, false)) {
            Socket app = connect(shop, DATABASE, MILLIS);
            Socket session = accept();
            assertThat(session.getInetAddress().getHostAddress()).isEqualTo(Machine.OWN);
            (byTheApp ? app : session).setSoLinger(true, 0);
            (byTheApp ? app : session).close();

            assertIsReset(byTheApp ? session : app);
        }
    }

    @Test
    void aKeepaliveFindsADeadDatabase() throws IOException {
        Socket app = connect(container(router()), DATABASE, MILLIS);
        app.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 1);
        app.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 1);
        app.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, 1);
        app.setKeepAlive(true);

        cutTheDatabaseOff();

        assertThatThrownBy(app.getInputStream()::read).hasMessage("Connection timed out");
    }

    @Test
    void aRunReachesNothingWhileItIsHeldOrShut() throws IOException {
        Router router = router();
        Container shop = container(router);
        Container early = container(router);
        early.link().setReach(Reach.HELD);
        var nameServer = new InetSocketAddress(Router.NAME_SERVER, 53);
        for (InetSocketAddress peer : List.of(DATABASE, nameServer)) {
            assertThatThrownBy(() -> connect(early, peer, SILENCE_MILLIS)).isInstanceOf(SocketTimeoutException.class);
            shop.link().setReach(Reach.SHUT);
            assertThatThrownBy(() -> connect(shop, peer, MILLIS)).isInstanceOf(ConnectException.class);
            shop.link().setReach(Reach.OPEN);
            connect(shop, peer, MILLIS);
        }
    }

    @Test
    void whatAHeldRunWritesNeverArrives() throws IOException {
        Container shop = container(router());
        Socket app = connect(shop, DATABASE, MILLIS);
        Socket session = accept();
        shop.link().setReach(Reach.HELD);
        app.getOutputStream().write(7);
        sh("nft flush ruleset");

        assertThatThrownBy(() -> shop.link().setReach(Reach.OPEN)).hasMessageContaining("called the outside");

        session.setSoTimeout(SILENCE_MILLIS);
        assertThatThrownBy(session.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    }

    /** A datagram is never sent again, so it can only have waited. */
    @Test
    void aPacketThatIsSentAsTheRunIsLetOutWaitsAndLeaves() throws IOException {
        Container shop = container(router());
        DatagramSocket metrics =
                keep(world.inside(DatagramChannel::open)).bind(DATABASE).socket();
        var packet = new DatagramPacket(new byte[8], 8);
        shop.link().setReach(Reach.HELD);

        shop.link().setReach(Reach.OPEN, sending(shop, false));

        metrics.setSoTimeout(MILLIS);
        metrics.receive(packet);
        assertThat(packet.getLength()).isEqualTo(3);
    }

    /** A look at the lease, during which the run sends a datagram. */
    private BooleanSupplier sending(Container from, boolean hasLapsed) throws IOException {
        DatagramChannel channel = keep(from.network().inside(DatagramChannel::open));
        return () -> {
            try {
                channel.send(ByteBuffer.allocate(3), DATABASE);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return hasLapsed;
        };
    }

    @Test
    void butNotIfTheLeaseHasLapsedByThen() throws IOException {
        Container shop = container(router());
        DatagramSocket metrics =
                keep(world.inside(DatagramChannel::open)).bind(DATABASE).socket();
        shop.link().setReach(Reach.HELD);

        assertThatThrownBy(() -> shop.link().setReach(Reach.OPEN, sending(shop, true)))
                .hasMessageContaining("lapsed");

        metrics.setSoTimeout(SILENCE_MILLIS);
        assertThatThrownBy(() -> metrics.receive(new DatagramPacket(new byte[8], 8)))
                .isInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void aHeldRunThatConnectsIsNotLetOutThoughItKeepsItsSocket() throws IOException {
        Container shop = container(router());
        shop.link().setReach(Reach.HELD);
        assertThat(shop.link().hasCalledOut()).isFalse();
        SocketChannel connection = keep(shop.network().inside(SocketChannel::open));
        connection.configureBlocking(false);
        connection.connect(DATABASE);

        assertThat(shop.link().hasCalledOut()).isTrue();
        assertThatThrownBy(() -> shop.link().setReach(Reach.OPEN)).hasMessageContaining("called the outside");
    }

    @Test
    void norIsOneThatGivesUpALookupAtOnce() throws IOException {
        Container shop = container(router());
        shop.link().setReach(Reach.HELD);
        try (DatagramChannel lookup = shop.network().inside(DatagramChannel::open)) {
            lookup.send(ByteBuffer.allocate(3), new InetSocketAddress(Router.NAME_SERVER, 53));
        }

        assertThatThrownBy(() -> shop.link().setReach(Reach.OPEN)).hasMessageContaining("called the outside");
    }

    @Test
    void itsOwnLoopbackAndWhatFollowsTheOpeningDoNotCount() throws IOException {
        Container shop = container(router());
        shop.link().setReach(Reach.HELD);
        keep(shop.network().inside(DatagramChannel::open))
                .send(ByteBuffer.allocate(3), new InetSocketAddress(InetAddress.getLoopbackAddress(), 9));

        shop.link().setReach(Reach.OPEN);

        connect(shop, DATABASE, MILLIS);
        assertThat(shop.link().hasCalledOut()).isFalse();
    }

    @Test
    void aCutFreesAllThatTheRunHeldAndItsPeerIsResetThoughItWasAway() throws IOException {
        Container shop = container(router());
        Socket app = connect(shop, DATABASE, MILLIS);
        Socket session = accept();
        cutTheDatabaseOff();
        app.getOutputStream().write(7);
        app.close();
        Connections left = shop.link().connectionsOf("shop");
        assertThat(left.areSending()).isTrue();

        left.cut();

        await().atMost(PATIENCE).until(() -> !in(shop.network(), "ip link").contains("eth0"));
        await().atMost(PATIENCE).until(() -> flowsOfContainers() == 0);
        in(world, "nft delete table inet cut");
        assertIsReset(session);
    }

    @Test
    void soIsAllFreedAfterARunWithNothingUnsentAndItsPeerSeesAnOrderlyEnd() throws IOException {
        Container shop = container(router());
        connect(shop, DATABASE, MILLIS).close();
        Socket session = accept();
        Connections left = shop.link().connectionsOf("shop");
        assertThat(left.areSending()).isFalse();
        assertThat(flowsOfContainers()).isEqualTo(1);

        left.release();

        await().atMost(PATIENCE).until(() -> !in(shop.network(), "ip link").contains("eth0"));
        await().atMost(PATIENCE).until(() -> flowsOfContainers() == 0);
        assertThat(session.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void soIsThePeerOfAFlowThatTheMachineForgotWhileItsRunWasFrozen() throws IOException {
        sh("nft 'table ip test { ct timeout short { protocol tcp; l3proto ip; policy = { established: 5 }; };"
                + " chain first { type filter hook prerouting priority mangle - 1; ct timeout set \"short\"; }; }'");
        Router router = router();
        Container shop = container(router);
        Container spare = container(router);
        Socket app = connect(shop, DATABASE, MILLIS);
        Socket session = accept();
        app.getOutputStream().write(7);
        router.setFrozen(true);
        spare.link().discard(); // The router has noted the flow before it removes this link.
        await().atMost(PATIENCE).until(() -> {
            app.getOutputStream().write(7);
            return !in(spare.network(), "ip link").contains("eth0");
        });
        await().atMost(PATIENCE).until(() -> flowsOfContainers() == 0);

        Connections left = shop.link().connectionsOf("shop");
        router.setFrozen(false);
        left.release();

        assertThatThrownBy(session.getInputStream()::readAllBytes).hasMessageContaining("reset");
    }

    @Test
    void sessionsAreEndedAtBothEndsThoughThePeerWasAwayAndTheRunKeepsItsLink() throws IOException {
        Router router = router();
        Container shop = container(router);
        var own = new InetSocketAddress(InetAddress.getLoopbackAddress(), 8080);
        ServerSocketChannel server =
                keep(shop.network().inside(ServerSocketChannel::open)).bind(own);
        Socket visitor = connect(shop, own, MILLIS);
        Socket app = connect(shop, DATABASE, MILLIS);
        Socket session = accept();
        cutTheDatabaseOff();

        router.endSessions();

        assertThatThrownBy(app.getInputStream()::read).hasMessageContaining("abort");
        in(world, "nft delete table inet cut");
        assertIsReset(session);
        keep(server.accept()).write(ByteBuffer.allocate(1));
        assertThat(visitor.getInputStream().read()).isZero();
        connect(shop, DATABASE, MILLIS);
    }

    @Test
    void whatARunHasClosedCountsNoLonger() throws IOException {
        Container shop = container(router());
        send(shop, DATABASE);
        for (int i = 0; i < 5000; i++) {
            try (var app = shop.network().inside(SocketChannel::open)) {
                app.connect(DATABASE);
                database.accept().close();
            }
        }

        // By default the machine would keep them for two minutes.
        await().atMost(Duration.ofMinutes(1)).until(() -> flowsOfContainers() == 0);
    }

    /** The flows are given ten minutes, so that their count does not depend on the machine's speed. */
    @Test
    void greedyContainersHaveBoundsAndTheirNeighbourKeepsItsShare() throws IOException {
        Router router = router();
        sh("nft 'table ip test { ct timeout long { protocol udp; l3proto ip; policy = { unreplied: 600 }; };"
                + " chain first { type filter hook prerouting priority mangle - 1; ct timeout set \"long\"; }; }'");
        in(world, "nft 'table ip quiet { chain in { type filter hook input priority 0; udp dport != 5432 drop; }; }'");
        Container first = container(router);
        flood(first);
        assertThat(flowsOfContainers()).isEqualTo(4096);
        for (int i = 0; i < 5; i++) {
            flood(container(router));
        }
        assertThat(flowsOfContainers()).isEqualTo(6 * 256 + 16_384);

        DatagramSocket collector = collector();
        send(container(router), DATABASE);
        collector.receive(new DatagramPacket(new byte[1], 1));
        connect(first, DATABASE, MILLIS);
    }

    @Test
    void boxesWorkSideBySideWhereIptablesDropsByDefaultAndLeaveOnlyForwarding() throws IOException {
        sh("echo 1 >/proc/sys/net/ipv4/ip_forward; iptables -P FORWARD DROP; iptables -A FORWARD -i docker0 -j ACCEPT");
        String before = machinesNetwork();
        Container shop = container(router());
        Container blog = container(router());
        connect(shop, DATABASE, MILLIS);
        var listener = keep(blog.network().inside(ServerSocketChannel::open)).bind(null);
        var blogsPort = new InetSocketAddress(
                connect(blog, DATABASE, MILLIS).getLocalAddress(),
                listener.socket().getLocalPort());
        assertThatThrownBy(() -> connect(shop, blogsPort, MILLIS)).isInstanceOf(ConnectException.class);

        routers.removeFirst().close();
        connect(blog, DATABASE, MILLIS);
        routers.removeFirst().close();

        assertThat(machinesNetwork()).isEqualTo(before);
        assertThat(flowsOfContainers()).isZero();
    }

    @Test
    void aFlushOfTheMachinesRulesOpensNothingAndStopsNothing() throws IOException {
        Container shop = container(router());
        keep(ServerSocketChannel.open()).bind(new InetSocketAddress(80));

        sh("nft flush ruleset; iptables -F; iptables -P FORWARD DROP");

        assertThatThrownBy(() -> connect(shop, new InetSocketAddress(Machine.OWN, 80), MILLIS))
                .isInstanceOf(ConnectException.class);
        connect(shop, DATABASE, MILLIS);
    }

    @Test
    void theMachineSeesItsOwnAddressAndNobodyGetsAPrivilegedPort() throws IOException {
        Container shop = container(router());
        ServerSocket local =
                keep(ServerSocketChannel.open()).bind(ON_THE_MACHINE).socket();
        int port = 700;
        for (ServerSocket server : List.of(local, database)) {
            keep(shop.network().inside(SocketChannel::open))
                    .bind(new InetSocketAddress(port++))
                    .connect(server.getLocalSocketAddress());

            Socket session = keep(server.accept());
            assertThat(session.getInetAddress().getHostAddress()).isEqualTo(Machine.OWN);
            assertThat(session.getPort()).isGreaterThan(1023);
        }
    }

    @Test
    void theMachineDoesNotBecomeARouterForItsNeighbours() throws IOException {
        var stranger = new Container(neighbour("lan", "203.0.113.1", "203.0.113.2"), null);
        Socket app = connect(container(router()), DATABASE, MILLIS);
        accept();

        assertThatThrownBy(() -> connect(stranger, DATABASE, SILENCE_MILLIS))
                .isInstanceOf(SocketTimeoutException.class);
        assertThatThrownBy(() -> connect(stranger, new InetSocketAddress(app.getLocalAddress(), 80), SILENCE_MILLIS))
                .as("a container would have refused")
                .isInstanceOf(SocketTimeoutException.class);

        routers.removeFirst().close();
        assertThatThrownBy(() -> connect(stranger, DATABASE, SILENCE_MILLIS))
                .isInstanceOf(SocketTimeoutException.class);
        sh("nft flush ruleset");
        assertThatThrownBy(() -> connect(stranger, DATABASE, SILENCE_MILLIS))
                .isInstanceOf(SocketTimeoutException.class);
        sh("echo 1 >/proc/sys/net/ipv4/ip_forward");
        connect(stranger, DATABASE, MILLIS);
    }

    @Test
    void aLinkThatComesLaterCarriesOnlyTheContainersPackets() throws IOException {
        Container shop = container(router());
        var stranger = new Container(neighbour("vpn", "203.0.113.1", "203.0.113.2"), null);
        var server = new InetSocketAddress("203.0.113.2", 5432);
        keep(stranger.network().inside(ServerSocketChannel::open)).bind(server);

        connect(shop, server, MILLIS);
        assertThatThrownBy(() -> connect(stranger, DATABASE, SILENCE_MILLIS))
                .isInstanceOf(SocketTimeoutException.class);
        assertThatThrownBy(() -> connect(new Container(world, null), server, SILENCE_MILLIS))
                .isInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void nothingIsRoutedBetweenTwoBridges() throws IOException {
        var stranger = new Container(neighbour("lan", "203.0.113.1", "203.0.113.2"), null);
        for (List<String> link : List.of(List.of("lan", "203.0.113.1"), List.of("out", Machine.OWN))) {
            sh(
                    "ip link add br-$1 up type bridge; ip address flush dev $1; ip link set $1 master br-$1;"
                            + " ip address add $2/24 dev br-$1",
                    link.toArray());
            open.add(() -> sh("ip link delete br-$1", link.getFirst()));
        }

        connect(container(router()), DATABASE, MILLIS);

        assertThatThrownBy(() -> connect(stranger, DATABASE, SILENCE_MILLIS))
                .isInstanceOf(SocketTimeoutException.class);
    }

    /** As Docker does, if it starts after the box. */
    @Test
    void whoeverTurnsForwardingOnLaterGetsIt() throws IOException {
        var stranger = new Container(neighbour("lan", "203.0.113.1", "203.0.113.2"), null);
        router();

        sh("echo 1 >/proc/sys/net/ipv4/ip_forward");

        connect(stranger, DATABASE, MILLIS);
        routers.removeFirst().close();
        connect(stranger, DATABASE, MILLIS);
    }

    /** Such a guard finds no closed link. It copies the table of its release if one stands, and then turns forwarding on. */
    @Test
    void aGuardOfTheLastReleaseThatStartsBesideABoxMakesNoRouter() throws IOException {
        var stranger = new Container(neighbour("lan", "203.0.113.1", "203.0.113.2"), null);
        Container shop = container(router());

        sh("""
                nft list table ip lamplighter-forwarding | sed s/lamplighter-/lamplighter999-/ | nft -f -
                echo 1 >/proc/sys/net/ipv4/ip_forward
                """);
        await().atMost(PATIENCE).until(() -> !sh("nft list tables").contains("lamplighter-barrier"));
        sh("nft delete table ip lamplighter999-forwarding"); // That guard ends.

        connect(shop, DATABASE, MILLIS);
        assertThatThrownBy(() -> connect(stranger, DATABASE, SILENCE_MILLIS))
                .isInstanceOf(SocketTimeoutException.class);
        routers.removeFirst().close();
        assertThatThrownBy(() -> connect(stranger, DATABASE, SILENCE_MILLIS))
                .isInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void linksThatForwardedBeforeStillDo() throws IOException {
        var stranger = new Container(neighbour("lan", "203.0.113.1", "203.0.113.2"), null);
        sh("cd /proc/sys/net/ipv4/conf; echo 1 >lan/forwarding; echo 1 >out/forwarding");

        router();
        connect(stranger, DATABASE, MILLIS);
        routers.removeFirst().close();
        connect(stranger, DATABASE, MILLIS);
    }

    /** The box that had turned forwarding on is gone by then. */
    @Test
    void norDoesAFlushMakeItOne() throws IOException {
        var stranger = new Container(neighbour("lan", "203.0.113.1", "203.0.113.2"), null);
        router();
        routers.removeFirst().close();
        router();

        sh("nft flush ruleset");

        assertThatThrownBy(() -> connect(stranger, DATABASE, SILENCE_MILLIS))
                .isInstanceOf(SocketTimeoutException.class);
        await().atMost(PATIENCE).until(() -> sh("nft list tables").contains("lamplighter-barrier"));
        routers.removeFirst().close();
        assertThatThrownBy(() -> connect(stranger, DATABASE, SILENCE_MILLIS))
                .isInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void theMachinesPortForwardsCatchOnlyWhatIsSentToIt() throws IOException {
        Container shop = container(router());
        NetworkNamespace lan = neighbour("lan", "10.1.2.1", "10.1.2.3");
        ServerSocket hidden = keep(lan.inside(ServerSocketChannel::open))
                .bind(new InetSocketAddress(8080))
                .socket();
        hidden.setSoTimeout(MILLIS);
        sh("nft 'table ip ports { chain in { type nat hook prerouting priority dstnat;"
                + " tcp dport { 81, 5432 } dnat to 10.1.2.3:8080; }; }'");

        connect(shop, DATABASE, MILLIS);
        connect(shop, ON_THE_MACHINE, MILLIS).getOutputStream().write(7);

        Socket published = keep(hidden.accept());
        published.setSoTimeout(MILLIS);
        assertThat(published.getInputStream().read()).isEqualTo(7);
        accept();
    }

    @Test
    void aContainerCannotTakeThePortOfAServiceOfTheMachine() throws IOException {
        DatagramSocket collector = collector();
        DatagramChannel app = keep(container(router()).network().inside(DatagramChannel::open));

        app.bind(new InetSocketAddress(7946)).send(ByteBuffer.allocate(1), DATABASE);

        var packet = new DatagramPacket(new byte[1], 1);
        collector.receive(packet);
        assertThat(packet.getPort()).isBetween(32_768, 60_999);
    }

    @Test
    void aContainerLeavesFromTheAddressThatTheMachinesRouteNames() throws IOException {
        var far = new InetSocketAddress("203.0.113.9", 5432);
        in(world, "ip address add 203.0.113.9/32 dev in");
        ServerSocket server =
                keep(world.inside(ServerSocketChannel::open)).bind(far).socket();
        sh("ip address add 198.51.100.77/24 dev out; ip route add default via $1 src 198.51.100.77", Machine.OUTSIDE);
        Container shop = container(router());

        connect(shop, far, MILLIS);
        connect(shop, DATABASE, MILLIS);

        assertThat(keep(server.accept()).getInetAddress().getHostAddress()).isEqualTo("198.51.100.77");
        assertThat(accept().getInetAddress().getHostAddress()).isEqualTo(Machine.OWN);
    }

    @Test
    void theFirstDatagramThatExceedsTheMachinesMtuArrives() throws IOException {
        sh("ip link set out mtu 1280");
        DatagramSocket collector = collector();

        keep(container(router()).network().inside(DatagramChannel::open)).send(ByteBuffer.allocate(1400), DATABASE);

        var packet = new DatagramPacket(new byte[1500], 1500);
        collector.receive(packet);
        assertThat(packet.getLength()).isEqualTo(1400);
    }

    @Test
    void anAttemptThatWasGivenUpCountsNoLonger() throws IOException {
        Container shop = container(router());
        cutTheDatabaseOff();
        try (var app = shop.network().inside(SocketChannel::open)) {
            app.configureBlocking(false);
            app.connect(DATABASE);
        }

        // By default the machine would keep it for two minutes.
        await().atMost(Duration.ofMinutes(1)).until(() -> flowsOfContainers() == 0);
    }

    @Test
    void everyPeerIsToldThoughThereAreMoreThanCanBeToldTwice() throws IOException {
        Container shop = container(router());
        for (int i = 0; i < 1200; i++) {
            connect(shop, DATABASE, MILLIS);
            accept();
        }
        database.close();
        // Each has to wait for its answer, as one to a distant peer does.
        in(world, "nft 'table ip far { chain out { type filter hook output priority 0; tcp flags rst drop; }; }'");

        routers.removeFirst().close();

        await().atMost(PATIENCE).until(() -> in(world, "ss -Htn state established | wc -l"), "0"::equals);
    }

    /** Each takes the other's ports, so it does not matter whose clock is behind. */
    @Test
    @ExpectedToFail(
            value = "journal/bugs/R2-containers-meet-each-others-closed-connections.md",
            withExceptions = Gap.class)
    void aPortThatANeighbourHasJustUsedNeedsNoSecondTry() throws IOException {
        Router router = router();
        List<Container> both = List.of(container(router), container(router));
        for (int round = 0; round < 2; round++) {
            await().atMost(PATIENCE).until(() -> flowsOfContainers() == 0);
            for (int port = 40_000; port < 40_040; port++) {
                try (var app = both.get((port + round) % 2).network().inside(SocketChannel::open)) {
                    app.bind(new InetSocketAddress(port)).connect(DATABASE);
                    database.accept().close();
                    assertThat(app.read(ByteBuffer.allocate(1))).isEqualTo(-1);
                }
            }
        }

        for (Container each : both) {
            String repeats = in(each.network(), "nstat -asz TcpExtTCPSynRetrans | awk 'NR > 1 {print $2}'");
            if (Integer.parseInt(repeats) > 0) {
                throw new Gap();
            }
        }
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    private DatagramSocket collector() throws IOException {
        DatagramSocket collector =
                keep(world.inside(DatagramChannel::open)).bind(DATABASE).socket();
        collector.setSoTimeout(MILLIS);
        return collector;
    }

    private Router router() throws IOException {
        var firewall = new Firewall(List.of(Destination.parse(Machine.OWN + ":81")), List.of());
        routers.add(new Router(firewall, dir.resolve("redials-" + routers.size())));
        return routers.getLast();
    }

    private Container container(Router router) throws IOException {
        NetworkNamespace network = namespace();
        return new Container(network, router.connect(network, Reach.OPEN));
    }

    private NetworkNamespace namespace() throws IOException {
        Process holder = new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; read _").start();
        open.add(holder::destroyForcibly);
        assertThat(holder.getInputStream().read()).isNotNegative();
        return NetworkNamespace.of(holder.pid());
    }

    /** A machine that routes everything through this one. */
    private NetworkNamespace neighbour(String link, String own, String its) throws IOException {
        NetworkNamespace network = namespace();
        sh(
                "ip link add $1 type veth peer name in netns $2; ip address add $3/24 dev $1; ip link set $1 up",
                link,
                network.pid(),
                own);
        open.add(() -> sh("ip link delete $1", link));
        in(network, "ip address add %s/24 dev in; ip link set in up; ip route add default via %s".formatted(its, own));
        return network;
    }

    private void cutTheDatabaseOff() {
        in(world, "nft 'table inet cut { chain in { type filter hook input priority 0; tcp dport 5432 drop; }; }'");
    }

    private Socket connect(Container from, InetSocketAddress peer, int millis) throws IOException {
        Socket socket = keep(from.network().inside(SocketChannel::open)).socket();
        socket.setSoTimeout(MILLIS);
        socket.connect(peer, millis);
        return socket;
    }

    private Socket accept() throws IOException {
        Socket session = keep(database.accept());
        session.setSoTimeout(MILLIS);
        return session;
    }

    private static void send(Container from, InetSocketAddress peer) throws IOException {
        try (var socket = from.network().inside(DatagramChannel::open).socket()) {
            socket.send(new DatagramPacket(new byte[1], 1, peer));
        }
    }

    /** Tries 5,000 flows, each from a socket that is closed at once. */
    private static void flood(Container from) throws IOException {
        for (int port = 10_000; port < 15_000; port++) {
            send(from, new InetSocketAddress(Machine.OUTSIDE, port));
        }
    }

    private static void assertIsReset(Socket socket) {
        assertThatThrownBy(() -> socket.getInputStream().read())
                .isInstanceOf(SocketException.class)
                .hasMessageContaining("reset");
    }

    private static int flowsOfContainers() {
        return Integer.parseInt(sh("grep -c src=253 /proc/net/nf_conntrack || true"));
    }

    private static String machinesNetwork() {
        return sh("ip -br link | cut -d' ' -f1; ip -4 route | cut -d' ' -f1-3; nft list tables; iptables -S");
    }

    private static String in(NetworkNamespace network, String script) {
        return sh("nsenter --net --target=$1 sh -ec \"$2\"", network.pid(), script);
    }

    private <T extends Closeable> T keep(T closeable) {
        open.add(closeable);
        return closeable;
    }
}
