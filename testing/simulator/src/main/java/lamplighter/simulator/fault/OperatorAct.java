package lamplighter.simulator.fault;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.simulator.fleet.BackupFolder;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.Operator;

/** What operators do meanwhile. Some of their commands stall or die. */
public enum OperatorAct implements Fault {
    DRAIN,
    EVICT,
    SET_LEASE,
    SET_WITNESS,
    SET_WITNESS_LEASE,
    SET_RIDE_OUT,
    SET_REBALANCE,
    SET_ORPHAN_WAIT,
    SET_RETRY_READS,
    /** Edges then split the slots. */
    RAISE_SLOTS,
    /** On a bucket that has no damage. */
    NEEDLESS_RECOVER,
    /** A backup is made while apps move and change, and is later restored over the running fleet. */
    BACKUP_AND_RESTORE;

    @Override
    public void strike(FaultSchedule schedule) {
        Operator operator = schedule.fleet.operator();
        var random = schedule.random;
        Duration ride = schedule.fleet.spec().settings().ride();
        switch (this) {
            case DRAIN, EVICT -> {
                String box = schedule.box().name();
                meddle(schedule, this == DRAIN ? operator.drain(box) : operator.evict(box));
                schedule.later(schedule.faultLength(5, 200), () -> operator.undrain(box));
            }
            case SET_LEASE -> {
                long millis = random.oneOf(List.of(0, 2, 4, 8, 12, 20)) * 1000L;
                meddle(schedule, operator.set("lease=" + millis + "ms", old -> old.withLeaseMillis(millis)));
            }
            case SET_WITNESS_LEASE -> {
                long millis = schedule.random.oneOf(List.of(0L, 500L, 1000L, 10_000L));
                meddle(schedule, operator.set("witness-lease=" + millis, old -> old.withWitnessLeaseMillis(millis)));
            }
            case SET_RIDE_OUT ->
                meddle(
                        schedule,
                        operator.set(
                                "ride-out",
                                old -> old.withRide(old.witness() && !old.rideOut() ? ride : Duration.ZERO)));
            case SET_WITNESS ->
                meddle(
                        schedule,
                        operator.set(
                                "witness",
                                old -> old.withWitness(!old.witness()).withRide(old.witness() ? Duration.ZERO : ride)));
            case SET_REBALANCE ->
                meddle(schedule, operator.set("rebalance", old -> old.withRebalance(!old.rebalance())));
            case SET_ORPHAN_WAIT -> {
                long millis = random.oneOf(List.of(0, 1, 15, 60)) * 1000L;
                meddle(schedule, operator.set("orphan-wait=" + millis + "ms", old -> old.withOrphanWaitMillis(millis)));
            }
            case SET_RETRY_READS ->
                meddle(schedule, operator.set("retry-reads", old -> old.withRetryReads(!old.retryReads())));
            case RAISE_SLOTS -> meddle(schedule, operator.raiseSlotLimit(random.oneOf(List.of(4, 24, 200))));
            case BACKUP_AND_RESTORE ->
                backUp(schedule, folder -> operator.restore(folder, command -> meddle(schedule, command)));
            case NEEDLESS_RECOVER -> operator.recover(command -> meddle(schedule, command));
        }
    }

    /** Takes the next step some time after the backup has succeeded. */
    static void backUp(FaultSchedule schedule, Consumer<BackupFolder> next) {
        var random = schedule.random;
        var folder = new BackupFolder();
        Command backup = schedule.fleet.operator().backUp(folder);
        schedule.trap(backup, random.oneOf(List.of("get apps/", "get state/")), 0, _ -> {
            backup.pause(schedule.faultLength(5, 80));
            random.oneOf(List.of(AppChange.MOVE_TO_AND_FRO, AppChange.CHURN)).strike(schedule);
        });
        backup.then(succeeded -> {
            if (succeeded) {
                schedule.during(random.seconds(1, 60), () -> next.accept(folder));
            }
        });
    }

    static void meddle(FaultSchedule schedule, Command command) {
        switch (schedule.random.nextInt(6)) {
            case 0 -> schedule.trap(command, Machine::kill);
            case 1 -> schedule.trap(command, caught -> caught.pause(schedule.faultLength(0.5, 60)));
            case 2 ->
                command.uplink().delayRequests("put ", schedule.faultLength(0.5, 60), schedule.faultLength(0.1, 5));
            default -> {}
        }
    }
}
