package lamplighter.runner.run;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/** The network of a run that has one to itself. */
public interface OwnNetwork {
    /**
     * It has taken effect when this returns. It waits for a lock of the whole machine. One call at a time.
     *
     * @param mayNotAct asked just before held packets would leave, since they are past the lease's filter already. If so, or if the run
     *     {@linkplain #hasGivenUp has given up}, they stay, and this fails.
     */
    void setReach(Reach reach, BooleanSupplier mayNotAct) throws IOException;

    /** For a run that has queued nothing. */
    default void setReach(Reach reach) throws IOException {
        setReach(reach, () -> false);
    }

    /** Whether it is held, and a connection or a lookup that waited at the last call has been abandoned. It may be asked during a change. */
    boolean hasGivenUp() throws IOException;

    /** Once, when the run is gone. */
    Connections connectionsOf(String app);
}
