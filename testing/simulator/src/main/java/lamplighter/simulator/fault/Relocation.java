package lamplighter.simulator.fault;

import java.util.EnumSet;
import java.util.List;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.store.StoreQuirk;
import lamplighter.simulator.store.Whereabouts;

/** A move of the cluster to another bucket, with a clock and quirks of its own. If one is under way, that one is repeated. */
public enum Relocation implements Fault {
    MOVE,
    /** The fleet is left between two buckets, perhaps for the rest of the run. */
    MOVE_INTERRUPTED,
    /** One mover sleeps while another finishes. */
    MOVER_PAUSED,
    RIVAL_MOVERS,
    ONE_BUCKET_AWAY_IN_A_MOVE;

    @Override
    public void strike(FaultSchedule schedule) {
        SimulatedFleet fleet = schedule.fleet;
        SeededRandom random = schedule.random;
        Whereabouts cluster = fleet.store().whereabouts();
        String from = cluster.address();
        String to = cluster.isMoving() ? cluster.bucket() : newBucket(fleet, random);
        Command mover = fleet.operator().moveCluster(from, to);
        int calls = random.nextInt(random.oneOf(List.of(10, 40, 150)));
        switch (this) {
            case MOVE -> OperatorAct.meddle(schedule, mover);
            case MOVE_INTERRUPTED -> schedule.trap(mover, "put ", calls, Machine::kill);
            case MOVER_PAUSED ->
                schedule.trap(mover, "put ", calls, _ -> {
                    mover.pause(schedule.faultLength(5, 150));
                    fleet.operator().moveCluster(from, to);
                });
            case RIVAL_MOVERS ->
                schedule.during(
                        random.seconds(0.001, 5),
                        () -> fleet.operator().moveCluster(from, random.nextBoolean() ? to : newBucket(fleet, random)));
            case ONE_BUCKET_AWAY_IN_A_MOVE ->
                schedule.trap(
                        mover,
                        "put apps/",
                        0,
                        _ -> fleet.store().shut(random.nextBoolean() ? from : to, schedule.faultLength(0.5, 60)));
        }
    }

    public static String newBucket(SimulatedFleet fleet, SeededRandom random) {
        String name = "s3://bucket-" + Long.toHexString(random.nextLong());
        var quirks = EnumSet.allOf(StoreQuirk.class);
        // The checkers allow for a late delete only in a fleet whose first store has that quirk.
        quirks.removeIf(quirk -> random.nextBoolean()
                || (quirk == StoreQuirk.DELETES_BLINDLY
                        && !fleet.spec().quirks().contains(quirk)));
        fleet.store()
                .whereabouts()
                .add(name, quirks)
                .stepClock(random.seconds(0.1, 600).multipliedBy(random.nextBoolean() ? 1 : -1));
        return name;
    }
}
