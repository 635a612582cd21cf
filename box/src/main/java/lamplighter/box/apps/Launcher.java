package lamplighter.box.apps;

import java.util.OptionalInt;
import lamplighter.box.process.Runner;
import lamplighter.protocol.ownership.Tenure;

/** Starts and ends the runs of an {@link OnDemandApp}. All calls, in both directions, are on the traffic thread. */
public interface Launcher {
    /** The run's id, or nothing if the box has no room for another app. The listener is never called from within. */
    OptionalInt launch(Tenure tenure, String app, Runner.Listener listener);

    void stop(int run);

    void kill(int run);
}
