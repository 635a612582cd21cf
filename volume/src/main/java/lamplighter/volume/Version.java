package lamplighter.volume;

import java.util.List;
import java.util.function.Consumer;

/** What a file system reads a volume through: its owner's {@link Volume}, or anybody's {@link View}. */
public interface Version {
    /** What the file system gave as {@link Contents#root}. It is empty in a new volume, and never to be changed. */
    byte[] root();

    /** What it gave as {@link Contents#hot}. Those that the root does not use may be missing from the bucket. */
    List<ObjectId> hot();

    /** Gets a whole object, however long the bucket is away. Calls for one object share a request, and nothing is cached. */
    void fetch(ObjectId id, Consumer<FetchResult> reply);
}
