package lamplighter.simulator.check;

import java.time.Duration;
import java.util.List;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.SimulatedFleet;

/**
 * The kernel kills nothing for a start whose size the box could know: the app declares it, or has been ready on that box before.
 * Simulated apps grow only as they start.
 */
final class StartsKillNothing extends Checker {
    /** Once an app has turned out larger than was guessed, others need this long to stop. That excuses only a start that had begun by then. */
    private static final Duration TO_MAKE_ROOM = Duration.ofSeconds(3);

    StartsKillNothing(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void killedForMemory(Agent agent, AppRef app) {
        fleet.world().counters().add(Milestone.KILLED_FOR_MEMORY);
        List<RunTenure> runs = agent.apps().awake();
        Duration excused = Spans.min(TO_MAKE_ROOM, agent.apps().ageOfOldestStart());
        if (runs.stream()
                .allMatch(run -> run.definition().memoryBytes().isPresent()
                        || agent.apps().hasMeasured(run.app(), excused))) {
            throw broken("%s ran out of memory with %s, and lost %s"
                    .formatted(
                            agent.machine(), runs.stream().map(RunTenure::app).toList(), app));
        }
    }

    @Override
    public void gaveWay(Agent agent, AppRef app) {
        fleet.world().counters().add(Milestone.APP_GAVE_WAY);
    }
}
