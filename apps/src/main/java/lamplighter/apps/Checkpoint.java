package lamplighter.apps;

import java.util.function.Consumer;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.volume.Retention;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot before a run of a version that is to take over from another. That run's writes and new folders are provisional until something
 * first leaves it (rule 30). If it ends before that, the volume is closed, and its next opening takes it back to the snapshot.
 *
 * <p>A snapshot is good for one run, under the opening that took it. Any other run may confirm writes, which an older snapshot lacks.
 */
final class Checkpoint {
    /** @param saved how many changes it holds */
    private record Taken(LoadedVolume volume, long version, String id, long saved) {}

    private final HeldVolume held;
    private @Nullable Taken forNextRun;
    private @Nullable Taken ofRun;
    private long lastVersion = -1;

    Checkpoint(HeldVolume held) {
        this.held = held;
    }

    boolean isTakenFor(Definition version) {
        return forNextRun != null
                && forNextRun.version() == version.version()
                && forNextRun.volume().equals(held.forRunOf(version));
    }

    void take(Definition version, LoadedVolume volume, Consumer<Boolean> isTaken) {
        // To take a snapshot raises the mark, so no earlier one has this id.
        String id = Retention.DEPLOY.id(version.version()
                + (version.version() == lastVersion ? Retention.AGAIN : "-at-")
                + volume.volume().mark());
        held.snapshot(volume, VolumeEdit.taking(id), taken -> {
            if (taken) {
                lastVersion = version.version();
                forNextRun = new Taken(volume, lastVersion, id, volume.saved());
            }
            isTaken.accept(taken);
        });
    }

    /** The snapshot to which a run of that version, launched now, could be taken back. */
    @Nullable
    String idFor(Definition version) {
        return forNextRun != null && isTakenFor(version) ? forNextRun.id() : null;
    }

    void runLaunched(Definition version) {
        ofRun = isTakenFor(version) ? forNextRun : null;
        forNextRun = null;
        if (ofRun != null) {
            ofRun.volume().runLaunched();
        }
    }

    /** What to add to the cause of the last run's failure. It is empty if the volume is as it was. */
    String whatStays() {
        Taken before = ofRun;
        return before == null
                        || before.volume().isProvisional()
                        || before.volume().saved() == before.saved()
                ? ""
                : "; its writes to the volume stay, since they may have been seen, and snapshot %s is from before them"
                        .formatted(before.id());
    }
}
