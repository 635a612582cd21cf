package lamplighter.transport;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static java.time.temporal.ChronoUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import lamplighter.transport.http.Envelope;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client and an app see of each other, through both relays. */
class RelayTest {
    static final String GET = "GET / HTTP/1.1\nHost: shop.example\n\n";
    static final String KEPT = "Keep-Alive: timeout=600\n";
    static final String OK = "HTTP/1.1 200 OK\n" + KEPT + "Content-Length: 2\n\nok";

    @AutoClose
    final Chain chain = Chain.of(this);

    @AutoClose
    final RawClient client = chain.client();

    RelayTest() throws IOException {}

    @Test
    void requestsShareAConnectionToTheBoxAndLoseHopByHopHeaders() throws IOException {
        client.send("""
                POST /a?b=c HTTP/1.1
                Host: shop.example
                Connection: X-Private, Content-Length, Host
                X-Private: 1
                Keep-Alive: 5
                Upgrade: h2c
                X-Kept: 2
                Content-Length: 5

                hello""");
        try (var app = chain.accept()) {
            var seen = app.read();
            assertThat(seen.line()).isEqualTo("POST /a?b=c HTTP/1.1");
            assertThat(seen.headers()).containsOnlyKeys("Host", "X-Kept", "Content-Length", "Via");
            assertThat(seen.body()).isEqualTo("hello");
            app.send("HTTP/1.1 201 Created\n" + KEPT + "Connection: X-Inner\nX-Inner: 1\nContent-Length: 2\n\nhi");
            var reply = client.read();
            assertThat(reply.status()).isEqualTo(201);
            assertThat(reply.headers()).containsOnlyKeys("Content-Length", "Date");
        }
        client.send(GET);
        assertThat(chain.serve(OK).line()).isEqualTo("GET / HTTP/1.1");
        assertThat(client.read().body()).isEqualTo("ok");
        assertThat(chain.boxRelay.connections()).isOne();
    }

