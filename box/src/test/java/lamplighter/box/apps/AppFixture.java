package lamplighter.box.apps;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lamplighter.box.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import lamplighter.apps.AppGuard;
import lamplighter.apps.AppHost;
import lamplighter.apps.AppTimeouts;
import lamplighter.apps.HostedApps;
import lamplighter.apps.Keeper;
import lamplighter.apps.Machine;
import lamplighter.apps.Preparer;
import lamplighter.apps.RunTenure;
import lamplighter.apps.StartQueue;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.RunListener;
import lamplighter.transport.http.Limits;
import lamplighter.transport.http.Relay;
import lamplighter.transport.http.Upstream;
import lamplighter.transport.net.EventLoops;

/**
 * One slot of on-demand apps, with the test as edge, protocol and guard. A run answers with its id, except on paths
 * under {@code /poll} and {@code /events}, which it keeps open until the test finishes them.
 */
public final class AppFixture implements Launcher, AutoCloseable {
    static final Duration LONG = Duration.ofHours(1);

    final FakeTenure tenure = new FakeTenure();
    final List<FakeRun> runs = new CopyOnWriteArrayList<>();

    // Set before open().
    int maxAwake = 100;
    Path uploads;
    public Launcher launcher = this;
    int cores = 100;
    int maxRequests = 1000;
    Duration startTimeout = LONG;
    Duration hangTimeout = LONG;
    Duration drainTimeout = LONG;
    Preparer.Step prepare;
    Keeper keeper;

    volatile Duration edgesReplyTimeout = Duration.ofMinutes(1);
    volatile boolean patient = true;
    volatile long generation = 5;
    volatile String hostname = "www.test";
    volatile double idleCores;

    volatile Upstream.Check check;
    volatile boolean listensAtOnce = true;
    volatile boolean holdsBack;
    volatile boolean stopsAtOnce = true;
    HostedApps apps;

    private final EventLoopGroup group = EventLoops.create("traffic", 1);
    public final TrafficThread traffic = new TrafficThread(group.next());

    private final HttpClient edge =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Map<Integer, FakeRun> alive = new ConcurrentHashMap<>();
    private final BlockingQueue<FakeRun> launched = new LinkedBlockingQueue<>();
    private final BlockingQueue<HttpExchange> open = new LinkedBlockingQueue<>();
    private int port;

    private final Machine machine = new Machine() {
        @Override
        public double cores() {
            return cores;
        }

        @Override
        public double idleCores() {
            return idleCores;
        }
    };

    final class FakeRun {
        final int id = runs.size() + 1;
        final String app;
        volatile boolean hung;

        /** They read the connections that the server has accepted. */
        volatile Executor workers = Thread::startVirtualThread;

        volatile boolean lostItsWorker;
        volatile boolean askedToStop;
        private final RunListener listener;
        private volatile HttpServer server;
        private volatile boolean ended;

        FakeRun(String app, RunListener listener) {
            this.app = app;
            this.listener = listener;
        }

        void setHeld(boolean held) {
            traffic.execute(() -> listener.heldBack(id, held));
        }

        void listen() {
            try {
                server = HttpServer.create(loopback(), 64, "/", this::handle);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            server.setExecutor(task -> workers.execute(task));
            server.start();
            announce(server.getAddress().getPort());
        }

        void announce(int itsPort) {
            traffic.execute(() -> listener.started(id, "127.0.0.1:" + itsPort));
        }

        /** Takes no more connections, and goes on with the requests that it has. */
        void stopListening() throws Exception {
            int address = server.getAddress().getPort();
            Thread.startVirtualThread(() -> server.stop(600));
            eventually("it refuses connections", () -> {
                try (var _ = new Socket(InetAddress.getLoopbackAddress(), address)) {
                    return false;
                } catch (IOException refused) {
                    return true;
                }
            });
        }

        /** Returns once the box has been told. */
        void end(Ending ending) {
            ended = true; // A process is dead before its sockets close.
            if (server != null) {
                server.stop(0);
            }
            CompletableFuture.runAsync(
                            () -> {
                                if (alive.remove(id) != null) {
                                    listener.gone(id, ending);
                                }
                            },
                            traffic)
                    .join();
        }

        boolean isAlive() {
            return !ended;
        }

        private void handle(HttpExchange exchange) throws IOException {
            String path = exchange.getRequestURI().getPath();
            if (path.startsWith("/events")) {
                exchange.getResponseHeaders().set("Content-Type", "text/event-stream");
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("data: first\n\n".getBytes(UTF_8));
                exchange.getResponseBody().flush();
            }
            if (lostItsWorker) {
                exchange.sendResponseHeaders(502, -1);
                exchange.close();
            } else if (hung || path.startsWith("/poll") || path.startsWith("/events")) {
                open.add(exchange);
            } else {
                // Or a worker would be called later to read the box's close, and a test take that for its next request.
                exchange.getResponseHeaders().set("Connection", "close");
                finish(exchange, "run " + id);
            }
        }
    }

