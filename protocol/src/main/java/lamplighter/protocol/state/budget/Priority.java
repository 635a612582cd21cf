package lamplighter.protocol.state.budget;

/** The classes of request that wait for the {@link Budget}. Beats, the roster and seals outrank them all, and never wait. */
public enum Priority {
    /** Reads and writes of the bindings that a box is to take. */
    CLAIM,
    /** Handovers, which make work for claims. */
    RELEASE,
    COMMIT,
    /** All that an operator's command does, and a box's reads that nobody waits for. */
    HOUSEKEEPING
}
