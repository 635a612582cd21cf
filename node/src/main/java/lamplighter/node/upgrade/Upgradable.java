package lamplighter.node.upgrade;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import lamplighter.node.MessagePipe;

/** A box or an edge, as the process that it leaves. An {@link IOException} says why it cannot be handed over now. */
public interface Upgradable {
    /**
     * @param descriptors those that the state names
     * @param patience for how long the node can stand still
     */
    record Paused(Object state, List<Integer> descriptors, Duration patience) {}

    /** What the new process needs in order to start. */
    Object offer() throws IOException, InterruptedException;

    /**
     * Stops acting, until {@link #resume} or {@link #retire}.
     *
     * @param pipes to be held, with all that they have delivered taken into the state
     * @param givenUp whether to wait no longer for a moment at which it can
     */
    Paused pause(List<MessagePipe<?>> pipes, BooleanSupplier givenUp) throws IOException, InterruptedException;

    /** The upgrade has failed, at whichever step. */
    void resume();

    /** It never acts again, and only finishes the connections that it has. Its ports are closed afterwards. */
    void retire(Peer successor);

    boolean hasConnections();

    /** Ends the connections of a retired node in order, and waits for a bounded time. */
    void drainConnections();
}