    public AppFixture open() throws IOException {
        var metrics = new AppMetrics(new PrometheusRegistry());
        var host = new AppHost(
                HttpRun.startedBy(launcher, traffic, uploads),
                new StartQueue(machine, traffic),
                prepare == null
                        ? null
                        : new Preparer(
                                prepare,
                                (app, definition, urgency, _, ended) -> prepare.run(app, definition, urgency, ended),
                                Preparer.DEFAULT_LEAD,
                                traffic,
                                new AppLog(metrics)),
                startTimeout,
                hangTimeout,
                traffic,
                new AppLog(metrics));
        apps = new HostedApps(host, new AppTimeouts(LONG, LONG, drainTimeout, Duration.ofSeconds(3)), AppGuard.NONE);
        port = Relay.toApps(group, Limits.BOX, new RequestGate(tenure::gate, apps, metrics, maxRequests, drainTimeout))
                .listen(loopback())
                .getPort();
        return this;
    }

    CompletableFuture<HttpResponse<String>> send(String method, String app, String path) {
        return send(method, app, path, BodyPublishers.noBody());
    }

    CompletableFuture<HttpResponse<String>> send(String method, String app, String path, BodyPublisher body) {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .header("Lamplighter-Route", FakeTenure.route(app, generation, hostname))
                .header("Lamplighter-Reply-Timeout", Long.toString(edgesReplyTimeout.toMillis()))
                .method(method, body);
        if (patient) {
            request.header("Lamplighter-Patient", "1");
        }
        return edge.sendAsync(request.build(), BodyHandlers.ofString());
    }

    public CompletableFuture<HttpResponse<String>> get(String app) {
        return send("GET", app, "/");
    }

    /** A GET that is sent again whenever the box gives it back, as an edge does while the slot is still here. */
    CompletableFuture<HttpResponse<String>> getAsAnEdge(String app, String path) {
        return send("GET", app, path)
                .thenCompose(reply -> reply.statusCode() == 503 && tenure.open
                        ? getAsAnEdge(app, path)
                        : CompletableFuture.completedFuture(reply));
    }

    /** A request whose client the test can take away. */
    Socket sendOnSocket(String app, String path) throws IOException {
        return sendOnSocket(app, path, "Content-Length: 0\r\n");
    }

    Socket sendOnSocket(String app, String path, String framing) throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        String head = "POST %s HTTP/1.1\r\nHost: %s\r\nLamplighter-Route: %s\r\n%s\r\n"
                .formatted(path, hostname, FakeTenure.route(app, generation, hostname), framing);
        socket.getOutputStream().write(head.getBytes(UTF_8));
        return socket;
    }

    FakeRun nextRun() throws InterruptedException {
        return launched.poll(30, SECONDS);
    }

    /** The next request that an app has kept open. */
    HttpExchange nextOpen() throws InterruptedException {
        return open.poll(30, SECONDS);
    }

    static void finish(HttpExchange exchange, String text) throws IOException {
        try (exchange) {
            if (exchange.getResponseCode() < 0) {
                exchange.sendResponseHeaders(200, text.length());
            }
            exchange.getResponseBody().write(text.getBytes(UTF_8));
        }
    }

    static String refusal(CompletableFuture<HttpResponse<String>> reply) {
        return reply.join().headers().firstValue("Lamplighter-Refused").orElse(null);
    }

    public static void assertStillWaiting(CompletableFuture<?> result, Duration span) {
        assertThatThrownBy(() -> result.get(span.toMillis(), MILLISECONDS)).isInstanceOf(TimeoutException.class);
    }

    @Override
    public OptionalInt launch(RunTenure of, RunListener listener) {
        if (alive.size() >= maxAwake) {
            return OptionalInt.empty();
        }
        var run = new FakeRun(of.app().name(), listener);
        runs.add(run);
        alive.put(run.id, run);
        if (holdsBack) {
            run.setHeld(true);
        } else if (listensAtOnce) {
            run.listen();
        }
        launched.add(run);
        return OptionalInt.of(run.id);
    }

    @Override
    public Keeper keeper() {
        return keeper;
    }

    @Override
    public Upstream.Check checkFor(int run, String address) {
        return check;
    }

    @Override
    public void stop(int run) {
        FakeRun stopping = runs.get(run - 1);
        stopping.askedToStop = true;
        if (stopsAtOnce) {
            Thread.startVirtualThread(() -> stopping.end(Ending.other("stopped")));
        }
    }

    @Override
    public void kill(int run) {
        stop(run);
    }

    @Override
    public void close() {
        edge.shutdownNow();
        listensAtOnce = false;
        runs.forEach(run -> run.end(Ending.other("stopped")));
        var _ = group.shutdownGracefully(0, 1, SECONDS);
    }

    private static InetSocketAddress loopback() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    }
}
