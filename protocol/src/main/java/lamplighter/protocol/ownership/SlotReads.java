package lamplighter.protocol.ownership;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.bucket.GetResult;
import lamplighter.protocol.roster.RosterFollower;
import org.jspecify.annotations.Nullable;

/** Rule 3 for bindings: one that is gone or corrupt darkens its slot, and one that went backwards halts the fleet. */
final class SlotReads {
    private final Context context;
    private final RosterFollower follower;
    private final Map<Integer, Long> highestSequence = new HashMap<>();
    private final Set<Integer> damaged = new HashSet<>();

    SlotReads(Context context, RosterFollower follower) {
        this.context = context;
        this.follower = follower;
    }

    boolean isDamaged(int slot) {
        return damaged.contains(slot);
    }

    void wrote(Binding binding) {
        highestSequence.put(binding.slot(), binding.sequence());
    }

    /** The binding, or null if it cannot be trusted. A slot has one call under way at a time, so reads come in order. */
    @Nullable
    Binding check(int slot, GetResult.@Nullable Found found) {
        Binding binding =
                found == null ? null : Binding.decode(slot, found.body()).orElse(null);
        long highest = highestSequence.getOrDefault(slot, 0L);
        if (binding == null) {
            damaged.add(slot);
            context.report(
                    Event.SLOT_DAMAGED,
                    "%s is %s, so its hostnames are not served; run 'lamplighter recover'"
                            .formatted(Binding.key(slot), found == null ? "missing" : "corrupt"));
            follower.poll();
            return null;
        } else if (binding.sequence() < highest) {
            damaged.add(slot);
            context.scheduler()
                    .execute(() -> follower.distrust("%s went back from write %d to %d"
                            .formatted(Binding.key(slot), highest, binding.sequence())));
            return null;
        }
        wrote(binding);
        return binding;
    }
}
