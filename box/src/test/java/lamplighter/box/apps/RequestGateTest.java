package lamplighter.box.apps;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.box.Eventually.eventually;
import static lamplighter.protocol.agent.slots.AppTenure.Commit.SAVED;
import static lamplighter.protocol.agent.slots.AppTenure.Commit.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import lamplighter.apps.AppGuard;
import lamplighter.apps.AppHost;
import lamplighter.apps.AppTimeouts;
import lamplighter.apps.HostedApps;
import lamplighter.apps.RunTenure;
import lamplighter.apps.StartQueue;
import lamplighter.runner.run.RunListener;
import lamplighter.transport.http.Limits;
import lamplighter.transport.http.Relay;
import lamplighter.transport.net.EventLoops;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The gate in front of the demo app, with the test as both edge and protocol. */
@Timeout(60)
class RequestGateTest {
    private static final Duration LONG = Duration.ofHours(1);
    private static final int MAX_REQUESTS = 4;

    private final EventLoopGroup group = EventLoops.create("traffic", 1);
    private final HttpClient edge =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final FakeTenure tenure = new FakeTenure();
    private final TrafficThread traffic = new TrafficThread(group.next());
    private final AppMetrics metrics = new AppMetrics(new PrometheusRegistry());
    private HostedApps apps;
    private int port;

    private void open(Duration idle, Duration drain) throws IOException {
        open(DemoApp.on("box-1", traffic, metrics), idle, drain);
    }

    private void open(AppHost host, Duration idle, Duration drain) throws IOException {
        apps = new HostedApps(host, new AppTimeouts(LONG, idle, drain, LONG), AppGuard.NONE);
        port = Relay.toApps(group, Limits.BOX, new RequestGate(tenure::gate, apps, metrics, MAX_REQUESTS, drain))
                .listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .getPort();
    }

    @AfterEach
    void close() {
        edge.shutdownNow();
        var _ = group.shutdownGracefully(0, 1, SECONDS);
    }

    @Test
    void anAppIsNotWokenWhileACommitOfItsLastRunMayLand() throws Exception {
        var launches = new Semaphore(0);
        var launcher = new Launcher() {
            @Override
            public OptionalInt launch(RunTenure of, RunListener listener) {
                launches.release();
                return OptionalInt.of(1);
            }

            @Override
            public void stop(int run) {}

            @Override
            public void kill(int run) {}
        };
        open(
                new AppHost(
                        HttpRun.startedBy(launcher, traffic, null),
                        new StartQueue(() -> 1, traffic),
                        null,
                        LONG,
                        LONG,
                        traffic,
                        new AppLog(metrics)),
                LONG,
                LONG);
        tenure.saving = true;

        sendWhileGivenBack("shop");

        assertThat(launches.tryAcquire(2, SECONDS)).isFalse();
        tenure.saving = false;
        assertThat(launches.tryAcquire(30, SECONDS)).isTrue();
    }

    @Test
    void countIsShownOnlyOnceItIsSaved() throws Exception {
        open(LONG, LONG);
        var post = send("POST", "shop");
        var commit = tenure.nextCommit();
        assertThat(send("GET", "shop").get().body()).contains("\"count\":0");

        commit.accept(SAVED);

        assertThat(post.get().body()).isEqualTo("{\"app\":\"shop\",\"box\":\"box-1\",\"generation\":5,\"count\":1}\n");
        assertThat(send("GET", "shop").get().body()).contains("\"count\":1");
        assertThat(send("GET", "blog").get().body()).contains("\"count\":0");
    }

    @Test
    void unknownCommitIsNoRefusalAndCountsAtMostOnce() throws Exception {
        open(LONG, LONG);
        var first = send("POST", "shop");
        tenure.nextCommit().accept(UNKNOWN);
        assertThat(first.get().statusCode()).isEqualTo(504);
        assertThat(refusal(first)).isNull();

        var second = send("POST", "shop");
        tenure.nextCommit().accept(SAVED);
        assertThat(second.get().body()).contains("\"count\":2");
    }

    @Test
    void gateRefusesAnotherGenerationALapseAndAHandover() throws Exception {
        open(LONG, LONG);
        assertThat(refusal(sendRouted("GET", FakeTenure.route("shop", 4, "shop").replaceFirst("1 5", "1 4"))))
                .isEqualTo("not-owner");
        assertThat(refusal(sendRouted("GET", FakeTenure.route("../shop", 5, "shop"))))
                .isEqualTo("bad-request");
        tenure.open = false;
        assertThat(refusal(send("GET", "shop"))).isEqualTo("moving");
        tenure.leaseRunning = false;
        assertThat(refusal(send("GET", "shop"))).isEqualTo("lease-lapsed");
        assertThat(apps.appsAwake()).isZero();
    }

