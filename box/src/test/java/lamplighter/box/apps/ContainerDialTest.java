package lamplighter.box.apps;

import static lamplighter.box.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import lamplighter.node.NetworkNamespace;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.net.Sockets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A box dials a container from inside its network namespace, for each request. */
class ContainerDialTest {
    private final EventLoop loop = EventLoops.create("dials", 1).next();
    private final Process container = new ProcessBuilder(
                    "unshare", "--net", "sh", "-c", "ip link set lo up && readlink /proc/self/ns/net && exec cat")
            .start();
    private final String name = container.inputReader().readLine();
    private final NetworkNamespace namespace = NetworkNamespace.of(container.pid());
    private final ServerSocketChannel app = namespace
            .inside(ServerSocketChannel::open)
            .bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 8080));

    ContainerDialTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        container.destroyForcibly();
        app.close();
        var _ = loop.shutdownGracefully();
    }

    @Test
    void dialsInARowOpenTheNamespaceOnceAndLetItGo() throws Exception {
        List<Future<Channel>> dials = loop.submit(() -> {
                    var begun = List.of(dial(namespace), dial(namespace), dial(namespace));
                    assertThat(timesOpen()).isOne();
                    assertThat(linkOf(Path.of("/proc/thread-self/ns/net")))
                            .isEqualTo(linkOf(Path.of("/proc/self/ns/net")));
                    return begun;
                })
                .get();

        for (Future<Channel> dial : dials) {
            Sockets.closeNow(dial.get());
        }
        eventually("the namespace is closed", () -> timesOpen() == 0);
    }

    @Test
    void anOpenNamespaceNeverStandsForAnEarlierOneOfItsProcessId() throws Exception {
        var earlier = new NetworkNamespace(namespace.pid(), namespace.cookie() - 1);

        List<Future<Channel>> dials =
                loop.submit(() -> List.of(dial(namespace), dial(earlier))).get();

        Sockets.closeNow(dials.getFirst().get());
        assertThat(dials.getLast().await().cause()).isInstanceOf(ConnectException.class);
        eventually("the namespace is closed", () -> timesOpen() == 0);
    }

    @Test
    void aPortWithNoListenerRefuses() throws Exception {
        app.close();

        assertThat(dial(namespace).await().cause()).isExactlyInstanceOf(ConnectException.class);
    }

    /** The box tries again after that, where a refusal would count against the app. */
    @Test
    void aFullListenQueueTimesOut() throws Exception {
        try (var full = namespace.inside(ServerSocketChannel::open)) {
            full.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 8081), 1);
            String address = "127.0.0.1:8081@" + namespace;
            for (int queued = 0; queued < 2; queued++) { // Linux takes one more than it is told.
                Sockets.closeNow(
                        Sockets.dial(loop, address, Duration.ofMinutes(1)).get());
            }

            assertThat(Sockets.dial(loop, address, Duration.ofMillis(25))
                            .await()
                            .cause())
                    .isInstanceOf(ConnectTimeoutException.class);
        }
    }

    private Future<Channel> dial(NetworkNamespace inside) {
        return Sockets.dial(loop, "127.0.0.1:8080@" + inside, Duration.ofMinutes(1));
    }

    private long timesOpen() throws IOException {
        try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
            return open.map(ContainerDialTest::linkOf).filter(name::equals).count();
        }
    }

    private static String linkOf(Path link) {
        try {
            return Files.readSymbolicLink(link).toString();
        } catch (IOException _) {
            return "";
        }
    }
}
