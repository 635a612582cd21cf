package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import lamplighter.operator.BoxIncarnation;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppMove;
import lamplighter.operator.apps.AppRestart;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.LostStateRestore;
import lamplighter.operator.backup.Purpose;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.fleet.Confirmation;
import lamplighter.operator.fleet.Draining;
import lamplighter.operator.fleet.Init;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;
import lamplighter.operator.move.ClusterMove;
import lamplighter.operator.recovery.LostApps;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.operator.status.Status;
import lamplighter.operator.volumes.VolumeCommands;
import lamplighter.operator.volumes.VolumeReport;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.simulator.store.StoredObject;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/** The person at the command line. Each command is the shipped action, in a process of its own. */
public final class Operator {
    private static final Duration DRAIN_LIMIT = Duration.ofSeconds(60);
    private static final Duration API_LIMIT = Duration.ofSeconds(30);
    private static final Duration BEFORE_TRYING_AGAIN = Duration.ofSeconds(2);

    private final SimulatedFleet fleet;
    private final Map<Uplink, List<HostCommand>> hostCommands = new HashMap<>();
    private final List<Command> acceptances = new ArrayList<>();

    /** The object that named the cluster as each backup began. */
    private final Map<BackupFolder, StoredObject> backedUpFrom = new HashMap<>();

    private int commands;
    private int recoveriesWanted;
    private boolean recovering;
    private boolean isNoneCutOff;
    private @Nullable BackupFolder beingRestored;
    private @Nullable BackupFolder lastRestored;

    Operator(SimulatedFleet fleet) {
        this.fleet = fleet;
    }

    public Command add(List<Assignment> assignments, boolean replace) {
        return change(HostCommand.add(assignments, Permits.naming(replace)));
    }

    public Command remove(List<String> hostnames) {
        return change(HostCommand.remove(hostnames));
    }

    public Command deleteApp(String app) {
        return change(HostCommand.deleteApp(app));
    }

    public Command change(ApiChange change) {
        return run(change.toString(), (command, context) -> {
            var hosts = new HostChanges(context);
            return change.run(command, context, hosts, () -> true).thenCompose(_ -> hosts.tidied());
        });
    }

    /** The same through an edge's API, where changes share commits and orders. The command is only the client. */
    public Command changeThrough(EdgeMachine edge, ApiChange change) {
        return run(change + " through " + edge, (client, context) -> {
            var answer = new CompletableFuture<Void>();
            context.after(
                    API_LIMIT,
                    () -> answer.completeExceptionally(
                            new OperatorException(OperatorException.Kind.UNAVAILABLE, "the edge has not answered")));
            edge.change(change, () -> !client.isOver(), answer);
            return answer;
        });
    }

    /** What repeating the commands that left these rows unsettled does. */
    public Command finish(List<Row> rows) {
        return run("finish " + rows, context -> new HostChanges(context).settle(rows));
    }

    public Command raiseSlotLimit(int limit) {
        return run("cluster set slots=" + limit, context -> new HostChanges(context).raiseSlotLimit(limit));
    }

    public Command restartApp(String app) {
        return run("apps restart " + app, context -> AppRestart.run(context, app, DRAIN_LIMIT));
    }

    public Command moveApp(String app, @Nullable String to) {
        fleet.observer().mayMove(app);
        return run(
                "apps move " + app + " to " + to, context -> AppMove.run(context, app, to, DRAIN_LIMIT, Progress.NONE));
    }

    /**
     * Takes a snapshot, or restores one.
     *
     * @param volume the id of the one that the app has now
     */
    public Command editVolume(String app, String volume, @Nullable String restore) {
        return run(
                restore == null ? "volumes snapshot " + app : "volumes restore %s %s".formatted(app, restore),
                context -> {
                    var commands = new VolumeCommands(context, new HostChanges(context), app);
                    return (restore == null ? commands.snapshot() : commands.restore(restore))
                            .thenCompose(snapshot -> VolumeReport.of(context, app)
                                    .thenAccept(report -> {
                                        // The name may have passed to another app.
                                        if (volume.equals(report.id())) {
                                            fleet.observer().volumeEdited(volume, snapshot);
                                        }
                                    }));
                });
    }

