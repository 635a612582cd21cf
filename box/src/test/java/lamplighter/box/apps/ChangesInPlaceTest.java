package lamplighter.box.apps;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static lamplighter.box.Eventually.eventually;
import static lamplighter.box.apps.AppFixture.assertStillWaiting;
import static lamplighter.box.apps.AppFixture.finish;
import static lamplighter.box.apps.AppFixture.refusal;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.runner.run.Ending;
import lamplighter.runner.sockets.UnreadBytes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is done to one app, or to one of its hostnames, touches nothing else in its slot. */
@Timeout(60)
class ChangesInPlaceTest {
    private static final String UPGRADE = "Connection: Upgrade\r\nUpgrade: websocket\r\n";

    @AutoClose
    private final AppFixture fixture = new AppFixture();

    private final FakeTenure.FakeApp shop = fixture.tenure.app("shop");
    private final CompletableFuture<Void> done = new CompletableFuture<>();

    @Test
    void aFenceCutsOnlyTheRequestsOfTheHostnameThatLeaves() throws Exception {
        fixture.drainTimeout = ofMillis(300);
        var staying = fixture.open().send("GET", "shop", "/poll");
        var stayingAtApp = fixture.nextOpen();
        fixture.hostname = "old.test";
        var leaving = fixture.send("GET", "shop", "/poll");
        fixture.nextOpen();

        fixture.apps.endRequests(shop, route -> route.hostname().equals("old.test"), () -> done.complete(null));

        done.get();
        assertThat(leaving.get().statusCode()).isEqualTo(504);
        finish(stayingAtApp, "news");
        assertThat(staying.get().body()).isEqualTo("news");
        assertThat(fixture.get("shop").get().body()).isEqualTo("run 1");
    }

    @Test
    void itWaitsForAnAppThatWorksOnAfterItsClientHasGoneButOnlyUntilThatHasFinished() throws Exception {
        var atApp = hangUpOn("old.test");

        fence("old.test");

        assertStillWaiting(done, ofMillis(300));
        finish(atApp, "late");
        done.get();
        assertThat(fixture.get("shop").get().body()).isEqualTo("run 1");
    }

    @Test
    void butNotIfThatRequestWasForAHostnameThatStays() throws Exception {
        hangUpOn("www.test");

        fence("old.test");

        done.get();
    }

    @Test
    void afterTheDrainTimeoutItWaitsOnlyUntilTheAppHasAnsweredALaterRequest() throws Exception {
        fixture.drainTimeout = ofMillis(100);
        hangUpOn("old.test");
        fixture.nextRun().hung = true;

        fence("old.test");

        var probe = fixture.nextOpen();
        assertThat(probe.getRequestHeaders().getFirst("Host")).isEqualTo("localhost");
        assertStillWaiting(done, ofMillis(300));
        finish(probe, "back");
        done.get();
        assertThat(fixture.runs).hasSize(1);
    }

    @Test
    void andAnAppThatAnswersNoneIsHung() throws Exception {
        fixture.drainTimeout = ofMillis(100);
        fixture.hangTimeout = ofMillis(500);
        hangUpOn("old.test");
        var run = fixture.nextRun();
        run.hung = true;

        fence("old.test");

        done.get();
        assertThat(run.isAlive()).isFalse();
    }

    @Test
    void thoughAnotherOfItsHostnamesHasAnIdleStream() throws Exception {
        fixture.drainTimeout = ofMillis(100);
        fixture.hangTimeout = ofMillis(500);
        hangUpOn("old.test");
        var run = fixture.nextRun();
        fixture.hostname = "www.test";
        try (var client = fixture.sendOnSocket("shop", "/poll")) {
            var stream = fixture.nextOpen();
            stream.sendResponseHeaders(200, 0);
            stream.getResponseBody().write('.');
            stream.getResponseBody().flush();
            assertThat(client.getInputStream().read()).isEqualTo('H');
            run.hung = true;

            fence("old.test");

            done.get();
        }
        assertThat(run.isAlive()).isFalse();
    }

