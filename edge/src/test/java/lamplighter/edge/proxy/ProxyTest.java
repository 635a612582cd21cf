package lamplighter.edge.proxy;

import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import lamplighter.node.HostPort;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.routing.HeldRequests;
import lamplighter.protocol.routing.Routing;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.roster.Member;
import lamplighter.transport.BoxPort;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.Handler;
import lamplighter.transport.http.Limits;
import lamplighter.transport.http.Relay;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The proxy between a real client and real TLS boxes, with the router's decisions scripted. */
class ProxyTest implements Routing {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final Identity KEY = Identity.generate();

    private final EventLoopGroup group = EventLoops.create("test", 2);
    private final PrometheusRegistry metrics = new PrometheusRegistry();
    private final BlockingQueue<Runnable> waiters = new LinkedBlockingQueue<>();
    private final List<String> served = new CopyOnWriteArrayList<>();
    private volatile Decision decision = new Decision.Refuse(Refusal.UNKNOWN_HOSTNAME);
    private final Set<String> heardFrom = ConcurrentHashMap.newKeySet();
    private final Set<String> undialled = ConcurrentHashMap.newKeySet();
    private volatile Settings settings = Settings.DEFAULT;
    private volatile Duration silence = Duration.ZERO;
    private Limits limits = Limits.BOX;
    private Relay relay;
    private HeldRequests held;
    private InetSocketAddress edge;
    private HttpClient client;

    @Override
    public long nextRead() {
        return 0;
    }

    @Override
    public void catalogIsStale() {}

    @Override
    public Decision route(String hostname, long read) {
        if (hostname.endsWith(".orphan") && decision instanceof Decision.Forward(Route shop, Member owner)) {
            var app = new AppRef(shop.app().id(), hostname);
            return new Decision.Forward(new Route(hostname, app, 3, 1, 1, 9), owner);
        }
        assertThat(hostname).isEqualTo("shop.example");
        return decision;
    }

    @Override
    public void await(String hostname, Decision current, Runnable retry) {
        waiters.add(retry);
    }

    @Override
    public Settings settings() {
        return settings;
    }

    @Override
    public HeldRequests.Account account(String hostname, Refusal reason) {
        return new HeldRequests.Account(hostname, reason == Refusal.BUCKET_AWAY ? null : "box");
    }

    @Override
    public void answered(Decision.Forward route, @Nullable BindingVersion version, LocalTick sent, LocalTick now) {
        replied(route.owner());
    }

    @Override
    public void replied(Member box) {
        heardFrom.add(box.box());
    }

    @Override
    public Duration silenceOf(Member box) {
        return silence;
    }

    @Override
    public void dialFailed(String incarnation) {
        undialled.add(incarnation);
    }

    @AfterEach
    void stop() {
        client.shutdownNow();
        group.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
    }

    private void start(int seats, Duration patience) throws IOException {
        held = new HeldRequests(seats, patience);
        relay = Relay.toBoxes(group, limits, KEY, new Proxy(this, TrustedProxies.NONE, held, metrics, null));
        edge = relay.listen(ANY_PORT);
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(ProxySelector.of(edge))
                .build();
    }

    private void start() throws IOException {
        start(10, Duration.ofMinutes(1));
    }

    private Decision.Forward box(String name, long generation, Handler handler) throws IOException {
        Relay toApps = Relay.toApps(group, Limits.BOX, handler);
        var port = new BoxPort(KEY, toApps, Runnable::run, (_, verdict) -> verdict.accept(true), _ -> null);
        return routeTo(name, generation, HostPort.of(port.listen(ANY_PORT)).toString());
    }

    private static Decision.Forward routeTo(String name, long generation, String address) {
        var profile = new Profile(name, "p", address, KEY.fingerprint(), 1, "v");
        return new Decision.Forward(
                new Route("shop.example", new AppRef(new AppId("a".repeat(32)), "shop"), 3, generation, generation, 9),
                new Member(1, name, 1, profile, BoxState.SERVING));
    }

