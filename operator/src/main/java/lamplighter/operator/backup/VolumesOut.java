package lamplighter.operator.backup;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.recovery.SlotApps;
import lamplighter.operator.volumes.Download;
import lamplighter.operator.volumes.Heads;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/** Copies volumes into a backup, each after its app's state was read. No commit overtakes a write, so no state is ahead of its volume. */
final class VolumesOut {
    private static final int AT_ONCE = 8;

    private final Context writing;
    private final Session session;
    private final BackupWriter writer;
    private final Download.Meter meter;
    private final Map<AppRef, AppVolume> waiting = new LinkedHashMap<>();
    private final Map<AppId, Versions> noted = new HashMap<>();
    private final Set<AppRef> lost = new HashSet<>();

    /** @param writing outside the session, which a refused write must not end */
    VolumesOut(Context writing, Session session, BackupWriter writer, Progress progress) {
        this.writing = writing;
        this.session = session;
        this.writer = writer;
        meter = Download.Meter.showing("Copying volumes", progress);
    }

    void note(Map<AppId, SavedState> states) {
        states.forEach((id, state) -> {
            AppVolume volume = state.versions().volume();
            if (volume != null) {
                noted.put(id, state.versions());
                waiting.put(new AppRef(id, state.app()), volume);
            }
        });
    }

    /** Those that have been noted since the last time. */
    CompletableFuture<Void> copy() {
        var these = new LinkedHashMap<>(waiting);
        waiting.clear();
        return Fanout.each(these.entrySet(), AT_ONCE, one -> copy(one.getKey(), one.getValue()));
    }

    /** The versions that were copied with the app's state, if it has a volume. */
    @Nullable
    Versions noted(AppId app) {
        return noted.get(app);
    }

    /** The volume of an app that was deleted meanwhile is no loss. */
    void reportLosses(Catalog last) {
        SlotApps.of(last, _ -> !lost.isEmpty())
                .forEach(slot -> slot.apps().stream()
                        .filter(app -> !app.isDeleting() && lost.contains(app.ref()))
                        .forEach(app -> writer.noteLost(app.name())));
    }

    private CompletableFuture<Void> copy(AppRef app, AppVolume volume) {
        return new Download(
                        new Heads(session, volume),
                        writer.objectsOf(app.id()),
                        meter,
                        Download.askingOwner(writing, app, volume))
                .run()
                .thenAccept(result -> {
                    switch (result) {
                        case Download.Copied copied -> writer.volume(app.id(), copied);
                        case Download.Lost _ -> lost.add(app);
                        case Download.Absent _ -> {}
                    }
                });
    }
}