    public Command set(String setting, UnaryOperator<Settings> change) {
        return run("cluster set " + setting, context -> ClusterSettings.set(context, change));
    }

    public Command moveCluster(String from, String to) {
        return moveCluster(from, to, _ -> {});
    }

    public Command moveCluster(String from, String to, Consumer<ClusterMove.Result> report) {
        var target = new BucketAddress(to, null);
        return run("cluster move --bucket " + from + " --to " + to, (command, _) -> {
            command.setBucket(from);
            return new ClusterMove(
                            command.wholeContextOf(command.process()),
                            command.bucketsOf(command.process()),
                            new BucketAddress(from, null),
                            target,
                            Progress.NONE)
                    .run()
                    .thenAccept(report);
        });
    }

    public Command drain(String box) {
        return run("drain " + box, context -> Draining.drain(context, box, DRAIN_LIMIT, Progress.NONE));
    }

    public Command evict(String box) {
        return run("evict " + box, context -> Draining.evict(context, box, DRAIN_LIMIT, Progress.NONE));
    }

    public Command status(Consumer<Status> report) {
        return run("status", context -> Status.read(context, Progress.NONE).thenAccept(report));
    }

    /** Of the incarnations of that box which heirs wait for in that roster. */
    public Command confirmDown(Roster roster, String box) {
        return confirmDown(roster.unconfirmed().stream()
                .filter(gone -> gone.box().equals(box))
                .map(BoxIncarnation::of)
                .toList());
    }

    public Command confirmDown(List<BoxIncarnation> boxes) {
        return run("confirm-down " + boxes, context -> Confirmation.confirmDown(context, boxes));
    }

    public Command undrain(String box) {
        return run("undrain " + box, context -> Draining.undrain(context, box));
    }

    /**
     * Runs {@code recover} until one that began after this call has succeeded.
     *
     * @param meddle is given each run, to do it harm
     */
    public void recover(Consumer<Command> meddle) {
        recoveriesWanted++;
        if (!recovering) {
            recovering = true;
            fleet.observer().recovering(false);
            recoverAgain(meddle, Purpose.UNSTATED);
        }
    }

    public Command backUp(BackupFolder folder) {
        fleet.observer().backingUp(folder, false);
        backedUpFrom.compute(folder, (_, _) -> fleet.store().table().peek(Cluster.KEY));
        return run(
                "backup",
                (command, context) -> Backup.run(context, command.bucketAddress(), folder, Progress.NONE)
                        .thenRun(() -> fleet.observer().backingUp(folder, true)));
    }

    /** As {@link #recover}, with {@code restore}. */
    public void restore(BackupFolder folder, Consumer<Command> meddle) {
        beingRestored = folder;
        lastRestored = folder;
        recover(meddle);
    }

    /** The checkers are not told of it. */
    public Command restoreOnce(BackupFolder folder, RiderPolicy riders) {
        return restoreOnce(folder, riders, Purpose.UNSTATED);
    }

    public Command restoreOnce(BackupFolder folder, RiderPolicy riders, Purpose purpose) {
        return run(
                "restore",
                (machine, context) -> Futures.done()
                        .thenCompose(_ -> Restore.of(folder, Progress.NONE)
                                .into(machine.bucketAddress(), machine.bucketsOf(machine.process()), purpose)
                                .run(context, riders, Progress.NONE)));
    }

    public @Nullable BackupFolder beingRestored() {
        return beingRestored;
    }

    /** @param apps null for all that a recovery has found lost */
    public Command confirmLost(@Nullable List<String> apps) {
        return acceptLosses(run("apps confirm-lost " + apps, context -> LostApps.confirm(context, apps)));
    }

