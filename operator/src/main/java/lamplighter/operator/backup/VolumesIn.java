package lamplighter.operator.backup;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import lamplighter.operator.Session;
import lamplighter.operator.StoredVolumes;
import lamplighter.operator.recovery.Rebuild;
import lamplighter.operator.volumes.Download;
import lamplighter.operator.volumes.Heads;
import lamplighter.operator.volumes.VolumeCopy;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.volume.ReadResult;
import lamplighter.volume.Retention;
import lamplighter.volume.View;
import org.jspecify.annotations.Nullable;

/**
 * Brings a backup's volumes into a halted fleet, and deletes none. An app's present volume gets the backup's files after a snapshot, and
 * is left as it is if the backup has none.
 */
final class VolumesIn {
    private static final int AT_ONCE = 8;

    /**
     * @param records the one that each app is to have, if any
     * @param found the ids of the volumes that were in the buckets before
     */
    record Result(Map<AppId, AppVolume> records, Set<String> found) {}

    private final BackupReader backup;
    private final Settings settings;
    private final Rebuild rebuild;
    private final Session session;
    private final Download.Meter meter;
    private final Map<AppId, AppVolume> records = new HashMap<>();
    private final Set<String> found = new HashSet<>();

    /** @param settings the backup's, less the buckets that this fleet cannot or must not use */
    VolumesIn(BackupReader backup, Settings settings, Rebuild rebuild) {
        this.backup = backup;
        this.settings = settings;
        this.rebuild = rebuild;
        session = rebuild.session();
        meter = Download.Meter.showing("Restoring volumes", rebuild.progress());
    }

    CompletableFuture<Result> restore(Predicate<AppId> isRestored) {
        var recorded = new TreeMap<AppId, AppVolume>();
        for (int slot : backup.slotsWithState()) {
            backup.states(slot).forEach((app, state) -> {
                AppVolume volume = state.versions().volume();
                if (volume != null && isRestored.test(app)) {
                    recorded.put(app, volume);
                }
            });
        }
        List<String> buckets = settings.withVolumesIn(
                        session.rosters().roster().settings().volumeBuckets())
                .volumeBuckets();
        return StoredVolumes.list(session.context(), buckets, "")
                .thenCompose(listed -> {
                    listed.forEach(one -> found.add(one.volume().id()));
                    return Fanout.each(
                            listed.stream()
                                    .filter(one -> isRestored.test(one.app()))
                                    .collect(Collectors.groupingBy(
                                            StoredVolumes.Listed::app, TreeMap::new, Collectors.toList()))
                                    .entrySet(),
                            AT_ONCE,
                            one -> StoredVolumes.takeBackLatest(session.context(), one.getValue())
                                    .thenAccept(kept -> kept.ifPresent(volume -> records.put(one.getKey(), volume))));
                })
                .thenCompose(_ -> Fanout.each(
                        recorded.entrySet(),
                        AT_ONCE,
                        one -> restore(one.getKey(), one.getValue(), records.get(one.getKey()))))
                .thenApply(_ -> new Result(records, found));
    }

    private CompletableFuture<?> restore(AppId app, AppVolume recorded, @Nullable AppVolume present) {
        var fresh = new AppVolume(AppVolume.newId(app, session.context()), settings.volumeBucket(), 0);
        Optional<VolumeCopy> copy = backup.volume(app);
        if (copy.isEmpty()) {
            if (recorded.mark() > 0) {
                // It was lost before the backup, so the app must be refused, unless the volume has come back since.
                records.put(
                        app,
                        present == null
                                ? fresh.savedUpTo(recorded.mark())
                                : present.id().equals(recorded.id()) ? present.savedUpTo(recorded.mark()) : present);
            }
            return Futures.done();
        }
        return (present == null
                        ? CompletableFuture.<ReadResult>completedFuture(new ReadResult.Absent())
                        : new Heads(session, present).readWhole())
                .thenCompose(read -> {
                    View view = read instanceof ReadResult.Found(View whole) ? whole : null;
                    var heads = new Heads(session, present == null || view == null ? fresh : present);
                    return copy.get()
                            .upload(meter)
                            .stage(
                                    heads.store().stage(view),
                                    Retention.UNDO.id(session.context().uniqueId()))
                            .thenCompose(edit -> heads.edit(edit, rebuild::confirmHalt))
                            .thenAccept(mark -> records.put(app, heads.volume().savedUpTo(mark.sequence())));
                });
    }
}
