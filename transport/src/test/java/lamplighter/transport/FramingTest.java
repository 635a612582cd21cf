package lamplighter.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static lamplighter.transport.RelayTest.GET;
import static lamplighter.transport.RelayTest.KEPT;
import static lamplighter.transport.RelayTest.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpRequest;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import lamplighter.transport.StrictParser.Request;
import lamplighter.transport.http.Observer;
import lamplighter.transport.http.Upstream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No byte of one visitor's request or reply becomes part of another's. */
class FramingTest {
    private static final int SEEDS = Integer.getInteger("framing.seeds", 600);
    private static final int BODY_BYTES = 1000;
    /** Runs past the end of any body that is left open, and is no request, so the edge hangs up. */
    private static final String JUNK = "?".repeat(BODY_BYTES) + "?\r\n\r\n";

    @AutoClose
    final Chain chain = new Chain(Chain.limits(100, BODY_BYTES, Duration.ofMinutes(1)));

    final Queue<String> atEdge = new ConcurrentLinkedQueue<>();
    final Queue<String> atBox = new ConcurrentLinkedQueue<>();
    final Queue<Request> atApp = new ConcurrentLinkedQueue<>();
    final Queue<String> syntaxErrors = new ConcurrentLinkedQueue<>();

    FramingTest() throws IOException {}

