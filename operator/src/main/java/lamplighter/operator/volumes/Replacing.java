package lamplighter.operator.volumes;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.Order;
import lamplighter.volume.Ending;
import lamplighter.volume.Snapshot;
import lamplighter.volume.Staging;
import lamplighter.volume.View;

/**
 * Puts an upload in the place of an app's volume, whole or not at all. The app runs on during the upload. A volume that is lost cannot be
 * edited, so the app gets a new one, and what is left of the old stays until the app is deleted.
 */
public final class Replacing {
    private final AppAtHand app;
    private final AppVolume present;
    private final AppVolume target;
    private final VolumeEdit edit;

    private Replacing(AppAtHand app, AppVolume present, AppVolume target, VolumeEdit edit) {
        this.app = app;
        this.present = present;
        this.target = target;
        this.edit = edit;
    }

    /** Uploads, and changes nothing that the app can see. */
    public static CompletableFuture<Replacing> stage(
            AppAtHand app, AppAtHand.Found found, AppVolume present, Upload upload, String undo) {
        return new Heads(app.session(), present).readWhole().thenCompose(read -> {
            boolean isLost = read instanceof Ending.StateLost;
            AppVolume target = isLost ? app.newVolume(found) : present;
            View view = isLost ? null : Heads.viewOf(read);
            Staging staging = new Heads(app.session(), target).store().stage(view);
            Optional<String> made = Stream.ofNullable(view)
                    .flatMap(head -> head.snapshots().stream())
                    .map(Snapshot::id)
                    .filter(id -> id.startsWith(undo))
                    .findAny();
            return upload.stage(staging, undo)
                    .thenCompose(edit -> made.isEmpty() || made.get().equals(edit.snapshot())
                            ? CompletableFuture.completedFuture(edit)
                            : staging.abandon().thenApply(_ -> asMade(edit, made.get(), undo)))
                    .thenApply(edit -> new Replacing(app, present, target, edit));
        });
    }

    /** A first call has made its edit, and did not live to store its result. Its snapshot names its archive, unless 0.7.0 took it. */
    private static VolumeEdit asMade(VolumeEdit repeat, String snapshot, String undo) {
        if (!snapshot.equals(undo)) {
            throw anotherArchive();
        }
        return new VolumeEdit(snapshot, null, repeat.staged());
    }

    static OperatorException anotherArchive() {
        return OperatorException.conflict(
                "that request id was used for another archive, so nothing was changed; give each change its own");
    }

    /** The same, with that id for the snapshot of the version that is replaced. */
    public Replacing withSnapshot(String id) {
        return new Replacing(app, present, target, new VolumeEdit(id, null, edit.staged()));
    }

    boolean replacesLostVolume() {
        return !target.equals(present);
    }

    /** Completes with the snapshot of the version that was replaced, unless that was lost. */
    public CompletableFuture<Optional<String>> finish() {
        if (!replacesLostVolume()) {
            return app.edit(present, edit).thenApply(_ -> Optional.of(edit.snapshot()));
        }
        return new Heads(app.session(), target)
                .edit(edit, app::read)
                .thenCompose(mark -> app.amend((ref, state) -> {
                    boolean hasLostOne = state.versions().hasVolume(present.id());
                    if (!hasLostOne && !state.versions().hasVolume(target.id())) {
                        throw OperatorException.conflict(
                                "app %s was given another volume while this ran".formatted(ref.name()));
                    }
                    return Optional.<DefinitionEdit>of(
                                    new DefinitionEdit.SetVolume(ref, target.savedUpTo(mark.sequence())))
                            .filter(_ -> hasLostOne);
                }))
                .thenCompose(
                        _ -> app.give(found -> new Order.Restart(found.row().id(), edit.snapshot())))
                .thenCompose(_ -> app.tellOwnerTheSize())
                .thenApply(_ -> Optional.empty());
    }
}
