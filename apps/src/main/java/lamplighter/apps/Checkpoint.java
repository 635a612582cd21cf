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

    /** That of a long job, as an agent passes it to its successor. An upgrade waits until any other run's writes stay. */
    record Saved(String id, long saved, boolean isProvisional, boolean owesFolders) {}

    private final HeldVolume held;
    private @Nullable Taken forNextRun;
    private @Nullable Taken ofRun;

    /** That of the first run whose writes stayed, if the same version has been started again at once, as after its keeper's death. */
    private @Nullable Taken ofEarlierRun;

    /** The version of that run, until the app's record has been asked to keep the folders that it brings. */
    private @Nullable Definition withNewFolders;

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

    void runLaunched(Definition version, boolean bringsFolders) {
        Taken stayed = beforeWritesThatStay();
        ofEarlierRun = stayed != null && stayed.version() == version.version() ? stayed : null;
        ofRun = isTakenFor(version) ? forNextRun : null;
        forNextRun = null;
        if (ofRun != null) {
            ofRun.volume().runLaunched();
        }
        withNewFolders = bringsFolders && ofRun != null && ofRun.volume().isProvisional() ? version : null;
    }

    /** The version whose folders must be stored before that volume's next save, which makes its writes stay. It is given only once. */
    @Nullable
    Definition takeFoldersOwedBy(LoadedVolume volume) {
        Definition owed = ofRun != null && ofRun.volume().equals(volume) ? withNewFolders : null;
        withNewFolders = null;
        return owed;
    }

    private @Nullable Taken beforeWritesThatStay() {
        if (ofEarlierRun != null || ofRun == null) {
            return ofEarlierRun;
        }
        return ofRun.volume().isProvisional() || ofRun.volume().saved() == ofRun.saved() ? null : ofRun;
    }

    @Nullable
    Saved save() {
        return ofRun == null
                ? null
                : new Saved(ofRun.id(), ofRun.saved(), ofRun.volume().isProvisional(), withNewFolders != null);
    }

    void restore(Saved saved, Definition version) {
        LoadedVolume volume = held.forRunOf(version);
        if (volume == null) {
            return;
        }
        ofRun = new Taken(volume, version.version(), saved.id(), saved.saved());
        withNewFolders = saved.owesFolders() ? version : null;
        if (saved.isProvisional()) {
            volume.setNextMount(new LoadedVolume.Terms(null, saved.id()));
            volume.runLaunched();
        }
    }

    /** What to add to the cause of the last run's failure. It is empty if the volume is as it was. */
    String whatStays() {
        Taken before = beforeWritesThatStay();
        return before == null
                ? ""
                : "; its writes to the volume stay, since they may have been seen, and snapshot %s is from before them"
                        .formatted(before.id());
    }
}
