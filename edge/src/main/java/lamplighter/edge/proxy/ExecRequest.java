package lamplighter.edge.proxy;

import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.PRECONDITION_FAILED;
import static io.netty.handler.codec.http.HttpResponseStatus.TOO_MANY_REQUESTS;

import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.routing.HeldRequests;
import lamplighter.protocol.routing.Routing;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.transport.http.Answers;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.ExecMessages;
import org.jspecify.annotations.Nullable;

/** A request of {@code apps exec}. It is routed by its app's name, and waits as a visitor's does. It is a POST, and so is never sent twice. */
final class ExecRequest extends ProxiedRequest {
    private final Exchange exchange;
    private final String app;

    /** Its caller's, or else the first that had the name (rule 21). */
    private @Nullable AppId id;

    ExecRequest(
            Exchange exchange,
            String app,
            @Nullable AppId id,
            Routing routing,
            HeldRequests held,
            ProxyMetrics metrics) {
        super(exchange, Routing.keyOfApp(app), routing, held, metrics, null); // The access log is for visitors.
        this.exchange = exchange;
        this.app = app;
        this.id = id;
    }

    @Override
    protected void forward(Decision.Forward route) {
        id = id == null ? route.route().app().id() : id;
        if (id.equals(route.route().app().id())) {
            super.forward(route);
        } else {
            exchange.refuse(PRECONDITION_FAILED, "another-app", "the app " + app + " has another id now");
        }
    }

    @Override
    protected void refuse(Refusal refusal) {
        if (refusal == Refusal.UNKNOWN_HOSTNAME) {
            exchange.refuse(
                    NOT_FOUND, "unknown-app", "there is no app named " + app + " with a definition or a hostname");
        } else {
            super.refuse(refusal);
        }
    }

    @Override
    public void refused(Exchange waiting, String reason) {
        switch (reason) {
            case ExecMessages.NO_CONTAINER ->
                exchange.refuse(CONFLICT, reason, "the app " + app + " is no container: its box has no --app-runtime");
            // One of 0.6.1 finds no route in the request.
            case ExecMessages.OLD_BOX, Answers.BAD_REQUEST ->
                exchange.refuse(
                        CONFLICT,
                        ExecMessages.OLD_BOX,
                        "the app's box or its guard is of 0.6.1 or before; upgrade and restart that box");
            case ExecMessages.TOO_MANY ->
                exchange.refuse(TOO_MANY_REQUESTS, reason, "the app or its box runs as many commands as it may");
            default -> super.refused(waiting, reason);
        }
    }

    @Override
    public boolean isReopened() {
        return false;
    }

    @Override
    public boolean keepsUnreadMessages() {
        return false;
    }
}
