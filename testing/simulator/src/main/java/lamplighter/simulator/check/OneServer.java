package lamplighter.simulator.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * No two boxes serve an app at once. A box admits a request only for a slot that the bucket binds to it at that
 * instant; and from the write that ends a tenure, its gate stays shut and none of its apps executes. A box that was
 * sealed unconfirmed may go on, and then no other box may serve a slot that it lost.
 */
final class OneServer extends Checker {
    /** The last tenure that an agent lost in each slot. Arrays, since a lone survivor's every step looks at every slot. */
    private static final class Losses {
        long[] generations = new long[0];
        IncarnationHistory[] lives = new IncarnationHistory[0];

        void add(Binding binding, IncarnationHistory life) {
            if (binding.slot() >= lives.length) {
                generations = Arrays.copyOf(generations, 2 * binding.slot() + 1);
                lives = Arrays.copyOf(lives, generations.length);
            }
            generations[binding.slot()] = binding.generation();
            lives[binding.slot()] = life;
        }
    }

    private final Map<Agent, Losses> losses = new HashMap<>();

    private final Map<Integer, List<IncarnationHistory>> lostUnconfirmed = new HashMap<>();

    OneServer(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        IncarnationHistory life = history.ownerIn(before);
        if (life != null && (after.owner() == null || after.generation() != before.generation())) {
            losses.computeIfAbsent(life.agent(), _ -> new Losses()).add(before, life);
            if (life.isUnconfirmed() && after.owner() != null && life.disownedAt(before) > now()) {
                lostUnconfirmed
                        .computeIfAbsent(before.slot(), _ -> new ArrayList<>())
                        .add(life);
            }
            check(life.agent());
        }
    }

    @Override
    public void stepped(Agent agent) {
        if (!agent.onlyCarriedTraffic()) { // That cannot open a gate.
            check(agent);
        }
    }

    private void check(Agent agent) {
        Losses past = losses.get(agent);
        if (past != null && !history.harm().toBeats()) {
            forbid(agent.apps().running(), past, "still runs an app of");
            forbid(agent.wouldServe(), past, "would still admit requests for");
        }
    }

    @Override
    public void admitted(Agent agent, Decision.Forward route, AppTenure app) {
        Binding binding = history.binding(route.slot());
        IncarnationHistory life = history.life(agent.apps().incarnation());
        boolean bound = binding != null
                && history.ownerIn(binding) == life
                && binding.generation() == route.route().slotGeneration();
        if (history.harm().toSlot(route.slot()) || history.harm().toBeats()) {
            forbidRivals(agent, route.slot());
        } else if (bound) {
            forbidBesideUnconfirmed(life, route.slot());
        } else if (!isDeceived(agent) && !ridesOn(life, route.slot())) {
            throw broken("%s admitted a request for slot %d at generation %d, but the bucket has %s"
                    .formatted(life, route.slot(), route.route().slotGeneration(), binding));
        }
    }

    /** A damaged bucket cannot say who owns the slot, but the boxes themselves show whether two would serve it. */
    private void forbidRivals(Agent agent, int slot) {
        for (BoxMachine box : fleet.boxes()) {
            Agent other = box.agent();
            if (other != agent
                    && !isDeceived(agent)
                    && !isDeceived(other)
                    && other.wouldServe().stream().anyMatch(tenure -> tenure.slot() == slot)) {
                throw broken(
                        "%s admitted a request for slot %d, and so would %s".formatted(agent.machine(), slot, box));
            }
        }
    }

    /** Only a slot that was taken from it after its seal. One that it released, in its binding or through its beat, stays shut. */
    private boolean ridesOn(@Nullable IncarnationHistory life, int slot) {
        return life != null
                && life.isUnconfirmed()
                && lostUnconfirmed.getOrDefault(slot, List.of()).contains(life);
    }

    private void forbidBesideUnconfirmed(@Nullable IncarnationHistory heir, int slot) {
        for (IncarnationHistory earlier : lostUnconfirmed.getOrDefault(slot, List.of())) {
            if (earlier.isUnconfirmed()) {
                throw broken("%s admitted a request for slot %d, which %s may still be serving"
                        .formatted(heir, slot, earlier));
            }
        }
    }

    private void forbid(List<Tenure> tenures, Losses past, String what) {
        for (Tenure tenure : tenures) {
            int slot = tenure.slot();
            if (slot < past.lives.length
                    && tenure.generation() <= past.generations[slot]
                    && !history.harm().toSlot(slot)
                    && !ridesOn(past.lives[slot], slot)
                    && !past.lives[slot].isDeceived()) {
                throw broken("%s %s slot %d at generation %d, which it no longer holds"
                        .formatted(past.lives[slot], what, slot, tenure.generation()));
            }
        }
    }
}
