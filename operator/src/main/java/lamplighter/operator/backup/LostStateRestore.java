package lamplighter.operator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.recovery.LostApps;
import lamplighter.operator.recovery.SlotContents;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;

/** Gives each of the {@link LostApps} the state that a backup has for its id. The fleet runs on, and no other app is touched. */
public final class LostStateRestore {
    /**
     * @param stillLost the apps that the backup lacks, or had lost already
     * @param undefined those of the restored whose definition is lost, and newer than the backup
     */
    public record Result(StoreTime at, List<String> restored, List<String> stillLost, List<String> undefined) {}

    private final Session session;
    private final BackupReader backup;
    private final LostApps lostApps;
    private final SortedMap<AppId, AppRow> waiting = new TreeMap<>();
    private final SortedSet<String> restored = new TreeSet<>();
    private final SortedSet<String> undefined = new TreeSet<>();

    private LostStateRestore(Session session, Archive archive) {
        this.session = session;
        backup = new BackupReader(archive);
        lostApps = new LostApps(session);
    }

    public static CompletableFuture<Result> run(Context context, Archive archive, Progress progress) {
        return Session.once(context, session -> new LostStateRestore(session, archive).run(progress));
    }

    private CompletableFuture<Result> run(Progress progress) {
        backup.verify(progress);
        var stateless = new TreeMap<AppId, SavedState>();
        return session.roster()
                .thenAccept(backup::checkFits)
                .thenCompose(_ -> LostApps.search(session))
                .thenCompose(lost -> {
                    lost.forEach(app -> waiting.put(app.id(), app));
                    backup.eachRow(row -> {
                        if (row instanceof AppRow app
                                && !app.isGone()
                                && !app.isDeleting()
                                && waiting.containsKey(app.id())) {
                            stateless.put(app.id(), SavedState.NONE);
                        }
                    });
                    return Session.each(
                            backup.slotsWithState(), SlotContents.SLOTS_AT_ONCE, "Restoring state", progress, slot -> {
                                SortedMap<AppId, SavedState> states = backup.states(slot);
                                states.keySet().forEach(stateless::remove);
                                return give(states);
                            });
                })
                .thenCompose(_ -> give(stateless))
                .thenCompose(_ -> lostApps.tidy())
                .thenApply(_ -> new Result(
                        backup.fleet().at(),
                        List.copyOf(restored),
                        waiting.values().stream().map(AppRow::name).sorted().toList(),
                        List.copyOf(undefined)));
    }

    private CompletableFuture<Void> give(SortedMap<AppId, SavedState> states) {
        return session.each(states.entrySet(), saved -> {
            AppRow app = saved.getValue().hasLoss() ? null : waiting.remove(saved.getKey());
            return app == null ? Futures.done() : give(app, saved.getValue());
        });
    }

    private CompletableFuture<?> give(AppRow app, SavedState state) {
        return lostApps.give(app.ref(), state)
                .thenApply(wasLost -> wasLost && restored.add(app.name()))
                .thenCompose(
                        given -> given && app.defined() ? lostApps.awaitsDefinition(app.ref()) : completedFuture(false))
                .thenApply(awaits -> awaits && undefined.add(app.name()));
    }
}
