package lamplighter.protocol.agent.slots;

/** A reason to run an app though no request waits for it. An upgrade in place passes these on by name. */
public enum Want {
    /** Visitors are expected, as after a move. It ends with the next start, whether that works or not. */
    VISITOR,
    /** It was in use on a box that died. It ends with the next start, whether that works or not. */
    FAILOVER,
    /** A time of its schedule has come. It ends when a run is ready, or its job has succeeded or has no try left. */
    SCHEDULE,
    /** It ends when a run is ready, and comes back once that run is gone. */
    ALWAYS_ON,
    /** A version is on trial. It ends with the verdict. */
    DEPLOY,
    /** A run made way for a deploy that did not succeed. It ends with the next start, whether that works or not. */
    RETURN
}
