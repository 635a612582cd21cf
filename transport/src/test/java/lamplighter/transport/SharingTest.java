package lamplighter.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.transport.RelayTest.GET;
import static lamplighter.transport.RelayTest.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.Observer;
import lamplighter.transport.http.Upstream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Many held requests, few descriptors, and fewer handshakes. */
class SharingTest {
    private static final Duration LONG = Duration.ofMinutes(1);

    private final List<RawClient> clients = new ArrayList<>();
    private final BlockingQueue<Exchange> arrived = new LinkedBlockingQueue<>();
    private final AtomicInteger mostSockets = new AtomicInteger();

    @AfterEach
    void hangUp() throws IOException {
        for (RawClient client : clients) {
            client.close();
        }
    }

    private Chain chain(int connections, int sockets, Duration deadlines) throws IOException {
        var chain = new Chain(Chain.limits(connections, sockets, Long.MAX_VALUE, deadlines));
        chain.onEdge = arrived::add;
        chain.onBox = exchange -> {
            mostSockets.accumulateAndGet(
                    chain.edgeRelay.connections() + chain.edgeRelay.upstreamConnections(), Math::max);
            exchange.respond(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
        };
        return chain;
    }

    private List<Exchange> hold(Chain chain, int count) throws Exception {
        List<Exchange> held = new ArrayList<>();
        while (held.size() < count) {
            clients.add(chain.client().send(GET));
            held.add(arrived.poll(30, SECONDS));
        }
        return held;
    }

    private static void release(List<Exchange> held, IntFunction<Upstream> boxOf) {
        held.getFirst().eventLoop().execute(() -> {
            for (int i = 0; i < held.size(); i++) {
                held.get(i).forward(boxOf.apply(i));
            }
        });
    }

    private void assertLastServed(int count) throws IOException {
        for (RawClient client : clients.subList(clients.size() - count, clients.size())) {
            assertThat(client.read().status()).isEqualTo(200);
        }
    }

    private static Upstream incarnation(Chain chain, int number) {
        return new Upstream("box-" + number, chain.box.address(), chain.box.key());
    }

    @Test
    void moreBoxesThanSpareSocketsAreServedInTurn() throws Exception {
        try (var chain = chain(60, 68, LONG)) {
            release(hold(chain, 60), i -> incarnation(chain, i % 30));
            assertLastServed(60);
            assertThat(mostSockets.get()).isLessThanOrEqualTo(68);
        }
    }

    @Test
    void idleConnectionsToBoxesGiveWayToClients() throws Exception {
        try (var chain = chain(60, 68, LONG)) {
            release(hold(chain, 20), i -> incarnation(chain, i));
            assertLastServed(20);
            assertThat(chain.edgeRelay.upstreamConnections()).isEqualTo(20);
            List<Exchange> held = hold(chain, 40);
            assertThat(chain.edgeRelay.upstreamConnections()).isLessThanOrEqualTo(8);
            release(held, _ -> chain.box);
            assertLastServed(40);
        }
    }

    @Test
    void requestsThatWereHeldShareAConnection() throws Exception {
        try (var chain = chain(60, 180, LONG)) {
            release(hold(chain, 1), _ -> chain.box);
            assertLastServed(1);
            List<Exchange> held = hold(chain, 4);
            Thread.sleep(8000);
            release(held, _ -> chain.box);
            assertLastServed(4);
            assertThat(chain.edgeRelay.upstreamConnections()).isOne();
        }
    }

    @Test
    void aHeldRequestIsNotStuckBehindAStream() throws Exception {
        try (var chain = chain(60, 180, LONG)) {
            chain.onBox = exchange -> exchange.forward(chain.app);
            release(hold(chain, 1), _ -> chain.box);
            try (var stream = chain.accept()) {
                stream.read();
                List<Exchange> held = hold(chain, 1);
                Thread.sleep(1000);
                release(held, _ -> chain.box);
                try (var app = chain.accept()) {
                    app.read();
                    app.send(OK);
                    assertLastServed(1);
                }
            }
        }
    }

    @Test
    void aRequestThatNeverGetsASocketIsRefusedUnseen() throws Exception {
        try (var chain = chain(10, 4, Duration.ofSeconds(3))) {
            chain.onBox = exchange -> exchange.forward(chain.app);
            release(hold(chain, 1), _ -> chain.box);
            try (var stream = chain.accept().send("HTTP/1.1 200 OK\n\n")) {
                Thread dripping = Thread.startVirtualThread(() -> drip(stream));
                release(hold(chain, 2), _ -> chain.box);
                assertThat(chain.client().send(GET).read().refusal()).isEqualTo("overloaded");
                assertThat(arrived).isEmpty();
                assertThat(clients.getLast().read().refusal()).isEqualTo("overloaded");
                dripping.interrupt();
            }
        }
    }

    private static void drip(RawClient stream) {
        try {
            while (true) {
                stream.send("more");
                Thread.sleep(100);
            }
        } catch (IOException | InterruptedException _) {
            // The test is over.
        }
    }

    @Test
    void aHeldUploadThatIsNoLongerReadEndsWhenItsClientGoes() throws Exception {
        try (var chain = chain(60, 180, Duration.ofHours(1))) {
            var ended = new CountDownLatch(1);
            chain.onEdge = exchange -> {
                exchange.observe(new Observer() {
                    @Override
                    public void ended() {
                        ended.countDown();
                    }
                });
                arrived.add(exchange);
            };
            try (var client = chain.client().send("POST / HTTP/1.1\nHost: a\nContent-Length: 1000000\n\nabc")) {
                assertThat(arrived.poll(30, SECONDS)).isNotNull();
                client.send("d".repeat(10_000));
            }
            assertThat(ended.await(30, SECONDS)).isTrue();
        }
    }
}
