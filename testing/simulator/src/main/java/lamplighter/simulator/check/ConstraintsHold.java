package lamplighter.simulator.check;

import java.util.List;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.state.app.Definition;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.jspecify.annotations.Nullable;

/**
 * No run starts on a box that its version does not allow, whatever the damage. Once a version is confirmed, no older run goes on where
 * that one may not. {@link DefinitionsHold} sees that no older one starts.
 */
final class ConstraintsHold extends Checker {
    ConstraintsHold(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void woke(Agent agent, RunTenure run, byte @Nullable [] state) {
        check(agent, run, List.of(run.definition()));
    }

    /** @param versions one of them must allow it: of rival commands, the later may overtake the earlier */
    void check(Agent agent, RunTenure run, List<Definition> versions) {
        if (versions.stream().map(Definition::constraint).noneMatch(agent.profile()::meets)) {
            throw broken("%s runs version %d of %s, against %s"
                    .formatted(agent.profile(), run.definition().version(), run.app(), versions));
        }
    }
}
