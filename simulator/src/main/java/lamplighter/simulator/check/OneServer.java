package lamplighter.simulator.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.protocol.ownership.Binding;
import lamplighter.protocol.ownership.Tenure;
import lamplighter.protocol.routing.Decision;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Yard;
import lamplighter.simulator.store.Uplink;

/**
 * No two boxes serve an app at once. A box admits a request only for a slot that the bucket binds to it at that
 * instant; and from the write that ends a tenure, its gate stays shut and none of its apps executes.
 */
final class OneServer extends Checker {
    private record Ended(Life life, long generation) {}

    /** For each agent, by slot, the last tenure that it lost. */
    private final Map<Agent, Map<Integer, Ended>> ended = new HashMap<>();

    OneServer(Yard yard, Ledger ledger) {
        super(yard, ledger);
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        Life life = ledger.ownerIn(before);
        if (life != null && (after.owner() == null || after.generation() != before.generation())) {
            ended.computeIfAbsent(life.agent(), _ -> new HashMap<>())
                    .put(before.slot(), new Ended(life, before.generation()));
            stepped(life.agent());
        }
    }

    @Override
    public void stepped(Agent agent) {
        Map<Integer, Ended> past = ended.get(agent);
        if (past != null && !ledger.isDamaged()) {
            forbid(agent.apps().running(), past, "still runs an app of");
            forbid(agent.wouldServe(), past, "would still admit requests for");
        }
    }

    @Override
    public void admitted(Agent agent, Decision.Forward route) {
        Binding binding = ledger.binding(route.slot());
        Life life = ledger.life(agent.apps().incarnation());
        boolean bound =
                binding != null && ledger.ownerIn(binding) == life && binding.generation() == route.generation();
        if (!bound && !isExcused(agent)) {
            throw broken("%s admitted a request for slot %d at generation %d, but the bucket has %s"
                    .formatted(life, route.slot(), route.generation(), binding));
        }
    }

    private void forbid(List<Tenure> tenures, Map<Integer, Ended> past, String what) {
        for (Tenure tenure : tenures) {
            Ended over = past.get(tenure.slot());
            if (over != null && tenure.generation() <= over.generation && !over.life.isDeceived()) {
                throw broken("%s %s slot %d at generation %d, which it no longer holds"
                        .formatted(over.life, what, tenure.slot(), tenure.generation()));
            }
        }
    }
}
