package lamplighter.keeper;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import lamplighter.protocol.state.app.Lineage;
import org.jspecify.annotations.Nullable;

/** What the keeper says of a volume. A mark is {@link lamplighter.volume.Mark#sequence}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public sealed interface FromKeeper {
    int handle();

    /** Answers a ping, unless a volume's thread hangs. It is about no volume. */
    record Alive() implements FromKeeper {
        @Override
        public int handle() {
            return -1;
        }
    }

    /** The bucket has answered one more of the calls that load and open it. */
    record MovedOn(int handle) implements FromKeeper {}

    /** The tree is in memory. This comes again if the volume was found changed before it was mounted. */
    record Loaded(int handle) implements FromKeeper {}

    /** @param lineage null from 0.7.0 */
    record Opened(int handle, long mark, @Nullable Lineage lineage) implements FromKeeper {}

    /** One {@link Unmounted} or the end follows. */
    record Mounted(int handle) implements FromKeeper {}

    /** The volume is unharmed, and may be mounted again. */
    record NotMounted(int handle, String reason) implements FromKeeper {}

    /** That many changes are in the bucket. It also follows the saves that the keeper makes unasked. */
    record Saved(int handle, long changes, long mark) implements FromKeeper {}

    /** Packets wait for that many changes. It takes a {@code Save} to send them soon, so that all saves have their turns in one budget. */
    record Wanted(int handle, long changes) implements FromKeeper {}

    /** The bucket has refused a request for want of capacity. The keeper sends it again by itself. */
    record Throttled(int handle) implements FromKeeper {}

    /** The snapshot has been taken. */
    record Edited(int handle, String snapshot) implements FromKeeper {}

    /** As ordered, or because the kernel has ended the mount. The last save has begun, and is done once a {@link Saved} covers these changes. */
    record Unmounted(int handle, long changes) implements FromKeeper {}

    /**
     * All are zero until the volume is loaded.
     *
     * @param bytes what counts against the quota
     * @param storedBytes the objects that it has in the bucket, without snapshots
     * @param memoryBytes an estimate for its tree
     * @param restingBytes the keeper's memory for all sleeping volumes together. A keeper of 0.7.0 does not say.
     */
    record Status(
            int handle,
            long bytes,
            int files,
            long storedBytes,
            long memoryBytes,
            @Nullable Long restingBytes) implements FromKeeper {}

    /** @param mark of its last save or its opening, or 0 if it was never opened */
    record Ended(int handle, Cause cause, String reason, long mark) implements FromKeeper {}

    enum Cause {
        /** As ordered, with everything saved. */
        CLOSED,
        ABANDONED,
        /** Another owner has opened it. */
        SUPERSEDED,
        /** The head or an object is missing, corrupt or too old. The reason names it. */
        STATE_LOST,
        /** It was mounted before it was opened, and has changed since it was loaded. Nothing of that run was saved. */
        OUTDATED,
        /** An order was wrong, the box is short of something, or the keeper has a bug. */
        FAILED
    }
}
