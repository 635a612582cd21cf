package lamplighter.box.apps;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import java.time.Duration;
import java.util.function.Supplier;
import lamplighter.apps.HostedApps;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.catalog.AppName;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.transport.http.AnswerCounter;
import lamplighter.transport.http.Answers;
import lamplighter.transport.http.Envelope;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.ExecMessages;
import lamplighter.transport.http.Handler;
import lamplighter.transport.http.Limits;

/**
 * Where every request from an edge comes in. It reaches an app only if the gate admits it (rule 12), and only if there
 * is room: a box sheds load rather than run out of memory, and an app gets in only while it has fewer requests
 * than there are places left.
 */
public final class RequestGate implements Handler {
    private final Supplier<Gate> gate;
    private final HostedApps apps;
    private final AppMetrics metrics;
    private final RequestPlaces places;
    private final Duration drain;

    public RequestGate(Supplier<Gate> gate, HostedApps apps, AppMetrics metrics, int maxRequests, Duration drain) {
        this.gate = gate;
        this.apps = apps;
        this.metrics = metrics;
        this.drain = drain;
        apps.hasPlacesFor(maxRequests);
        places = new RequestPlaces(maxRequests, Limits.BOX.connections());
    }

    @Override
    public void handle(Exchange exchange) {
        Envelope envelope = exchange.envelope();
        if (envelope == null || !AppName.isValid(envelope.app())) {
            exchange.refuse(BAD_REQUEST, Answers.BAD_REQUEST, "The request names no app.");
            return;
        }
        if (envelope.isExec() && !apps.areContainers()) {
            exchange.refuse(SERVICE_UNAVAILABLE, ExecMessages.NO_CONTAINER, "The box runs no containers.");
            return;
        }
        switch (gate.get().admit(envelope.route())) {
            case Gate.Admitted(AppTenure tenure) ->
                apps.serve(new AdmittedRequest(exchange, gate.get(), tenure, envelope.route(), places, metrics, drain));
            case Gate.Refused(Refusal refusal) ->
                exchange.refuse(
                        SERVICE_UNAVAILABLE, refusal.text(), "The box refused the request: " + refusal.text() + ".");
        }
    }

    @Override
    public AnswerCounter answerCounter() {
        return metrics.answerCounter();
    }
}
