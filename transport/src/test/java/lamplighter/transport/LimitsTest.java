package lamplighter.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.transport.RelayTest.GET;
import static lamplighter.transport.RelayTest.OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import lamplighter.transport.http.Envelope;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.Observer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Bad, large and slow requests, each against the bound that meets it. */
class LimitsTest {
    private static final Duration LONG = Duration.ofMinutes(1);
    private static final String POST = "POST / HTTP/1.1\r\nHost: a\r\n";

    static Stream<Arguments> rejected() {
        return Stream.of(
                arguments(400, POST + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"),
                arguments(400, POST + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab"),
                arguments(400, POST + "Content-Length: +1\r\n\r\na"),
                arguments(400, POST + "Content-Length: 1, 1\r\n\r\na"),
                arguments(400, POST + "Content-Length : 1\r\n\r\na"),
                arguments(400, POST + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n"),
                arguments(400, POST + "Transfer-Encoding: identity\r\n\r\n"),
                arguments(400, POST + "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"),
                arguments(400, "POST / HTTP/1.0\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"),
                arguments(400, POST + "X: a\nContent-Length: 1\r\n\r\na"),
                arguments(400, POST + "X: a\0b\r\n\r\n"),
                arguments(400, POST + "Host: b\r\n\r\n"),
                arguments(400, "GET / HTTP/1.1\r\n\r\n"),
                arguments(400, "GET http://u@a/ HTTP/1.1\r\nHost: a\r\n\r\n"),
                arguments(400, "GET ftp://a/ HTTP/1.1\r\nHost: a\r\n\r\n"),
                arguments(400, "GET http://a/ HTTP/1.1\r\n\r\n"),
                arguments(400, "GET / HTTP/1.1\r\nHost: a\r\nSec-WebSocket-Key1: 1\r\nSec-WebSocket-Key2: 2\r\n\r\n"),
                arguments(400, "GET nothing HTTP/1.1\r\nHost: a\r\n\r\n"),
                arguments(400, "GET /a\0b HTTP/1.1\r\nHost: a\r\n\r\n"),
                arguments(400, "hello\r\n\r\n"),
                arguments(405, "CONNECT a:1 HTTP/1.1\r\nHost: a\r\n\r\n"),
                arguments(413, POST + "Content-Length: 1001\r\n\r\n"),
                arguments(414, "GET /" + "a".repeat(16 * 1024) + " HTTP/1.1\r\nHost: a\r\n\r\n"),
                arguments(414, "GET /" + "\u00e9".repeat(6 * 1024) + " HTTP/1.1\r\nHost: a\r\n\r\n"),
                arguments(417, POST + "Expect: miracles\r\n\r\n"),
                arguments(431, POST + "X: " + "a".repeat(32 * 1024) + "\r\n\r\n"),
                arguments(431, POST + "X: a\r\n".repeat(300) + "\r\n"),
                arguments(505, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"));
    }

    @ParameterizedTest(name = "{index}: {0}")
    @MethodSource
    void rejected(int status, String request) throws IOException {
        try (var chain = new Chain(Chain.limits(10, 1000, LONG));
                var client = chain.client()) {
            List<String> seen = new CopyOnWriteArrayList<>();
            chain.onEdge = exchange -> seen.add(exchange.request().uri());
            var reply = client.sendExactly(request + GET.replace("\n", "\r\n")).read();
            assertThat(reply.status()).isEqualTo(status);
            assertThat(reply.refusal()).isNotNull();
            assertThat(client.rest()).isEmpty();
            assertThat(seen).isEmpty();
        }
    }

    @Test
    void theLargestHeadPassesAndOddTargetsArriveAsPaths() throws IOException {
        try (var chain = new Chain();
                var client = chain.client()) {
            String cookie = "c".repeat(32 * 1024 - 20);
            client.send("GET http://a?q=\u00c3\u00a9 HTTP/1.1\nHost: a\nCookie: " + cookie + "\n\n");
            try (var app = chain.accept()) {
                var seen = app.read();
                assertThat(seen.line()).isEqualTo("GET /?q=%C3%A9 HTTP/1.1");
                assertThat(seen.headers()).containsEntry("Cookie", cookie);
            }
        }
    }

    @Test
    void aBodyThatGoesWrongHalfwayNeverLooksCompleteToTheApp() throws IOException {
        for (String tail : List.of("zz\n", "3e8\n" + "a".repeat(1000) + "\n0\n\n")) {
            try (var chain = new Chain(Chain.limits(10, 1000, LONG));
                    var client = chain.client()) {
                client.send("POST / HTTP/1.1\nHost: a\nExpect: 100-continue\nTransfer-Encoding: chunked\n\n1\na\n");
                try (var app = chain.accept()) {
                    assertThat(client.head().status()).isEqualTo(100);
                    var reply = client.send(tail).read();
                    assertThat(reply.status()).isEqualTo(tail.startsWith("zz") ? 400 : 413);
                    assertThat(reply.refusal()).isNull();
                    assertThatThrownBy(app::read).isInstanceOf(IOException.class);
                }
            }
        }
    }

    @Test
    void connectionsOverTheLimitAreRefusedAndTheRestAreServed() throws IOException {
        try (var chain = new Chain(Chain.limits(1, 1000, LONG));
                var first = chain.client().send(GET);
                var app = chain.accept()) {
            try (var second = chain.client()) {
                assertThat(second.send(GET).read().refusal()).isEqualTo("overloaded");
            }
            app.read();
            app.send(OK);
            assertThat(first.read().status()).isEqualTo(200);
        }
    }

    @Test
    void theLongestIdleConnectionGivesWayToANewcomerAndIsToldSo() throws IOException {
        try (var chain = new Chain(Chain.limits(2, 1000, LONG));
                var first = chain.client();
                var second = chain.client()) {
            chain.onEdge = exchange -> exchange.refuse(HttpResponseStatus.NOT_FOUND, "unknown", "No.");
            assertThat(first.send(GET).read().status()).isEqualTo(404);
            assertThat(second.send(GET).read().status()).isEqualTo(404);
            try (var newcomer = chain.client()) {
                assertThat(newcomer.send(GET).read().status()).isEqualTo(404);
            }
            assertThat(first.read().refusal()).isEqualTo("overloaded");
            assertThat(first.rest()).isEmpty();
            assertThat(second.send(GET).read().status()).isEqualTo(404);
        }
    }

    @Test
    void interimRepliesShowThatTheAppIsAtWork() throws Exception {
        try (var chain = new Chain(Chain.limits(10, 1000, Duration.ofSeconds(4)));
                var client = chain.client().send(GET);
                var app = chain.accept()) {
            for (int i = 0; i < 28; i++) {
                app.send("HTTP/1.1 102 Processing\n\n");
                Thread.sleep(250);
            }
            app.send(OK);
            assertThat(client.read().status()).isEqualTo(200);
        }
    }

    /** The box's 102 comes after the time has been taken off. As progress, it would give the app the whole hour again. */
    @Test
    void theWaitForAStartCountsAgainstTheTimeForAReplyThoughTheBoxSaysThatItIsOver() throws IOException {
        Duration hour = Duration.ofHours(1);
        try (var chain = new Chain(Chain.limits(10, 1000, hour));
                var client = chain.client()) {
            chain.onEdge = exchange -> {
                exchange.forward(
                        chain.box, new Envelope(Envelopes.of("shop", 0, 1, 1).route(), true, 0));
                exchange.countAgainstReplyTimeout(hour.minusSeconds(5));
            };
            client.send(GET);
            try (var _ = chain.accept()) {
                assertThat(client.read().status()).isEqualTo(504);
            }
        }
    }

    @Test
    void anEdgeCanTellThatARefusalIsFromABoxThatKnowsOfLines() throws IOException {
        try (var chain = new Chain();
                var client = chain.client()) {
            chain.onBox = exchange -> exchange.refuse(HttpResponseStatus.SERVICE_UNAVAILABLE, "overloaded", "No.");
            chain.onEdge = exchange -> {
                exchange.observe(new Observer() {
                    @Override
                    public void refused(Exchange waiting, String reason) {
                        waiting.refuse(
                                HttpResponseStatus.SERVICE_UNAVAILABLE, "knows-" + waiting.boxKnowsOfLines(), "No.");
                    }
                });
                exchange.forward(chain.box);
            };
            var reply = client.send(GET).read();
            assertThat(reply.refusal()).isEqualTo("knows-true");
            assertThat(reply.headers()).doesNotContainKey("lamplighter-from-box");
        }
    }

    @Test
    void aBoxLearnsOfAShortTimeForAReplyAndItsAppDoesNot() throws IOException {
        try (var chain = new Chain(Chain.limits(10, 1000, Duration.ofSeconds(45)));
                var client = chain.client()) {
            List<Duration> told = new CopyOnWriteArrayList<>();
            chain.onEdge = exchange -> exchange.forward(chain.box, Envelopes.of("shop", 0, 1, 1));
            chain.onBox = exchange -> {
                told.add(exchange.edgesReplyTimeout());
                exchange.forward(chain.app);
            };
            client.send("GET / HTTP/1.1\nHost: a\nLamplighter-Reply-Timeout: 1\n\n");
            try (var app = chain.accept()) {
                assertThat(app.read().headers()).doesNotContainKey("lamplighter-reply-timeout");
            }
            assertThat(told).containsExactly(Duration.ofSeconds(45));
        }
    }

    @Test
    void theTimeForAReplyDoesNotRunWhileTheRequestIsHeld() throws IOException {
        try (var chain = new Chain(Chain.limits(10, 1000, Duration.ofSeconds(3)))) {
            chain.onEdge = exchange -> {
                var _ = exchange.eventLoop()
                        .schedule(() -> exchange.refuse(HttpResponseStatus.NOT_FOUND, "unknown", "No."), 6, SECONDS);
            };
            try (var client = chain.client()) {
                assertThat(client.send(GET).read().status()).isEqualTo(404);
            }
        }
    }

    @Test
    void aFloodOfPipelinedRequestsEndsAfterTheCurrentReply() throws IOException {
        try (var chain = new Chain();
                var client = chain.client()) {
            client.send(GET.repeat(1000));
            int answered = 0;
            for (boolean open = true; open; answered++) {
                chain.serve(OK);
                open = !client.read().headers().containsKey("Connection");
            }
            assertThat(answered).isLessThan(1000);
            assertThat(client.rest()).isEmpty();
        }
    }

    @Test
    void everyKindOfSilenceHasADeadline() throws Exception {
        try (var chain = new Chain(Chain.limits(10, Long.MAX_VALUE, Duration.ofSeconds(2)));
                var idle = chain.client();
                var dripping = chain.client().send("GET / HTTP/1.1\n");
                var stalled = chain.client().send("POST / HTTP/1.1\nHost: a\nContent-Length: 9\n\nabc");
                var stalledApp = chain.accept();
                var unanswered = chain.client().send(GET);
                var silentApp = chain.accept();
                var quiet = chain.client().send(GET);
                var quietApp = chain.accept().send("HTTP/1.1 200 OK\nContent-Length: 9\n\nabc");
                var deaf = chain.client().send(GET);
                var loudApp = chain.accept().send("HTTP/1.1 200 OK\n\n")) {
            Thread.startVirtualThread(() -> {
                try {
                    while (true) {
                        dripping.send("X: a\n");
                        Thread.sleep(300);
                    }
                } catch (IOException | InterruptedException _) {
                    // The relay hung up, as it should.
                }
            });
            assertThatThrownBy(() -> {
                        while (true) {
                            loudApp.sendExactly("a".repeat(1 << 20));
                        }
                    })
                    .isInstanceOf(IOException.class);
            assertThat(idle.rest()).isEmpty();
            assertThat(dripping.read().refusal()).isEqualTo("too-slow");
            assertThat(stalled.read().status()).isEqualTo(408);
            assertThat(stalledApp.rest()).endsWith("abc");
            var timedOut = unanswered.read();
            assertThat(timedOut.status()).isEqualTo(504);
            assertThat(timedOut.refusal()).isNull();
            assertThat(silentApp.rest()).startsWith("GET");
            assertThat(quiet.rest()).endsWith("abc");
        }
    }

    @Test
    void drainingFinishesRequestsAndThenCloses() throws Exception {
        try (var chain = new Chain();
                var busy = chain.client().send(GET);
                var app = chain.accept()) {
            app.read();
            var drained = chain.edgeRelay.drain();
            app.send(OK);
            var reply = busy.read();
            assertThat(reply.body()).isEqualTo("ok");
            assertThat(busy.rest()).isEmpty();
            drained.get(30, SECONDS);
            assertThatThrownBy(chain::client).isInstanceOf(IOException.class);
        }
    }
}
