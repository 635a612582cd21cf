package lamplighter.operator.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Session;
import lamplighter.operator.StoredVolumes;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.roster.Roster;

/** A box's image gives a volume to an app that no operator has defined. The catalog does not show that, so only a listing can. */
final class UnrecordedVolumes {
    private UnrecordedVolumes() {}

    /** Takes back the volumes of those apps, whose records are lost. The fleet must be halted. */
    static CompletableFuture<Map<AppId, AppVolume>> takeBack(Session session, Set<AppId> apps) {
        Roster roster = session.rosters().roster();
        var found = new HashMap<AppId, AppVolume>();
        if (apps.isEmpty() || roster.format() < Format.V4) {
            return completedFuture(found);
        }
        return StoredVolumes.list(session.context(), roster.settings().volumeBuckets(), "")
                .thenCompose(listed -> session.each(
                        listed.stream()
                                .map(StoredVolumes.Listed::app)
                                .filter(apps::contains)
                                .distinct()
                                .toList(),
                        app -> StoredVolumes.takeBackLatest(session.context(), roster, app)
                                .thenAccept(kept -> kept.ifPresent(volume -> found.put(app, volume)))))
                .thenApply(_ -> found);
    }
}