    public Command restoreLost(BackupFolder folder) {
        return acceptLosses(
                run("restore --lost-only", context -> LostStateRestore.run(context, folder, Progress.NONE)));
    }

    /** Whether one of those two is running, and so may find a loss that comes now. */
    public boolean isAcceptingLosses() {
        return acceptances.stream().anyMatch(command -> !command.isOver());
    }

    private Command acceptLosses(Command command) {
        acceptances.add(command);
        fleet.observer().acceptingLosses();
        return command;
    }

    /** Damage has struck, so a recovery that is under way will not be enough. */
    public void noteDamage() {
        recoveriesWanted++;
    }

    /** From now on, a recovery that would ask for {@code --none-cut-off} is given it. */
    public void noteNoneCutOff() {
        isNoneCutOff = true;
    }

    public boolean isRecovering() {
        return recovering;
    }

    public boolean isDeleting(String app) {
        return hostCommands.values().stream().flatMap(List::stream).anyMatch(command -> app.equals(command.deleted()));
    }

    /** The changes that may still write by that path to the bucket. */
    public List<HostCommand> hostCommandsOn(Uplink uplink) {
        return hostCommands.computeIfAbsent(uplink, _ -> new ArrayList<>());
    }

    Command init(int slots, int pageSize) {
        return run("init --slots " + slots, context -> Init.run(context, slots, pageSize));
    }

    /** Repeats the command until it succeeds. */
    void insist(Supplier<Command> command) {
        for (int tries = 0; tries < 10; tries++) {
            Command running = command.get();
            fleet.runUntil(running::isOver, Duration.ofHours(1));
            if (running.succeeded()) {
                return;
            }
        }
        throw new IllegalStateException("an operator's command failed ten times on a bucket without faults");
    }

    private void recoverAgain(Consumer<Command> meddle, Purpose purpose) {
        int covered = recoveriesWanted;
        BackupFolder folder = beingRestored;
        boolean wasInPlace = showsFleetOf(folder);
        Duration ride = fleet.spec().settings().ride(); // Nobody sets a longer one.
        Duration patience = RiderPolicy.USUAL.patience();
        RiderPolicy riders = isNoneCutOff && ride.compareTo(patience) > 0
                ? RiderPolicy.NONE_CUT_OFF
                : new RiderPolicy(ride, patience);
        Command command = folder == null
                ? run("recover", context -> Recovery.run(context, riders, Progress.NONE))
                : restoreOnce(folder, riders, purpose);
        meddle.accept(command);
        command.then(succeeded -> {
            if (succeeded && covered == recoveriesWanted) {
                recovering = false;
                fleet.observer().recovering(true);
                beingRestored = null;
            } else {
                if (command.wasRefusedWith("run 'lamplighter restore DIR' again")) {
                    beingRestored = lastRestored;
                }
                // This operator restores only into the fleet's present bucket, and says so when it is asked.
                boolean isAsked = command.wasRefusedWith("shows that the backup's fleet is still here");
                if (isAsked && wasInPlace && showsFleetOf(folder) && covered == recoveriesWanted) {
                    throw new IllegalStateException(
                            "a restore saw no sign of the backup's fleet in a bucket that names it");
                }
                Purpose next = isAsked ? Purpose.SOURCE_IS_GONE : purpose;
                fleet.world().timeline().after(BEFORE_TRYING_AGAIN, () -> recoverAgain(_ -> {}, next));
            }
        });
    }

    private boolean showsFleetOf(@Nullable BackupFolder folder) {
        StoredObject then = backedUpFrom.get(folder);
        StoredObject now = fleet.store().table().peek(Cluster.KEY);
        return then != null && now != null && Arrays.equals(then.body(), now.body());
    }

    public Command run(String line, Function<Context, CompletableFuture<?>> action) {
        return run(line, (_, context) -> action.apply(context));
    }

    private Command run(String line, BiFunction<Command, Context, CompletableFuture<?>> action) {
        return new Command(fleet, "operator-" + ++commands, line, action);
    }
}
