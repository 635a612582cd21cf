package lamplighter.edge.proxy;

import lamplighter.protocol.routing.Decision;

/** What the proxy asks of the router, from its event loops. */
public interface Routes {
    Decision route(String hostname);

    /** Runs the task once, on any thread, when the hostname's decision is no longer this one, or within a second. */
    void await(String hostname, Decision decision, Runnable retry);
}
