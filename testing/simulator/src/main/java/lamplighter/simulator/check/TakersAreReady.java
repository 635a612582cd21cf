package lamplighter.simulator.check;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * A slot that is drained or rebalanced stops an app only once a box that was named to take it has the app's image. That is owed to a run
 * that served before the move began, and has the version that is stored. It is not owed once a taker has begun to leave the fleet itself,
 * or by an owner that edges have ceased to reach, whose apps are dark.
 */
final class TakersAreReady extends Checker {
    /** An owner knows its apps as they were a second or two ago. */
    private static final long KNOWN_AFTER = Duration.ofSeconds(5).toNanos();

    /** What has become of one slot since its owner claimed it. */
    private static final class Move {
        final List<Member> takers = new ArrayList<>();
        final List<String> stoppedTooSoon = new ArrayList<>();
        final long began;
        boolean ownerWasUnreachable;

        Move(long began) {
            this.began = began;
        }
    }

    private final Map<Integer, Move> bySlot = new HashMap<>();

    TakersAreReady(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void rosterWritten(Roster before, Roster after) {
        for (Roster.Move move : after.movesSince(before)) {
            noteTaker(after, history.binding(move.slot()));
        }
        bySlot.forEach((slot, move) -> {
            Binding binding = history.binding(slot);
            Member owner = binding == null || binding.owner() == null
                    ? null
                    : after.member(binding.owner().number());
            move.ownerWasUnreachable |= owner != null && owner.state() == BoxState.UNREACHABLE;
        });
    }

    @Override
    public void stoppedInUse(Agent agent, Tenure tenure, AppRef app) {
        Move move = bySlot.get(tenure.slot());
        AppRow row = history.catalog().app(app.id());
        Binding binding = history.binding(tenure.slot());
        // An order may stop an app for a reason of its own.
        if (fleet.prepareLead().isZero()
                || binding == null
                || !binding.orders().isEmpty()
                || move == null
                || row == null
                || history.isDamaged()
                || !move.takers.stream().allMatch(this::stays)) {
            return;
        }
        for (RunTenure run : agent.apps().servingSince(move.began - KNOWN_AFTER)) {
            if (run.app().equals(app)
                    && run.definition().equals(history.versionsOf(row).next())
                    && history.versionsOf(row).fallback() == null) {
                boolean isReady = move.takers.stream()
                        .anyMatch(taker ->
                                fleet.agentWithKey(taker.profile().key()).apps().hasImage(app, run.definition()));
                if (isReady) {
                    fleet.world().counters().add(Milestone.TAKER_WAS_READY);
                } else {
                    move.stoppedTooSoon.add(app.name());
                }
            }
        }
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        if (before.generation() == after.generation() && after.owner() != null) {
            return;
        }
        Move move = bySlot.remove(after.slot());
        noteTaker(history.roster(), after);
        boolean couldWait = after.owner() == null
                && (after.cause().endsWith("rebalancing") || after.cause().endsWith("it was drained"));
        if (move != null && !move.ownerWasUnreachable && couldWait && !move.stoppedTooSoon.isEmpty()) {
            throw broken("%s stopped %s for slot %d to move, before any of %s had the image"
                    .formatted(
                            writer,
                            move.stoppedTooSoon,
                            after.slot(),
                            move.takers.stream().map(Member::box).toList()));
        }
    }

    private void noteTaker(Roster roster, @Nullable Binding binding) {
        Member heir = binding == null ? null : roster.heir(binding.slot());
        if (binding != null
                && heir != null
                && binding.owner() != null
                && !heir.asOwner().equals(binding.owner())) {
            bySlot.computeIfAbsent(binding.slot(), _ -> new Move(now())).takers.add(heir);
        }
    }

    private boolean stays(Member taker) {
        Member now = history.roster().member(taker.number());
        return now != null
                && now.state() != BoxState.DRAINING
                && now.state() != BoxState.EVICTED
                && fleet.agentWithKey(taker.profile().key()).process().isAlive();
    }
}
