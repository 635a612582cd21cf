package lamplighter.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.transport.RelayTest.GET;
import static lamplighter.transport.RelayTest.KEPT;
import static lamplighter.transport.RelayTest.OK;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.Observer;
import lamplighter.transport.http.Upstream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An app gets a second request on a connection only if its owner allows that, whatever its server says or does. */
class KeepAliveTest {
    @AutoClose
    final Chain chain = new Chain();

    private final List<RawClient> opened = new ArrayList<>();
    private volatile boolean allowed = true;
    private volatile boolean strayed;

    KeepAliveTest() throws IOException {
        var app = Upstream.app("app", chain.app.address(), Upstream.Check.NONE, new Upstream.Reuse() {
            @Override
            public boolean isAllowed() {
                return allowed;
            }

            @Override
            public void strayBytesCame() {
                strayed = true;
            }
        });
        chain.onBox = exchange -> exchange.forward(app);
    }

    @AfterEach
    void hangUp() throws IOException {
        for (RawClient each : opened) {
            each.close();
        }
    }

    private RawClient open(RawClient connection) {
        opened.add(connection);
        return connection;
    }

    /** The app's end of a new connection, whose request it has read. */
    private RawClient request() throws IOException {
        open(chain.client()).send(GET);
        RawClient app = open(chain.accept());
        assertThat(app.read().line()).isEqualTo("GET / HTTP/1.1");
        return app;
    }

