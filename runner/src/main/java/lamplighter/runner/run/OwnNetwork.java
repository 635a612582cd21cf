package lamplighter.runner.run;

import java.io.IOException;

/** The network of a run that has one to itself. */
public interface OwnNetwork {
    /** It has taken effect when this returns. It waits for a lock of the whole machine. One call at a time. */
    void setReach(Reach reach) throws IOException;

    /** Only while it is held: whether a connection or a lookup that waited at the last call has been abandoned. */
    boolean hasGivenUp() throws IOException;

    /** Once, when the run is gone. */
    Connections connectionsOf(String app);
}
