package lamplighter.operator.backup;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Beats;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.KeyId;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.cluster.Profile;

/**
 * The keys that a backup's secrets are sealed to. One may have been retired since, and a restore would then replace secrets that
 * open with ones that do not.
 *
 * @param apps for each key, the name of one that cannot start without it
 */
record NeededKeys(Map<KeyId, String> apps) {
    static NeededKeys of(BackupReader backup) {
        return of(Iterables.concat(Iterables.transform(
                backup.slotsWithState(), slot -> backup.states(slot).values())));
    }

    static NeededKeys of(Iterable<SavedState> states) {
        var apps = new LinkedHashMap<KeyId, String>();
        for (SavedState state : states) {
            for (String secret : state.versions().next().sealedSecrets().values()) {
                apps.putIfAbsent(KeyId.of(secret), state.app());
            }
        }
        return new NeededKeys(apps);
    }

    /**
     * Fails if boxes run, and all lack one of the keys. It asks their beats, since the roster may be lost, or name the dead. The boxes of a
     * halted fleet write no beats, so there each one counts as running.
     */
    CompletableFuture<Void> requireHeld(Context context) {
        return apps.isEmpty()
                ? Futures.done()
                : Session.once(context, NeededKeys::runningBoxes).thenAccept(this::requireHeldBy);
    }

    private static CompletableFuture<List<Profile>> runningBoxes(Session session) {
        var running = new ArrayList<Profile>();
        var beats = new Beats(session);
        return session.refreshRoster()
                .thenCompose(_ -> Futures.list(session.context(), Beat.PREFIX))
                .thenCompose(listing -> session.each(
                        beats.boxes(listing),
                        box -> beats.read(box)
                                .thenAccept(stored -> stored.filter(beat -> beat.isRunning()
                                                || session.rosters().damage() != null)
                                        .ifPresent(
                                                live -> running.add(live.beat().profile())))))
                .thenApply(_ -> running);
    }

    private void requireHeldBy(List<Profile> boxes) {
        apps.forEach((key, app) -> {
            if (!boxes.isEmpty() && boxes.stream().noneMatch(box -> box.labels().containsKey(key.label()))) {
                throw OperatorException.conflict(
                        ("nothing was restored, since no running box has the key %s, which the backup's app %s needs."
                                        + " Restart the boxes with it in their --secret-key-file. If it is lost, or they have got it during a halt, add --skip-key-check")
                                .formatted(key, app));
            }
        });
    }
}
