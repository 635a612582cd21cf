package lamplighter.protocol.warden.placement;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.roster.Member;

/**
 * Moves slots from the boxes with the most to those with the fewest, so that a new box fills by its weight. Sleeping slots go first.
 * One that is awake goes only to a box that lacks load too, so this never undoes {@link Relief}.
 */
final class Levelling {
    private static final String REASON = "to boxes under their share";

    /** The classes that were found uneven, until every box is within one slot of its share. */
    private final Set<Constraint> underWay = new HashSet<>();

    void plan(Step step, Balancer balancer) {
        underWay.retainAll(step.placement.constraints());
        for (Constraint constraint : step.placement.constraints()) {
            Shares shares = step.shares(constraint);
            if (underWay.contains(constraint) || shares.areUneven()) {
                underWay.add(constraint);
                if (!level(step, balancer, constraint, shares)) {
                    underWay.remove(constraint);
                }
            }
        }
    }

    /** Whether there may be more to do. */
    private static boolean level(Step step, Balancer balancer, Constraint constraint, Shares shares) {
        var givers = new PriorityQueue<Integer>(
                Comparator.<Integer>comparingDouble(box -> -shares.surplus(box)).thenComparing(box -> box));
        int[] boxes = IntStream.range(0, shares.held.length)
                .filter(shares::isPreferred)
                .toArray();
        IntStream.of(boxes).filter(box -> shares.surplus(box) > 0).forEach(givers::add);
        // The last few slots come from boxes that are less than one over, but only if no other has any to give.
        double least = IntStream.of(boxes).anyMatch(box -> shares.surplus(box) >= 1) ? 1 : Double.MIN_VALUE;
        IntPredicate takes = box -> shares.isPreferred(box)
                && !shares.seats.get(box).full
                && (least == 1 ? shares.surplus(box) < 0 : shares.surplus(box) <= -1)
                && !balancer.wasRelieved(shares.seats.get(box).member);
        IntPredicate takesSleeping = takes.and(box -> !shares.seats.get(box).doubted);
        IntPredicate takesAwake = takes.and(box -> shares.seats.get(box).isHungry());
        var offers = new HashMap<Integer, Deque<Integer>>();
        boolean more = IntStream.of(boxes)
                .anyMatch(takesAwake.and(
                        box -> balancer.intake(shares.seats.get(box).member).isAwaited()));
        BooleanSupplier sleepingMayGo = () -> IntStream.of(boxes).anyMatch(takesSleeping);
        BooleanSupplier awakeMayGo = () -> balancer.mayRestart()
                && IntStream.of(boxes)
                        .anyMatch(takesAwake.and(box ->
                                balancer.intake(shares.seats.get(box).member).isOpen()));
        boolean sleeping = sleepingMayGo.getAsBoolean();
        boolean awake = awakeMayGo.getAsBoolean();
        while (!givers.isEmpty() && shares.surplus(givers.element()) >= least) {
            if (step.isOver() || !(sleeping || awake)) {
                return more || step.isOver();
            }
            int index = givers.remove();
            Member giver = shares.seats.get(index).member;
            if (!step.mayGive(giver)) {
                more = true;
                continue;
            }
            Deque<Integer> slots = offers.computeIfAbsent(
                    index,
                    _ -> step.looseSlotsOf(giver)
                            .filter(slot -> step.placement.constraintOf(slot).equals(constraint))
                            .sorted(step.cheapestFirst())
                            .collect(Collectors.toCollection(ArrayDeque::new)));
            while (!slots.isEmpty() && !(step.placement.costOf(slots.element()).apps() > 0 ? awake : sleeping)) {
                slots.remove();
            }
            if (slots.isEmpty()) {
                continue;
            }
            Need need = step.placement.need(slots.removeFirst());
            IntPredicate wanted = need.isAwake()
                    ? takesAwake.and(box -> shares.seats.get(box).excessWith(need.cost(), Seat.TARGET) <= 0
                            && shares.seats.get(box).fits(need.cost(), Placement.ROOM))
                    : takesSleeping;

            if (step.offer(need, wanted, REASON)) {
                more = true;
                sleeping = sleepingMayGo.getAsBoolean();
                awake = awakeMayGo.getAsBoolean();
            }
            givers.add(index);
        }
        return more;
    }
}
