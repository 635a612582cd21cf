package lamplighter.transport.tunnel;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.net.Sockets;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tls.MutualTls;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TunnelTest {
    private static final Identity EDGE = Identity.generate();
    private static final Identity BOX = Identity.generate();
    private static final MutualTls CLIENT = MutualTls.client(EDGE, MutualTls.HTTP);
    private static final EventLoop LOOP = EventLoops.create("test", 1).next();
    private static final byte[] GREETING = ByteBufUtil.getBytes(Tickets.encode(Tickets.CONTROL));
    private static final Duration LONG = Duration.ofSeconds(30);

    private volatile MutualTls answering = MutualTls.server(BOX);

    @AutoClose
    private final TestTunnel tunnel = new TestTunnel(EDGE, BOX, connection -> {
        var _ = answering.handshake(connection);
        connection.config().setAutoRead(true);
    });

    TunnelTest() throws IOException {}

    private static Future<Channel> dial(EdgePort port, Duration timeout) {
        return port.dial(LOOP, Profile.DIAL_OUT, timeout, CLIENT, BOX.fingerprint());
    }

    private static void assertConnects(Future<Channel> dial) {
        assertThat(dial.awaitUninterruptibly().cause()).isNull();
        assertThat((Object) dial.getNow().eventLoop()).isSameAs(LOOP);
        Sockets.closeNow(dial.getNow());
    }

    private Socket stranger() throws IOException {
        var socket = new Socket(tunnel.address.getAddress(), tunnel.address.getPort());
        socket.setSoTimeout((int) LONG.toMillis());
        return socket;
    }

    @Test
    void aBurstOfDialsEachGetsAConnectionOnItsOwnLoop() {
        Stream.generate(() -> dial(tunnel.port, LONG)).limit(200).toList().forEach(TunnelTest::assertConnects);
        assertThat(tunnel.heard).isCompletedWithValue(TestTunnel.DIGEST);
    }

    @Test
    void aTicketIsWorthNothingWithoutTheBoxsKey() {
        answering = MutualTls.server(Identity.generate());
        assertThat(dial(tunnel.port, LONG).awaitUninterruptibly().cause())
                .isInstanceOf(SSLPeerUnverifiedException.class);
    }

    @Test
    void aDialWaitsForABoxThatHasYetToConnect() throws IOException {
        try (var port = new EdgePort(EDGE, tunnel)) {
            InetSocketAddress address = port.listen(TestTunnel.ANY_PORT);
            Future<Channel> patient = dial(port, LONG);
            assertThat(dial(port, Duration.ofMillis(50)).awaitUninterruptibly().cause())
                    .isInstanceOf(ConnectTimeoutException.class);
            try (var _ = tunnel.dialAs(BOX, address)) {
                assertConnects(patient);
            }
        }
    }

    @Test
    void anEdgeWithNoPortSaysSo() {
        try (var port = new EdgePort(EDGE, tunnel)) {
            assertThat(dial(port, LONG).cause()).hasMessageContaining("no --box-listen");
        }
    }

    @Test
    void aBoxObeysNobodyButAnEdge() throws IOException {
        try (var impostor = new EdgePort(Identity.generate(), tunnel);
                var _ = tunnel.dialAs(BOX, impostor.listen(TestTunnel.ANY_PORT))) {
            assertThat(dial(impostor, Duration.ofSeconds(1))
                            .awaitUninterruptibly()
                            .cause())
                    .isInstanceOf(ConnectTimeoutException.class);
        }
    }

    @Test
    void aBoxDialsAgainUntilItIsAnswered() throws IOException {
        try (var deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var _ = tunnel.dialAs(BOX, (InetSocketAddress) deaf.getLocalSocketAddress())) {
            for (int i = 0; i < 3; i++) {
                try (var box = deaf.accept()) {
                    assertThat(box.getInputStream().readNBytes(Tickets.BYTES)).isEqualTo(GREETING);
                }
            }
        }
    }

    @Test
    void idleStrangersGiveWayAndKeepNoBoxOut() throws IOException {
        List<Socket> strangers = new ArrayList<>();
        for (int i = 0; i < 3 * TestTunnel.MOST_STRANGERS; i++) {
            strangers.add(stranger());
        }
        for (Socket old : strangers.subList(0, 2 * TestTunnel.MOST_STRANGERS)) {
            assertThat(old.getInputStream().read()).isNegative();
        }
        // The newest is still heard, so it was not their deadline that closed the others.
        strangers.getLast().getOutputStream().write(GREETING);
        assertThat(strangers.getLast().getInputStream().read()).isNotNegative();
        assertConnects(dial(tunnel.port, LONG));
        for (Socket stranger : strangers) {
            stranger.close();
        }
    }

    @Test
    void anEdgeThatIsBehindWithItsHandshakesTurnsNewcomersAwayAndFinishesTheOthers() throws IOException {
        var busy = new CompletableFuture<Void>();
        var free = new CompletableFuture<Void>();
        tunnel.onPing = () -> {
            busy.complete(null);
            free.join();
        };
        List<Socket> boxes = new ArrayList<>();
        try (var port = new EdgePort(EDGE, tunnel, 1000)) {
            InetSocketAddress address = port.listen(TestTunnel.ANY_PORT);
            busy.join();
            for (int i = 0; i < 200; i++) {
                boxes.add(new Socket(address.getAddress(), address.getPort()));
                boxes.getLast().getOutputStream().write(GREETING);
            }
            assertThat(boxes.getLast().getInputStream().read()).isNegative();
            free.complete(null);
            assertThat(boxes.getFirst().getInputStream().read()).isNotNegative();
        } finally {
            free.complete(null);
            for (Socket box : boxes) {
                box.close();
            }
        }
    }

    @Test
    void twoAddressesOfOneEdgeDoNotOustEachOther() throws InterruptedException {
        var pings = new Semaphore(0);
        tunnel.onPing = pings::release;
        tunnel.dialer.follow(Set.of("127.0.0.1:" + tunnel.address.getPort(), "localhost:" + tunnel.address.getPort()));
        pings.acquire(6);
        assertThat(tunnel.connected).hasSize(2);
        assertThat(tunnel.lastSeemedOpen).containsExactly(false, true);
    }

    @Test
    void aBoxHasOnlySoManyControlConnections() throws InterruptedException {
        var others = Stream.generate(() -> tunnel.dialAs(BOX, tunnel.address))
                .limit(EdgePort.MOST_OF_A_BOX)
                .toList();
        for (int i = 0; i < EdgePort.MOST_OF_A_BOX + 2; i++) {
            assertThat(tunnel.connected.poll(30, SECONDS))
                    .as("the oldest is closed, and dials again")
                    .isNotNull();
        }
        others.forEach(EdgeDialer::close);
    }

    @Test
    void anEdgeThatBoxesCannotKnowYetTurnsThemAwayUnheard() throws IOException {
        tunnel.published = false;
        try (var box = stranger()) {
            box.getOutputStream().write(GREETING);
            assertThat(box.getInputStream().read()).isNegative();
        }
    }

    @Test
    void packetsOfACallBackFitEveryPath() {
        var socket = (EpollSocketChannel)
                dial(tunnel.port, LONG).syncUninterruptibly().getNow();
        assertThat(socket.tcpInfo().sndMss()).isBetween(1L, 1280L - 40 - 20);
        Sockets.closeNow(socket);
    }

    @Test
    void aWrongTicketGetsNoByte() throws IOException {
        try (var stranger = stranger()) {
            stranger.getOutputStream().write(new byte[Tickets.BYTES]);
            assertThat(stranger.getInputStream().read()).isNegative();
        }
    }

    @Test
    void onlyAMemberKeepsItsControlConnection() throws InterruptedException {
        var stranger = Identity.generate();
        assertThat(tunnel.connected.poll(30, SECONDS)).isEqualTo(BOX.fingerprint());
        try (var _ = tunnel.dialAs(stranger, tunnel.address)) {
            assertThat(tunnel.connected.poll(30, SECONDS)).isEqualTo(stranger.fingerprint());
            assertThat(tunnel.connected.poll(30, SECONDS))
                    .as("the next to connect anew")
                    .isEqualTo(stranger.fingerprint());
        }
    }

    @Test
    void aProcessWithoutTheControlConnectionsGetsItsCallBacksFromTheOneThatHasThem() throws IOException {
        try (var starting = new EdgePort(EDGE, tunnel);
                var retired = new EdgePort(EDGE, tunnel)) {
            starting.listen(TestTunnel.ANY_PORT);
            starting.succeed(tunnel.port.socket());
            assertConnects(dial(starting, LONG));

            retired.listen(TestTunnel.ANY_PORT);
            Future<Channel> underWay = dial(retired, LONG);
            retired.retire(tunnel.port.socket());
            assertConnects(underWay);
            assertConnects(dial(retired, LONG));
        }
    }
}
