package lamplighter.edge.proxy;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetSocketAddress;
import lamplighter.protocol.routing.HeldRequests;
import lamplighter.protocol.routing.Routing;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.roster.Member;
import lamplighter.transport.http.AnswerCounter;
import lamplighter.transport.http.Answers;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.Handler;
import lamplighter.transport.http.Tally;
import lamplighter.transport.http.Upstream;
import org.jspecify.annotations.Nullable;

/** Takes each request from the edge's relay, finds its hostname, and starts its {@link ProxiedRequest}. */
public final class Proxy implements Handler {
    private final Routing routing;
    private final TrustedProxies trusted;
    private final HeldRequests held;
    private final ProxyMetrics metrics;
    private final @Nullable AccessLog log;

    public Proxy(
            Routing routing,
            TrustedProxies trusted,
            HeldRequests held,
            PrometheusRegistry registry,
            @Nullable AccessLog log) {
        this.log = log;
        this.routing = routing;
        this.trusted = trusted;
        this.held = held;
        metrics = new ProxyMetrics(registry, held);
    }

    /** Each incarnation is an upstream of its own. */
    public static Upstream upstream(Member member) {
        return new Upstream(
                member.incarnation(),
                member.profile().address(),
                member.profile().key());
    }

    @Override
    public void handle(Exchange exchange) {
        metrics.received();
        HttpHeaders headers = exchange.request().headers();
        String host = headers.get(HttpHeaderNames.HOST);
        String hostname = HostHeader.hostname(host);
        if (hostname != null) {
            exchange.comesFrom(trusted.describeClient(headers, exchange.peer(), host));
            var request = new ProxiedRequest(exchange, hostname, routing, held, metrics, log);
            exchange.observe(request);
            request.route();
        } else {
            refuseHost(exchange, host);
        }
    }

    /** @param id that the app must have, or null for any */
    public Handler forExec(String app, @Nullable AppId id) {
        return exchange -> {
            metrics.received();
            var request = new ExecRequest(exchange, app, id, routing, held, metrics);
            exchange.observe(request);
            request.route();
        };
    }

    private void refuseHost(Exchange exchange, String host) {
        if (HostHeader.isAddress(host)) {
            exchange.refuse(
                    NOT_FOUND, Refusal.UNKNOWN_HOSTNAME.text(), "Requests are routed by Host: name an app's hostname.");
        } else {
            exchange.refuse(
                    BAD_REQUEST, Answers.BAD_REQUEST, "Host must be an ASCII hostname, with or without a port.");
        }
        if (log != null) {
            log.add(exchange, null, null);
        }
    }

    @Override
    public void rejected(InetSocketAddress peer, Tally answer) {
        if (log != null) {
            log.addRejected(peer, answer);
        }
    }

    @Override
    public void dialled(Upstream upstream, boolean connected) {
        if (!connected) {
            routing.dialFailed(upstream.id());
        }
    }

    @Override
    public AnswerCounter answerCounter() {
        return metrics.answerCounter();
    }
}
