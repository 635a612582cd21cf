package lamplighter.protocol.kernel.bucket;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The four calls of plain S3 that the protocol uses (rule 1). Keys are relative to the cluster's prefix.
 *
 * <p>Each call is one attempt: an implementation never retries. It may let a call wait for a connection, but not a beat. A call is made
 * on the protocol thread, and is answered there exactly once, later, within {@code 10 s} of running time. For a large body, that counts from when
 * the body last moved.
 */
public interface Bucket {
    /** Reads an object; with a known tag, only if it has changed. */
    void get(String key, @Nullable ETag known, Consumer<GetResult> reply);

    void put(Write write, Consumer<PutResult> reply);

    /** Reads one page, which may be short, or even empty, without being the last. */
    void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply);

    /**
     * Like any write, it may land long after a failure.
     *
     * @param version if given, another version is left alone, and that counts as deleted. Some stores ignore it.
     */
    void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply);

    /** Deletes whatever the key holds. */
    default void delete(String key, Consumer<DeleteResult> reply) {
        delete(key, null, reply);
    }
}
