package lamplighter.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import lamplighter.node.HostPort;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.transport.http.Handler;
import lamplighter.transport.http.Limits;
import lamplighter.transport.http.Relay;
import lamplighter.transport.http.Upstream;
import lamplighter.transport.net.BoxDialer;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tunnel.TestTunnel;

/** Client, edge relay, TLS, box relay, app. The test plays the client and the app, and may replace either decision. */
final class Chain implements AutoCloseable {
    static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    static final Identity EDGE = Identity.generate();
    static final Identity BOX = Identity.generate();
    private static final Duration LONG = Duration.ofMinutes(1);

    private final EventLoopGroup group = EventLoops.create("test", 1);
    private final ServerSocket appPort = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final TestTunnel tunnel;
    final Upstream app = Upstream.app("app", "127.0.0.1:" + appPort.getLocalPort());
    final Relay boxRelay;
    final Relay edgeRelay;
    final Upstream box;
    final InetSocketAddress edge;
    volatile Handler onBox = exchange -> exchange.forward(app);
    volatile Handler onEdge;
    volatile BiConsumer<String, Consumer<Boolean>> isEdge =
            (key, verdict) -> verdict.accept(key.equals(EDGE.fingerprint()));

    Chain() throws IOException {
        this(limits(100, Long.MAX_VALUE, LONG));
    }

    Chain(Limits edgeLimits) throws IOException {
        this(edgeLimits, LONG);
    }

    /** @param appIdle for how long the box keeps a connection to the app */
    Chain(Limits edgeLimits, Duration appIdle) throws IOException {
        this(edgeLimits, appIdle, false);
    }

    private Chain(Limits edgeLimits, Duration appIdle, boolean dialOut) throws IOException {
        var boxLimits =
                new Limits(100, 300, Limits.BOX.headerBytes(), Long.MAX_VALUE, LONG, LONG, LONG, LONG, LONG, appIdle);
        appPort.setSoTimeout(30_000);
        boxRelay = Relay.toApps(group, boxLimits, exchange -> onBox.handle(exchange));
        var port = new BoxPort(BOX, boxRelay, Runnable::run, (key, verdict) -> isEdge.accept(key, verdict), _ -> {
            throw new AssertionError("no link was opened");
        });
        tunnel = dialOut ? new TestTunnel(EDGE, BOX, port::adopt) : null;
        box = new Upstream(
                "box",
                dialOut ? Profile.DIAL_OUT : HostPort.of(port.listen(ANY_PORT)).toString(),
                BOX.fingerprint());
        onEdge = exchange -> exchange.forward(box);
        edgeRelay = Relay.toBoxes(
                group, edgeLimits, EDGE, dialOut ? tunnel.port : BoxDialer.DIRECT, exchange -> onEdge.handle(exchange));
        edge = edgeRelay.listen(ANY_PORT);
    }

    /** For a test that {@link DialOutTest} runs again. */
    static Chain of(Object test) throws IOException {
        return new Chain(
                limits(100, Long.MAX_VALUE, LONG), LONG, test.getClass().getEnclosingClass() == DialOutTest.class);
    }

    static Limits limits(int connections, long bodyBytes, Duration each) {
        return limits(connections, 3 * connections, bodyBytes, each);
    }

    static Limits limits(int connections, int sockets, long bodyBytes, Duration each) {
        return new Limits(
                connections, sockets, Limits.CLIENT_HEADER_BYTES, bodyBytes, each, each, each, each, each, LONG);
    }

    EventLoop loop() {
        return group.next();
    }

    RawClient client() throws IOException {
        return new RawClient(edge);
    }

    /** The app's end of the box's next connection. */
    RawClient accept() throws IOException {
        return new RawClient(appPort.accept());
    }

    /** Plays the app for one request, which it returns once the box has closed the connection. */
    RawClient.Message serve(String reply) throws IOException {
        try (var connection = accept()) {
            var request = connection.read();
            assertThat(connection.send(reply).rest()).isEmpty();
            return request;
        }
    }

    @Override
    public void close() throws IOException {
        if (tunnel != null) {
            tunnel.close();
        }
        edgeRelay.close();
        boxRelay.close();
        appPort.close();
        group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