    @Test
    void itWaitsForABusyWorkerThatHasYetToReadTheRequestThoughOthersAnswer() throws Exception {
        fixture.drainTimeout = ofMillis(100);
        fixture.open().get("shop").get();
        Runnable busyWorker = hangUpBeforeItIsRead(fixture.nextRun(), "old.test");

        fence("old.test");

        assertStillWaiting(done, ofMillis(1500));
        busyWorker.run();
        done.get();
        assertThat(fixture.runs).hasSize(1);
    }

    @Test
    void soItDoesForOneThatTheBoxHasCut() throws Exception {
        fixture.drainTimeout = ofMillis(100);
        fixture.open().get("shop").get();
        var run = fixture.nextRun();
        var busyWorker = new CompletableFuture<Runnable>();
        var others = run.workers;
        run.workers = busyWorker::complete;
        fixture.hostname = "old.test";
        var order = fixture.send("POST", "shop", "/");
        busyWorker.get();
        run.workers = others;

        fence("old.test");

        assertThat(order.get().statusCode()).isEqualTo(504);
        assertStillWaiting(done, ofMillis(1500));
        busyWorker.get().run();
        done.get();
    }

    @ParameterizedTest
    @CsvSource({"0x81, true", "0x89, false"})
    void andForAWebSocketsUnreadMessageThoughNotForAPing(int kind, boolean waits) throws Exception {
        fixture.listensAtOnce = false;
        fixture.hostname = "old.test";
        try (var server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                var client = fixture.open().sendOnSocket("shop", "/", UPGRADE)) {
            fixture.nextRun().announce(server.getLocalPort());
            try (var app = acceptWebSocket(server, client)) {
                client.getOutputStream().write(new byte[] {(byte) kind, (byte) 0x81, 0, 0, 0, 0, 'x'});
                assertThat(app.getInputStream().read()).isEqualTo(kind);

                fence("old.test");

                if (waits) {
                    assertStillWaiting(done, ofMillis(1500));
                    app.getInputStream().readAllBytes();
                }
                done.get();
            }
        }
    }

    @Test
    void anAppThatIsBehindGetsAWebSocketsLastMessage() throws Exception {
        fixture.listensAtOnce = false;
        byte[] message = {(byte) 0x81, (byte) 0x81, 0, 0, 0, 0, 'x'};
        try (var server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                var client = fixture.open().sendOnSocket("shop", "/", UPGRADE)) {
            fixture.nextRun().announce(server.getLocalPort());
            try (var app = acceptWebSocket(server, client)) {
                client.getOutputStream().write(message);
                client.shutdownOutput();

                for (int ping = 0; ping < 16; ping++) {
                    app.getOutputStream().write(new byte[] {(byte) 0x89, 0});
                    Thread.sleep(500);
                }

                assertThat(app.getInputStream().readAllBytes()).isEqualTo(message);
            }
        }
    }

    /** It might yet read the message, and nothing but its end takes that from it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAppThatOnlyPushesIsRestartedOnlyIfItsVisitorHasSentAMessage(boolean sends) throws Exception {
        fixture.listensAtOnce = false;
        fixture.hostname = "old.test";
        fixture.hangTimeout = Duration.ofSeconds(10); // The test itself must answer the handshake within that.
        try (var server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                var client = fixture.open().sendOnSocket("shop", "/", UPGRADE)) {
            var run = fixture.nextRun();
            run.announce(server.getLocalPort());
            try (var app = acceptWebSocket(server, client)) {
                if (sends) {
                    client.getOutputStream().write(new byte[] {(byte) 0x81, (byte) 0x81, 0, 0, 0, 0, 'x'});
                    assertThat(app.getInputStream().read()).isEqualTo(0x81);
                }

                fence("old.test");

                done.get();
                assertThat(run.isAlive()).isEqualTo(!sends);
            }
        }
    }

    private static Socket acceptWebSocket(ServerSocket server, Socket client) throws IOException {
        Socket app = acceptRequest(server);
        app.getOutputStream().write(("HTTP/1.1 101 Go\r\n" + UPGRADE + "\r\n").getBytes(UTF_8));
        assertThat(client.getInputStream().read()).isEqualTo('H');
        return app;
    }

    /** The box first connects just to see that the app listens. */
    private static Socket acceptRequest(ServerSocket server) throws IOException {
        Socket next = server.accept();
        if (next.getInputStream().read(new byte[4096]) > 0) {
            return next;
        }
        next.close();
        return acceptRequest(server);
    }

