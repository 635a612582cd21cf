package lamplighter.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.Member;
import lamplighter.transport.http.Limits;
import lamplighter.transport.http.Relay;
import lamplighter.transport.link.TlsLinks;
import lamplighter.transport.net.BoxDialer;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.net.Sockets;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tls.MutualTls;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LinkTest {
    private static final String CLOSED = "closed";
    private static final ToBox HELLO = new ToBox.Hello("i", "e", "p");

    private static final class Ear<M> implements LinkListener<M> {
        final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();

        @Override
        public void received(M message) {
            heard.add(message);
        }

        @Override
        public void closed() {
            heard.add(CLOSED);
        }

        Object next() throws InterruptedException {
            return heard.poll(30, SECONDS);
        }
    }

    private final EventLoopGroup group = EventLoops.create("test", 2);
    private final ExecutorService boxThread = Executors.newSingleThreadExecutor();
    private final ExecutorService edgeThread = Executors.newSingleThreadExecutor();
    private final Relay relay = Relay.toApps(group, Limits.BOX, _ -> {});
    private final Ear<ToBox> box = new Ear<>();
    private final Ear<ToEdge> edge = new Ear<>();
    private final CompletableFuture<Link<ToEdge>> accepted = new CompletableFuture<>();
    private final int port = new BoxPort(
                    Chain.BOX,
                    relay,
                    boxThread,
                    (key, verdict) -> verdict.accept(key.equals(Chain.EDGE.fingerprint())),
                    link -> {
                        accepted.complete(link);
                        return box;
                    })
            .listen(Chain.ANY_PORT)
            .getPort();

    LinkTest() throws IOException {}

    @AfterEach
    void stop() {
        relay.close();
        group.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
        boxThread.close();
        edgeThread.close();
    }

    private Link<ToBox> open(Identity own, String address, String key) throws Exception {
        var member = new Member(1, "i", 1, new Profile("b", "p", address, key, 1, "v"), BoxState.SERVING);
        return edgeThread
                .submit(() -> {
                    var link = new TlsLinks(group, edgeThread, own, BoxDialer.DIRECT).open(member, edge);
                    link.send(HELLO);
                    return link;
                })
                .get();
    }

    private Link<ToBox> open() throws Exception {
        return open(Chain.EDGE, "localhost:" + port, Chain.BOX.fingerprint());
    }

    @Test
    void packetsBetweenNodesFitEveryPathBothWays() throws Exception {
        var socket = (EpollSocketChannel) Sockets.dialPinned(
                        group.next(),
                        "127.0.0.1:" + port,
                        Sockets.CONNECT_TIMEOUT,
                        MutualTls.client(Chain.EDGE, MutualTls.LINK),
                        Chain.BOX.fingerprint())
                .get(30, SECONDS);
        int narrowestPathLessHeaders = 1280 - 40 - 20;
        assertThat(socket.tcpInfo().sndMss()).isBetween(1L, (long) narrowestPathLessHeaders);
        assertThat(socket.tcpInfo().advmss()).isBetween(1L, (long) narrowestPathLessHeaders);
    }

    @Test
    void messagesArriveInOrderUntilEitherEndCloses() throws Exception {
        Link<ToBox> link = open();
        edgeThread.execute(() -> IntStream.range(0, 5000).forEach(i -> link.send(new ToBox.Vouch(1, i, 0))));
        assertThat(box.next()).isEqualTo(HELLO);
        for (int i = 0; i < 5000; i++) {
            assertThat(box.next()).isEqualTo(new ToBox.Vouch(1, i, 0));
        }
        var word = new ToEdge.Word(
                1, 2, 3, Collections.nCopies(40_000, new ToEdge.Held(1, 1, 2, 3, false)), List.of(), 0L, false, 0L, 1);
        boxThread.execute(() -> accepted.join().send(word));
        assertThat(word.equals(edge.next())).isTrue();
        boxThread.execute(() -> accepted.join().close());
        assertThat(edge.next()).isEqualTo(CLOSED);
        assertThat(box.next()).isEqualTo(CLOSED);
    }

    @Test
    void aLinkWhosePeerStopsListeningClosesInsteadOfGrowing() throws Exception {
        Link<ToBox> link = open();
        assertThat(box.next()).isEqualTo(HELLO);
        var stuck = new CompletableFuture<Void>();
        boxThread.execute(stuck::join);
        var hint = new ToBox.Hint(1, 1, Collections.nCopies(10_000, 1_000_000), 0, ToBox.Reach.UNKNOWN);
        try {
            for (int i = 0; i < 2000 && edge.heard.isEmpty(); i++) {
                edgeThread.submit(() -> link.send(hint)).get();
            }
            assertThat(edge.next()).isEqualTo(CLOSED);
        } finally {
            stuck.complete(null);
        }
    }

    @Test
    void oneEdgeKeepsManyLinksAtOnce() throws Exception {
        int count = 300;
        var profile = new Profile("b", "p", "127.0.0.1:" + port, Chain.BOX.fingerprint(), 1, "v");
        var links = new TlsLinks(group, edgeThread, Chain.EDGE, BoxDialer.DIRECT);
        for (int i = 0; i < count; i++) {
            var member = new Member(i, "i", 1, profile, BoxState.SERVING);
            edgeThread.execute(() -> links.open(member, edge).send(HELLO));
            assertThat(box.next()).isEqualTo(HELLO);
        }
        assertThat(edge.heard).isEmpty();
        assertThat(relay.connections()).isEqualTo(count);
    }

    @Test
    void anUnknownEdgeGetsNoLink() throws Exception {
        open(Identity.generate(), "127.0.0.1:" + port, Chain.BOX.fingerprint());
        assertThat(edge.next()).isEqualTo(CLOSED);
        assertThat(accepted).isNotDone();
    }

    @Test
    void aBoxWithAnotherKeyHearsNothing() throws Exception {
        open(Chain.EDGE, "127.0.0.1:" + port, Identity.generate().fingerprint());
        assertThat(edge.next()).isEqualTo(CLOSED);
        assertThat(box.heard).doesNotContain(HELLO);
    }

    @Test
    void aMalformedAddressIsJustAClosedLink() throws Exception {
        open(Chain.EDGE, "no address", Chain.BOX.fingerprint());
        assertThat(edge.next()).isEqualTo(CLOSED);
    }
}
