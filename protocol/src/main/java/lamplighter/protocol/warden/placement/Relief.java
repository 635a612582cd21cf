package lamplighter.protocol.warden.placement;

import static java.util.stream.Collectors.toCollection;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Measure;

/**
 * Takes load off the boxes that are over their {@linkplain Seat#LIMIT limit}, until they are back at their target, with as little
 * harm as it can. A move must leave the taker better off than the giver was, so moves come to an end. See
 * journal/balance-and-churn.md.
 */
final class Relief {

    /** Of a box's size. An app that takes this much leaves its slot by itself, and its neighbours stay. */
    private static final double HOT = 0.05;

    /** By how much of its size a taker that is over its own target must stay better off than the giver was. */
    private static final double LEAST_GAIN = 0.04;

    /** Load that a taker must shed in turn has been moved twice. */
    private static final int PASSED_ON_COUNTS = 2;

    private static final int MOST_TRIES = 8;

    private final Map<Measure, Excesses> excesses = new EnumMap<>(Measure.class);

    void plan(Step step, Balancer balancer) {
        List<Seat> seats = step.placement.fitness.fit().stream()
                .map(step.placement::seatOf)
                .toList();
        for (Measure measure : List.of(Measure.REQUESTS, Measure.MEMORY, Measure.CPU)) {
            Excesses watched = excesses.computeIfAbsent(measure, Excesses::new);
            watched.watch(seats, step.placement.loads.now());
            List<Seat> givers = seats.stream()
                    .filter(watched::isLasting)
                    .sorted(Comparator.comparingDouble(seat -> -seat.excess(measure, Seat.TARGET)))
                    .toList();
            for (Seat giver : givers) {
                int before = step.made();
                boolean hasPlanned = false;
                while (giver.excess(measure, Seat.TARGET) > 0
                        && !step.isOver()
                        && balancer.mayRestart()
                        && step.mayGive(giver.member)
                        && !balancer.isPassedOver(giver.member)) {
                    List<Need> offers = offers(step, balancer, giver, measure);
                    if (offers.isEmpty() && hasPlanned) {
                        break; // Those moves may await a read of its beat, which would be stale again after a pause.
                    } else if (offers.isEmpty()) {
                        watched.forget(giver);
                        balancer.passOver(giver.member);
                    } else if (shed(step, giver, measure, offers)) {
                        balancer.relieved(giver.member);
                        hasPlanned = true;
                    } else {
                        break;
                    }
                }
                if (measure == Measure.REQUESTS && step.made() > before) {
                    balancer.passOver(giver.member); // Its beat goes on counting refusals for a moment.
                }
            }
        }
    }

    private static boolean shed(Step step, Seat giver, Measure measure, List<Need> offers) {
        for (Need need : offers) {
            IntPredicate wanted = takers(step, giver, measure, need);
            Shares among = step.shares(step.placement.constraintOf(need.slot()));
            if (step.offer(
                    need,
                    wanted.and(box -> among.seats.get(box).proven && !among.seats.get(box).doubted),
                    "from busy boxes")) {
                return true;
            }
            // A box on which nothing has answered is tried with the app that would be missed least.
            Optional<Need> trial = step.looseSlotsOf(giver.member)
                    .filter(slot -> step.placement.costOf(slot).apps() > 0
                            && step.placement.constraintOf(slot).equals(step.placement.constraintOf(need.slot())))
                    .min(step.cheapestFirst())
                    .map(step.placement::need)
                    .filter(slot -> slot.cost().apps() <= need.cost().apps());
            if (step.offer(
                    trial.orElse(need),
                    wanted.and(box -> !among.seats.get(box).proven || among.seats.get(box).doubted),
                    "from busy boxes")) {
                return true;
            }
        }
        return false;
    }