    /** Lets the box read what the app has written. */
    private void awaitBox() throws Exception {
        chain.loop().schedule(() -> {}, 1, SECONDS).get();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Server: uvicorn\n"})
    void withoutLeaveEvenABusyAppThatPromisesToKeepConnectionsGetsOneRequestOnEach(String server) throws Exception {
        allowed = false;
        var requests = new ArrayList<RawClient>();
        while (requests.size() < 20) {
            requests.add(request());
        }
        for (RawClient app : requests) {
            open(chain.client()).send(GET); // It waits in the listen queue.
            assertThat(app.send(OK.replace(KEPT, KEPT + server)).rest()).isEmpty();
            Thread.sleep(60);
        }
    }

    @Test
    void withLeaveTheNextRequestTakesTheSameConnection() throws Exception {
        RawClient app = request().send(OK);
        awaitBox();
        RawClient next = open(chain.client()).send(GET);
        assertThat(app.read().line()).isEqualTo("GET / HTTP/1.1");
        app.send(OK);
        assertThat(next.read().body()).isEqualTo("ok");
    }

    @ParameterizedTest
    @ValueSource(strings = {OK + "late bytes", OK + OK, "HTTP/1.1 200 OK\nConnection: close\nContent-Length: 0\n\n"})
    void butNotAfterAReplyThatIsFollowedByMoreOrAsksForAClose(String bytes) throws IOException {
        assertThat(request().send(bytes).rest()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {OK, "HTTP/1.1 200 OK\nSet-Cookie: "})
    void bytesOnAKeptConnectionEndItAndReachNobody(String stray) throws Exception {
        RawClient app = request().send(OK);
        awaitBox();
        app.send(stray);
        awaitBox();
        RawClient next = open(chain.client()).send(GET);
        assertThat(app.rest()).isEmpty();
        RawClient fresh = open(chain.accept());
        fresh.read();
        fresh.send(OK.replace("ok", "no"));
        assertThat(next.read().body()).isEqualTo("no");
        assertThat(strayed).isTrue();
    }

    @Test
    void oneStrayByteIsReportedIfItComesWithTheReplyOrAfterTheNextRequest() throws Exception {
        assertThat(request().send(OK + "x").rest()).isEmpty();
        assertThat(strayed).isTrue();

        strayed = false;
        RawClient app = request().send(OK);
        awaitBox();
        RawClient next = open(chain.client()).send(GET);
        app.read();
        assertThat(strayed).isFalse();
        app.send("x" + OK);
        assertThat(next.read().status()).isEqualTo(502);
        assertThat(strayed).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "HEAD, '', 200 OK, Content-Length: 2",
        "HEAD, '', 200 OK, Server: any",
        "GET, '', 304 Not Modified, Content-Length: 2",
        "GET, '', 204 No Content, Transfer-Encoding: chunked",
        "GET, unread, 200 OK, Content-Length: 0",
        "POST, unread, 403 Forbidden, Content-Length: 0"
    })
    void anExchangeThatInvitesStrayBytesEndsItsConnection(String method, String body, String status, String header)
            throws Exception {
        RawClient first = open(chain.client())
                .send("%s / HTTP/1.1\nHost: a\nContent-Length: %d\n\n%s".formatted(method, body.length(), body));
        RawClient app = open(chain.accept());
        app.read();
        app.send("HTTP/1.1 %s\n%s\n\n".formatted(status, header));
        first.head();

        request();

        assertThat(app.rest()).isEmpty();
    }

    @Test
    void a304ThatAnnouncesNoBodyKeepsIt() throws Exception {
        RawClient app = request().send("HTTP/1.1 304 Not Modified\n\n");
        awaitBox();
        open(chain.client()).send(GET);
        assertThat(app.read().line()).isEqualTo("GET / HTTP/1.1");
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/N7-stray-reply-on-a-kept-connection.md", withExceptions = Gap.class)
    void norDoThoseThatComeAfterTheNextRequest() throws Exception {
        RawClient app = request().send(OK);
        awaitBox();
        RawClient next = open(chain.client()).send(GET);
        app.read();

        app.send(OK.replace("ok", "no")); // The first request's second reply.

        if (next.read().body().equals("no")) {
            throw new Gap();
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/F131-node-app-closes-kept-connections.md", withExceptions = Gap.class)
    void aRequestOnAKeptConnectionThatTheAppClosesIsStillAnswered() throws Exception {
        RawClient app = request().send(OK);
        awaitBox();
        RawClient next = open(chain.client()).send(GET);
        app.read();
        Thread.ofVirtual().start(new FutureTask<>(() -> {
            chain.serve(OK);
            return true;
        }));

        app.close();

        if (next.read().line().contains(" 502 ")) {
            throw new Gap();
        }
    }

    @Test
    void norAfterChunksUnderHttp10WhichAreReadAllTheSame() throws IOException {
        RawClient client = open(chain.client()).send(GET);

        chain.serve("HTTP/1.0 200 OK\nConnection: keep-alive\nTransfer-Encoding: chunked\n\n2\nok\n0\n\n");

        assertThat(client.read().body()).isEqualTo("ok");
    }

    /** The rest of its file would be sent from a descriptor that has been closed, and may be another upload's by then. */
    @Test
    void norAfterAnAnswerToAGatheredUploadThatIsNotYetSent(@TempDir Path folder) throws Exception {
        var upstream = Upstream.app("app", chain.app.address(), Upstream.Check.NONE, () -> true);
        chain.onBox = exchange -> exchange.gatherBody(folder, () -> exchange.forward(upstream));
        RawClient uploader = open(chain.client()).send("POST / HTTP/1.1\nHost: a\nTransfer-Encoding: chunked\n\n");
        String chunk = "100000\r\n" + "x".repeat(1 << 20) + "\r\n";
        for (int i = 0; i < 32; i++) {
            uploader.sendExactly(chunk);
        }
        uploader.send("0\n\n");
        RawClient app = open(chain.accept());
        app.head();
        app.send(OK);
        assertThat(uploader.read().body()).isEqualTo("ok");

        RawClient next = open(chain.client()).send(GET);

        RawClient fresh = open(chain.accept());
        fresh.read();
        fresh.send(OK);
        assertThat(next.read().body()).isEqualTo("ok");
    }

    @Test
    void theTimeForWhichAReplyWaitedInTheKernelCountsAsIdle() throws Exception {
        Duration idle = Duration.ofSeconds(1);
        try (var slow = new Chain(Chain.limits(100, Long.MAX_VALUE, Duration.ofMinutes(1)), idle)) {
            var upstream = Upstream.app("app", slow.app.address(), Upstream.Check.NONE, () -> true);
            var held = new CompletableFuture<Exchange>();
            slow.onBox = exchange -> {
                exchange.observe(new Observer() {
                    @Override
                    public boolean replyMayLeave() {
                        return !held.complete(exchange);
                    }
                });
                exchange.forward(upstream);
            };
            RawClient first = open(slow.client()).send(GET);
            RawClient app = open(slow.accept());
            app.read();
            app.send("HTTP/1.1 200 OK\nContent-Length: 2\n\no");
            Exchange exchange = held.get(30, SECONDS);
            slow.loop().submit(() -> {}).get();
            app.send("k");
            var _ = slow.loop().schedule(exchange::resumeReply, idle.toMillis() + 100, MILLISECONDS);
            assertThat(first.read().body()).isEqualTo("ok");

            first.send(GET);

            assertThat(app.rest()).isEmpty();
            assertThat(open(slow.accept()).read().line()).isEqualTo("GET / HTTP/1.1");
        }
    }

    @Test
    void aKeptConnectionIsNotUsedWhenTheAppMayBeFrozen() throws Exception {
        RawClient app = request().send(OK);
        awaitBox();
        allowed = false;
        request();
        assertThat(app.rest()).isEmpty();
    }
}
