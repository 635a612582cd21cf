package lamplighter.operator.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.FreshTags;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.recovery.Rebuild;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.Replacement;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.operator.recovery.SettledRows;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.KeyId;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.Buckets;
import lamplighter.protocol.state.move.MoveInSight;
import lamplighter.protocol.state.roster.RosterChoices;
import org.jspecify.annotations.Nullable;

/**
 * Makes a bucket hold a backup's fleet, whatever it held before, or if it held nothing. The whole backup is checked before
 * anything is touched. The rest is a {@link Recovery}, so the fleet is fenced first, and stays halted until all is loaded.
 */
public final class Restore implements Replacement {
    /**
     * @param at when the backup began
     * @param keys those that its apps need for their secrets
     * @param orphans how many volumes it has left without an app
     * @param leftBuckets the backup's volume buckets that this cluster does not use
     */
    public record Result(
            StoreTime at, Recovery.Result recovery, List<String> keys, int orphans, List<String> leftBuckets) {}

    private final BackupReader backup;
    private final NeededKeys keys;
    private final @Nullable OneFleet oneFleet;
    private final boolean checksKeys;

    /** The volumes that the restored apps name. */
    private final Set<String> recorded = new HashSet<>();

    /** Once they have been restored. A second load must not replace them again, which would push out snapshots. */
    private @Nullable CompletableFuture<VolumesIn.Result> volumes;

    private Restore(BackupReader backup, NeededKeys keys, @Nullable OneFleet oneFleet, boolean checksKeys) {
        this.checksKeys = checksKeys;
        this.backup = backup;
        this.keys = keys;
        this.oneFleet = oneFleet;
    }

    /** Reads the whole backup, and throws unless it is as it was written. */
    public static Restore of(Archive archive, Progress progress) {
        var backup = new BackupReader(archive);
        backup.verify(progress);
        backup.verifyVolumes(backup.appsWithVolumes(), progress);
        return new Restore(backup, NeededKeys.of(backup), null, true);
    }

    /** One that knows its bucket's address. Without that, it takes the bucket for the backup's own. */
    public Restore into(BucketAddress target, Buckets buckets, Purpose purpose) {
        return new Restore(backup, keys, new OneFleet(backup.fleet(), target, buckets, purpose), checksKeys);
    }

    /** @param checks whether it refuses if the boxes all lack a key of its secrets */
    public Restore checkingKeys(boolean checks) {
        return new Restore(backup, keys, oneFleet, checks);
    }

    public static CompletableFuture<Result> run(
            Context context, Archive archive, RiderPolicy policy, Progress progress) {
        return Futures.done().thenCompose(_ -> of(archive, progress).run(context, policy, progress));
    }

    public CompletableFuture<Result> run(Context context, RiderPolicy policy, Progress progress) {
        return (checksKeys ? keys.requireHeld(context) : Futures.done())
                .thenCompose(_ -> oneFleet == null ? Futures.done() : oneFleet.check(context))
                .thenCompose(_ -> refuseVolumesInAMove(context))
                .thenCompose(_ -> Recovery.replacing(context, this, policy, progress))
                .thenApply(recovery -> new Result(
                        backup.fleet().at(),
                        recovery,
                        keys.apps().keySet().stream().map(KeyId::toString).toList(),
                        Sets.difference(requireNonNull(volumes).join().found(), recorded)
                                .size(),
                        mayUseItsVolumeBuckets()
                                ? List.of()
                                : backup.fleet().choices().settings().volumeBuckets()));
    }

    /** Each volume would be refused later, with the fleet halted. */
    private CompletableFuture<Void> refuseVolumesInAMove(Context context) {
        if (backup.appsWithVolumes().isEmpty() || choices().settings().volumeBucket() != null) {
            return Futures.done();
        }
        return Session.once(context, session -> {
            var isInSight = new CompletableFuture<Boolean>();
            MoveInSight.since(session.context(), session.startedAt(), isInSight::complete);
            return isInSight.thenAccept(yes -> {
                if (yes) {
                    throw OperatorException.conflict(
                            "nothing was restored: no volume can be made during 'lamplighter cluster move'; finish that first");
                }
            });
        });
    }

    @Override
    public CompletableFuture<Void> confirm(Context context) {
        return oneFleet == null ? Futures.done() : oneFleet.confirm(context);
    }

    @Override
    public boolean isRehearsal() {
        return oneFleet != null && oneFleet.isRehearsal();
    }

    @Override
    public int format() {
        return Math.max(backup.fleet().format(), isRehearsal() ? Format.V4 : Format.OLDEST);
    }

    @Override
    public RosterChoices choices() {
        RosterChoices saved = backup.fleet().choices();
        return mayUseItsVolumeBuckets() ? saved : saved.withoutVolumeBuckets();
    }

    private boolean mayUseItsVolumeBuckets() {
        return oneFleet == null || oneFleet.inheritsVolumeBuckets();
    }

    @Override
    public Optional<String> source() {
        return Optional.ofNullable(backup.fleet().cluster());
    }

    @Override
    public Optional<StoreTime> noRidersAt() {
        return Optional.ofNullable(backup.fleet().noRidersAt());
    }

    @Override
    public CompletableFuture<Void> load(Rebuild rebuild) {
        Manifest.Fleet fleet = backup.fleet();
        var rows = new SettledRows();
        backup.eachRow(row -> rows.add(row instanceof AppRow app ? app.withDefined(app.isBeingCreated()) : row));
        var newcomers = new HashMap<Integer, Map<AppId, SavedState>>();
        backup.states(Manifest.NEWCOMERS)
                .forEach((id, state) -> newcomers
                        .computeIfAbsent(requireNonNull(rows.app(id)).slot(), _ -> new HashMap<>())
                        .put(id, state));
        rebuild.stayAbove(fleet.highest());
        if (volumes == null) {
            volumes = new VolumesIn(backup, choices().settings(), rebuild).restore(app -> rows.app(app) != null);
        }
        return volumes.thenCompose(restored -> rebuild.eachSlot(
                        fleet.slots(),
                        "Writing slots",
                        slot -> load(rebuild, rows, slot, newcomers.getOrDefault(slot, Map.of()), restored.records())))
                .thenCompose(
                        _ -> rebuild.writeCatalog(rows, fleet.slotLimit(), fleet.splitting(), fleet.appsEver(), true));
    }

    private CompletableFuture<Void> load(
            Rebuild rebuild,
            SettledRows rows,
            int slot,
            Map<AppId, SavedState> newcomers,
            Map<AppId, AppVolume> records) {
        var states = new HashMap<>(newcomers);
        states.putAll(backup.states(slot));
        var kept = new HashMap<AppId, SavedState>();
        states.forEach((id, state) -> {
            AppRow app = rows.app(id);
            if (app != null) { // Otherwise it was deleted while the backup was made.
                rows.place(app, slot, state.isDefined(), state.versions().isAwaited());
                kept.put(
                        id,
                        state.isDefined()
                                ? state.with(FreshTags.give(
                                        state.versions().withVolume(records.get(id)),
                                        rebuild.session().rosters().roster().format(),
                                        rebuild.session()))
                                : state);
                if (state.isDefined() && records.containsKey(id)) {
                    recorded.add(records.get(id).id());
                }
                if (state.hasLoss()) {
                    rebuild.noteLost(app.name(), slot);
                } else if (state.awaitsOperator()) {
                    rebuild.noteRefused(slot);
                }
            }
        });
        return rebuild.load(slot, kept);
    }
}
