package lamplighter.simulator.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * Whatever wakes an app, be it a visitor, a deploy, a schedule or a dead owner's beat, no other run of it is executing. It starts only
 * in the slot that the catalog has for it, and not after it was stopped there for a move or a deletion.
 */
final class OneRun extends Checker {
    private record Run(Agent agent, RunTenure tenure) {}

    private final Map<AppId, Run> latest = new HashMap<>();
    private final Map<AppId, Integer> stoppedIn = new HashMap<>();

    OneRun(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        for (Order order : before.orders()) {
            if (order instanceof Order.Fencing fencing && order.evicts(fencing.app()) && !after.holds(order)) {
                AppRow app = history.catalog().app(fencing.app());
                if (app != null && app.slot() == after.slot() && isLeaving(app) && !history.isDamaged()) {
                    stoppedIn.put(app.id(), after.slot());
                }
            }
        }
    }

    @Override
    public void catalogWritten(Uplink writer, Map<String, List<Row>> before) {
        stoppedIn.keySet().removeIf(id -> !isLeaving(history.catalog().app(id)));
    }

    @Override
    public void recovered(Harm mended) {
        stoppedIn.clear();
    }

    @Override
    public void woke(Agent agent, RunTenure run, byte @Nullable [] state) {
        AppId id = run.app().id();
        int slot = run.slot().slot();
        Harm harm = history.harm();
        if (isDeceived(agent) || harm.toSlot(slot) || harm.toCatalog() || harm.toBeats()) {
            return;
        }
        Run last = latest.put(id, new Run(agent, run));
        if (last != null && last.agent.apps().isExecuting(last.tenure) && !isDeceived(last.agent)) {
            throw broken("%s started %s, which still runs on %s"
                    .formatted(agent.machine(), run.app(), last.agent.machine()));
        }
        AppRow app = history.catalog().app(id);
        // A box that may be riding out an outage hears of no order. The change waits for it.
        IncarnationHistory life = history.life(agent.apps().incarnation());
        boolean stopped = stoppedIn.getOrDefault(id, -1) == slot && (life == null || !life.isUnconfirmed());
        if (app == null || app.slot() != slot || stopped) {
            throw broken("%s started %s in slot %d, which it has left: the catalog has %s"
                    .formatted(agent.machine(), run.app(), slot, app));
        }
    }

    private static boolean isLeaving(@Nullable AppRow app) {
        return app != null && (app.isDeleting() || app.status() == AppRow.Status.MOVING);
    }
}
