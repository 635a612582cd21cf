package lamplighter.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.transport.RelayTest.GET;
import static lamplighter.transport.RelayTest.KEPT;
import static lamplighter.transport.RelayTest.OK;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a server that answers the box's probe as Node's does gets chunks, or a second request on a connection. */
class ProbeTest {
    private static final String NODES_ANSWER = "HTTP/1.1 417 No\n" + KEPT + "Transfer-Encoding: chunked\n\n0\n\n";
    private static final String UPLOAD = "POST / HTTP/1.1\nHost: a\nTransfer-Encoding: chunked\n\n2\nhi\n";

    @AutoClose
    final Chain chain = new Chain();

    private final List<RawClient> opened = new ArrayList<>();
    private volatile Duration untilFreeze = Duration.ofHours(1);

    ProbeTest() throws IOException {
        chain.onBox = exchange -> {
            chain.app.requireServer().runsFor(untilFreeze);
            if (exchange.lacksLength()) {
                exchange.prepareBodyFor(chain.app, () -> exchange.forward(chain.app));
            } else {
                exchange.forward(chain.app);
            }
        };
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

    /** The app's ends of many connections, each with a request that it has read. */
    private Deque<RawClient> manyRequests() throws IOException {
        var requests = new ArrayDeque<RawClient>();
        while (requests.size() < 20) {
            open(chain.client()).send(GET);
            requests.add(open(chain.accept()));
            requests.getLast().read();
        }
        return requests;
    }

    /** Has the app answer some requests while it accepts none, and returns the next one's connection once it is probed. */
    private RawClient probedConnection() throws Exception {
        RawClient app = connectionOfALaggingApp().send(OK);
        assertThat(app.read().line()).isEqualTo("OPTIONS * HTTP/1.1");
        return app;
    }

    private RawClient connectionOfALaggingApp() throws Exception {
        Deque<RawClient> requests = manyRequests();
        for (int i = 0; i < 5; i++) {
            assertThat(requests.remove().send(OK).rest()).isEmpty();
            Thread.sleep(60);
        }
        assertThat(open(chain.accept()).read().line()).isEqualTo("OPTIONS * HTTP/1.1");
        return requests.remove();
    }

    /** Lets the box read what the app has written. */
    private void awaitBox() throws Exception {
        chain.loop().schedule(() -> {}, 1, SECONDS).get();
    }

    @Test
    void aBusyAppThatAcceptsInTimeGetsNoSecondRequestOnAConnection() throws Exception {
        Deque<RawClient> requests = manyRequests();

        for (int i = 0; i < 8; i++) {
            assertThat(requests.remove().send(OK).rest()).isEmpty();
            assertThat(chain.serve(NODES_ANSWER).line()).isEqualTo("OPTIONS * HTTP/1.1");
            Thread.sleep(300);
        }
    }

    @Test
    void aBusyAppThatAnswersItGetsTheNextRequestOnThatConnection() throws Exception {
        RawClient app = probedConnection().send(NODES_ANSWER);
        awaitBox();

        RawClient next = open(chain.client()).send(GET);

        assertThat(app.read().line()).isEqualTo("GET / HTTP/1.1");
        app.send(OK);
        assertThat(next.read().body()).isEqualTo("ok");
    }

    @ParameterizedTest
    @ValueSource(strings = {"late bytes" + NODES_ANSWER, OK + NODES_ANSWER, NODES_ANSWER + NODES_ANSWER, OK})
    void anythingElseEndsTheConnection(String bytes) throws Exception {
        assertThat(probedConnection().send(bytes).rest()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {OK, "HTTP/1.1 200 OK\nSet-Cookie: "})
    void bytesOnAKeptConnectionEndItAndReachNobody(String stray) throws Exception {
        RawClient app = probedConnection().send(NODES_ANSWER);
        awaitBox();
        app.send(stray);
        awaitBox();

        RawClient next = open(chain.client()).send(GET);

        assertThat(app.rest()).isEmpty();
        RawClient fresh = open(chain.accept());
        fresh.read();
        fresh.send(OK.replace("ok", "no"));
        assertThat(next.read().body()).isEqualTo("no");
    }

    @Test
    void aKeptConnectionIsNotUsedWhenTheAppMayBeFrozen() throws Exception {
        RawClient app = probedConnection().send(NODES_ANSWER);
        awaitBox();
        untilFreeze = Duration.ZERO;

        open(chain.client()).send(GET);

        assertThat(app.rest()).isEmpty();
        assertThat(open(chain.accept()).read().line()).isEqualTo("GET / HTTP/1.1");
    }

    @Test
    void theUploadThatWakesSuchAnAppStreams() throws IOException {
        assertThatAnUploadStreams();
    }

    private void assertThatAnUploadStreams() throws IOException {
        open(chain.client()).send(UPLOAD);
        assertThat(chain.serve(NODES_ANSWER).line()).isEqualTo("OPTIONS * HTTP/1.1");

        RawClient app = open(chain.accept());
        assertThat(app.head().headers()).containsEntry("Transfer-Encoding", "chunked");
        assertThat(app.chunk()).isEqualTo("hi");
    }

    @Test
    void soDoesOneAfterAReplyWhoseAppChoseItsConnectionHeader() throws IOException {
        RawClient client = open(chain.client()).send(GET);
        chain.serve("HTTP/1.1 200 OK\nConnection: keep-alive\nContent-Length: 0\n\n");
        client.read();

        assertThatAnUploadStreams();
    }

    @Test
    void requestsOfAnAppThatLagsWaitForKeptConnectionsAndNotInItsListenQueue() throws Exception {
        RawClient app = probedConnection();
        for (int i = 0; i < 12; i++) {
            open(chain.client()).send(GET.replace("GET / ", "GET /late "));
        }
        awaitBox();

        app.send(NODES_ANSWER);

        assertThat(app.read().line()).isEqualTo("GET /late HTTP/1.1");
    }

    @Test
    void aLaggingUvicornThatPromisesToKeepAConnectionNeedsNoProbe() throws Exception {
        RawClient app = connectionOfALaggingApp().send(OK.replace(KEPT, KEPT + "Server: uvicorn\n"));
        awaitBox();

        open(chain.client()).send(GET);

        assertThat(app.read().line()).isEqualTo("GET / HTTP/1.1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"500 Error\n", "304 Same\n", "200 OK\nConnection: keep-alive\n"})
    void butItDoesAfterAnErrorOrAReplyWithNoBodyOrBehindAFront(String head) throws Exception {
        RawClient app =
                connectionOfALaggingApp().send("HTTP/1.1 " + head + KEPT + "Server: uvicorn\nContent-Length: 0\n\n");

        assertThat(app.read().line()).isEqualTo("OPTIONS * HTTP/1.1");
    }

    @Test
    void withoutAPromiseItsConnectionIsClosed() throws Exception {
        assertThat(connectionOfALaggingApp()
                        .send(OK.replace(KEPT, "Server: uvicorn\n"))
                        .rest())
                .isEmpty();
    }

    @Test
    void aUvicornThatAcceptsInTimeGetsNoSecondRequestOnAConnection() throws IOException {
        assertThat(manyRequests()
                        .remove()
                        .send(OK.replace(KEPT, KEPT + "Server: uvicorn\n"))
                        .rest())
                .isEmpty();
    }

    @Test
    void aPromiseAloneGetsNoChunks() throws IOException {
        RawClient client = open(chain.client()).send(UPLOAD);
        assertThat(chain.serve(OK).line()).isEqualTo("OPTIONS * HTTP/1.1");
        client.send("0\n\n");

        assertThat(chain.serve(OK).headers()).containsEntry("Content-Length", "2");
    }
}
