package lamplighter.edge.proxy;

import lamplighter.protocol.link.Refusal;
import lamplighter.protocol.routing.Decision;

/** What the proxy asks of the router, from its event loops. */
public interface Routes {
    Decision route(String hostname);

    /** Runs the task once, on any thread, when routing a held hostname again may give another answer. */
    void await(String hostname, Runnable retry);

    /** The box refused a request that was routed this way. */
    void refusedBy(Decision.Forward route, Refusal refusal);
}