    @Test
    void andAnAppWhoseWorkerNeverReadsItIsHung() throws Exception {
        fixture.drainTimeout = ofMillis(100);
        fixture.hangTimeout = ofMillis(1500);
        fixture.open().get("shop").get();
        var run = fixture.nextRun();
        hangUpBeforeItIsRead(run, "old.test");

        fence("old.test");

        done.get();
        assertThat(run.isAlive()).isFalse();
    }

    @Test
    void theBoxsOwnContinueIsNoSignThatTheRequestWasRead() throws Exception {
        fixture.drainTimeout = ofMillis(100);
        fixture.open().get("shop").get();
        var run = fixture.nextRun();
        var busyWorker = new CompletableFuture<Runnable>();
        var others = run.workers;
        run.workers = busyWorker::complete;
        fixture.hostname = "old.test";
        try (var client = fixture.sendOnSocket("shop", "/", "Content-Length: 100000\r\n")) {
            while (client.getInputStream().available() == 0) {
                client.getOutputStream().write(new byte[10]);
                Thread.sleep(100);
            }
            assertThat(new String(client.getInputStream().readNBytes(12), UTF_8))
                    .isEqualTo("HTTP/1.1 100");
            busyWorker.get();
            run.workers = others;
        }

        fence("old.test");

        assertStillWaiting(done, ofMillis(1500));
        Thread.startVirtualThread(busyWorker.get());
        done.get();
    }

    @Test
    void anUnreadRequestIsNotForgottenAmongThoseThatAreKeptAsOne() throws Exception {
        fixture.drainTimeout = ofMillis(100);
        fixture.open().get("shop").get();
        var run = fixture.nextRun();
        Runnable busyWorker = hangUpBeforeItIsRead(run, "old.test");
        fixture.tenure.stuck = true; // So that none is settled meanwhile.
        for (int i = 0; i < 1001; i++) {
            try (var _ = fixture.sendOnSocket("shop", "/poll")) {
                fixture.nextOpen().close();
            }
        }
        fixture.tenure.stuck = false;

        fence("old.test");

        assertStillWaiting(done, ofMillis(1500));
        busyWorker.run();
        done.get();
    }

    @Test
    void anAppThatStillReadsAnAbandonedUploadIsNotHung() throws Exception {
        fixture.drainTimeout = ofMillis(100);
        fixture.hangTimeout = Duration.ofSeconds(6);
        fixture.hostname = "old.test";
        HttpExchange atApp;
        try (var client = fixture.open().sendOnSocket("shop", "/poll", "Content-Length: 60000\r\n")) {
            client.getOutputStream().write(new byte[60_000]);
            atApp = fixture.nextOpen();
            String app = "127.0.0.1:" + atApp.getLocalAddress().getPort();
            while (new UnreadBytes(() -> app, 0, atApp.getRemoteAddress()).getAsLong() < 50_000) {
                Thread.sleep(10);
            }
        }

        fence("old.test");

        for (int part = 0; part < 5; part++) {
            Thread.sleep(1500);
            assertThat(atApp.getRequestBody().readNBytes(10_000)).hasSize(10_000);
        }
        atApp.close();
        done.get();
        assertThat(fixture.nextRun().isAlive()).isTrue();
    }

    @Test
    void theTimeForWhichTheAppIsFrozenDoesNotCount() throws Exception {
        fixture.drainTimeout = ofMillis(100);
        hangUpOn("old.test");
        fixture.apps.freeze();

        fence("old.test");

        assertStillWaiting(done, ofMillis(700));
        fixture.apps.thaw();
        done.get();
    }

    @Test
    void norDoesTheTimeForWhichItWaitsForACommit() throws Exception {
        fixture.drainTimeout = ofMillis(100);
        fixture.tenure.stuck = true;
        hangUpOn("old.test");

        fence("old.test");

        assertStillWaiting(done, ofMillis(700));
        fixture.tenure.stuck = false;
        done.get();
    }

