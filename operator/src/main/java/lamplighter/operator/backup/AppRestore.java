package lamplighter.operator.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.operator.FormatCheck;
import lamplighter.operator.FreshTags;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.StoredVolumes;
import lamplighter.operator.apps.ClassMove;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;
import lamplighter.operator.volumes.AppAtHand;
import lamplighter.operator.volumes.Download;
import lamplighter.operator.volumes.Replacing;
import lamplighter.operator.volumes.VolumeCopy;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.volume.Retention;
import org.jspecify.annotations.Nullable;

/**
 * Brings one app back from a backup while the fleet runs on, and touches no other. A deleted app gets its old id, to which its secrets
 * are sealed.
 *
 * <ol>
 *   <li>Upload its volume, while it still runs.
 *   <li>Stop it, by marking it as one that is being restored, which takes no other definition. So it never runs with one time's code and another's data.
 *   <li>Put the volume in place, after a snapshot; then the state; and last the definition, which lets it run.
 *   <li>Add those of its hostnames that are free.
 * </ol>
 */
public final class AppRestore {
    /**
     * @param app its name now
     * @param undo the snapshot of the volume that it had before this restore's first try
     * @param earlierUndo the same for the restore before this one, which may have been a try that got as far as to let the app run
     * @param skipped the hostnames that are now another app's
     */
    public record Result(
            StoreTime at,
            String app,
            List<String> hostnames,
            List<String> skipped,
            @Nullable String undo,
            @Nullable String earlierUndo) {}

    /** How often it uploads, if imports keep overtaking it. */
    private static final int MOST_UPLOADS = 3;

    private final BackupReader backup;
    private final AppRow saved;
    private final SavedState state;
    private final List<String> hostnames = new ArrayList<>();

    /** For each wildcard in the backup, the name of its app. */
    private final Map<String, String> wildcards = new HashMap<>();

    private final Map<String, AppRow> apps = new HashMap<>();
    private final Progress progress;
    private @Nullable String undo;
    private @Nullable String earlierUndo;

    /** Reads and checks all that the backup has of the app. */
    public AppRestore(Archive archive, String name, Progress progress) {
        this.progress = progress;
        backup = new BackupReader(archive);
        backup.eachRow(row -> {
            if (row instanceof AppRow app && !app.isGone() && !app.isDeleting()) {
                apps.put(app.name(), app);
            } else if (row instanceof HostRow host && host.isGranted()) {
                if (host.app().equals(name)) {
                    hostnames.add(host.name());
                }
                if (Hostname.isWildcard(host.name())) {
                    wildcards.put(host.name(), host.app());
                }
            }
        });
        saved = Optional.ofNullable(apps.get(name))
                .orElseThrow(() -> OperatorException.notFound("the backup has no app " + name));
        state = backup.slotsWithState().stream()
                .flatMap(slot -> Stream.ofNullable(backup.states(slot).get(saved.id())))
                .findFirst()
                .orElse(SavedState.NONE);
        AppVolume volume = state.versions().volume();
        boolean lacksVolume =
                volume != null && volume.mark() > 0 && backup.volume(saved.id()).isEmpty();
        if (state.awaitsOperator() || lacksVolume) {
            throw OperatorException.conflict(
                    "nothing was restored: when the backup was made, %s had lost its state, its definition or its volume. Use another"
                            .formatted(name));
        }
        backup.verifyVolumes(List.of(saved.id()), progress);
    }

    /**
     * @param newName for an app that has been deleted, or null
     * @param sourceIsGone the operator's word that the app runs in no other fleet
     */
    public CompletableFuture<Result> run(
            Context context, HostChanges changes, @Nullable String newName, boolean sourceIsGone, boolean checksKeys) {
        return (checksKeys ? NeededKeys.of(List.of(state)).requireHeld(context) : Futures.done())
                .thenCompose(_ -> Session.once(
                        context,
                        session -> check(session, sourceIsGone)
                                .thenCompose(_ -> changes.registryOf(requireNonNullElse(newName, saved.name()))
                                        .revive(
                                                saved.id(),
                                                state.versions().current().constraint(),
                                                newName != null))
                                .thenCompose(row -> restore(
                                                new AppAtHand(session, changes, row.name(), row.id()),
                                                changes,
                                                row.ref())
                                        .thenCompose(_ -> addHostnames(session, changes, row.ref())))));
    }

