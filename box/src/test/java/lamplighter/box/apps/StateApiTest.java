package lamplighter.box.apps;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import lamplighter.node.HostPort;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.AppTenure.Commit;
import lamplighter.transport.net.EventLoops;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class StateApiTest {
    private final EventLoopGroup group = EventLoops.create("traffic", 1);
    private final EventLoop loop = group.next();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final FakeTenure tenure = new FakeTenure();
    private StateApi api;
    private String shop;

    @BeforeEach
    void open() throws Exception {
        api = new StateApi(new HostPort("127.0.0.1", 0), loop, new AppMetrics(new PrometheusRegistry()));
        shop = grant("shop");
    }

    @AfterEach
    void close() {
        client.shutdownNow();
        var _ = group.shutdownGracefully(0, 1, SECONDS);
    }

    @ParameterizedTest
    @CsvSource({"SAVED, 204, 200", "FENCED, 409, 404", "UNKNOWN, 503, 404"})
    void putAnswersWhatBecameOfTheCommit(Commit outcome, int putStatus, int getStatus) throws Exception {
        var put = call("PUT", shop, "one");
        tenure.nextCommit().accept(outcome);

        assertThat(put.get().statusCode()).isEqualTo(putStatus);
        assertThat(call("GET", shop, "").get().statusCode()).isEqualTo(getStatus);
    }

    @Test
    void tokenReachesOnlyItsOwnApp() throws Exception {
        String blog = grant("blog");
        var put = call("PUT", shop, "the shop's");
        tenure.nextCommit().accept(Commit.SAVED);
        put.get();

        assertThat(call("GET", shop, "").get().body()).isEqualTo("the shop's");
        assertThat(call("GET", blog, "").get().statusCode()).isEqualTo(404);
        assertThat(call("GET", "unknown", "").get().statusCode()).isEqualTo(401);
    }

    @Test
    void tokenOfAnEndedRunIsFencedOut() throws Exception {
        loop.submit(() -> api.revoke(shop)).get();

        assertThat(call("PUT", shop, "late").get().statusCode()).isEqualTo(409);
    }

    @Test
    void aCommitThatWasGivenUpInAStallDoesNotPassALaterOne() throws Exception {
        int port = URI.create(api.url()).getPort();
        try (var kept = new Socket(InetAddress.getLoopbackAddress(), port)) {
            var answers = new BufferedReader(new InputStreamReader(kept.getInputStream(), US_ASCII));
            send(kept, "GET", "");
            assertThat(answers.readLine()).contains("404");
            var stalled = new CompletableFuture<Void>();
            var resumed = new CompletableFuture<Void>();
            loop.execute(() -> {
                stalled.complete(null);
                resumed.join();
            });
            stalled.get();
            try (var givenUp = new Socket(InetAddress.getLoopbackAddress(), port)) {
                send(givenUp, "PUT", "earlier");
            }
            send(kept, "PUT", "later");
            resumed.complete(null);
            tenure.nextCommit().accept(Commit.SAVED);
            assertThat(answers.lines().filter(line -> line.startsWith("HTTP")).findFirst())
                    .hasValue("HTTP/1.1 204 No Content");
        }

        // This connection is taken in after the one that was given up, so any commit from that one is queued ahead.
        var last = call("PUT", shop, "last");
        tenure.nextCommit().accept(Commit.SAVED);

        assertThat(((AppTenure.State.Known) tenure.app("shop").state).bytes())
                .asString(US_ASCII)
                .isEqualTo("last");
        assertThat(last.get().statusCode()).isEqualTo(204);
    }

    private void send(Socket socket, String method, String body) throws IOException {
        String request = "%s /v1/state HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(method, shop, body.length(), body);
        socket.getOutputStream().write(request.getBytes(US_ASCII));
    }

    @Test
    void stateMayTakeFourKibibytesAndNoMore() throws Exception {
        assertThat(call("PUT", shop, "x".repeat(4097)).get().statusCode()).isEqualTo(413);

        var put = call("PUT", shop, "x".repeat(4096));
        tenure.nextCommit().accept(Commit.SAVED);
        assertThat(put.get().statusCode()).isEqualTo(204);
    }

    @Test
    void anAppThatLeaksConnectionsLosesItsOwnAndNotItsNeighboursCommit() throws Exception {
        api = new StateApi(new HostPort("127.0.0.1", 0), loop, new AppMetrics(new PrometheusRegistry()), 8);
        String blog = grant("blog");
        String leaky = grant("leaky");
        var earlier = call("PUT", blog, "one");
        var commit = tenure.nextCommit();
        var leaked = new ArrayList<Socket>();
        try {
            for (int i = 0; i < 20; i++) {
                leaked.add(new Socket(
                        InetAddress.getLoopbackAddress(), URI.create(api.url()).getPort()));
                String head = "GET /v1/state HTTP/1.1\r\nAuthorization: Bearer " + leaky + "\r\n\r\n";
                leaked.getLast().getOutputStream().write(head.getBytes(US_ASCII));
                assertThat(leaked.getLast().getInputStream().read()).isEqualTo('H');
            }

            assertThat(call("GET", blog, "").get().statusCode()).isEqualTo(404);
            commit.accept(Commit.SAVED);
            assertThat(earlier.get().statusCode()).isEqualTo(204);
        } finally {
            for (Socket socket : leaked) {
                socket.close();
            }
        }
    }

    private CompletableFuture<HttpResponse<String>> call(String method, String token, String body) {
        var request = HttpRequest.newBuilder(URI.create(api.url()))
                .header("Authorization", "Bearer " + token)
                .method(method, BodyPublishers.ofString(body));
        return client.sendAsync(request.build(), BodyHandlers.ofString());
    }

    private String grant(String app) throws Exception {
        String token = api.newToken();
        loop.submit(() -> api.grant(token, tenure.run(app))).get();
        return token;
    }
}