    /** Returns what reads the request. */
    private Runnable hangUpBeforeItIsRead(AppFixture.FakeRun run, String hostname) throws Exception {
        fixture.hostname = hostname;
        var reads = new CompletableFuture<Runnable>();
        var others = run.workers;
        run.workers = reads::complete;
        try (var client = fixture.sendOnSocket("shop", "/")) {
            reads.get();
            run.workers = others;
            client.shutdownOutput();
            assertThat(client.getInputStream().read()).isEqualTo(-1);
        }
        return reads.get();
    }

    /** Returns once the box has seen the client go. */
    private HttpExchange hangUpOn(String hostname) throws Exception {
        fixture.hostname = hostname;
        HttpExchange atApp;
        try (var client = fixture.open().sendOnSocket("shop", "/poll")) {
            atApp = fixture.nextOpen();
            client.shutdownOutput();
            assertThat(client.getInputStream().read()).isEqualTo(-1);
        }
        return atApp;
    }

    private void fence(String hostname) {
        fixture.apps.endRequests(shop, route -> route.hostname().equals(hostname), () -> done.complete(null));
    }

    @Test
    void aFenceGivesBackThoseThatTheAppHasNotSeen() throws Exception {
        fixture.listensAtOnce = false;
        var waiting = fixture.open().get("shop");
        fixture.nextRun();

        fixture.apps.endRequests(shop, _ -> true, () -> done.complete(null));

        done.get();
        assertThat(refusal(waiting)).isEqualTo("stale-catalog");
    }

    @Test
    void anEvictionWaitsForTheAppsRequestsAndItsRunButForNoNeighbour() throws Exception {
        fixture.stopsAtOnce = false;
        var own = fixture.open().send("GET", "shop", "/poll");
        var ownAtApp = fixture.nextOpen();
        var run = fixture.nextRun();
        var neighbours = fixture.send("GET", "blog", "/poll");
        var neighboursAtApp = fixture.nextOpen();

        shop.admits = false;
        fixture.apps.evict(shop, () -> done.complete(null));

        assertThat(refusal(fixture.get("shop"))).isEqualTo("moving");
        assertThat(run.askedToStop).isFalse();
        finish(ownAtApp, "last");
        assertThat(own.get().body()).isEqualTo("last");
        eventually("it is asked to stop", () -> run.askedToStop);
        assertStillWaiting(done, ofMillis(300));
        run.end(Ending.exited(0));
        done.get();
        finish(neighboursAtApp, "news");
        assertThat(neighbours.get().body()).isEqualTo("news");
        assertThat(fixture.get("blog").get().body()).isEqualTo("run 2");
    }

    @Test
    void aRunIsToldOfARaiseAndGoesOn() throws Exception {
        var _ = fixture.open().send("GET", "shop", "/poll");
        assertThat(fixture.nextOpen().getRequestHeaders().getFirst("Lamplighter-Generation"))
                .isNull();

        fixture.generation = 9;
        var _ = fixture.send("GET", "shop", "/poll");

        assertThat(fixture.nextOpen().getRequestHeaders().getFirst("Lamplighter-Generation"))
                .isEqualTo("9");
        assertThat(fixture.runs).hasSize(1);
    }

    @Test
    void anAppWhoseStateIsLostIsNamedAndNotStartedUntilThatIsMended() throws Exception {
        shop.state = new AppTenure.State.Lost();

        assertThat(refusal(fixture.open().get("shop"))).isEqualTo("state-lost");
        eventually("it is named", () -> fixture.apps.load().toString().contains("apps show shop"));
        assertThat(fixture.runs).isEmpty();
        assertThat(fixture.tenure.movesAskedFor).isEmpty();

        shop.state = new AppTenure.State.Known(null);
        assertThat(fixture.getAsAnEdge("shop", "/").get().body()).isEqualTo("run 1");
    }

    @Test
    void oneWhoseStateCannotBeReadWaitsAtItsEdge() throws Exception {
        shop.state = new AppTenure.State.Unavailable();

        assertThat(refusal(fixture.open().get("shop"))).isEqualTo("bucket-away");
        assertThat(fixture.runs).isEmpty();
    }
}
