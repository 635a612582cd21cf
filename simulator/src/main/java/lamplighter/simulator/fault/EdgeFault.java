package lamplighter.simulator.fault;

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
    /** It is honest, but everything that it says and hears is stale. */
    EDGE_SLOW_LINKS;

    @Override
    public void strike(Storm storm) {
        if (storm.yard.edges().isEmpty()) {
            return;
        }
        EdgeMachine edge = storm.named(storm.dice.oneOf(storm.yard.edges()));
        switch (this) {
            case EDGE_RESTART -> {
                edge.kill();
                storm.later(storm.spell(0.1, 30), edge::start);
            }
            case EDGE_POWER_OFF -> powerOff(storm, edge);
            case ALL_EDGES_DIE -> storm.yard.edges().forEach(each -> powerOff(storm, each));
            case EDGE_PAUSE -> edge.pause(storm.spell(0.5, 60));
            case EDGE_PAUSE_IN_MID_TASK -> storm.trap(edge, caught -> caught.pause(storm.spell(0.5, 60)));
            case EDGE_SUSPEND -> edge.suspend(storm.spell(0.5, 60));
            case EDGE_CUT_BUCKET -> edge.uplink().cut(storm.spell(1, 120));
            case EDGE_CUT_BOXES -> edge.isolate(storm.spell(0.5, 120));
            case EDGE_SLOW_LINKS -> storm.slowLinks(edge);
        }
    }

    private static void powerOff(Storm storm, Machine edge) {
        edge.powerOff();
        storm.later(storm.spell(5, 300), edge::start);
    }
}
