package lamplighter.keeper.fuse;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Stops a run's stores for one write-back. It need not wait for the threads to freeze: a store into a page that has been sent faults, and a
 * thread that has entered the kernel runs no further instruction of its own.
 */
final class Freezer {
    private final @Nullable Path cgroup;
    private boolean isFrozen;

    /** @param cgroup one that nobody else freezes, so that a thaw here undoes none of the guard's. With null, nothing is frozen. */
    Freezer(@Nullable Path cgroup) {
        this.cgroup = cgroup;
    }

    void set(boolean next) throws IOException {
        if (cgroup == null || next == isFrozen) {
            return;
        }
        isFrozen = next;
        try {
            Files.writeString(cgroup.resolve("cgroup.freeze"), next ? "1" : "0", WRITE);
        } catch (IOException e) {
            // A cgroup is removed only once its last process has gone.
            if (Files.exists(cgroup)) {
                throw e;
            }
        }
    }
}
