package lamplighter.simulator.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.SimulatedFleet;

/**
 * An early run is adopted only as the run that would have been started then, and one that is lost leaves nothing in its
 * volume (rule 24). No job starts early, and no version brings two boxes down that way. From its adoption on, the other checkers take
 * it for any run.
 */
final class EarlyRunsHold extends Checker {
    private record Version(AppRef app, long number) {}

    private final Set<Long> lostWrites = new HashSet<>();
    private final Set<Version> harmful = new HashSet<>();

    EarlyRunsHold(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void startedEarly(Agent agent, Notice notice) {
        if (notice.definition().schedule().isPresent()) {
            throw broken("%s started %s early, which has a schedule".formatted(agent.machine(), notice.app()));
        }
    }

    @Override
    public void adopted(Agent agent, Notice notice, RunTenure tenure) {
        fleet.world().counters().add(Milestone.EARLY_RUN_ADOPTED);
        if (notice.generation() != tenure.generation()
                || !notice.definition().equals(tenure.definition())
                || !notice.app().equals(tenure.app())) {
            throw broken("%s adopted version %d of %s at generation %d, as version %d of %s at generation %d"
                    .formatted(
                            agent.machine(),
                            notice.definition().version(),
                            notice.app(),
                            notice.generation(),
                            tenure.definition().version(),
                            tenure.app(),
                            tenure.generation()));
        }
    }

    @Override
    public void lostEarlyRun(Agent agent, Notice notice, List<Long> writes) {
        fleet.world().counters().add(Milestone.EARLY_RUN_LOST);
        lostWrites.addAll(writes);
    }

    @Override
    public void fileSaved(long number) {
        if (lostWrites.contains(number)) {
            throw broken("write %d was saved, though its run was never adopted".formatted(number));
        }
    }

    @Override
    public void harmedEarly(Agent agent, Notice notice) {
        if (!harmful.add(new Version(notice.app(), notice.definition().version()))) {
            throw broken("%s is the second box to die of an early run of %s".formatted(agent.machine(), notice.app()));
        }
    }
}
