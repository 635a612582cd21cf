package lamplighter.simulator.check;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * Generations only increase (rules 3 and 10): in the bucket, where each new owner raises its slot's above any ever
 * issued, even those that a damaged bucket forgot; for each hostname as it is served, from whichever app; and for
 * each app, in whichever slot.
 */
final class GenerationsRise extends Checker {
    private record Served(AppRef app, int slot, String incarnation, long generation) {}

    private final Map<Integer, Binding> lastClaims = new HashMap<>();
    private final Map<String, Served> byHostname = new HashMap<>();
    private final Map<AppId, Served> byApp = new HashMap<>();

    GenerationsRise(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void bindingDeleted(Uplink writer, Binding before) {
        throw broken("%s deleted the object of slot %d, and its fence with it".formatted(writer, before.slot()));
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        if (after.generation() < before.generation()) {
            throw broken("%s took slot %d from generation %d down to %d"
                    .formatted(writer, before.slot(), before.generation(), after.generation()));
        }
        Owner owner = after.owner();
        if (owner != null && (!owner.equals(before.owner()) || after.generation() != before.generation())) {
            boolean ofThisEra = !history.harm().toSlot(after.slot())
                    && owner.admitted() > history.roster().floor();
            issue(writer, after, ofThisEra ? highestIssued(after.slot()) : before.generation());
        }
    }

    /** An object that was lost comes back with its last tenure, a later one, or, in a slot that is not open, none. */
    @Override
    public void bindingCreated(Uplink writer, Binding created) {
        Binding last = lastClaims.get(created.slot());
        boolean sameTenure = last != null
                && created.generation() == last.generation()
                && (created.owner() == null || created.owner().equals(last.owner()));
        if (sameTenure || history.harm().toRoster()) {
            return;
        } else if (created.owner() != null) {
            issue(writer, created, highestIssued(created.slot()));
        } else if (created.slot() < history.roster().slots() && created.generation() < highestIssued(created.slot())) {
            throw broken("%s made slot %d again at generation %d, but %d had been issued"
                    .formatted(writer, created.slot(), created.generation(), highestIssued(created.slot())));
        }
    }

    private void issue(Uplink writer, Binding claim, long highest) {
        if (claim.generation() <= highest) {
            throw broken("%s claimed slot %d at generation %d, but %d had been issued"
                    .formatted(writer, claim.slot(), claim.generation(), highest));
        }
        lastClaims.merge(claim.slot(), claim, (last, next) -> next.generation() < last.generation() ? last : next);
    }

    private long highestIssued(int slot) {
        Binding last = lastClaims.get(slot);
        return last == null ? 0 : last.generation();
    }

    @Override
    public void admitted(Agent agent, Decision.Forward route, AppTenure app) {
        if (isJudged(agent, route.slot())) {
            var served = new Served(app.app(), route.slot(), route.owner().incarnation(), app.generation());
            compare(route.route().hostname(), byHostname.put(route.route().hostname(), served), served);
            compare("an app", byApp.put(app.app().id(), served), served);
        }
    }

    @Override
    public void delivered(Agent agent, Decision.Forward route, AppTenure app) {
        admitted(agent, route, app);
    }

    /** A run may start with no request. */
    @Override
    public void woke(Agent agent, RunTenure run, byte @Nullable [] state) {
        if (isJudged(agent, run.slot().slot())) {
            var served = new Served(
                    run.app(), run.slot().slot(), requireNonNull(agent.apps().incarnation()), run.generation());
            compare("an app", byApp.put(run.app().id(), served), served);
        }
    }

    private boolean isJudged(Agent agent, int slot) {
        Harm harm = history.harm();
        return !isDeceived(agent) && !harm.toSlot(slot) && !harm.toCatalog() && !harm.toBeats();
    }

    private void compare(String what, @Nullable Served last, Served next) {
        if (last == null) {
            return;
        }
        boolean inPlace = last.app().equals(next.app())
                && last.slot() == next.slot()
                && last.incarnation().equals(next.incarnation());
        if (next.generation() < last.generation() + (inPlace ? 0 : 1)) {
            throw broken("%s was %s, and then %s".formatted(what, last, next));
        }
    }
}
