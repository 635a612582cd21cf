package lamplighter.edge.proxy;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_GATEWAY;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import io.netty.handler.codec.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.routing.HeldRequests;
import lamplighter.protocol.routing.RoutedRequest;
import lamplighter.protocol.routing.Routing;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.transport.http.Answers;
import lamplighter.transport.http.Envelope;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.Observer;
import lamplighter.transport.http.VersionHeader;
import org.jspecify.annotations.Nullable;

/** A {@link RoutedRequest} on one of the relay's exchanges, and on that exchange's event loop. */
sealed class ProxiedRequest extends RoutedRequest implements Observer, Scheduler permits ExecRequest {
    private final Exchange exchange;
    private final String hostname;
    private final ProxyMetrics metrics;
    private final @Nullable AccessLog log;
    private Decision.@Nullable Forward sent;

    ProxiedRequest(
            Exchange exchange,
            String hostname,
            Routing routing,
            HeldRequests held,
            ProxyMetrics metrics,
            @Nullable AccessLog log) {
        super(hostname, routing, held);
        this.exchange = exchange;
        this.hostname = hostname;
        this.metrics = metrics;
        this.log = log;
    }

    @Override
    protected Duration replyTimeout() {
        return exchange.edgesReplyTimeout();
    }

    @Override
    protected void forward(Decision.Forward route) {
        sent = route;
        exchange.forward(Proxy.upstream(route.owner()), new Envelope(route.route(), isPatient(), newlyWaiting()));
        exchange.countAgainstReplyTimeout(spentOnTheStart());
    }

    @Override
    protected boolean chargeConnection(String box, String app) {
        return exchange.takePlace(box, app);
    }

    @Override
    protected void refuse(Refusal refusal) {
        exchange.refuse(
                refusal == Refusal.UNKNOWN_HOSTNAME ? NOT_FOUND : SERVICE_UNAVAILABLE,
                refusal.text(),
                Refusals.explain(refusal));
    }

    @Override
    protected void fail() {
        exchange.fail(BAD_GATEWAY, "The app's box gave no reply, and the app may have seen the request.");
    }

    @Override
    public void replied(HttpResponse head) {
        noteReply(VersionHeader.takeFrom(head.headers()));
    }

    @Override
    public void refused(Exchange waiting, String reason) {
        Refusal refusal = Refusals.named(reason);
        if (refusal != null && refusal != Refusal.UNREACHABLE) {
            metrics.rerouted();
            refusedByBox(exchange.boxKnowsOfLines() ? refusal : meaningAtAnOldBox(refusal));
            return;
        }
        noteRefusal();
        if (reason.equals(Answers.CLOSING) || reason.equals(Answers.UNTRUSTED)) {
            unreachable(waiting, reason);
        } else {
            refuseIfUnseen(() -> exchange.refuse(
                    SERVICE_UNAVAILABLE, reason, "The app cannot take the request now: " + reason + "."));
        }
    }

    @Override
    public void unreachable(Exchange waiting, String why) {
        metrics.rerouted();
        undelivered();
    }

    @Override
    public void recalled(Exchange waiting) {
        metrics.rerouted();
        route();
    }

    @Override
    public void lost(Exchange waiting, String why) {
        if (dropped(exchange.isRepeatable())) {
            metrics.retried();
        } else {
            Observer.super.lost(waiting, why);
        }
    }

    @Override
    public void ended() {
        Duration waited = finish();
        if (waited != null) {
            metrics.heldFor(waited);
        }
        if (log != null) {
            log.add(exchange, hostname, sent);
        }
    }

    @Override
    protected Scheduler scheduler() {
        return this;
    }

    @Override
    public LocalTick now() {
        return new LocalTick(System.nanoTime());
    }

    @Override
    public Timer after(Duration delay, Runnable task) {
        var scheduled = exchange.eventLoop().schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    @Override
    public void execute(Runnable task) {
        exchange.eventLoop().execute(task);
    }
}