    @Test
    void neitherClientNorAppCanForgeOurHeaders() throws IOException {
        var envelope = new CompletableFuture<Envelope>();
        chain.onEdge = exchange -> {
            Envelopes.of("shop", 7, 1L << 52, 3).writeTo(exchange.request().headers());
            exchange.forward(chain.box);
        };
        chain.onBox = exchange -> {
            envelope.complete(exchange.envelope());
            exchange.forward(chain.app);
        };
        client.send("GET / HTTP/1.1\nHost: a\nLamplighter-Route: 1 1 1 other\nlamplighter_x: 1\n\n");
        try (var app = chain.accept()) {
            assertThat(app.read().headers()).containsOnlyKeys("Host", "Via");
            app.send("HTTP/1.1 503 No\nLamplighter-Refused: moving\nContent-Length: 4\n\nmine");
            var reply = client.read();
            assertThat(reply.refusal()).isNull();
            assertThat(reply.body()).isEqualTo("mine");
        }
        assertThat(envelope.join()).isEqualTo(Envelopes.of("shop", 7, 1L << 52, 3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Lamplighter.Route", "lamplighter~x", "Content.Length", "Transfer+Encoding"})
    void noPunctuationDisguisesAReservedHeader(String name) throws IOException {
        client.send("GET / HTTP/1.1\nHost: a\n" + name + ": 1\nX.Mine: 1\n\n");
        assertThat(chain.serve(OK).headers()).containsOnlyKeys("Host", "Via", "X.Mine");
    }

    @Test
    void connectionCannotRemoveAProxysAccountOfItsVisitor() throws IOException {
        client.send("""
                GET / HTTP/1.1
                Host: a
                Connection: x-forwarded-for, X-Forwarded-Proto, Forwarded, X-Real-IP
                X-Forwarded-For: 192.0.2.1
                X-Forwarded-Proto: https
                Forwarded: for=192.0.2.1
                X-Real-IP: 192.0.2.1

                """);
        assertThat(chain.serve(OK).headers())
                .containsOnlyKeys("Host", "Via", "X-Forwarded-For", "X-Forwarded-Proto", "Forwarded", "X-Real-IP");
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws IOException {
        client.send("HEAD /1 HTTP/1.1\nHost: a\n\nPUT /2 HTTP/1.1\nHost: a\nContent-Length: 1\n\nx" + GET);
        assertThat(chain.serve("HTTP/1.1 200 OK\n" + KEPT + "Content-Length: 99\n\n")
                        .line())
                .startsWith("HEAD /1");
        assertThat(chain.serve("HTTP/1.1 204 No Content\n" + KEPT + "\n").body())
                .isEqualTo("x");
        chain.serve(OK);
        assertThat(client.head().headers()).containsEntry("Content-Length", "99");
        assertThat(client.read().status()).isEqualTo(204);
        assertThat(client.read().body()).isEqualTo("ok");
    }

    @Test
    void eventsArriveAsTheyAreSentEvenFromAnAppThatEndsByClosing() throws IOException {
        client.send(GET);
        try (var app = chain.accept()) {
            app.read();
            app.send("HTTP/1.1 103 Early Hints\nLink: </a>\n\nHTTP/1.0 200 OK\nContent-Type: text/event-stream\n\n");
            assertThat(client.head().status()).isEqualTo(200);
            for (String event : new String[] {"data: 1", "data: 2"}) {
                app.send(event);
                assertThat(client.bytes(event.length())).isEqualTo(event);
            }
        }
        assertThat(client.rest()).isEmpty();
    }

    @Test
    void aReplyWithNoFramingIsGivenNoneAndCostsTheBoxNoConnection() throws IOException {
        Set<InetSocketAddress> edgesConnections = ConcurrentHashMap.newKeySet();
        chain.onBox = exchange -> {
            edgesConnections.add(exchange.peer());
            exchange.forward(chain.app);
        };
        for (String version : List.of("HTTP/1.0", "HTTP/1.1")) {
            try (var visitor = chain.client().send(GET)) {
                try (var app = chain.accept()) {
                    app.read();
                    app.send(version + " 200 OK\n\nfirst half, ");
                }
                assertThat(visitor.head().headers())
                        .containsEntry("Connection", "close")
                        .doesNotContainKeys("Transfer-Encoding", "Content-Length", "Lamplighter-Unframed");
                assertThat(visitor.rest()).isEqualTo("first half, ");
            }
        }
        assertThat(edgesConnections).hasSize(1);
    }

    @Test
    void trailersPassExceptOurOwn() throws IOException {
        client.send(GET);
        try (var app = chain.accept()) {
            app.read();
            app.send("HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n0\nLamplighter-Refused: x\nX-Sum: 1\n\n");
            client.head();
            assertThat(List.of(client.line(), client.line(), client.line())).containsExactly("0", "X-Sum: 1", "");
        }
    }

    @Test
    void anOldClientGetsNoChunks() throws IOException {
        client.send("GET / HTTP/1.0\nHost: a\nConnection: keep-alive\n\n");
        try (var app = chain.accept()) {
            app.read();
            app.send("HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n2\nok\n0\n\n");
            assertThat(client.head().headers()).containsOnlyKeys("Connection", "Date");
            assertThat(client.rest()).isEqualTo("ok");
        }
    }

    @Test
    void aReplyCutShortIsNotPassedOffAsWhole() throws IOException {
        client.send(GET);
        try (var app = chain.accept()) {
            app.read();
            app.send("HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n2\nok\n");
            client.head();
            assertThat(client.chunk()).isEqualTo("ok");
        }
        assertThatThrownBy(client::chunk).isInstanceOf(IOException.class);
    }

    @Test
    void anOldClientSeesThatAReplyWasCutShort() throws IOException {
        client.send("GET / HTTP/1.0\nHost: a\n\n");
        try (var app = chain.accept()) {
            assertThat(app.read().headers()).containsEntry("Via", "1.0 lamplighter");
            app.send("HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n2\nok\n");
            client.head();
            assertThat(client.bytes(2)).isEqualTo("ok");
        }
        assertThatThrownBy(client::rest).isInstanceOf(SocketException.class);
    }

    @Test
    void viaIsAppendedAndAnAppsOwnDateIsKept() throws IOException {
        client.send("GET / HTTP/1.1\nHost: a\nVia: 1.1 Caddy\n\n");
        try (var app = chain.accept()) {
            assertThat(app.read().headers()).containsEntry("Via", "1.1 Caddy, 1.1 lamplighter");
            app.send("HTTP/1.1 204 Done\nDate: Sun, 06 Nov 1994 08:49:37 GMT\n\n");
            assertThat(client.read().headers()).containsEntry("Date", "Sun, 06 Nov 1994 08:49:37 GMT");
        }
        String date = client.send("nonsense\n\n").read().headers().get("Date");
        assertThat(RFC_1123_DATE_TIME.parse(date, Instant::from)).isCloseTo(Instant.now(), within(1, MINUTES));
    }

    @ParameterizedTest
    @CsvSource({
        "GET http://b/c?d HTTP/1.1|Host: a, GET /c?d HTTP/1.1, b",
        "GET HTTPS://b:8443?d HTTP/1.1|Host: b, GET /?d HTTP/1.1, b:8443",
        "GET http://b HTTP/1.0, GET / HTTP/1.1, b",
        "OPTIONS http://b HTTP/1.1|Host: b, OPTIONS * HTTP/1.1, b"
    })
    void anAbsoluteTargetNamesTheHost(String head, String line, String host) throws IOException {
        client.send(head.replace('|', '\n') + "\n\n");
        try (var app = chain.accept()) {
            var seen = app.read();
            assertThat(seen.line()).isEqualTo(line);
            assertThat(seen.headers()).containsEntry("Host", host);
        }
    }

    @Test
    void aWebSocketCarriesBytesBothWaysUntilOneSideCloses() throws IOException {
        client.send("GET / HTTP/1.1\nHost: a\nConnection: keep-alive, Upgrade\nUpgrade: WebSocket\n\n");
        try (var app = chain.accept()) {
            assertThat(app.read().headers()).containsEntry("Upgrade", "websocket");
            app.send("HTTP/1.1 101 Go\nConnection: Upgrade\nUpgrade: websocket\nSec-WebSocket-Accept: x\n\nfirst");
            assertThat(client.head().status()).isEqualTo(101);
            assertThat(client.bytes(5)).isEqualTo("first");
            client.sendExactly("\0\u00ffnot http");
            assertThat(app.bytes(10)).isEqualTo("\0\u00ffnot http");
            app.send("last");
        }
        assertThat(client.rest()).isEqualTo("last");
    }

    @Test
    void anUpgradeThatNobodyAskedForIsABadGateway() throws IOException {
        client.send(GET);
        try (var app = chain.accept()) {
            app.read();
            app.send("HTTP/1.1 101 Go\nConnection: Upgrade\nUpgrade: websocket\n\n");
            assertThat(client.read().status()).isEqualTo(502);
        }
    }

    @Test
    void aClientThatLeavesClosesTheAppsConnection() throws IOException {
        client.send(GET);
        try (var app = chain.accept()) {
            app.read();
            client.close();
            assertThat(app.rest()).isEmpty();
        }
    }

    @Test
    void aSlowReaderHoldsTheWriterBackInEachDirection() throws Exception {
        String framing = "Content-Length: " + (256 << 20) + "\n\n";
        client.send("PUT / HTTP/1.1\nHost: a\n" + framing);
        try (var app = chain.accept()) {
            app.head();
            assertHeldBackThenDelivered(client, app);
            app.send("HTTP/1.1 200 OK\n" + framing);
            client.head();
            assertHeldBackThenDelivered(app, client);
        }
    }

    /** The kernel's buffers for three connections hold some tens of MiB; a relay that buffered would take all 256. */
    private static void assertHeldBackThenDelivered(RawClient from, RawClient to) throws Exception {
        String mebibyte = "0123456789abcdef".repeat(1 << 16);
        var written = new AtomicLong();
        Thread writer = Thread.ofPlatform().start(() -> {
            try {
                while (written.get() < 256) {
                    from.sendExactly(mebibyte);
                    written.incrementAndGet();
                }
            } catch (IOException e) {
                throw new AssertionError(e);
            }
        });
        for (long before = -1; before != written.get(); Thread.sleep(300)) {
            before = written.get();
        }
        assertThat(written.get()).isLessThan(128);
        for (int i = 0; i < 256; i++) {
            assertThat(to.bytes(1 << 20).equals(mebibyte)).isTrue();
        }
        writer.join();
    }
}
