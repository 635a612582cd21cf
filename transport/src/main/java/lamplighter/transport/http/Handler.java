package lamplighter.transport.http;

import io.netty.handler.codec.http.HttpResponseStatus;

/** Decides what becomes of each request. It is called on the relay's event loops, and must not block. */
@FunctionalInterface
public interface Handler {
    /** A well-formed head has arrived. Forward or answer the exchange, now or later. */
    void handle(Exchange exchange);

    /** For counting: a refusal was sent, whether the handler's or the relay's own. */
    default void refused(String reason) {}

    /** For counting: an exchange ended in an error of ours, after an app may have seen it. */
    default void failed(HttpResponseStatus status) {}
}
