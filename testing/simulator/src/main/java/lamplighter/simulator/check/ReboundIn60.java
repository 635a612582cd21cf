package lamplighter.simulator.check;

import static lamplighter.simulator.kernel.Timeline.SECOND;
import static lamplighter.simulator.kernel.World.seconds;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * An orphan is rebound within 60 s of its owner's last stored beat, or of its release, provided that some box has been
 * willing and in reach of the bucket for those 60 s.
 */
final class ReboundIn60 extends Checker {
    private static final Duration SWEEP = Duration.ofMillis(500);
    private static final long DEADLINE = 60 * SECOND - SWEEP.toNanos();

    private final Map<String, Long> lastDrained = new HashMap<>();

    // By slot: its owner, and when it last changed hands.
    private @Nullable IncarnationHistory[] owners = new IncarnationHistory[0];
    private long[] changedAt = new long[0];

    private final Consumer<Violation> missed;

    ReboundIn60(SimulatedFleet fleet, BucketHistory history, Consumer<Violation> missed) {
        super(fleet, history);
        this.missed = missed;
        fleet.world().timeline().every(SWEEP, this::sweep);
    }

    @Override
    public void rosterWritten(Roster before, Roster after) {
        before.drained().forEach(box -> lastDrained.put(box, now()));
        int known = before.slots();
        if (after.slots() != known) {
            owners = Arrays.copyOf(owners, after.slots());
            changedAt = Arrays.copyOf(changedAt, after.slots());
            Arrays.fill(changedAt, Math.min(known, after.slots()), after.slots(), now());
        }
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        IncarnationHistory life = history.ownerIn(after);
        if (after.slot() < owners.length && owners[after.slot()] != life) {
            owners[after.slot()] = life;
            changedAt[after.slot()] = now();
        }
    }

    private void sweep() {
        long overdue = now() - DEADLINE;
        if (history.soundSince() > overdue) {
            return;
        }
        for (int slot = 0; slot < Math.min(owners.length, history.roster().slots()); slot++) {
            IncarnationHistory owner = owners[slot];
            if (changedAt[slot] <= overdue
                    && (owner == null || orphanedAt(owner, slot) <= overdue)
                    && wasReadable(Binding.key(slot), overdue)) {
                demandRebinding(slot, overdue);
                return;
            }
        }
    }

    private long orphanedAt(IncarnationHistory owner, int slot) {
        Binding binding = owner.hasDisownedAny() ? history.binding(slot) : null;
        return Math.min(owner.silentSince(), binding == null ? Long.MAX_VALUE : owner.disownedAt(binding));
    }

    private boolean wasReadable(String key, long since) {
        return fleet.store().whereabouts().hiddenUntil(key) <= since;
    }

    private void demandRebinding(int slot, long overdue) {
        // Such a box cannot be sealed, nor take its name again, and may have been the slot's owner or heir.
        if (fleet.boxes().stream()
                .anyMatch(box -> box.inTouchSince() > overdue && !wasReadable(Beat.key(box.name()), overdue))) {
            return;
        }
        IncarnationHistory owner = owners[slot];
        for (BoxMachine box : fleet.boxes()) {
            if (Math.max(box.inTouchSince(), box.willingSince()) <= overdue
                    && wasReadable(Beat.key(box.name()), overdue)
                    && !history.roster().drained().contains(box.name())
                    && lastDrained.getOrDefault(box.name(), 0L) <= overdue) {
                long since = Math.max(changedAt[slot], owner == null ? 0 : orphanedAt(owner, slot));
                Member heir = history.roster().heir(slot);
                missed.accept(broken(
                        "slot %d, last held by %s, has been an orphan for %s s, though %s could have taken it; its heir is %s"
                                .formatted(
                                        slot, owner, seconds(now() - since), box, heir == null ? "gone" : heir.box())));
                return;
            }
        }
    }
}
