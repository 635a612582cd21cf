package lamplighter.protocol.state.app;

import org.jspecify.annotations.Nullable;

/**
 * What an operator wants of a volume. It always begins with a snapshot, in the same write of the head. So it can be undone, and an edit whose
 * snapshot the head lists has been made, and is not made again.
 *
 * @param snapshot the id for the present version
 * @param restore a snapshot to put in that version's place
 * @param staged the object that lists an upload to put in that version's place
 */
public record VolumeEdit(
        String snapshot, @Nullable String restore, @Nullable String staged) {
    public static VolumeEdit taking(String snapshot) {
        return new VolumeEdit(snapshot, null, null);
    }

    /** Whether no run may have the volume meanwhile. */
    public boolean replaces() {
        return restore != null || staged != null;
    }
}
