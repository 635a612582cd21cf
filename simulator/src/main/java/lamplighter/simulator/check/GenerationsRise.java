package lamplighter.simulator.check;

import java.util.HashMap;
import java.util.Map;
import lamplighter.protocol.ownership.Binding;
import lamplighter.protocol.roster.Owner;
import lamplighter.protocol.routing.Decision;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;

/**
 * Generations only increase (rules 3 and 10): in the bucket, where each new owner raises its slot's above any ever
 * issued, even those that a damaged bucket forgot; and for each hostname as it is served, from whichever app.
 */
final class GenerationsRise extends Checker {
    private final Map<Integer, Long> highestIssued = new HashMap<>();
    private final Map<String, Decision.Forward> lastServed = new HashMap<>();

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
            boolean ofThisEra =
                    !history.isDamaged() && owner.admitted() > history.roster().floor();
            long highest = ofThisEra ? highestIssued.getOrDefault(after.slot(), 0L) : before.generation();
            if (after.generation() <= highest) {
                throw broken("%s claimed slot %d at generation %d, but %d had been issued"
                        .formatted(writer, after.slot(), after.generation(), highest));
            }
            highestIssued.merge(after.slot(), after.generation(), Math::max);
        }
    }

    @Override
    public void admitted(Agent agent, Decision.Forward route) {
        Decision.Forward last = isExcused(agent) ? null : lastServed.put(route.hostname(), route);
        if (last == null) {
            return;
        }
        boolean sameTenure = last.app().equals(route.app())
                && last.owner().number() == route.owner().number();
        if (route.generation() < last.generation() + (sameTenure ? 0 : 1)) {
            throw broken("%s was served %s, and then %s".formatted(route.hostname(), text(last), text(route)));
        }
    }

    private static String text(Decision.Forward route) {
        return "as %s by %s at generation %d"
                .formatted(route.app(), route.owner().box(), route.generation());
    }
}
