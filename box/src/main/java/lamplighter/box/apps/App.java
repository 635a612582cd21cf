package lamplighter.box.apps;

import lamplighter.protocol.ownership.Tenure;

/** One app under one tenure, awake or asleep. */
public interface App {
    /** Answers an admitted request, waking first if need be. */
    void serve(AdmittedRequest visit);

    /** The tenure has closed: refuses the requests that the app has not seen, so that its next owner gets them. */
    void turnAwayWaiting();

    /** Goes to sleep gently. */
    void stop();

    /** Goes to sleep at once. */
    void kill();

    /** False only once nothing of it can run. */
    boolean isAwake();

    /** The kind of app that a box runs. */
    @FunctionalInterface
    interface Factory {
        /** @param changed to be called whenever {@link #isAwake} may have changed */
        App create(Tenure tenure, String name, Runnable changed);
    }
}
