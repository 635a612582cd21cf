package lamplighter.protocol.state.catalog;

import java.util.List;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import org.jspecify.annotations.Nullable;

/**
 * An app: its id, and the slot that has its state. Of the rows of one name, at most one is not gone.
 *
 * <pre>
 * NEW --a hostname goes live, or it is defined--> LIVE --> MOVING --its state is in the other slot--> MOVED --the old copy is dropped--> LIVE
 * RESTORING --its restore has ended--> LIVE
 * any of these --> DELETING --it has stopped, and its state is dropped--> GONE
 * </pre>
 *
 * @param offset see {@link #generation}
 * @param move its last move between slots, or null
 * @param defined whether it may have a definition. It is set first, so that a definition cannot be lost unnoticed with its slot.
 */
public record AppRow(
        String name,
        AppId id,
        int slot,
        long offset,
        Status status,
        @Nullable Move move,
        long version,
        boolean defined) implements Row {
    /** An app with no definition. */
    public AppRow(String name, AppId id, int slot, long offset, Status status, @Nullable Move move, long version) {
        this(name, id, slot, offset, status, move, version, false);
    }

    public enum Status {
        /** No edge has ever routed to it. */
        NEW,
        /** As {@link #NEW}, but made by a restore under a deleted app's id. Only a restore may finish it. It needs format 5. */
        RESTORING,
        LIVE,
        /** Edges hold its requests. */
        MOVING,
        MOVED,
        DELETING,
        GONE
    }

    /**
     * @param other where it is going while it is moving, and where it came from afterwards. Once the move is over, its own slot.
     * @param began the version that began the move. The app has arrived in a binding whose fence for it is that high.
     * @param version the one that began the present step. The row's own may rise meanwhile.
     */
    public record Move(int other, long began, long version, StoreTime at) {}

    /** Among the rows of one name, the app that has it. */
    public static @Nullable AppRow among(List<Row> rows) {
        for (Row row : rows) {
            if (row instanceof AppRow app && !app.isGone()) {
                return app;
            }
        }
        return null;
    }

    public AppRef ref() {
        return new AppRef(id, name);
    }

    /**
     * The generation of the app and its hostnames, given its slot's. The offset raises the app alone, with no change of
     * owner, and the result still rises with every claim.
     */
    public long generation(long slotGeneration, long claims) {
        return Math.max(slotGeneration, offset + claims);
    }

    @Override
    public boolean isGone() {
        return status == Status.GONE;
    }

    /** Whether it was made with a definition, which its slot may not have yet. It takes no hostname until then. */
    public boolean isBeingCreated() {
        return isNew() && defined;
    }

    public boolean isNew() {
        return status == Status.NEW || isBeingRestored();
    }

    public boolean isBeingRestored() {
        return status == Status.RESTORING;
    }

    public boolean isDeleting() {
        return status == Status.DELETING;
    }

    @Override
    public boolean isUnsettled() {
        return status == Status.MOVING || status == Status.MOVED || isDeleting();
    }

    /** Whether the app has been settled in one slot ever since that earlier row of its own. It may have been raised. */
    public boolean hasStayedSince(AppRow earlier) {
        return !isUnsettled() && offset >= earlier.offset && equals(earlier.withOffset(offset, version));
    }

    /** The slots that may have its state. */
    public IntStream slots() {
        return move == null
                ? IntStream.of(slot)
                : IntStream.of(slot, move.other()).distinct();
    }

    public AppRow with(Status next, long newVersion) {
        return new AppRow(name, id, slot, offset, next, move, newVersion, defined);
    }

    public AppRow withOffset(long newOffset, long newVersion) {
        return new AppRow(name, id, slot, newOffset, status, move, newVersion, defined);
    }

    public AppRow withDefined(boolean isDefined) {
        return new AppRow(name, id, slot, offset, status, move, version, isDefined);
    }
}
