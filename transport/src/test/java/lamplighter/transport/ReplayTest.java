package lamplighter.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_GATEWAY;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.transport.RelayTest.GET;
import static lamplighter.transport.RelayTest.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.Observer;
import lamplighter.transport.http.Upstream;
import lamplighter.transport.tls.Identity;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request may be sent again exactly when no app can have seen it. */
class ReplayTest {
    @AutoClose
    final Chain chain = Chain.of(this);

    @AutoClose
    final RawClient client = chain.client();

    final List<String> retries = new CopyOnWriteArrayList<>();

    ReplayTest() throws IOException {}

    void retryAt(Upstream second) {
        chain.onEdge = exchange -> {
            exchange.observe(new Observer() {
                @Override
                public void refused(Exchange waiting, String reason) {
                    retries.add(reason);
                    waiting.forward(second);
                }
            });
            exchange.forward(chain.box);
        };
    }

    @ParameterizedTest
    @CsvSource({"10,false", "32768,false", "32769,false", "3000000,false", "10,true", "3000000,true"})
    void aRefusedBodyArrivesWholeAtTheNextTry(int length, boolean chunked) throws Exception {
        retryAt(chain.box);
        var tries = new AtomicInteger();
        chain.onBox = exchange -> {
            if (tries.incrementAndGet() < 3) {
                exchange.refuse(SERVICE_UNAVAILABLE, "moving", "Later.");
            } else {
                exchange.forward(chain.app);
            }
        };
        String body = IntStream.range(0, length)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining())
                .substring(0, length);
        String framed = chunked
                ? "Transfer-Encoding: chunked\n\n" + Integer.toHexString(length) + "\n" + body + "\n0\n\n"
                : "Content-Length: " + length + "\n\n" + body;
        Thread.startVirtualThread(() -> {
            try {
                client.send("POST / HTTP/1.1\nHost: a\n" + framed);
            } catch (IOException e) {
                throw new AssertionError(e);
            }
        });
        try (var app = chain.accept()) {
            assertThat(app.read().body().equals(body)).isTrue();
            app.send(OK);
            assertThat(client.read().body()).isEqualTo("ok");
        }
        assertThat(retries).containsExactly("moving", "moving");
    }

    @Test
    void aRequestThatAnAppSawIsABadGatewayAndNoRefusal() throws IOException {
        retryAt(chain.box);
        client.send(GET);
        try (var app = chain.accept()) {
            app.read();
        }
        var reply = client.read();
        assertThat(reply.status()).isEqualTo(502);
        assertThat(reply.refusal()).isNull();
        assertThat(retries).isEmpty();
    }

    @Test
    void aBoxCannotRefuseWhatItHasForwarded() throws Exception {
        var onBox = new CompletableFuture<Exchange>();
        chain.onBox = exchange -> {
            exchange.forward(chain.app);
            onBox.complete(exchange);
        };
        client.send(GET);
        try (var app = chain.accept()) {
            app.read();
            Exchange exchange = onBox.get(30, SECONDS);
            exchange.eventLoop().execute(() -> exchange.refuse(SERVICE_UNAVAILABLE, "moving", "Too late."));
            var reply = client.read();
            assertThat(reply.status()).isEqualTo(502);
            assertThat(reply.refusal()).isNull();
        }
    }

    @Test
    void aRequestThatCrossesABoxsFarewellIsRefusedUnseen() throws Exception {
        client.send(GET);
        try (var app = chain.accept();
                var other = new Chain()) {
            app.read();
            app.send(OK);
            client.read();
            // Both relays share a thread here: the box says farewell just after the edge writes, and before it reads.
            retryAt(other.box);
            var retrying = chain.onEdge;
            chain.onEdge = exchange -> {
                retrying.handle(exchange);
                var _ = chain.boxRelay.drain();
            };
            client.send("POST / HTTP/1.1\nHost: a\nContent-Length: 4\n\nonce");
            try (var otherApp = other.accept()) {
                assertThat(otherApp.read().body()).isEqualTo("once");
                otherApp.send(OK);
                assertThat(client.read().status()).isEqualTo(200);
            }
            assertThat(retries).containsExactly("closing");
            chain.boxRelay.drain().get(30, SECONDS);
            chain.boxRelay.abandon(chain.app);
            assertThat(app.rest()).isEmpty();
        }
    }

    @Test
    void abandoningABoxEndsItsRequests() throws IOException {
        client.send(GET);
        try (var app = chain.accept()) {
            app.read();
            chain.edgeRelay.abandon(chain.box);
            assertThat(client.read().status()).isEqualTo(502);
            assertThat(app.rest()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"GET,true,200", "GET,false,502", "POST,true,502"})
    void aLostReadMayBeRepeatedButIsNeverCalledUnseen(String method, boolean accepted, int status) throws Exception {
        try (var next = new Chain()) {
            next.onBox = exchange -> {
                if (accepted) {
                    exchange.respond(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
                } else {
                    exchange.refuse(SERVICE_UNAVAILABLE, "moving", "Later.");
                }
            };
            chain.onEdge = exchange -> {
                exchange.observe(new Observer() {
                    @Override
                    public void lost(Exchange waiting, String why) {
                        if (waiting.isRepeatable()) {
                            waiting.forward(next.box);
                        } else {
                            waiting.refuse(SERVICE_UNAVAILABLE, "moving", "Later.");
                        }
                    }
                });
                exchange.forward(chain.box);
            };
            client.send(method + " / HTTP/1.1\nHost: a\n\n");
            try (var app = chain.accept()) {
                app.read();
                chain.edgeRelay.abandon(chain.box);
                var reply = client.read();
                assertThat(reply.status()).isEqualTo(status);
                assertThat(reply.refusal()).isNull();
            }
        }
    }

    @Test
    void onlyAnUnsentRequestIsRecalled() throws Exception {
        try (var stuck = ServerSocketChannel.open().bind(Chain.ANY_PORT);
                var sent = chain.client().send(GET);
                var app = chain.accept()) {
            var box = new Upstream("stuck", "127.0.0.1:" + stuck.socket().getLocalPort(), "key");
            chain.onEdge = exchange -> {
                exchange.observe(new Observer() {
                    @Override
                    public void recalled(Exchange waiting) {
                        waiting.refuse(SERVICE_UNAVAILABLE, "recalled", "Later.");
                    }
                });
                exchange.forward(box);
                chain.edgeRelay.recall(chain.box);
                chain.edgeRelay.recall(box);
            };
            assertThat(client.send(GET).read().refusal()).isEqualTo("recalled");
            app.read();
            app.send(OK);
            assertThat(sent.read().status()).isEqualTo(200);
        }
    }

    @ParameterizedTest
    @CsvSource({"true,200", "false,502"})
    void aHeldReplyLeavesOnlyIfItIsResumed(boolean resumed, int status) throws Exception {
        var mayLeave = new AtomicBoolean();
        var held = new CompletableFuture<Exchange>();
        var ended = new CompletableFuture<Void>();
        chain.onBox = exchange -> {
            exchange.observe(new Observer() {
                @Override
                public boolean replyMayLeave() {
                    held.complete(exchange);
                    return mayLeave.get();
                }

                @Override
                public void ended() {
                    ended.complete(null);
                }
            });
            exchange.forward(chain.app);
        };
        client.send(GET);
        try (var app = chain.accept()) {
            app.read();
            app.send(OK);
            Exchange exchange = held.get(30, SECONDS);
            assertThat(ended).isNotDone();
            exchange.eventLoop().execute(() -> {
                mayLeave.set(resumed);
                exchange.resumeReply();
                exchange.fail(BAD_GATEWAY, "The lease ended.");
            });
            assertThat(client.read().status()).isEqualTo(status);
            ended.get(30, SECONDS);
        }
    }

    @Test
    void aBoxWithAnotherKeyIsSentNothing() throws IOException {
        var impostor =
                new Upstream("box", chain.box.address(), Identity.generate().fingerprint());
        chain.onEdge = exchange -> exchange.forward(impostor);
        chain.onBox = _ -> retries.add("seen");
        assertThat(client.send(GET).read().refusal()).isEqualTo("unreachable");
        assertThat(retries).isEmpty();
    }

    @Test
    void requestsForAStuckBoxShareTwoHandshakesAndStayUnseen() throws Exception {
        try (var stuck = ServerSocketChannel.open().bind(Chain.ANY_PORT)) {
            var box = new Upstream("stuck", "127.0.0.1:" + stuck.socket().getLocalPort(), "key");
            var forwarded = new CountDownLatch(20);
            chain.onEdge = exchange -> {
                exchange.forward(box);
                forwarded.countDown();
            };
            List<RawClient> clients = new ArrayList<>();
            for (int i = 0; i < 20; i++) {
                clients.add(chain.client().send(GET));
            }
            assertThat(forwarded.await(30, SECONDS)).isTrue();
            chain.edgeRelay.abandon(box);
            for (RawClient each : clients) {
                try (each) {
                    assertThat(each.read().refusal()).isEqualTo("unreachable");
                }
            }
            stuck.accept().close();
            stuck.accept().close();
            stuck.configureBlocking(false);
            assertThat(stuck.accept()).isNull();
        }
    }

    @Test
    void anUnknownEdgeIsRefusedUnread() throws IOException {
        chain.isEdge =
                (_, verdict) -> CompletableFuture.delayedExecutor(1, SECONDS).execute(() -> verdict.accept(false));
        chain.onBox = _ -> retries.add("seen");
        assertThat(client.send(GET).read().refusal()).isEqualTo("untrusted");
        assertThat(retries).isEmpty();
    }
}