    private void serve(Exchange exchange) {
        served.add(exchange.envelope().app() + "@" + exchange.envelope().route().generation());
        exchange.respond(new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.copiedBuffer("served", UTF_8)));
    }

    private CompletableFuture<HttpResponse<String>> post() {
        return client.sendAsync(
                        HttpRequest.newBuilder(URI.create("http://SHOP.example.:8080/"))
                                .POST(HttpRequest.BodyPublishers.ofString("once"))
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .orTimeout(30, SECONDS);
    }

    private static void assertRefused(HttpResponse<String> reply, int status, String reason) {
        assertThat(reply.statusCode()).isEqualTo(status);
        assertThat(reply.headers().firstValue("Lamplighter-Refused")).contains(reason);
        assertThat(reply.headers().firstValue("Retry-After").isPresent()).isEqualTo(status == 503);
    }

    @Test
    void unknownAndOrphanedHostnamesAreRefusedAtOnceAndCounted() throws IOException {
        start();
        assertRefused(post().join(), 404, "unknown-hostname");
        decision = new Decision.Refuse(Refusal.NO_OWNER);
        assertRefused(post().join(), 503, "no-owner");
        assertThat(waiters).isEmpty();
        var refusals = (CounterSnapshot) metrics.scrape(name -> name.startsWith("lamplighter_edge_refusals"))
                .get(0);
        assertThat(refusals.getDataPoints())
                .filteredOn(point -> point.getValue() == 1)
                .map(point -> point.getLabels().get("reason"))
                .containsExactlyInAnyOrder("unknown-hostname", "no-owner");
    }

    @Test
    void aPostRefusedInAHandoverWaitsAndRunsOnceAtTheHeir() throws Exception {
        start();
        decision = box("old", 1, exchange -> {
            decision = new Decision.Hold(Refusal.MOVING);
            exchange.refuse(SERVICE_UNAVAILABLE, "moving", "Leaving.");
        });
        var reply = post();
        Runnable wake = waiters.poll(30, SECONDS);
        assertThat(held.count()).isOne();
        decision = box("heir", 2, this::serve);
        wake.run();
        assertThat(reply.join().body()).isEqualTo("served");
        assertThat(served).containsExactly("shop@2");
        assertThat(heardFrom).containsExactlyInAnyOrder("old", "heir");
        assertThat(held.count()).isZero();
    }

    /** The edge has 96 connections and 40 for boxes. 200 visitors of 100 orphans wait for the heir to start them. */
    @Test
    void requestsThatWaitForStartsLeaveConnectionsToABystanderOnTheSameBox() throws Exception {
        Limits box = Limits.BOX;
        limits = new Limits(
                96,
                136,
                box.headerBytes(),
                box.bodyBytes(),
                box.head(),
                box.idle(),
                box.stall(),
                box.reply(),
                box.quiet(),
                box.upstreamIdle());
        start(72, Duration.ofMinutes(1));
        var started = new CompletableFuture<Void>();
        var seated = new AtomicInteger();
        var together = new CopyOnWriteArrayList<Exchange>();
        decision = box("heir", 1, exchange -> {
            if (exchange.envelope().app().equals("shop")) {
                together.add(exchange);
                if (together.size() == 8) {
                    together.forEach(each -> each.eventLoop().execute(() -> serve(each)));
                }
            } else if (started.isDone()) {
                serve(exchange);
            } else if (exchange.envelope().patient()) {
                seated.incrementAndGet();
                var _ = started.thenRunAsync(() -> serve(exchange), exchange.eventLoop());
            } else {
                exchange.refuse(SERVICE_UNAVAILABLE, "waking", "Starting.");
            }
        });
        var orphans = new ArrayList<CompletableFuture<HttpResponse<String>>>();
        for (int i = 0; i < 200; i++) {
            orphans.add(client.sendAsync(
                    HttpRequest.newBuilder(URI.create("http://app-%d.orphan/".formatted(i % 100)))
                            .build(),
                    HttpResponse.BodyHandlers.ofString()));
            while (held.count()
                            + orphans.stream().filter(CompletableFuture::isDone).count()
                    <= i) {
                Thread.sleep(1);
            }
        }

        var bystanders = Stream.generate(this::post).limit(8).toList();
        assertThat(bystanders)
                .allSatisfy(reply -> assertThat(reply.join().body()).isEqualTo("served"));
        assertThat(seated.get()).isBetween(1, 9);

        started.complete(null);
        var replies = orphans.stream().map(CompletableFuture::join).toList();
        assertThat(replies).filteredOn(reply -> reply.statusCode() == 200).hasSizeGreaterThanOrEqualTo(30);
        assertThat(replies)
                .filteredOn(reply -> reply.statusCode() != 200)
                .allSatisfy(reply -> assertRefused(reply, 503, "overloaded"));
        assertThat(held.count()).isZero();
    }

    @Test
    void aBoxThatKeepsRefusingIsAskedAtAFallingRateUntilTheDeadline() throws IOException {
        start(10, Duration.ofSeconds(1));
        var asked = new AtomicInteger();
        decision = box("b", 1, exchange -> {
            asked.incrementAndGet();
            exchange.refuse(SERVICE_UNAVAILABLE, "lease-lapsed", "Lapsed.");
        });
        assertRefused(post().join(), 503, "lease-lapsed");
        assertThat(asked.get()).isBetween(2, 12);
    }

    @Test
    void butTheHoldBeginsAnewForAsLongAsTheBoxAwaitsItsMomentToMove() throws IOException {
        startWithAMoveThatOutlastsTheHold();

        assertThat(post().join().body()).isEqualTo("served");
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/G420-planned-move-outlasts-the-hold.md",
            withExceptions = AssertionError.class)
    void yetNoRequestIsHeldPastTheTimeout() throws IOException {
        startWithAMoveThatOutlastsTheHold();

        assertRefused(post().join(), 503, "moving");
    }

    private void startWithAMoveThatOutlastsTheHold() throws IOException {
        start(10, Duration.ofSeconds(5));
        var asked = new AtomicInteger();
        Decision heir = box("heir", 2, this::serve);
        decision = box("old", 1, exchange -> {
            decision = asked.incrementAndGet() == 12 ? heir : decision;
            refuseAfter(500, exchange, "moving");
        });
    }

    @Test
    void timeThatARequestSpentAtASilentBoxCountsAsHeld() throws IOException {
        start(10, Duration.ofSeconds(1));
        silence = Duration.ofSeconds(1);
        decision = box("b", 1, exchange -> refuseAfter(1100, exchange, "lease-lapsed"));

        assertRefused(post().join(), 503, "lease-lapsed");
        assertThat(waiters).isEmpty();
    }

    @Test
    void soDoesTheMomentForWhichABoxKeepsItEachTime() throws IOException {
        start(10, Duration.ofSeconds(1));
        var asked = new AtomicInteger();
        decision = box("b", 1, exchange -> {
            asked.incrementAndGet();
            refuseAfter(500, exchange, "bucket-away");
        });

        assertRefused(post().join(), 503, "bucket-away");
        assertThat(asked.get()).isLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"moving", "lease-lapsed"})
    void aWaitForItsAppsStartDoesNotThoughItWasHeldBefore(String reason) throws Exception {
        start(10, Duration.ofSeconds(5));
        Decision heir = box("heir", 2, this::serve);
        Decision slow = box("slow", 1, exchange -> {
            decision = new Decision.Hold(Refusal.MOVING);
            refuseAfter(5100, exchange, reason);
        });
        decision = new Decision.Hold(Refusal.MOVING);
        var reply = post();
        releaseTo(slow);
        releaseTo(heir);

        assertThat(reply.join().body()).isEqualTo("served");
    }

    @Test
    void norDoesALongPollsTimeWithABoxThatDies() throws Exception {
        start(10, Duration.ofSeconds(5));
        settings = settings.withRetryReads(true);
        Decision heir = box("heir", 2, this::serve);
        Decision.Forward doomed = box("doomed", 1, _ -> {});
        decision = new Decision.Hold(Refusal.MOVING);
        var reply = client.sendAsync(
                HttpRequest.newBuilder(URI.create("http://shop.example/")).build(),
                HttpResponse.BodyHandlers.ofString());
        releaseTo(doomed);
        Thread.sleep(5100);
        decision = new Decision.Refuse(Refusal.NO_OWNER);
        relay.abandon(Proxy.upstream(doomed.owner()));
        releaseTo(heir);

        assertThat(reply.get(30, SECONDS).body()).isEqualTo("served");
    }

    @ParameterizedTest
    @CsvSource({"MOVING, 200", "BUCKET_AWAY, 503"})
    void onlyRequestsThatAMoveHeldTakeTurnsAtAFullBox(Refusal heldFor, int status) throws Exception {
        start();
        var asked = new AtomicInteger();
        Decision full = box("heir", 2, exchange -> {
            if (asked.incrementAndGet() < 3) {
                refuseAfter(0, exchange, "overloaded");
            } else {
                serve(exchange);
            }
        });
        decision = new Decision.Hold(heldFor);
        var reply = post();
        releaseTo(full);

        assertThat(reply.join().statusCode()).isEqualTo(status);

        asked.set(0);
        assertThat(post().join().statusCode()).as("one that comes just after").isEqualTo(status);
    }

    private void releaseTo(Decision route) throws InterruptedException {
        Runnable wake = waiters.poll(30, SECONDS);
        assertThat(wake).as("it is held").isNotNull();
        decision = route;
        wake.run();
    }

    private static void refuseAfter(int millis, Exchange exchange, String reason) {
        var _ = exchange.eventLoop()
                .schedule(() -> exchange.refuse(SERVICE_UNAVAILABLE, reason, "Not now."), millis, MILLISECONDS);
    }

    @Test
    void aBoxsOwnReasonGoesStraightToTheClient() throws IOException {
        start();
        decision = box("b", 1, exchange -> exchange.refuse(SERVICE_UNAVAILABLE, "wake-failed", "It crashed."));
        assertRefused(post().join(), 503, "wake-failed");
        assertThat(waiters).isEmpty();
    }

    @Test
    void aBoxThatTakesNoConnectionIsARefusal() throws IOException {
        start(10, Duration.ofMillis(300));
        try (var unused = new Socket()) {
            unused.bind(ANY_PORT);
            decision = routeTo("gone", 1, "127.0.0.1:" + unused.getLocalPort());
            assertRefused(post().join(), 503, "unreachable");
            assertThat(undialled).containsExactly("gone");
        }
    }

    @Test
    void theTimeThatABoxHasToTakeAConnectionBeginsWithTheFirstDial() throws Exception {
        start();
        decision = new Decision.Hold(Refusal.BUCKET_AWAY);
        var reply = post();
        Runnable wake = waiters.poll(30, SECONDS);
        Thread.sleep(10_500);
        try (var unused = new Socket()) {
            unused.bind(ANY_PORT);
            decision = routeTo("b", 1, "127.0.0.1:" + unused.getLocalPort());
            wake.run();
            assertThat(waiters.poll(15, SECONDS)).as("it is held again").isNotNull();
        }
        decision = box("b", 1, this::serve);

        assertThat(reply.join().statusCode()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"GET, true, 200", "HEAD, true, 200", "GET, false, 502", "DELETE, true, 502"})
    void onlyAReadGoesToTheHeirOfABoxThatLeftItUnansweredAndOnlyIfAskedTo(String method, boolean retryReads, int status)
            throws Exception {
        start();
        settings = settings.withRetryReads(retryReads);
        var reply = sendToABoxThatDies(method, box("heir", 2, this::serve));

        assertThat(reply.statusCode()).isEqualTo(status);
        assertThat(served).hasSize(status == 200 ? 1 : 0);
    }

    @Test
    void aReadThatAnAppMayHaveSeenIsNeverCalledRefused() throws Exception {
        start(10, Duration.ofMillis(300));
        settings = settings.withRetryReads(true);
        var reply = sendToABoxThatDies("GET", new Decision.Refuse(Refusal.NO_OWNER));

        assertThat(reply.statusCode()).isEqualTo(502);
        assertThat(reply.headers().firstValue("Lamplighter-Refused")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"overloaded", "app-failed"})
    void norIsOneThatTheHeirRefuses(String reason) throws Exception {
        start();
        settings = settings.withRetryReads(true);
        var reply = sendToABoxThatDies(
                "GET", box("heir", 2, exchange -> exchange.refuse(SERVICE_UNAVAILABLE, reason, "No.")));

        assertThat(reply.statusCode()).isEqualTo(502);
        assertThat(reply.headers().firstValue("Lamplighter-Refused")).isEmpty();
    }

    @Test
    void aReadNeverReturnsToABoxThatMayHaveSeenIt() throws Exception {
        start();
        settings = settings.withRetryReads(true);
        Decision.Forward firstAgain = box("doomed", 3, this::serve);
        Decision.Forward[] second = new Decision.Forward[1];
        second[0] = box("second", 2, _ -> {
            decision = firstAgain;
            relay.abandon(Proxy.upstream(second[0].owner()));
        });

        assertThat(sendToABoxThatDies("GET", second[0]).statusCode()).isEqualTo(502);
        assertThat(served).isEmpty();
    }

    private HttpResponse<String> sendToABoxThatDies(String method, Decision afterwards) throws Exception {
        var arrived = new CompletableFuture<Exchange>();
        Decision.Forward doomed = box("doomed", 1, arrived::complete);
        decision = doomed;
        var reply = client.sendAsync(
                HttpRequest.newBuilder(URI.create("http://shop.example/"))
                        .method(method, HttpRequest.BodyPublishers.noBody())
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        arrived.get(30, SECONDS);
        decision = afterwards;
        relay.abandon(Proxy.upstream(doomed.owner()));
        return reply.get(30, SECONDS);
    }

    @Test
    void moreRequestsThanAnAppsShareAreHeldThroughAnOutageAndAllServed() throws Exception {
        Limits box = Limits.BOX;
        limits = new Limits(
                100,
                box.sockets(),
                box.headerBytes(),
                box.bodyBytes(),
                box.head(),
                box.idle(),
                box.stall(),
                box.reply(),
                box.quiet(),
                box.upstreamIdle());
        start(100, Duration.ofMinutes(1));
        decision = new Decision.Hold(Refusal.BUCKET_AWAY);
        var replies = Stream.generate(this::post).limit(90).toList();
        var wakes = new ArrayList<Runnable>();
        while (wakes.size() < replies.size()) {
            wakes.add(requireNonNull(waiters.poll(30, SECONDS)));
        }

        decision = box("b", 1, this::serve);
        wakes.forEach(Runnable::run);

        assertThat(replies).allMatch(reply -> reply.join().statusCode() == 200);
    }

    @Test
    void heldRequestsAreBoundedInTime() throws IOException {
        start(1, Duration.ofMillis(300));
        decision = new Decision.Hold(Refusal.BUCKET_AWAY);
        assertRefused(post().join(), 503, "bucket-away");
        assertThat(waiters).hasSize(1);
    }

    @Test
    void heldRequestsAreBoundedInNumberAndOneThatLeavesFreesItsSeat() throws Exception {
        start(1, Duration.ofMinutes(1));
        decision = new Decision.Hold(Refusal.BUCKET_AWAY);
        try (var first = new Socket(edge.getAddress(), edge.getPort())) {
            first.getOutputStream().write("GET / HTTP/1.1\r\nHost: shop.example\r\n\r\n".getBytes(UTF_8));
            assertThat(waiters.poll(30, SECONDS)).isNotNull();
            assertRefused(post().join(), 503, "overloaded");
        }
        for (int i = 0; i < 3000 && held.count() > 0; i++) {
            Thread.sleep(10);
        }
        var second = post();
        Runnable wake = waiters.poll(30, SECONDS);
        decision = box("b", 1, this::serve);
        wake.run();
        assertThat(second.join().statusCode()).isEqualTo(200);
        assertThat(served).hasSize(1);
    }
}
