package lamplighter.edge.admin;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import lamplighter.node.Meters;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.admin.Exchange;
import lamplighter.node.admin.Scope;
import lamplighter.protocol.state.link.EdgeProfile;
import org.jspecify.annotations.Nullable;

/**
 * The routes of the edge's admin port. Whatever reads every slot or every hostname runs on one "views" thread, so it
 * delays neither a health check nor a request.
 */
public final class EdgeApi implements AutoCloseable {
    private static final Duration SWEEP_GAP = Duration.ofMillis(200);
    /** Sweeps and overviews each rest this many times as long as they ran, however large the fleet. */
    private static final int REST = 10;

    private static final int MOST_QUEUED = 64;
    private static final String PAGE_POLICY =
            "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private final EdgeProfile edge;
    private final Fleet fleet;
    private final SlotWatch watch;
    private final FailureWatch failures;
    private final ChangeFeed feed;
    private final ScheduledThreadPoolExecutor views = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("views").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private @Nullable Overview overview;
    private long overviewExpires;

    public EdgeApi(
            AdminServer server,
            PrometheusRegistry metrics,
            EdgeProfile edge,
            Fleet fleet,
            Changes changes,
            LogCalls logs) {
        this.edge = edge;
        this.fleet = fleet;
        watch = new SlotWatch(fleet);
        failures = new FailureWatch(fleet);
        feed = new ChangeFeed(fleet);
        var queries = new Queries(fleet);
        var calls = new Calls(changes, logs);
        var writes = new Writes(fleet, changes, calls);
        server.get("/v1/apps/*/logs", logs::answer);
        AppCalls.addTo(server, calls);
        VolumeCalls.addTo(server, calls);
        new ArchiveCalls(changes).addTo(server);
        new FleetCalls(fleet).addTo(server, calls);
        HostnameCalls.addTo(server, calls, fleet, onViews(queries::search));
        server.get("/v1/members", queries::members)
                .get("/v1/hostnames/*", queries::hostname)
                .route("PUT", "/v1/hostnames/*", Scope.APPS, writes::put)
                .route("DELETE", "/v1/hostnames/*", Scope.APPS, writes::delete)
                .route("DELETE", "/v1/apps/*", Scope.APPS, writes::deleteApp)
                .get("/v1/ask", queries::ask)
                .get("/v1/changes", onViews(feed::subscribe))
                .get("/v1/status", onViews(this::status))
                .get("/v1/openapi.json", asset("openapi.json", "application/json"))
                .get("/", asset("status.html", "text/html; charset=utf-8"))
                .get("/status.css", asset("status.css", "text/css; charset=utf-8"))
                .get("/status.js", asset("status.js", "text/javascript; charset=utf-8"));
        var meters = new Meters(metrics, "lamplighter_edge_");
        meters.gauge(
                "dark_slots",
                "Slots whose hostnames this edge cannot route.",
                () -> watch.darkness().slots());
        meters.gauge(
                "orphan_age_seconds",
                "For how long the longest-dark slot has been dark at this edge.",
                () -> Unit.nanosToSeconds(watch.darkness().oldest().toNanos()));
        meters.gauge(
                "boxes",
                "Boxes in this edge's roster.",
                () -> fleet.roster().members().size());
        meters.gauge(
                "silent_boxes",
                "Boxes in the roster of which this edge has no current word.",
                () -> (double) fleet.roster().members().stream()
                        .filter(member -> !fleet.hears(member))
                        .count());
        views.execute(this::sweep);
    }

    private void sweep() {
        long began = System.nanoTime();
        logFailure(() -> feed.publish(watch.sweep(began)));
        long gap = Math.max(SWEEP_GAP.toNanos(), REST * (System.nanoTime() - began));
        var _ = views.schedule(this::sweep, gap, TimeUnit.NANOSECONDS);
    }

    private void status(Exchange exchange) {
        long began = System.nanoTime();
        if (overview == null || began - overviewExpires > 0) {
            overview = Overview.of(edge, fleet, watch, failures.look(began), began);
            overviewExpires = began + REST * (System.nanoTime() - began);
        }
        exchange.json(200, overview);
    }

    private Consumer<Exchange> onViews(Consumer<Exchange> handler) {
        return exchange -> {
            if (views.getQueue().size() > MOST_QUEUED) {
                exchange.header("retry-after", "1").error(429, "too many such requests are waiting");
                return;
            }
            views.execute(() -> {
                if (exchange.isOpen() && !logFailure(() -> handler.accept(exchange))) {
                    exchange.error(500, "the request failed; see the edge's log");
                }
            });
        };
    }

    /** The executor would swallow an exception. True if there was none. */
    private static boolean logFailure(Runnable task) {
        try {
            task.run();
            return true;
        } catch (RuntimeException e) {
            System.getLogger(EdgeApi.class.getName()).log(Level.ERROR, "a view of the fleet failed", e);
            return false;
        }
    }

    private static Consumer<Exchange> asset(String name, String type) {
        try (InputStream in = requireNonNull(EdgeApi.class.getResourceAsStream(name), name)) {
            byte[] content = in.readAllBytes();
            return exchange ->
                    exchange.header("content-security-policy", PAGE_POLICY).reply(200, type, content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        views.shutdownNow();
    }
}