    /** A copy of another fleet's app would have its id and its secrets, and run beside it. That this cluster knows the id proves nothing, since an import gives ids. */
    private CompletableFuture<?> check(Session session, boolean sourceIsGone) {
        return session.roster().thenAccept(roster -> {
            backup.checkFits(roster);
            FormatCheck.require(roster, Format.V4, "restore --app");
            Meanwhile.checkNotRecovered(
                    session.sender(), roster.floor(), session.rosters().storeClock());
            boolean isOurs = requireNonNull(session.rosters().head())
                            .cluster()
                            .equals(backup.fleet().cluster())
                    || roster.settings().restoredFrom().stream()
                            .anyMatch(id -> id.equals(backup.fleet().cluster()));
            if (!isOurs && !sourceIsGone && !roster.settings().rehearsal()) {
                throw OperatorException.conflict(
                        "nothing was restored: the backup is of another cluster, where %s may still run. Add --source-is-gone if it does not"
                                .formatted(saved.name()));
            }
        });
    }

    private CompletableFuture<?> restore(AppAtHand app, HostChanges changes, AppRef ref) {
        Context context = app.session().context();
        return app.read()
                .thenCompose(found -> found.state()
                        .versions()
                        .lastRestore()
                        .filter(_ -> found.state().versions().mayRun())
                        .map(last -> new UndoSnapshots(app, last)
                                .fromBefore()
                                .thenAccept(id -> earlierUndo = id.orElse(null)))
                        .orElseGet(Futures::done))
                .thenCompose(_ -> stopAndReplaceVolume(app, changes, MOST_UPLOADS))
                .thenCompose(_ -> ClassMove.steer(
                        context, changes, ref, state.versions().current().constraint()))
                .thenCompose(_ -> giveState(app, ref))
                .thenCompose(_ -> changes.registryOf(ref.name()).markRestored(ref));
    }

    /** An import or a snapshot's restore voids an upload that is under way. By then the app is stopped, so this does not give up at once. */
    private CompletableFuture<Void> stopAndReplaceVolume(AppAtHand app, HostChanges changes, int uploadsLeft) {
        return stageVolume(app, changes)
                .thenCompose(staged -> stop(app, changes)
                        .thenCompose(snapshots -> staged.isEmpty()
                                ? Futures.done()
                                : snapshots
                                        .next()
                                        .thenCompose(id ->
                                                staged.get().withSnapshot(id).finish())
                                        .thenCompose(_ -> snapshots.fromBefore())
                                        .thenAccept(id -> undo = id.orElse(null))
                                        .exceptionallyCompose(failure -> {
                                            if (!OperatorException.is(OperatorException.Kind.CONFLICT, failure)) {
                                                return CompletableFuture.failedFuture(failure);
                                            } else if (uploadsLeft > 1) {
                                                return stopAndReplaceVolume(app, changes, uploadsLeft - 1);
                                            }
                                            throw OperatorException.conflict(
                                                    "the app stays stopped until this is repeated: "
                                                            + Futures.cause(failure)
                                                                    .getMessage());
                                        })));
    }

    /** An app whose record of its volume was lost gets that volume back first, so that the snapshot keeps what it holds. */
    private CompletableFuture<Optional<Replacing>> stageVolume(AppAtHand app, HostChanges changes) {
        Optional<VolumeCopy> copy = backup.volume(saved.id());
        // An app that had folders, and had yet to run, had no files.
        Optional<VolumeCopy> wanted = copy.or(() -> Optional.of(backup.emptyVolume(saved.id()))
                .filter(_ -> !state.versions().current().folders().isEmpty()));
        Context context = app.session().context();
        return app.read()
                .thenCompose(found -> (found.volume() != null
                                ? completedFuture(Optional.<AppVolume>empty())
                                : StoredVolumes.takeBackLatest(context, found.roster(), saved.id()))
                        .thenCompose(stored -> {
                            if (copy.isEmpty() && stored.isEmpty() && (wanted.isEmpty() || found.volume() == null)) {
                                return completedFuture(Optional.empty());
                            }
                            return (found.state().versions().mayRun()
                                                    && !found.row().isBeingCreated()
                                            ? Futures.done()
                                            : stop(app, changes))
                                    .thenCompose(_ -> app.volumeOr(found, stored.orElseGet(() -> app.newVolume(found))))
                                    .thenCompose(volume -> wanted.isEmpty()
                                            ? completedFuture(Optional.empty())
                                            : Replacing.stage(
                                                            app,
                                                            found,
                                                            volume,
                                                            wanted.get()
                                                                    .upload(Download.Meter.showing(
                                                                            "Restoring its volume", progress)),
                                                            Retention.UNDO.id(context.uniqueId()
                                                                    .substring(0, 12)))
                                                    .thenApply(Optional::of));
                        }));
    }

