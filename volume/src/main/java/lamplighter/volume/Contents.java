package lamplighter.volume;

import java.util.List;

/** The file system, as a save sees it. A save calls these in this order, with nothing between the last three. */
public interface Contents {
    int MOST_ROOT_BYTES = 1 << 20;
    int MOST_HOT = 128;

    /** Runs the task, perhaps from within, once the tree shows one moment of its app. */
    default void awaitMoment(Runnable cut) {
        cut.run();
    }

    /**
     * All that is needed, besides objects, to rebuild the tree as it is now. It may use every object that has been added and not
     * dropped, and this method may add and drop more. Every save sends it whole, so it holds the latest small changes and little else.
     */
    byte[] root();

    /** The objects that an heir should fetch first. Those beyond {@link #MOST_HOT} are left out. */
    List<ObjectId> hot();

    /** How many changes there have been since the volume was opened. */
    long changes();
}
