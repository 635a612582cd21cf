package lamplighter.edge.admin;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import lamplighter.protocol.routing.Router.Holder;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what the router does not: since when each slot has been dark, and which slots moved lately. It compares
 * every slot with the last sweep, on the views thread, so routing pays nothing for it.
 */
final class SlotWatch {
    private static final int MOVES_KEPT = 64;

    /** @param holder null if the slot went dark */
    record Change(int slot, @Nullable Holder holder) {}

    /** @param hostnames how many the slot had then, at that version of the catalog */
    record Move(int slot, String from, String to, long generation, long atNanos, int hostnames, long catalog) {}

    /** The part that any thread may read. */
    record Darkness(int slots, Duration oldest) {}

    private final Fleet fleet;
    private final ArrayDeque<Move> moves = new ArrayDeque<>();
    private final BitSet dark = new BitSet();
    private @Nullable Holder[] lastHolders = new Holder[0];
    private long[] darkSince = new long[0];
    private volatile Darkness darkness = new Darkness(0, Duration.ZERO);

    SlotWatch(Fleet fleet) {
        this.fleet = fleet;
    }

    List<Change> sweep(long now) {
        int slots = fleet.roster().slots();
        if (slots != darkSince.length) {
            lastHolders = Arrays.copyOf(lastHolders, slots);
            darkSince = Arrays.copyOf(darkSince, slots);
            dark.clear(slots, Math.max(slots, dark.length()));
        }
        List<Change> changes = new ArrayList<>();
        long oldest = 0;
        for (int slot = 0; slot < slots; slot++) {
            Holder holder = fleet.holder(slot);
            if (holder == null ? noteDark(slot, now) : noteServed(slot, holder, now)) {
                changes.add(new Change(slot, holder));
            }
            oldest = holder == null ? Math.max(oldest, now - darkSince[slot]) : oldest;
        }
        darkness = new Darkness(dark.cardinality(), Duration.ofNanos(oldest));
        return changes;
    }

    private boolean noteDark(int slot, long now) {
        if (dark.get(slot)) {
            return false;
        }
        dark.set(slot);
        darkSince[slot] = now;
        return true;
    }

    private boolean noteServed(int slot, Holder holder, long now) {
        Holder last = lastHolders[slot];
        boolean rebound = last == null || last.generation() != holder.generation();
        if (rebound && last != null) {
            moves.addFirst(new Move(
                    slot,
                    last.member().box(),
                    holder.member().box(),
                    holder.generation(),
                    now,
                    fleet.counts().hostnamesIn(slot),
                    fleet.catalogVersion()));
            if (moves.size() > MOVES_KEPT) {
                moves.removeLast();
            }
        }
        if (!rebound && !dark.get(slot)) {
            return false;
        }
        lastHolders[slot] = holder;
        dark.clear(slot);
        return true;
    }

    Darkness darkness() {
        return darkness;
    }

    /** As of the last sweep; null if the slot was dark. */
    @Nullable
    Holder holder(int slot) {
        return slot < lastHolders.length && !dark.get(slot) ? lastHolders[slot] : null;
    }

    Duration darkFor(int slot, long now) {
        return dark.get(slot) ? Duration.ofNanos(now - darkSince[slot]) : Duration.ZERO;
    }

    /** Newest first. */
    List<Move> moves() {
        return List.copyOf(moves);
    }
}