    /** The catalog learns that the app has a record only once it has one, since a record that is missing would then count as lost. */
    private static CompletableFuture<UndoSnapshots> stop(AppAtHand app, HostChanges changes) {
        String name = app.session().context().uniqueId().substring(0, 12);
        return app.amend((ref, now) -> Optional.of(new DefinitionEdit.Replace(
                        ref,
                        now.versions()
                                .stoppedForRestore(
                                        app.session().rosters().roster().format(), name))))
                .thenCompose(_ -> app.read())
                .thenCompose(found -> {
                    AppRef ref = found.row().ref();
                    requireStopped(found.state(), ref);
                    return (found.row().defined()
                                    ? completedFuture(true)
                                    : changes.registryOf(ref.name()).markDefined(ref, null))
                            .thenApply(_ -> new UndoSnapshots(
                                    app, found.state().versions().lastRestore().orElse(name)));
                });
    }

    /** The last run's commit may land after the adoption, so the definition is written only beside the very state that was given. */
    private CompletableFuture<Void> giveState(AppAtHand app, AppRef ref) {
        boolean[] isWhole = {false};
        return Futures.until(
                app.session().context(),
                Session.POLL,
                () -> app.give(found -> {
                            requireStopped(found.state(), ref);
                            return new Order.Adopt(
                                    ref.id(),
                                    found.binding().fenceOf(ref.id()),
                                    state.alone().named(ref.name()));
                        })
                        .thenCompose(_ -> app.amend((_, now) -> {
                            requireStopped(now, ref);
                            isWhole[0] = !now.lost() && Arrays.equals(now.bytes(), state.bytes());
                            return Optional.<DefinitionEdit>of(new DefinitionEdit.Replace(
                                            ref,
                                            FreshTags.give(
                                                    now.versions().restoredTo(state.versions()),
                                                    Format.V4,
                                                    app.session())))
                                    .filter(_ -> isWhole[0]);
                        }))
                        .thenApply(_ -> isWhole[0]));
    }

    private static void requireStopped(SavedState now, AppRef app) {
        if (now.versions().mayRun()) {
            throw OperatorException.conflict(
                    "somebody else has defined or restored %s while this ran; look, and try again if it is still wanted"
                            .formatted(app.name()));
        }
    }

    private CompletableFuture<Result> addHostnames(Session session, HostChanges changes, AppRef app) {
        return session.catalog(List.of(Range.NAMES)).thenCompose(catalog -> {
            List<String> free = hostnames.stream()
                    .filter(hostname -> isFree(catalog, hostname))
                    .toList();
            List<String> skipped = hostnames.stream()
                    .filter(hostname -> !isFree(catalog, hostname))
                    .toList();
            List<Assignment> assignments = free.stream()
                    .map(hostname -> new Assignment(hostname, app.name(), app.id()))
                    .toList();
            return (free.isEmpty()
                            ? Futures.done()
                            : changes.add(assignments, Permits.forOneApp(false, true, false), progress))
                    .thenApply(_ -> new Result(backup.fleet().at(), app.name(), free, skipped, undo, earlierUndo));
        });
    }

    /** A name may be taken back from a wildcard that lay over it in the backup too, and from no newer one. */
    private boolean isFree(Catalog catalog, String hostname) {
        HostRow granted = HostRow.granted(catalog.named(hostname));
        String wildcard = Hostname.wildcardOver(hostname);
        HostRow serving = granted != null || wildcard == null ? granted : HostRow.granted(catalog.named(wildcard));
        AppRow owner = serving == null ? null : catalog.app(serving.app());
        AppRow formerCover = granted != null ? null : apps.get(wildcards.get(wildcard));
        return owner == null
                || owner.id().equals(saved.id())
                || (formerCover != null && formerCover.id().equals(owner.id()));
    }
}
