package lamplighter.simulator.check;

import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.AppState;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * An owner never gives an app less than it has confirmed to it, unless it was ordered to drop that (rule 3). No damage to the
 * bucket excuses it.
 */
final class OwnerKeepsState extends Checker {
    private final Map<AppId, Map<Tenure, Long>> confirmed = new HashMap<>();

    OwnerKeepsState(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void committed(RunTenure app, long count, AppTenure.Commit outcome) {
        if (outcome == AppTenure.Commit.SAVED) {
            confirmedTo(app.app().id()).merge(app.slot(), count, Math::max);
        }
        long least = confirmedTo(app.app().id()).getOrDefault(app.slot(), 0L);
        app.readState(state -> {
            if (state instanceof AppTenure.State.Known known) {
                check(app, known.bytes(), least);
            }
        });
    }

    @Override
    public void woke(Agent agent, RunTenure app, byte @Nullable [] state) {
        check(app, state, Long.MAX_VALUE);
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        for (Order order :
                Stream.concat(before.orders().stream(), after.orders().stream()).toList()) {
            if ((order instanceof Order.Drop || order instanceof Order.Adopt)) {
                AppId app = ((Order.Fencing) order).app();
                confirmedTo(app)
                        .keySet()
                        .removeIf(tenure -> tenure.slot() == after.slot()
                                && (order instanceof Order.Drop || history.isLossAccepted(app)));
            }
        }
    }

    /** @param most what had been confirmed when the read began */
    private void check(RunTenure app, byte @Nullable [] state, long most) {
        long due = Math.min(most, confirmedTo(app.app().id()).getOrDefault(app.slot(), 0L));
        if (AppState.countIn(state) < due) {
            throw broken("the owner of slot %d has commit %d of %s, though it confirmed %d"
                    .formatted(app.slot().slot(), AppState.countIn(state), app.app(), due));
        }
    }

    private Map<Tenure, Long> confirmedTo(AppId app) {
        return confirmed.computeIfAbsent(app, _ -> new WeakHashMap<>());
    }
}
