package lamplighter.simulator.check;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.SimulatedFleet;

/**
 * No app stays dark for a neighbour's slow stop or late save (rules 17 and 28). So an open slot holds the visitors of an app that has
 * neither a run nor a volume only for as long as a quiet moment may take.
 */
final class NeighboursServe extends Checker {
    /** Twice the drain timeout, and the least that an app waits for a slow neighbour. */
    private static final long LONGEST_HOLD = Duration.ofSeconds(30).toNanos();

    /** With no visitor for this long, the hold may have ended unseen. */
    private static final long LONGEST_GAP = Duration.ofSeconds(5).toNanos();

    private record Hold(AppTenure tenure, long since, long last) {}

    private final Map<AppRef, Hold> holds = new HashMap<>();

    NeighboursServe(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void heldInVain(Agent agent, AppTenure tenure) {
        AppRef app = tenure.app();
        AppRow row = history.catalog().app(app.id());
        Hold was = holds.remove(app);
        if (row == null
                || history.versionsOf(row).volume() != null
                || !tenure.isOpen()
                || agent.apps().awake().stream().anyMatch(run -> run.app().equals(app))) {
            return;
        }
        long since =
                was != null && was.tenure().equals(tenure) && now() - was.last() < LONGEST_GAP ? was.since() : now();
        if (now() - since > LONGEST_HOLD) {
            throw broken("%s has held the visitors of %s for %s, though it has stopped and has nothing to save"
                    .formatted(agent.machine(), app, Duration.ofNanos(now() - since)));
        }
        holds.put(app, new Hold(tenure, since, now()));
    }

    @Override
    public void delivered(Agent agent, Decision.Forward route, AppTenure app) {
        holds.remove(app.app());
    }
}