    @Test
    void replyCaughtByALapseLeavesWhenTheLeaseResumes() throws Exception {
        open(LONG, LONG);
        var post = replyCaughtByALapse();

        tenure.leaseRunning = true;

        assertThat(post.get().statusCode()).isEqualTo(200);
    }

    @Test
    void replyCaughtByALapseIsDroppedAtTheSeal() throws Exception {
        open(LONG, LONG);
        var post = replyCaughtByALapse();

        var killed = new CompletableFuture<Void>();
        apps.killAll(() -> killed.complete(null));

        killed.get();
        // With no answer at all, the edge treats it as it does the requests of a box that has died.
        assertThatThrownBy(post::get).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void handoverWaitsForAdmittedRequests() throws Exception {
        open(LONG, LONG);
        var post = send("POST", "shop");
        var commit = tenure.nextCommit();

        var retired = retire();
        assertStillWaiting(retired);
        commit.accept(SAVED);

        retired.get();
        assertThat(post.get().statusCode()).isEqualTo(200);
        assertThat(apps.isBusy(1)).isFalse();
    }

    @Test
    void tenureThatOpensAgainAfterItsAppsStoppedWakesThem() throws Exception {
        open(LONG, LONG);
        assertThat(send("GET", "shop").get().statusCode()).isEqualTo(200);
        retire().get();
        assertThat(apps.isBusy(1)).isFalse();

        tenure.open = true;

        assertThat(send("GET", "shop").get().statusCode()).isEqualTo(200);
        retire().get();
        assertThat(apps.isBusy(1)).isFalse();
    }

    @Test
    void handoverGivesUpOnARequestAtTheDrainTimeout() throws Exception {
        open(LONG, Duration.ofMillis(200));
        var post = send("POST", "shop");
        tenure.nextCommit();

        retire().get();

        assertThat(post.get().statusCode()).isEqualTo(504);
    }

    @Test
    void overloadIsShedAndOneAppCannotTakeAllTheRoom() throws Exception {
        open(LONG, LONG);
        var first = send("POST", "shop");
        var firstCommit = tenure.nextCommit();
        occupy("shop");
        assertThat(refusal(send("GET", "shop"))).isEqualTo("overloaded");
        occupy("blog");
        occupy("wiki");
        assertThat(refusal(send("GET", "mail"))).isEqualTo("overloaded");

        firstCommit.accept(SAVED);
        first.get();

        assertThat(send("GET", "mail").get().statusCode()).isEqualTo(200);
    }

    @Test
    void appStaysAwakeDuringARequestAndThenFallsAsleep() throws Exception {
        open(Duration.ofMillis(50), LONG);
        var post = send("POST", "shop");
        var commit = tenure.nextCommit();
        assertStillWaiting(post);
        assertThat(apps.isBusy(1)).isTrue();

        commit.accept(SAVED);

        eventually("it sleeps", () -> !apps.isBusy(1));
    }

    private void occupy(String app) throws InterruptedException {
        var _ = send("POST", app);
        assertThat(tenure.nextCommit()).isNotNull();
    }

    private CompletableFuture<HttpResponse<String>> replyCaughtByALapse() throws InterruptedException {
        var post = send("POST", "shop");
        var commit = tenure.nextCommit();
        tenure.leaseRunning = false;
        commit.accept(SAVED);
        assertStillWaiting(post);
        return post;
    }

    private CompletableFuture<Void> retire() {
        var retired = new CompletableFuture<Void>();
        tenure.open = false;
        apps.retire(tenure, () -> retired.complete(null));
        return retired;
    }

    private static void assertStillWaiting(CompletableFuture<?> result) {
        assertThatThrownBy(() -> result.get(300, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    }

    private void sendWhileGivenBack(String app) {
        var _ = send("GET", app).thenAccept(reply -> {
            if (reply.headers().allValues("Lamplighter-Refused").contains("bucket-away")) {
                sendWhileGivenBack(app);
            }
        });
    }

    private static String refusal(CompletableFuture<HttpResponse<String>> reply) {
        return reply.join().headers().firstValue("Lamplighter-Refused").orElse(null);
    }

    private CompletableFuture<HttpResponse<String>> send(String method, String app) {
        return sendRouted(method, FakeTenure.route(app, 5, app));
    }

    private CompletableFuture<HttpResponse<String>> sendRouted(String method, String route) {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/"))
                .header("Lamplighter-Route", route)
                .header("Lamplighter-Patient", "1")
                .method(method, BodyPublishers.noBody());
        return edge.sendAsync(request.build(), BodyHandlers.ofString());
    }
}
