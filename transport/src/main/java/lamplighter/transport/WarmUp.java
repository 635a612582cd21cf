package lamplighter.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import lamplighter.node.HostPort;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Route;
import lamplighter.transport.http.Envelope;
import lamplighter.transport.http.Limits;
import lamplighter.transport.http.Relay;
import lamplighter.transport.http.Upstream;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.tls.Identity;

/**
 * Sends requests through an edge's relay and a box's, both of its own and on loopback. A process that is about to take over live
 * traffic would otherwise load the code for TLS and HTTP while visitors wait (journal/upgrade-in-place.md).
 */
public final class WarmUp {
    private static final int REQUESTS = 200;
    private static final int TIMEOUT_MILLIS = 10_000;
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final Route ROUTE =
            new Route("warm-up", new AppRef(new AppId("0".repeat(32)), "warm-up"), 0, 1, 1, 1);

    private WarmUp() {}

    /** Only once the node's own ports are open. */
    public static void run(Identity own) throws IOException {
        EventLoopGroup loop = EventLoops.create("warm-up", 1);
        try (var box = Relay.toApps(
                loop,
                Limits.BOX,
                exchange ->
                        exchange.respond(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK)))) {
            var port =
                    new BoxPort(own, box, loop, (key, verdict) -> verdict.accept(key.equals(own.fingerprint())), _ -> {
                        throw new IllegalStateException("nobody opens a link here");
                    });
            var upstream =
                    new Upstream("warm-up", HostPort.of(port.listen(ANY_PORT)).toString(), own.fingerprint());
            try (var edge = Relay.toBoxes(
                    loop, Limits.BOX, own, exchange -> exchange.forward(upstream, new Envelope(ROUTE, false)))) {
                InetSocketAddress address = edge.listen(ANY_PORT);
                for (int sent = 0; sent < REQUESTS; sent++) {
                    get(address);
                }
            }
        } finally {
            var _ = loop.shutdownGracefully(0, 1, SECONDS);
        }
    }

    private static void get(InetSocketAddress address) throws IOException {
        try (var client = new Socket(address.getAddress(), address.getPort())) {
            client.setSoTimeout(TIMEOUT_MILLIS);
            client.getOutputStream()
                    .write("GET / HTTP/1.1\r\nHost: warm-up\r\nConnection: close\r\n\r\n".getBytes(UTF_8));
            client.getInputStream().readAllBytes();
        }
    }
}
