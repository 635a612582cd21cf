package lamplighter.transport;

import static lamplighter.transport.RelayTest.GET;
import static lamplighter.transport.RelayTest.OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import lamplighter.transport.http.Observer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Thousands of pieces in one read cost the relay a few writes, and not thousands. */
class TinyPiecesTest {
    private static final String CHUNKED = "HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n";
    private static final String TEXT = "0123456789".repeat(500);
    private static final String BYTE_BY_BYTE = TEXT.replaceAll("[0-9]", "1\n$0\n");

    @AutoClose
    private final Chain chain = new Chain();

    TinyPiecesTest() throws IOException {}

    private static void assertFewChunksOfText(RawClient from) throws IOException {
        var body = new StringBuilder();
        int chunks = 0;
        for (; body.length() < TEXT.length(); chunks++) {
            body.append(from.chunk());
        }
        assertThat(body.toString()).isEqualTo(TEXT);
        assertThat(chunks).isLessThan(100);
    }

    @Test
    void aReplysChunksAreJoinedAndNoneWaitsForTheNext() throws IOException {
        try (var client = chain.client().send(GET);
                var app = chain.accept()) {
            app.read();
            app.send(CHUNKED + BYTE_BY_BYTE + "1");
            var head = client.head();
            assertFewChunksOfText(client);

            app.send("\na\n1\nb\n1000\n" + "c".repeat(0x1000) + "\n1\nd\n0\n\n");
            assertThat(client.body(head)).isEqualTo("ab" + "c".repeat(0x1000) + "d");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAppThatClosesAtOnceLosesNoneAndACutReplyStaysCut(boolean isWhole) throws IOException {
        try (var client = chain.client().send(GET)) {
            try (var app = chain.accept()) {
                app.read();
                app.send(CHUNKED + BYTE_BY_BYTE.repeat(20) + (isWhole ? "0\n\n" : ""));
            }

            if (isWhole) {
                assertThat(client.read().body()).isEqualTo(TEXT.repeat(20));
            } else {
                assertThatIOException().isThrownBy(client::read).isNotInstanceOf(SocketTimeoutException.class);
            }
        }
    }

    @Test
    void anUploadsChunksAreJoinedToo() throws IOException {
        try (var client = chain.client().send("POST / HTTP/1.1\nHost: a\nTransfer-Encoding: chunked\n\n1\na\n");
                var app = chain.accept()) {
            app.head();
            assertThat(app.chunk()).isEqualTo("a");

            client.send(BYTE_BY_BYTE);
            assertFewChunksOfText(app);
        }
    }

    @Test
    void aFloodOfInterimRepliesEndsAtTheBox() throws IOException {
        var heads = new AtomicInteger();
        chain.onEdge = exchange -> {
            exchange.observe(new Observer() {
                @Override
                public void replied(HttpResponse head) {
                    heads.incrementAndGet();
                }
            });
            exchange.forward(chain.box);
        };
        try (var client = chain.client().send(GET);
                var app = chain.accept()) {
            app.read();
            app.send("HTTP/1.1 102 x\n\n".repeat(5000) + OK);

            assertThat(client.read().status()).isEqualTo(200);
            assertThat(heads.get()).isBetween(2, 500);
        }
    }
}
