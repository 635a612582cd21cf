package lamplighter.simulator.fault;

import java.time.Duration;
import java.util.List;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.Machine;

/** What befalls edges, and so witnesses. */
public enum EdgeFault implements Fault {
    EDGE_RESTART,
    EDGE_POWER_OFF,
    ALL_EDGES_DIE,
    EDGE_PAUSE,
    EDGE_PAUSE_IN_MID_TASK,
    EDGE_SUSPEND,
    EDGE_CUT_BUCKET,
    EDGE_CUT_BOXES,
    EDGE_FORGES_RECEIPTS,
    /** It is honest, but everything that it says and hears is stale. */
    EDGE_SLOW_LINKS,
    /** A box and some edges lose the bucket, while edges restart in turn, with disks that are whole, old or empty. */
    EDGES_RESTART_IN_A_RIDE;

    @Override
    public void strike(FaultSchedule schedule) {
        if (schedule.fleet.edges().isEmpty()) {
            return;
        }
        EdgeMachine edge = schedule.named(schedule.random.oneOf(schedule.fleet.edges()));
        switch (this) {
            case EDGE_RESTART -> {
                edge.kill();
                schedule.later(schedule.faultLength(0.1, 30), edge::start);
            }
            case EDGE_POWER_OFF -> powerOff(schedule, edge);
            case ALL_EDGES_DIE -> schedule.fleet.edges().forEach(each -> powerOff(schedule, each));
            case EDGE_PAUSE -> edge.pause(schedule.faultLength(0.5, 60));
            case EDGE_PAUSE_IN_MID_TASK -> schedule.trap(edge, caught -> caught.pause(schedule.faultLength(0.5, 60)));
            case EDGE_SUSPEND -> edge.suspend(schedule.faultLength(0.5, 60));
            case EDGE_CUT_BUCKET -> edge.uplink().cut(schedule.faultLength(1, 120));
            case EDGE_CUT_BOXES -> edge.isolate(schedule.faultLength(0.5, 120));
            case EDGE_FORGES_RECEIPTS -> edge.lieFor(schedule.faultLength(10, 200));
            case EDGE_SLOW_LINKS -> schedule.slowLinks(edge);
            case EDGES_RESTART_IN_A_RIDE -> restartInARide(schedule);
        }
    }

    private static void restartInARide(FaultSchedule schedule) {
        var random = schedule.random;
        Duration length = schedule.faultLength(25, 100);
        BoxMachine rider = schedule.box();
        (random.chance(0.3) ? schedule.fleet.boxes() : List.of(rider))
                .forEach(box -> box.uplink().cut(length));
        for (EdgeMachine edge : schedule.fleet.edges()) {
            if (random.chance(0.9)) {
                edge.uplink().cut(length);
            }
            // So that wardens hear some withdrawals, and not others.
            schedule.during(random.seconds(0.1, 30), () -> {
                Duration cut = schedule.faultLength(1, 60);
                boolean losesRider = random.nextBoolean();
                schedule.fleet.boxes().stream()
                        .filter(box -> box.equals(rider) == losesRider)
                        .forEach(box -> box.cutPathTo(edge, cut));
            });
            Runnable end = random.oneOf(List.of(edge::kill, edge::powerOff, edge::wipe, edge.snapshot()));
            schedule.during(random.seconds(1, 40), () -> {
                end.run();
                schedule.later(schedule.faultLength(0.1, 5), edge::start);
            });
        }
    }

    private static void powerOff(FaultSchedule schedule, Machine edge) {
        edge.powerOff();
        schedule.later(schedule.faultLength(5, 300), edge::start);
    }
}