    /** What it could shed that some box could take, with the most gained by each restart first. */
    private static List<Need> offers(Step step, Balancer balancer, Seat giver, Measure measure) {
        Placement placement = step.placement;

        List<AppLoad> apps = placement.loads.of(giver.member).apps();
        Optional<AppLoad> cause = apps.stream()
                .max(Comparator.comparingLong(app -> measure.of(app.cost())))
                .filter(app -> giver.excess(measure, measure.of(app.cost()), Seat.TARGET) > 0);
        if (cause.isPresent() && !giver.isShortOf(measure, Seat.TARGET)) {
            return List.of();
        }
        double size = measure.of(giver.limits);
        Set<Integer> loose = step.looseSlotsOf(giver.member).collect(toCollection(HashSet::new));
        // An app that nearly fills a core takes many times its start to catch up with the visitors who waited for it.
        if (measure == Measure.CPU
                && cause.isPresent()
                && placement.costOf(cause.get().slot()).milliCores()
                                - cause.get().uses().milliCores()
                        < HOT * size
                && othersWouldDo(placement, giver, loose, cause.get().slot())) {
            loose.remove(cause.get().slot());
        }
        Stream<Need> hot = apps.stream()
                .filter(app -> loose.contains(app.slot())
                        && placement.costOf(app.slot()).apps() > 1
                        && measure.of(app.cost()) >= HOT * size)
                .flatMap(app -> app
                        .toPrepare()
                        .filter(balancer::maySplit)
                        .map(ref -> placement.need(app.slot()).only(ref, app.cost()))
                        .stream());
        // Any app frees memory, so one that is soon back will do. CPU goes with traffic, which is best moved in few
        // pieces.
        ToDoubleFunction<Need> price = need -> measure == Measure.MEMORY
                ? placement.burdenOf(need.slot(), need.cost())
                : need.cost().apps();
        double wanted = giver.excess(measure, Seat.TARGET) * size;
        return Stream.concat(hot, loose.stream().sorted().map(placement::need))
                .filter(need -> need.isAwake() && measure.of(need.cost()) > 0)
                .sorted(Comparator.comparingDouble((Need need) ->
                                -Math.min(wanted, (double) measure.of(need.cost())) / price.applyAsDouble(need))
                        .thenComparingDouble(need -> need.cost().shareOf(giver.limits)))
                .filter(need -> step.hasTaker(need, takers(step, giver, measure, need)))
                .limit(MOST_TRIES)
                .map(need -> Map.entry(
                        need,
                        Math.min(wanted, (double) measure.of(need.cost())) / size
                                - PASSED_ON_COUNTS * passedOn(step, giver, measure, need)))
                .sorted(Comparator.comparingDouble(offer -> -offer.getValue() / price.applyAsDouble(offer.getKey())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Whether the box would no longer be short of CPU if all the loose slots but that one left. A slot that is too much for it alone would
     * be so for any box that is no larger.
     */
    private static boolean othersWouldDo(Placement placement, Seat giver, Set<Integer> loose, int staying) {
        long size = giver.limits.milliCores();
        long own = placement.costOf(staying).milliCores();
        long stuck = giver.cpu().serving()
                - own
                - loose.stream()
                        .filter(slot -> slot != staying)
                        .mapToLong(slot -> placement.costOf(slot).milliCores())
                        .sum();
        boolean mayGrow = placement.fitness.fit().stream()
                .anyMatch(box -> placement.seatOf(box).limits.milliCores() > size);
        return stuck + (mayGrow ? own : Math.min((double) own, Seat.TARGET.ofCpu() * size))
                <= Seat.LIMIT.ofCpu() * size;
    }

    /** The share of its size by which the best taker would be over its own target. */
    private static double passedOn(Step step, Seat giver, Measure measure, Need need) {
        List<Seat> seats = step.shares(step.placement.constraintOf(need.slot())).seats;
        return IntStream.range(0, seats.size())
                .filter(takers(step, giver, measure, need))
                .mapToDouble(box -> Math.max(0, seats.get(box).excessWith(need.cost(), Seat.TARGET)))
                .min()
                .orElse(0);
    }

    private static IntPredicate takers(Step step, Seat giver, Measure measure, Need need) {
        Constraint constraint = step.placement.constraintOf(need.slot());
        Shares among = step.shares(constraint);
        double allowed = Math.max(0, giver.excess(measure, Seat.TARGET) - LEAST_GAIN);
        // A preferred pool fills before it spills.
        boolean maySpill =
                !giver.member.profile().pool().equals(constraint.prefer()) || giver.isShortOf(measure, Seat.LIMIT);
        return box -> {
            Seat seat = among.seats.get(box);
            return seat != giver
                    && (maySpill || among.isPreferred(box))
                    && seat.excessWith(need.cost(), Seat.TARGET) <= allowed
                    && seat.hasRoom(need.cost(), Placement.ROOM);
        };
    }
}
