package lamplighter.protocol.warden.placement;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * How many slots of one class each of some boxes has, beside its fair share by weight. If the class prefers a pool that is among
 * them, the others have no share.
 */
final class Shares {
    /** How far over its share a box may be, beyond one slot, before anything is moved for it. */
    private static final double MOST_OVER = 0.1;

    /** How far under. A box whose beat was late when a third of the fleet died got no orphans, and does no harm. */
    private static final double MOST_UNDER = 0.34;

    final List<Seat> seats;
    final long[] seeds;
    final int[] held;

    /** While slots are only added, no box can have less objection to the next sleeping one than the last one's had. */
    long leastAsleep;

    private final double[] share;

    /** @param coming slots that these boxes are about to be given */
    Shares(List<Seat> seats, @Nullable String prefer, ToIntFunction<Member> holds, int coming) {
        this.seats = seats;
        seeds = seats.stream().mapToLong(seat -> seat.seed).toArray();
        held = seats.stream().mapToInt(seat -> holds.applyAsInt(seat.member)).toArray();
        Predicate<Seat> inPool = seat -> seat.member.profile().pool().equals(prefer);
        boolean narrowed = seats.stream().anyMatch(inPool);
        double[] weights = seats.stream()
                .mapToDouble(seat -> narrowed && !inPool.test(seat)
                        ? 0
                        : seat.member.profile().weight())
                .toArray();
        int slots = IntStream.range(0, held.length)
                        .filter(box -> weights[box] > 0)
                        .map(box -> held[box])
                        .sum()
                + coming;
        double perWeight =
                Math.max(slots, Double.MIN_NORMAL) / DoubleStream.of(weights).sum();
        share = DoubleStream.of(weights).map(weight -> weight * perWeight).toArray();
    }

    /** For each position in the roster's members, its number of slots of any class. */
    static int[] byIndex(Roster roster) {
        int[] loads = new int[roster.members().size()];
        for (int slot = 0; slot < roster.slots(); slot++) {
            int index = roster.indexOf(roster.heirNumber(slot));
            if (index >= 0) {
                loads[index]++;
            }
        }
        return loads;
    }

    /** The position of the member with that number, or -1. */
    int indexOf(int number) {
        return number == 0
                ? -1
                : IntStream.range(0, held.length)
                        .filter(box -> seats.get(box).member.number() == number)
                        .findFirst()
                        .orElse(-1);
    }

    boolean isPreferred(int box) {
        return share[box] > 0;
    }

    /** Slots over the share; negative if under. */
    double surplus(int box) {
        double surplus = held[box] - share[box];
        return Math.abs(surplus - Math.rint(surplus)) < 1e-6 ? Math.rint(surplus) : surplus;
    }

    /** Whether some box is so far from its share that slots should move. */
    boolean areUneven() {
        return IntStream.range(0, held.length)
                .filter(this::isPreferred)
                .anyMatch(box -> (held[box] == 0 && share[box] >= 1)
                        || surplus(box) >= 1 + MOST_OVER * share[box]
                        || -surplus(box) >= 1 + MOST_UNDER * share[box]);
    }
}
