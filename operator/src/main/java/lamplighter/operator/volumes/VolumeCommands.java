package lamplighter.operator.volumes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import lamplighter.operator.LossWatch;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.apps.AppConditions;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Names;
import lamplighter.protocol.kernel.RequestId;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.volume.Retention;

/**
 * The commands that change one app's volume. Each completes with the id of the snapshot that it took. Under a request id that id is always
 * the same, so the volume's head shows a repeat that the change has been made, even if the first call never heard so.
 */
public record VolumeCommands(Context context, HostChanges changes, String name) {
    private static final String NO_SNAPSHOT = "-";
    private static final int ID_LENGTH = 12;

    public CompletableFuture<String> snapshot() {
        return change(
                Retention.MANUAL,
                (app, _, volume, id) -> app.edit(volume, VolumeEdit.taking(id)).thenApply(_ -> id),
                "volumes snapshot",
                name);
    }

    public CompletableFuture<String> restore(String snapshot) {
        return change(
                Retention.UNDO,
                (app, found, volume, id) -> new Heads(app.session(), volume)
                        .read()
                        .thenApply(Heads::viewOf)
                        .thenCompose(view -> {
                            var edit = new VolumeEdit(id, snapshot, null);
                            if (view == null || (!view.shows(edit) && view.objectionTo(edit) != null)) {
                                throw OperatorException.notFound(
                                        "%s has no snapshot %s; 'lamplighter volumes show %s' lists them"
                                                .formatted(name, Names.quote(snapshot), name));
                            }
                            return watched(
                                    app, found, () -> app.edit(volume, edit).thenApply(_ -> id));
                        }),
                "volumes restore",
                name,
                snapshot);
    }

    /**
     * Completes with nothing if the volume was lost, so that there was no version to keep.
     *
     * @param upload given the definition, which says what the volume may hold
     */
    public CompletableFuture<Optional<String>> replace(Function<Definition, Upload> upload) {
        var taken = new ArrayList<Upload>(1);
        return change(
                        Retention.UNDO,
                        (app, found, volume, id) -> {
                            Definition definition = found.state().versions().next();
                            if (definition.folders().isEmpty()) {
                                throw VolumeReport.none(name);
                            }
                            taken.add(upload.apply(definition));
                            return Replacing.stage(app, found, volume, taken.getFirst(), id)
                                    .thenCompose(staged -> staged.replacesLostVolume()
                                            ? staged.finish()
                                            : watched(app, found, staged::finish))
                                    .thenCompose(undo -> undo.map(CompletableFuture::completedFuture)
                                            .orElseGet(() ->
                                                    taken.getFirst().digest().thenApply(NO_SNAPSHOT::concat)));
                        },
                        "volumes import",
                        name)
                .thenCompose(result ->
                        taken.isEmpty() ? checkRepeat(upload.apply(Definition.NONE), result) : completedFuture(result))
                .thenApply(undo -> Optional.of(undo).filter(_ -> !undo.startsWith(NO_SNAPSHOT)));
    }

    /** An archive is known only once it has been read, so its digest ends the stored result, and is no part of the request's. A result of 0.7.0 has none. */
    private static CompletableFuture<String> checkRepeat(Upload upload, String result) {
        return upload.digest().thenApply(digest -> {
            boolean namesNone = result.equals(NO_SNAPSHOT)
                    || result.length() == Retention.UNDO.id("").length() + ID_LENGTH;
            if (!namesNone && !result.endsWith(digest)) {
                throw Replacing.anotherArchive();
            }
            return result;
        });
    }

    /** A replacement stops the app first, and the undo snapshot lacks what that stop has lost. A lost volume has no such snapshot. */
    private <T> CompletableFuture<T> watched(
            AppAtHand app, AppAtHand.Found found, Supplier<CompletableFuture<T>> replacement) {
        Owner owner = found.binding().owner();
        return LossWatch.over(app.session(), owner == null ? null : owner.box(), name, replacement);
    }

    private interface Change {
        CompletableFuture<String> make(AppAtHand app, AppAtHand.Found found, AppVolume volume, String snapshot);
    }

    private CompletableFuture<String> change(Retention kind, Change change, Object... command) {
        String unique = context.sender()
                .conditions()
                .request(command)
                .map(RequestId::id)
                .orElseGet(context::uniqueId);
        return AppConditions.once(
                context,
                List.of(name),
                () -> Session.once(context, session -> {
                    var app = new AppAtHand(session, changes, name, null);
                    return app.read().thenCompose(found -> {
                        check(session, found);
                        return AppConditions.fix(context, found.row(), "", command)
                                .thenCompose(_ -> app.volumeOr(found, app.newVolume(found)))
                                .thenCompose(volume ->
                                        change.make(app, found, volume, kind.id(unique.substring(0, ID_LENGTH))))
                                .exceptionallyCompose(failure -> unlessDeleted(app, failure));
                    });
                }),
                command);
    }

    /** A deleted app's volume looks damaged. A caller who repeated the change would reach the name's next app. */
    private static CompletableFuture<String> unlessDeleted(AppAtHand app, Throwable failure) {
        return OperatorException.is(OperatorException.Kind.UNUSABLE, failure)
                ? app.read().thenCompose(_ -> CompletableFuture.failedFuture(failure))
                : CompletableFuture.failedFuture(failure);
    }

    private void check(Session session, AppAtHand.Found found) {
        AppConditions.checkId(context, found.row());
        Meanwhile.checkNotRecovered(
                context.sender(), found.roster().floor(), session.rosters().storeClock());
        VolumeReport.requireOne(name, found.state());
    }
}
