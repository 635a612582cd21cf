package lamplighter.simulator.volume;

/** What befalls a volume, those who work on it, and its bucket. */
public enum VolumeFault {
    /** A higher generation opens it, after an early look or with none. The old owner goes on as if its lease still ran. */
    TAKEOVER,
    /** The owner restores a snapshot as it closes, perhaps paused until after a takeover. */
    RESTORE,
    /** A command takes or restores a snapshot under the owner, and the same generation opens it again. */
    EDIT,
    /** The same for an upload, which may take two minutes. */
    IMPORT,
    /** Two or three open it at once, with the same generation or an older one. */
    RIVAL_OPENERS,
    /** The owner is killed or closes it, and the same generation opens it again. */
    RESTART,
    /** For up to two minutes, perhaps in the middle of a task. */
    PAUSE,
    LAPSE,
    CUT,
    /** One process's puts or deletes arrive up to two minutes late, or their answers do. */
    LATE_WRITES,
    /** A collector, which may pause at any call. */
    COLLECTION,
    /** A collector pauses before it reads a snapshot, which is then restored and pushed out. */
    COLLECTION_ACROSS_A_RESTORE,
    BACKUP,
    OUTAGE,
    THROTTLING,
    /** One {@link RequestFault} befalls up to half of all requests. */
    MISHAPS,
    /** One object is listed, and each read of it gives 404. */
    LISTED_KEY_MISSING,
    DELETION,
    /** The head or another object is lost, has a bit flipped, is cut short, or is replaced by another. */
    DAMAGE,
    /** The head goes back by up to half a minute. */
    HEAD_GOES_BACK;

    boolean harms() {
        return this == DELETION || this == DAMAGE || this == HEAD_GOES_BACK;
    }
}