    @Test
    void theEdgeTheBoxAndAnIndependentParserSeeTheSameRequests() throws IOException {
        try (var port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> accept(port));
            var app = Upstream.app("strict", "127.0.0.1:" + port.getLocalPort());
            chain.onEdge = exchange -> {
                atEdge.add(describe(exchange.request()));
                exchange.forward(chain.box);
            };
            chain.onBox = exchange -> {
                atBox.add(describe(exchange.request()));
                exchange.forward(app);
            };
            int compared = 0;
            for (int seed = 0; seed < SEEDS; seed++) {
                compared += visit(seed);
            }
            assertThat(compared).isGreaterThan(SEEDS / 2);
        }
    }

    /** An odd visitor, and then a plain one on the same connections. Returns how many bodies could be compared. */
    private int visit(int seed) throws IOException {
        var random = new Random(seed * 0x9E3779B97F4A7C15L);
        var odd = new OddRequests(random);
        String sent = odd.next() + odd.next() + odd.next();
        String about = "seed " + seed + ": " + sent;
        try (var visitor = chain.client()) {
            int cut = random.nextInt(sent.length());
            visitor.sendExactly(sent.substring(0, cut))
                    .sendExactly(sent.substring(cut) + JUNK)
                    .rest();
        } catch (SocketException _) {
            // It sent more after a request that it had called its last.
        }
        try (var bystander = chain.client()) {
            assertThat(bystander.send(GET).read().status()).as(about).isEqualTo(200);
        }
        assertThat(syntaxErrors).as(about).isEmpty();
        List<Request> seen = List.copyOf(atApp);
        List<String> heads = seen.stream()
                .map(request -> describe(request.method(), request.target(), request.fields()))
                .toList();
        // Only a request whose body turned out to be malformed is begun and not seen whole.
        assertThat(List.copyOf(atEdge)).as(about).containsSubsequence(heads).hasSizeLessThan(heads.size() + 2);
        assertThat(List.copyOf(atBox)).as(about).containsSubsequence(heads);
        assertThat(seen.getLast())
                .as(about)
                .isEqualTo(new Request("GET", "/", List.of("host: shop.example", "via: 1.1 lamplighter"), ""));

        List<Request> meant = soundPrefix(sent + JUNK);
        int compared = Math.min(meant.size(), seen.size() - 1);
        for (int i = 0; i < compared; i++) {
            assertThat(seen.get(i).method()).as(about).isEqualTo(meant.get(i).method());
            assertThat(seen.get(i).body()).as(about).isEqualTo(meant.get(i).body());
        }
        List.of(atEdge, atBox, atApp).forEach(Queue::clear);
        return compared;
    }

    private static List<Request> soundPrefix(String sent) {
        var parser = new StrictParser(new ByteArrayInputStream(sent.getBytes(ISO_8859_1)));
        List<Request> requests = new ArrayList<>();
        try {
            while (true) {
                requests.add(parser.next());
            }
        } catch (IOException _) {
            return requests;
        }
    }

    private static String describe(HttpRequest request) {
        return describe(
                request.method().name(),
                request.uri(),
                request.headers().entries().stream()
                        .map(field -> field.getKey().toLowerCase(Locale.ROOT) + ": "
                                + field.getValue().trim())
                        .toList());
    }

    /** Expect and the framing are rewritten on the way. */
    private static String describe(String method, String target, List<String> fields) {
        return method + " " + target + " "
                + fields.stream()
                        .filter(field -> !field.matches("(expect|content-length|transfer-encoding): .*"))
                        .sorted()
                        .toList();
    }

    private void accept(ServerSocket port) {
        try {
            while (true) {
                Socket socket = port.accept();
                Thread.startVirtualThread(() -> serve(socket));
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private void serve(Socket socket) {
        try (socket) {
            var parser = new StrictParser(new BufferedInputStream(socket.getInputStream()));
            var replies = new RawClient(socket);
            while (true) {
                atApp.add(parser.next());
                replies.send("HTTP/1.1 200 OK\n" + KEPT + "Content-Length: 0\n\n");
            }
        } catch (ProtocolException e) {
            syntaxErrors.add(e.toString());
        } catch (IOException _) {
            // The box hung up.
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"x", "HTTP/1.1 200 OK\nSet-Cookie: ", OK})
    void bytesBehindAReplyEndItsConnection(String stray) throws IOException {
        try (var client = chain.client().send(GET + GET);
                var app = chain.accept()) {
            app.read();
            assertThat(app.send(OK + stray).rest()).isEmpty();
            assertThat(client.read().body()).isEqualTo("ok");
            try (var next = chain.accept()) {
                next.read();
                next.send(OK.replace("ok", "no"));
                assertThat(client.read().body()).isEqualTo("no");
            }
        }
    }

    /** The app may yet write more than it said, or be left with a body, so the next visitor must not be given its connection. */
    @ParameterizedTest
    @CsvSource({"GET,0,200,0", "HEAD,0,200,5", "GET,0,204,0", "GET,0,304,5", "POST,5,413,0"})
    void noPromiseGetsAnAppsConnectionASecondRequest(String method, int unread, int status, int stated)
            throws IOException {
        String first = method + " / HTTP/1.1\nHost: a\nContent-Length: " + unread + "\n\n" + "x".repeat(unread);
        try (var client = chain.client().send(first + GET);
                var app = chain.accept()) {
            app.head();
            app.send("HTTP/1.1 " + status + " Hm\n" + KEPT + "Content-Length: " + stated + "\n\n");
            assertThat(client.head().status()).isEqualTo(status);
            assertThat(app.rest()).isEqualTo("x".repeat(unread));
            chain.serve(OK);
            assertThat(client.read().body()).isEqualTo("ok");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "Content-Length: 5\n\n", "Transfer-Encoding: chunked\n\n"})
    void a205EndsWithItsHeadOnEveryHop(String framing) throws IOException {
        try (var client = chain.client().send(GET);
                var app = chain.accept()) {
            app.read();
            app.send("HTTP/1.1 205 Reset Content\n" + framing);
            assertThat(client.head().headers()).containsEntry("Content-Length", "0");
            client.send(GET);
            chain.serve(OK);
            assertThat(client.read().body()).isEqualTo("ok");
        }
    }

    @ParameterizedTest
    @CsvSource({"102,200", "103,200", "199,200", "099,502", "1000,502"})
    void aProxyInFrontGetsOneHeadForEachRequest(String first, int status) throws IOException {
        try (var client = chain.client().send("HEAD / HTTP/1.1\nHost: a\n\n")) {
            chain.serve("HTTP/1.1 " + first + " Hm\n\nHTTP/1.1 200 OK\nContent-Length: 2\n\n");
            assertThat(client.head().status()).isEqualTo(status);
        }
    }

    @Test
    void aReplyWithNoBodyIsNotHeldBetweenItsHeadAndItsEnd() throws IOException {
        var pieces = new AtomicInteger();
        chain.onBox = exchange -> {
            exchange.observe(new Observer() {
                @Override
                public boolean replyMayLeave() {
                    return pieces.incrementAndGet() == 1;
                }
            });
            exchange.forward(chain.app);
        };
        try (var client = chain.client().send(GET)) {
            chain.serve("HTTP/1.1 204 No Content\n\n");
            assertThat(client.read().status()).isEqualTo(204);
            pieces.set(0);
            client.send(GET);
            chain.serve("HTTP/1.1 304 Not Modified\n\n");
            assertThat(client.read().status()).isEqualTo(304);
        }
    }

    @Test
    void aShortReplyIsNotHeldBetweenItsHeadAndItsBody() throws IOException {
        var pieces = new AtomicInteger();
        chain.onBox = exchange -> {
            exchange.observe(new Observer() {
                @Override
                public boolean replyMayLeave() {
                    boolean leaseRuns = pieces.incrementAndGet() == 1;
                    if (!leaseRuns) {
                        exchange.eventLoop().execute(exchange::cutOff);
                    }
                    return leaseRuns;
                }
            });
            exchange.forward(chain.app);
        };
        try (var client = chain.client().send(GET)) {
            chain.serve("HTTP/1.1 200 OK\nContent-Length: 2\n\nok");
            assertThat(client.read().body()).isEqualTo("ok");
        }
    }

    @Test
    void anAppThatPromisesNothingIsNotLeftWithABodyThatItMayNotHaveRead() throws IOException {
        try (var client = chain.client().send("POST / HTTP/1.1\nHost: a\nContent-Length: 5\n\nGET /");
                var app = chain.accept()) {
            app.head();
            app.send("HTTP/1.1 401 No\nContent-Length: 0\n\n");
            assertThat(client.read().status()).isEqualTo(401);
            client.send(GET);
            assertThat(app.rest()).isEqualTo("GET /");
        }
    }
}
