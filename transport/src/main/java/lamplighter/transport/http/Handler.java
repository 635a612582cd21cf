package lamplighter.transport.http;

import java.net.InetSocketAddress;

/** Decides what becomes of each request. It is called on the relay's event loops, and must not block. */
@FunctionalInterface
public interface Handler {
    /** A well-formed head has arrived. Forward or answer the exchange, now or later. */
    void handle(Exchange exchange);

    /** A try at a new connection to the upstream has ended, its handshake included. */
    default void dialled(Upstream upstream, boolean connected) {}

    /** The relay itself has refused a client, with no {@link Exchange}: its head was malformed, or was not read. */
    default void rejected(InetSocketAddress peer, Tally answer) {}

    default AnswerCounter answerCounter() {
        return AnswerCounter.UNSEEN;
    }
}
