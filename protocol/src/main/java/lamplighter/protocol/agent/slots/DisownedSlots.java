package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.budget.Priority;

/**
 * The tenures that this box has given up through its beat (rule 9). Each is listed until its binding shows that no write of that
 * tenure can stand or land any more.
 */
final class DisownedSlots {
    /** A release or a claim that has had no answer for this long, while beats landed, is disowned. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    private final OwnershipContext ownership;
    private final Context context;
    private final Runnable beatSoon;

    private final SortedMap<Integer, Long> generations = new TreeMap<>();

    DisownedSlots(OwnershipContext ownership, Runnable beatSoon) {
        this.ownership = ownership;
        this.context = ownership.context();
        this.beatSoon = beatSoon;
    }

    /** Nothing runs at that generation, and the caller sees to it that nothing will. */
    void add(int slot, long generation, String why) {
        context.report(
                Event.DISOWNED,
                "gave up slot %d at generation %d through its beat: %s".formatted(slot, generation, why));
        if (generations.put(slot, generation) == null) {
            lookLater(slot);
        }
        beatSoon.run();
    }

    /** This box's next claim must exceed it, since the disowned claim may never have landed. 0 if there is none. */
    long generationOf(int slot) {
        return generations.getOrDefault(slot, 0L);
    }

    SortedMap<Integer, Long> all() {
        return new TreeMap<>(generations);
    }

    boolean isEmpty() {
        return generations.isEmpty();
    }

    private void lookLater(int slot) {
        context.after(context.jitter(PATIENCE), () -> look(slot));
    }

    private void look(int slot) {
        Binding.read(ownership.budget().as(Priority.COMMIT), slot, found -> {
            Binding stored = SlotReads.decode(slot, found);
            long disowned = generationOf(slot);
            if (stored == null
                    || stored.generation() < disowned
                    || (stored.generation() == disowned && ownership.self().equals(stored.owner()))) {
                lookLater(slot);
            } else {
                generations.remove(slot);
            }
        });
    }
}
