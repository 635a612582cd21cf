package lamplighter.protocol.state.app;

import java.time.Duration;

/** How long a stop can take. Whoever waits for an app to stop must wait that long. */
public final class StopTimeout {
    /** That a definition may ask for. A machine's shutdown waits for its apps. */
    public static final Duration LONGEST = Duration.ofMinutes(2);

    /** Each process has the timeout from its own signal, and a start script may need its processes signalled in turn. */
    private static final int MOST_TURNS = 4;

    private StopTimeout() {}

    /** After this much of its running time, all that is left of a run is killed. */
    public static Duration longestStop(Duration timeout) {
        return timeout.multipliedBy(MOST_TURNS);
    }
}
