package lamplighter.protocol.agent.slots;

/**
 * For whom a box starts an app, or fetches its image or data. The most urgent come first, in queues and in their shares of the CPU, the
 * disk and the network (rule 14). The agent passes these to its guard by name.
 */
public enum Urgency {
    /** The app was awake on a box that has died or fallen silent. */
    ORPHAN,
    /** The app was asleep, or has been moved or deployed, and is wanted now. */
    WANTED,
    /** The app still serves, and waits for this box to get ready for it. */
    PLANNED,
    /** The app would come here if its box died. */
    STANDING;

    public boolean outranks(Urgency other) {
        return compareTo(other) < 0;
    }
}
