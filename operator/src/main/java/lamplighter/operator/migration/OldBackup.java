package lamplighter.operator.migration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.backup.Archive;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.BackupWriter;
import lamplighter.operator.backup.Manifest;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.catalog.Revision;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.roster.RosterChoices;
import org.jspecify.annotations.Nullable;

/** Backs up an unconverted bucket in today's form, and writes nothing to it. That is the way off a store that is now refused. */
public final class OldBackup {
    private OldBackup() {}

    /**
     * Completes with nothing if the bucket has today's format.
     *
     * @param context of the whole bucket
     */
    public static CompletableFuture<Optional<Backup.Result>> run(
            Context context, @Nullable BucketAddress origin, Archive archive, Progress progress) {
        return Session.once(
                context,
                session -> OldFleet.read(session.context())
                        .thenCompose(old -> old.isEmpty()
                                ? completedFuture(Optional.empty())
                                : copy(session, origin, old.get(), new BackupWriter(archive), progress)
                                        .thenApply(Optional::of)));
    }

    private static CompletableFuture<Backup.Result> copy(
            Session session, @Nullable BucketAddress origin, OldFleet old, BackupWriter writer, Progress progress) {
        Conversion conversion = old.conversion();
        var choices = new RosterChoices(
                old.roster().highest(), old.roster().settings(), old.roster().drained());
        return conversion
                .eachSlot(session, progress, OldBinding::read, (slot, states) -> {
                    // The binding tells the id. Should it be lost before the upgrade, 'restore --lost-only' asks for
                    // another.
                    var underBothIds = new HashMap<>(states);
                    states.values().forEach(state -> underBothIds.put(conversion.idIfLost(state.app(), slot), state));
                    writer.slot(slot, underBothIds);
                    return Futures.done();
                })
                .thenApply(slots -> {
                    writer.rows(conversion.rows());
                    Revision.Totals totals = conversion.totals(slots);
                    return writer.finish(new Manifest.Fleet(
                            old.now(),
                            null,
                            choices,
                            slots,
                            totals.slotLimit(),
                            totals.splitting(),
                            totals.apps(),
                            conversion.highest(),
                            origin,
                            old.id(),
                            Format.OLDEST));
                });
    }
}
