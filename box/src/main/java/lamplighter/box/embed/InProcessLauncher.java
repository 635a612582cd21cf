package lamplighter.box.embed;

import static java.lang.System.Logger.Level.WARNING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.box.apps.Launcher;
import lamplighter.box.apps.Preparer;
import lamplighter.box.process.Ending;
import lamplighter.box.process.Runner;
import lamplighter.node.HostPort;
import lamplighter.protocol.box.Gate;
import lamplighter.protocol.ownership.Tenure;

/**
 * Runs each embedded app behind a loopback server of its own, so that the gate treats it exactly as it treats a process.
 * A thread cannot be killed: a run is gone only when its handlers and its {@code close} have returned.
 */
final class InProcessLauncher implements Launcher {
    private static final System.Logger LOG = System.getLogger(InProcessLauncher.class.getName());
    private static final int MAX_AWAKE = 500;
    private static final int BACKLOG = 1024;

    static {
        // Otherwise the JDK's server makes a small reply wait 40 ms for an acknowledgement.
        System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
    }

    private final EmbeddedApp.Factory factory;
    private final Supplier<Gate> gate;
    private final Executor traffic;
    private final Duration stopTimeout;

    /** Each completes with how long the run's handlers may go on before they are interrupted. */
    private final Map<Integer, CompletableFuture<Duration>> endings = new HashMap<>();

    /** Only the box knows it, so no other program on the machine gets past the gate by calling an app's port. */
    private final String key = UUID.randomUUID().toString();

    private int lastRun;

    InProcessLauncher(EmbeddedApp.Factory factory, Supplier<Gate> gate, Executor traffic, Duration stopTimeout) {
        this.factory = factory;
        this.gate = gate;
        this.traffic = traffic;
        this.stopTimeout = stopTimeout;
    }

    static Preparer.Step preparing(EmbeddedApp.Prepare step, Duration timeout, Executor traffic) {
        return (app, ended) -> {
            var outcome = new CompletableFuture<Optional<String>>();
            Thread thread = Thread.ofVirtual().name("prepare " + app).start(() -> {
                try {
                    step.prepare(app);
                    outcome.complete(Optional.empty());
                } catch (Throwable e) {
                    outcome.complete(Optional.of("threw " + e));
                }
            });
            var _ = outcome.completeOnTimeout(Optional.of("did not finish in time"), timeout.toMillis(), MILLISECONDS)
                    .whenComplete((_, _) -> thread.interrupt())
                    .thenAcceptAsync(ended, traffic);
        };
    }

    @Override
    public OptionalInt launch(Tenure tenure, String app, Runner.Listener listener) {
        if (endings.size() >= MAX_AWAKE) {
            return OptionalInt.empty();
        }
        int run = ++lastRun;
        var ending = new CompletableFuture<Duration>();
        endings.put(run, ending);
        var ownership = new Ownership(app, tenure, gate.get());
        Thread.ofVirtual().name("app " + app).start(() -> {
            String why = live(ownership, ending, address -> traffic.execute(() -> listener.started(run, address)));
            ownership.end();
            traffic.execute(() -> {
                endings.remove(run);
                listener.gone(run, Ending.other(why));
            });
        });
        return OptionalInt.of(run);
    }

    /** Returns why the run ended. */
    private String live(Ownership ownership, CompletableFuture<Duration> ending, Consumer<String> listening) {
        try {
            EmbeddedApp app = factory.open(ownership);
            try {
                serve(app, ownership.app(), ending, listening);
            } finally {
                app.close();
            }
            return "closed";
        } catch (Throwable e) {
            return "it threw " + e;
        }
    }

    private void serve(EmbeddedApp app, String name, CompletableFuture<Duration> ending, Consumer<String> listening)
            throws IOException, InterruptedException {
        try (ExecutorService handlers = Executors.newVirtualThreadPerTaskExecutor()) {
            var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            HttpServer server = HttpServer.create(loopback, BACKLOG, "/", exchange -> handle(app, name, exchange));
            server.setExecutor(handlers);
            server.start();
            listening.accept(new HostPort(
                            loopback.getAddress().getHostAddress(),
                            server.getAddress().getPort())
                    .toString());
            Duration grace = ending.join();
            server.stop(0);
            handlers.shutdown();
            if (!handlers.awaitTermination(grace.toMillis(), MILLISECONDS)) {
                handlers.shutdownNow();
            }
        }
    }

    /** The JDK's server would close the connection without a word. */
    private void handle(EmbeddedApp app, String name, HttpExchange exchange) throws IOException {
        List<String> given = exchange.getRequestHeaders().getOrDefault(KEY_HEADER, List.of(""));
        if (!MessageDigest.isEqual(key.getBytes(UTF_8), given.getFirst().getBytes(UTF_8))) {
            exchange.sendResponseHeaders(403, -1);
            exchange.close();
            return;
        }
        try {
            app.handle(exchange);
        } catch (RuntimeException e) {
            LOG.log(WARNING, "app " + name + " failed on a request", e);
            throw e;
        }
        exchange.close();
    }

    @Override
    public String keyFor(int run) {
        return key;
    }

    @Override
    public void stop(int run) {
        end(run, stopTimeout);
    }

    @Override
    public void kill(int run) {
        end(run, Duration.ZERO);
    }

    private void end(int run, Duration grace) {
        CompletableFuture<Duration> ending = endings.get(run);
        if (ending != null) {
            ending.complete(grace);
        }
    }
}
