package lamplighter.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.transport.RelayTest.GET;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import lamplighter.transport.http.Exchange;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream that is ended on purpose ends as its protocol says. */
class GoingAwayTest {
    private static final String CLOSE_1012 = "\u0088\2\3\u00f4";
    private static final String MASKED_PING = "\u0089\u0080abcd";

    @AutoClose
    final Chain chain = Chain.of(this);

    @AutoClose
    final RawClient client = chain.client();

    final CompletableFuture<Exchange> onBox = new CompletableFuture<>();

    GoingAwayTest() throws IOException {
        chain.onBox = exchange -> {
            onBox.complete(exchange);
            exchange.forward(chain.app);
        };
    }

    private RawClient openWebSocket() throws IOException {
        client.send("GET / HTTP/1.1\nHost: a\nConnection: Upgrade\nUpgrade: websocket\n\n");
        RawClient app = chain.accept();
        app.read();
        app.send("HTTP/1.1 101 Go\nConnection: Upgrade\nUpgrade: websocket\nSec-WebSocket-Accept: x\n\n");
        client.head();
        return app;
    }

    private boolean goAway() throws Exception {
        Exchange exchange = onBox.get(30, SECONDS);
        return exchange.eventLoop().submit(exchange::goAway).get();
    }

    @Test
    void bothEndsOfAWebSocketGetACloseFrameOnceTheCurrentFrameHasPassed() throws Exception {
        try (var app = openWebSocket()) {
            app.sendExactly("\u0081\5he");
            assertThat(client.bytes(4)).endsWith("he");
            assertThat(goAway()).isTrue();
            app.sendExactly("llo\u0081\4late");
            assertThat(client.rest()).isEqualTo("llo" + CLOSE_1012);

            String close = app.rest();
            assertThat(close).hasSize(8).startsWith("\u0088\u0082");
            assertThat((close.charAt(6) ^ close.charAt(2)) << 8 | (close.charAt(7) ^ close.charAt(3)))
                    .isEqualTo(1001);
        }
    }

    @Test
    void theAppGetsItsCloseFrameThoughTheClientIsFarBehind() throws Exception {
        try (var app = openWebSocket()) {
            // No read ends between two of these frames, but by chance.
            String frame = "\u0082~\u00ff\u00f1" + "x".repeat(0xfff1);
            var sent = new AtomicInteger();
            Thread.startVirtualThread(() -> {
                try {
                    while (true) {
                        app.sendExactly(frame);
                        sent.incrementAndGet();
                    }
                } catch (IOException closed) {
                    // The test is over.
                }
            });
            int before;
            do {
                before = sent.get();
                Thread.sleep(500);
            } while (before != sent.get());

            goAway();

            assertThat(app.bytes(2)).isEqualTo("\u0088\u0082");
            assertThat(client.rest()).endsWith(frame + CLOSE_1012);
        }
    }

    @Test
    void anAppsOwnCloseFrameIsNotFollowedByAnother() throws Exception {
        try (var app = openWebSocket()) {
            app.sendExactly("\u0088\0");
            client.bytes(2);
            goAway();
            assertThat(client.rest()).isEmpty();
        }
    }

    @Test
    void aDrainingEdgeClosesItsWebSockets() throws Exception {
        try (var app = openWebSocket()) {
            var _ = chain.edgeRelay.drain();
            assertThat(client.rest()).isEqualTo(CLOSE_1012);
            assertThat(app.rest()).startsWith("\u0088\u0082");
        }
    }

    @Test
    void aClientThatIsBehindAndStillSendsGetsItsCloseFrame() throws Exception {
        try (var app = openWebSocket()) {
            var drained = chain.edgeRelay.drain();
            app.rest();
            for (int i = 0; i < 10; i++) {
                Thread.sleep(500);
                client.sendExactly(MASKED_PING);
            }
            assertThat(drained).isNotDone();
            assertThat(client.rest()).isEqualTo(CLOSE_1012);
            client.close();
            drained.get(30, SECONDS);
        }
    }

    @Test
    void anAppThatStillSendsIsNotResetBeforeItReadsItsCloseFrame() throws Exception {
        try (var app = openWebSocket()) {
            goAway();
            client.rest();
            for (int i = 0; i < 100; i++) {
                app.sendExactly("\u0081\4more");
            }
            assertThat(app.rest()).startsWith("\u0088\u0082");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"text/plain", "text/event-stream"})
    void noOtherReplyIsMadeToLookWhole(String type) throws Exception {
        client.send(GET);
        try (var app = chain.accept().send("HTTP/1.1 200 OK\nContent-Type: " + type + "\n\n")) {
            client.head();
            assertThat(goAway()).isFalse();
            app.send("more");
            assertThat(client.bytes(4)).isEqualTo("more");
        }
    }
}
