package lamplighter.simulator.volume;

/** What is counted of a volume's life, as evidence that a campaign reached it. */
public enum Outcome {
    OPENED,
    OPENED_UNCHANGED,
    OPENED_CHANGED,
    OPENING_REFUSED,
    CONFIRMED,
    SUPERSEDED,
    WAITED_FOR_ROOM,
    OBJECT_READ,
    READ_OUTDATED,
    SNAPSHOT_TAKEN,
    SNAPSHOT_READ,
    SNAPSHOT_GONE,
    RESTORED,
    EDITED,
    IMPORTED,
    EDIT_REFUSED,
    PERIODIC_SNAPSHOT,
    COLLECTED,
    COLLECTION_GIVEN_UP,
    DELETED,
    STATE_LOST
}
