package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The bindings that this box has read as their {@linkplain StandingHeirs standing heir}. Witnesses leave no time to read a site's
 * bindings before its seals (rule 26). A copy is a read like any other, whose answer is used late: if the binding has changed since, the
 * claim is refused, and reads it again.
 */
final class BindingCopies {
    /** @param epoch the roster's, as the read began */
    record Copy(Binding binding, Owner owner, ETag tag, long epoch) {}

    /** The work that one death leaves takes less. */
    private static final Duration BRIEF = Duration.ofMillis(100);

    /** After a mass failover, every box has copies to make at once. */
    private static final double SHARE_OF_SPARE = 0.2;

    private final OwnershipContext ownership;
    private final Map<Integer, Copy> copies = new HashMap<>();

    /** By slot, the sequence that its owner has last told of, and for which a read has been begun. */
    private final Map<Integer, Long> asked = new TreeMap<>();

    private Map<Integer, Long> wanted = Map.of();
    private boolean reading;

    BindingCopies(OwnershipContext ownership) {
        this.ownership = ownership;
    }

    /** @param sequences by slot, those of the bindings that are worth keeping */
    void keep(Map<Integer, Long> sequences) {
        wanted = sequences;
        asked.entrySet().removeIf(slot -> !slot.getValue().equals(wanted.get(slot.getKey())));
        copies.keySet().retainAll(asked.keySet());
    }

    /** After each beat. One read is under way at a time, and none while the bucket has better things to do. */
    void review() {
        if (reading
                || ownership
                        .context()
                        .bucketHealth()
                        .strained(ownership.context().now())
                || ownership.budget().fleetNeeds().compareTo(BRIEF) > 0) {
            return;
        }
        wanted.entrySet().stream()
                .filter(slot -> !asked.containsKey(slot.getKey()))
                .findFirst()
                .ifPresent(slot -> read(slot.getKey(), slot.getValue()));
    }

    private void read(int slot, long sequence) {
        reading = true;
        asked.put(slot, sequence);
        long epoch = ownership.roster().epoch();
        SlotReads.Known before = ownership.reads().known(slot);
        Binding.read(ownership.budget().as(Priority.HOUSEKEEPING), slot, found -> {
            Binding binding = ownership.reads().check(slot, found, before);
            Owner owner = binding == null ? null : binding.owner();
            if (found != null && binding != null && owner != null && asked.containsKey(slot)) {
                copies.put(slot, new Copy(binding, owner, found.tag(), epoch));
            }
            Timings fleet = ownership.roster().timings();
            ownership.context().after(Spans.ofSeconds(fleet.boxes() / (SHARE_OF_SPARE * fleet.spareRate())), () -> {
                reading = false;
                review();
            });
        });
    }

    /** The slot's copy, if it can stand for a first read. */
    @Nullable
    Copy take(int slot) {
        Copy copy = copies.remove(slot);
        // A claim over it is not compared with what this box has seen since.
        boolean isNewestSeen = copy != null
                && SeenBinding.of(copy.binding())
                        .equals(ownership.reads().known(slot).seen());
        return copy != null && isNewestSeen && onlyASealCanFree(slot, copy.owner()) ? copy : null;
    }

    /** Otherwise the slot may have been released, or taken by another box, and only a read tells. */
    private boolean onlyASealCanFree(int slot, Owner owner) {
        Roster roster = ownership.roster();
        Member heir = roster.heir(slot);
        if (heir == null || roster.isOpenToAll(slot)) {
            return false;
        }
        return roster.hasLeft(owner)
                ? heir.number() == ownership.self().number()
                : heir.asOwner().equals(owner) && heir.state() == BoxState.SERVING && !heir.isStuck();
    }
}
