package lamplighter.protocol.ownership;

import lamplighter.protocol.time.LocalTick;

/** The apps on a box, as the protocol commands them. Calls come on the protocol thread; callbacks may run on any. */
public interface Apps {
    /**
     * The incarnation may serve until then; it can be earlier than last time. The apps must be frozen by
     * {@code until + Lease.STOP_MARGIN} even if the agent is not running, so the guard needs to know.
     */
    void leaseExtended(String incarnation, LocalTick until);

    /** The lease has lapsed. */
    void freeze();

    /** The lease runs again, and nothing was lost. */
    void thaw();

    /** Lets admitted requests finish and stops the tenure's apps, which may still commit. Done once confirmed. */
    void retire(Tenure tenure, Runnable done);

    /** Kills the tenure's apps without thawing them. Done once confirmed. It may overtake {@link #retire}. */
    void kill(Tenure tenure, Runnable done);

    /** The incarnation is over: kills every app without thawing it. Done once confirmed. */
    void killAll(Runnable done);

    /** Whether an app of the slot is awake. */
    boolean isBusy(int slot);
}
