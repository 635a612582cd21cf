package lamplighter.runner.run;

import java.io.IOException;
import java.util.List;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.runner.tools.Tool;
import org.jspecify.annotations.Nullable;

/** All the enclosures of one guard. They begin frozen. Any thread may call. */
public interface Enclosures {
    /** @param label begins its name: the app's id, or a word for one that is made before its app is known */
    Enclosure open(String label) throws IOException;

    /** Runs programs that work for apps, with the share that their urgency is due. They are never frozen. */
    default Tool toolFor(Urgency urgency) {
        return new Tool(List.of());
    }

    /** What to put before the keeper's command line. It gets as much CPU as all the runs together, so neither side can starve the other. */
    default List<String> forKeeper() {
        return List.of();
    }

    /** Keeps a busy agent or busy apps from starving an orphan's start or its fetch. Returns what ends that, which is to be run once. */
    default Runnable reserveCpu(double orphansWeight) {
        return () -> {};
    }

    /** Kills all that an earlier incarnation has left. */
    void beginIncarnation(String incarnation);

    /** Once a freeze has returned, none of their processes runs its own code again, nor does one that enters later. */
    void setFrozen(boolean frozen);

    /** Where the kernel can see to it, their sockets send data only until then, or with null not at all. */
    default void sendUntil(@Nullable LocalTick end) {}

    /** The id of the filter that sees to it, if there is one. */
    default @Nullable Integer sendFilter() {
        return null;
    }

    /** For the rest of the incarnation, {@link #sendUntil} has no effect. */
    default void sendFreely() {}

    /** The incarnation's lease will not resume, so the connections whose data {@link #sendUntil} holds back may be reset. */
    default void abandonHeldData() {}

    /** Whether a freeze is complete. A thread that is inside a slow call, such as a write to a file, goes on with it until then. */
    boolean areFrozen();

    /** Kills each enclosure whose freeze is not complete. */
    void killUnfrozen();

    /** Kills all that is left, and gives back what it can. */
    void close();
}
