package lamplighter.simulator.check;

import lamplighter.apps.RunTenure;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.AppState;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.jspecify.annotations.Nullable;

/** No run reads bytes that were written under another id (rule 16). Nothing excuses that. */
final class OwnStateOnly extends Checker {
    OwnStateOnly(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void woke(Agent agent, RunTenure app, byte @Nullable [] state) {
        if (state != null && !AppState.writerOf(state).equals(app.app().id())) {
            throw broken("%s, whose id is %s, read the state of %s"
                    .formatted(app.app(), app.app().id(), AppState.writerOf(state)));
        }
    }
}
