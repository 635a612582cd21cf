package lamplighter.operator.backup;

/** What the operator has said of a restore. It matters only for a restore into another bucket than the backup's own. */
public enum Purpose {
    /** Nothing. The restore must prove that the backup's fleet has stopped. */
    UNSTATED,
    /** The backup's fleet has stopped for good. */
    SOURCE_IS_GONE,
    /** The backup's fleet runs on, and the copy's apps may reach nothing. */
    REHEARSAL
}
