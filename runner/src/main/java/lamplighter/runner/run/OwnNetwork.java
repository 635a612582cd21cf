package lamplighter.runner.run;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/** The network of a run that has one to itself. */
public interface OwnNetwork {
    String CALLED_OUT = "it called the outside before its box owned the app";

    /**
     * It has taken effect when this returns. It waits for a lock of the whole machine. One call at a time.
     *
     * @param mayNotAct asked just before held packets would leave, since they are past the lease's filter already. If so, or if the run
     *     {@linkplain #hasCalledOut has called out}, they stay, and this fails.
     */
    void setReach(Reach reach, BooleanSupplier mayNotAct) throws IOException;

    /** For a run that has queued nothing. */
    default void setReach(Reach reach) throws IOException {
        setReach(reach, () -> false);
    }

    /** Whether it is held, and has sent a packet to the outside since it was. It may be asked during a change. */
    boolean hasCalledOut() throws IOException;

    /** Once, when the run is gone. */
    Connections connectionsOf(String app);
}
