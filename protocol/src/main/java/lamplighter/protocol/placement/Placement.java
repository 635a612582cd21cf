package lamplighter.protocol.placement;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import lamplighter.protocol.roster.Roster;

/**
 * Names heirs for the slots that need one: rendezvous hashing with bounded loads. Each slot goes to the box that it ranks
 * highest among those still under their share. No other slot moves, so a death moves only the dead box's own.
 *
 * <p>The result depends on the loads at the time, so a warden works it out once and records it in the roster.
 */
public final class Placement {
    private Placement() {}

    /**
     * Pairs of a slot and its new heir's number.
     *
     * @param stranded slots whose heirs are not fit, and are unlikely to have claimed them
     */
    public static int[] heirs(Roster roster, Fitness fitness, Set<Integer> stranded) {
        boolean somewhereToGo = !fitness.fit().isEmpty();
        int[] slots = IntStream.range(0, roster.slots())
                .filter(slot -> roster.heir(slot) == null
                        || (somewhereToGo
                                && (stranded.contains(slot) || fitness.leaving().contains(roster.heirNumber(slot)))))
                .toArray();
        if (slots.length == 0 || fitness.lastResort().isEmpty()) {
            return new int[0];
        }
        var loads = new Loads(roster, fitness.lastResort(), slots.length);
        long[] seeds = loads.members.stream().mapToLong(Rendezvous::seed).toArray();
        int[] pairs = new int[2 * slots.length];
        int placed = 0;
        // Whole slots of room are filled first; only then are shares rounded up.
        for (IntPredicate hasRoom :
                List.<IntPredicate>of(box -> loads.surplus(box) <= -1, box -> loads.surplus(box) < 0)) {
            int[] open = IntStream.range(0, seeds.length).filter(hasRoom).toArray();
            for (int openCount = open.length; openCount > 0 && placed < slots.length; placed++) {
                int best = winner(slots[placed], open, openCount, seeds);
                int box = open[best];
                pairs[2 * placed] = slots[placed];
                pairs[2 * placed + 1] = loads.members.get(box).number();
                loads.held[box]++;
                if (!hasRoom.test(box)) {
                    open[best] = open[--openCount];
                }
            }
        }
        return pairs;
    }

    private static int winner(int slot, int[] open, int openCount, long[] seeds) {
        int best = 0;
        long bestScore = Long.MIN_VALUE;
        for (int i = 0; i < openCount; i++) {
            long score = Rendezvous.score(slot, seeds[open[i]]);
            if (score > bestScore) {
                best = i;
                bestScore = score;
            }
        }
        return best;
    }
}
