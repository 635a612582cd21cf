package lamplighter.edge.proxy;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import lamplighter.protocol.link.Refusal;
import lamplighter.protocol.routing.Decision;
import lamplighter.transport.http.Answers;
import lamplighter.transport.http.Envelope;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.Observer;
import org.jspecify.annotations.Nullable;

/**
 * One request's way to its box: routed, perhaps held, and routed again for as long as no app can have seen it
 * (rule 12). The relay reports a refusal or a failed connection only when that is so; it ends every other failure
 * itself, with 502 or 504.
 */
final class ProxiedRequest implements Observer {
    /** The pause before a route that just failed is tried again. It doubles each time. */
    private static final Duration FIRST_PAUSE = Duration.ofMillis(10);

    private static final Duration LONGEST_PAUSE = Duration.ofMillis(250);
    /** A box that takes no connection, but that the router still believes in, is tried this many times. */
    private static final int CONNECTION_TRIES = 3;

    private final Exchange exchange;
    private final String hostname;
    private final Routes routes;
    private final HeldRequests room;
    private final ProxyMetrics metrics;

    private Decision.@Nullable Forward tried;
    private int failedConnections;
    private long pauseNanos = FIRST_PAUSE.toNanos();
    private boolean waited;
    private long waitingSince;
    private long heldNanos;
    private boolean seated;
    private boolean awaiting;
    private @Nullable Future<?> timer;

    ProxiedRequest(Exchange exchange, String hostname, Routes routes, HeldRequests room, ProxyMetrics metrics) {
        this.exchange = exchange;
        this.hostname = hostname;
        this.routes = routes;
        this.room = room;
        this.metrics = metrics;
    }

    void route() {
        act(routes.route(hostname));
    }

    private void act(Decision decision) {
        switch (decision) {
            case Decision.Forward route -> forward(route);
            case Decision.Refuse(Refusal refusal) -> refuse(refusal);
            case Decision.Hold(Refusal refusal) -> hold(decision, refusal.text(), Long.MAX_VALUE);
        }
    }

    private void forward(Decision.Forward route) {
        stopWaiting();
        if (tried != null && !tried.owner().incarnation().equals(route.owner().incarnation())) {
            failedConnections = 0;
        }
        tried = route;
        new Envelope(route.app(), route.slot(), route.generation(), route.catalog())
                .writeTo(exchange.request().headers());
        exchange.forward(Proxy.upstream(route.owner()));
    }

    @Override
    public void refused(Exchange waiting, String reason) {
        if (Refusals.named(reason) != null) {
            routeAgain(reason, true);
        } else if (reason.equals(Answers.CLOSING) || reason.equals(Answers.UNTRUSTED)) {
            routeAgain(reason, ++failedConnections < CONNECTION_TRIES);
        } else {
            refuse(reason);
        }
    }

    @Override
    public void unreachable(Exchange waiting, String why) {
        routeAgain(Answers.UNREACHABLE, ++failedConnections < CONNECTION_TRIES);
    }

    private void routeAgain(String reason, boolean mayRepeat) {
        metrics.rerouted();
        Decision decision = routes.route(hostname);
        if (!decision.equals(tried)) {
            act(decision);
        } else if (mayRepeat) {
            long pause = pauseNanos;
            pauseNanos = Math.min(2 * pause, LONGEST_PAUSE.toNanos());
            hold(decision, reason, pause);
        } else {
            refuse(reason);
        }
    }

    /** Routes again when the decision changes, or after the pause. A request that cannot wait is refused. */
    private void hold(Decision decision, String reason, long pause) {
        long now = System.nanoTime();
        if (!waited) {
            waited = true;
            waitingSince = now;
        }
        long left = room.patience().toNanos() - (now - waitingSince);
        if (left <= 0) {
            refuse(reason);
            return;
        }
        if (!seated && !room.enter()) {
            refuse(Answers.OVERLOADED);
            return;
        }
        seated = true;
        cancelTimer();
        timer = exchange.eventLoop().schedule(this::route, Math.min(pause, left), TimeUnit.NANOSECONDS);
        if (!awaiting) {
            awaiting = true;
            routes.await(hostname, decision, () -> exchange.eventLoop().execute(this::woken));
        }
    }

    private void woken() {
        awaiting = false;
        if (seated) {
            route();
        }
    }

    private void refuse(Refusal refusal) {
        exchange.refuse(
                refusal == Refusal.UNKNOWN_HOSTNAME ? NOT_FOUND : SERVICE_UNAVAILABLE,
                refusal.text(),
                Refusals.explain(refusal));
    }

    private void refuse(String reason) {
        Refusal refusal = Refusals.named(reason);
        if (refusal != null) {
            refuse(refusal);
        } else {
            exchange.refuse(SERVICE_UNAVAILABLE, reason, "The app cannot take the request now: " + reason + ".");
        }
    }

    @Override
    public void ended() {
        stopWaiting();
        if (waited) {
            metrics.heldFor(heldNanos);
        }
    }

    private void stopWaiting() {
        cancelTimer();
        if (seated) {
            seated = false;
            room.leave();
            heldNanos = System.nanoTime() - waitingSince;
        }
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }
}
