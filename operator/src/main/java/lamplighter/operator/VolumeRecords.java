package lamplighter.operator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Range;
import org.jspecify.annotations.Nullable;

/**
 * Tells which volumes belong to an app. Only the app's record of a volume makes it that app's. An id does not, since a restore can drop a
 * record, and an import can give an id again.
 */
public final class VolumeRecords {
    private final Session session;
    private final Map<AppId, AppRow> living;
    private final long catalog;
    private final Map<Integer, CompletableFuture<Optional<Slots.Stored>>> bindings = new HashMap<>();

    private VolumeRecords(Session session, Map<AppId, AppRow> living, long catalog) {
        this.session = session;
        this.living = living;
        this.catalog = catalog;
    }

    /** Read it after the volumes, since an app and its record come before its volume. It reads the whole catalog. */
    public static CompletableFuture<VolumeRecords> read(Session session) {
        return session.catalogs()
                .read(List.of(Range.NAMES))
                .thenApply(catalog -> new VolumeRecords(
                        session,
                        catalog.rows()
                                .filter(AppRow.class::isInstance)
                                .map(AppRow.class::cast)
                                .filter(app -> !app.isGone())
                                .collect(Collectors.toMap(AppRow::id, app -> app, (one, _) -> one)),
                        catalog.head().version()));
    }

    /** By id, since a restore may have given an app another name. */
    @Nullable
    AppRow app(AppId id) {
        return living.get(id);
    }

    /** Those that no record names. */
    public CompletableFuture<List<StoredVolumes.Listed>> orphansAmong(List<StoredVolumes.Listed> volumes) {
        var orphans = new HashSet<StoredVolumes.Listed>();
        return session.each(
                        volumes,
                        one -> mayName(one.app(), one.volume().id()).thenApply(named -> named || orphans.add(one)))
                .thenApply(_ -> volumes.stream().filter(orphans::contains).toList());
    }

    /** True also if the record cannot be read, or is about to change: it is lost, or its app is being moved, deleted or restored. */
    CompletableFuture<Boolean> mayName(AppId id, String volume) {
        AppRow app = living.get(id);
        if (app == null || app.isUnsettled() || app.isBeingRestored()) {
            return completedFuture(app != null);
        }
        return bindings.computeIfAbsent(app.slot(), slot -> session.slots().find(slot))
                .thenCompose(stored ->
                        stored.isEmpty() || stored.get().binding().fenceOf(id) > catalog
                                ? completedFuture(true)
                                : session.slots()
                                        .stateOf(id, stored.get().binding())
                                        .thenApply(state -> state.hasLoss()
                                                || state.versions().hasVolume(volume)));
    }
}
