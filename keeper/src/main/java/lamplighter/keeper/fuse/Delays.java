package lamplighter.keeper.fuse;

/** Hears when a volume keeps its run waiting, and how much work the run asks for. That time is not the app's (rule 29). */
public interface Delays {
    enum For {
        /** A call is being served. */
        CALL,
        /** A call is queued, and too much is unsent for it to be taken. */
        ROOM,
        /** A read needs the bucket. */
        FETCH,
        /** A reply or a commit is held, or a packet that its sender may be waiting on. */
        SAVE
    }

    void set(For reason, boolean isWaiting);

    /** One call reads or writes that much. */
    void moved(long bytes);
}
