package lamplighter.protocol.warden.placement;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.link.HeirNote;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;

/**
 * Deals one owner's awake slots to standing heirs, which keep their images. {@link Placement} sends an orphan to its standing heir,
 * unless that box has no room or is in doubt.
 *
 * <p>Each slot goes to a box whose cores can bear its traffic, then to the one that would soonest have started it, by its {@link CpuPlan}, and among
 * equals to the one that it ranks highest. Heirs are in other pools, where the class and the fleet allow. A change of heir costs a
 * fetch, so a slot stays with an heir that is still fit.
 */
public final class Dealing {
    /** A slot changes its heir only to have a core to itself, or to start this much sooner. */
    private static final long WORTH_A_FETCH_MILLIS = 500;

    /** What an heir that is still being filled counts as having been dealt. It may lack the base layers, and its core starts other apps. */
    private static final long FILLING_MILLIS = 1500;

    /** Of its share of the slots, under which a box is being filled. */
    private static final double FILLED = 2 / 3.0;

    /** A slot that serves with so many is dealt before any that is only slow to start. */
    private static final long BUSY_MILLICORES = 100;

    /** The share by which an heir's times change as its load wanders. That must not send images to and fro. */
    private static final double WANDERS_BY = 0.15;

    private static final int MOST_TRIES = 8;
    private static final int MOST_ASKED = 24;

    private static final Comparator<Cost> HARDEST_FIRST = Comparator.comparingLong(
                    (Cost cost) -> Math.max(BUSY_MILLICORES, cost.milliCores()))
            .thenComparingLong(Seat::startMillis)
            .reversed();

    private static final Comparator<Prospect> BEST_FIRST =
            Comparator.comparingInt(Prospect::overload).thenComparingLong(Prospect::endMillis);

    private final Roster roster;
    private final Set<Integer> filling;
    private final Takers anywhere;
    private final Takers elsewhere;

    public Dealing(Roster roster, Member owner) {
        this.roster = roster;
        Fitness fitness = Fitness.of(roster, _ -> false);
        Predicate<Member> isOther = member -> member.number() != owner.number();
        List<Member> others = fitness.fit().stream().filter(isOther).toList();
        filling = fillingIn(roster);
        anywhere = new Takers(others, fitness, isOther);
        elsewhere = new Takers(Standbys.outsideThePoolOf(owner, others), fitness, isOther);
    }

    private static Set<Integer> fillingIn(Roster roster) {
        int[] held = Shares.byIndex(roster);
        double perWeight = roster.slots()
                / roster.members().stream()
                        .mapToDouble(member -> member.profile().weight())
                        .sum();
        return roster.members().stream()
                .filter(member -> roster.settings().rebalance()
                        && held[roster.indexOf(member.number())] + 1
                                < FILLED * perWeight * member.profile().weight())
                .map(Member::number)
                .collect(toSet());
    }

    public long epoch() {
        return roster.epoch();
    }

    /** Whether the member with that number could be the slot's standing heir. */
    public boolean allows(int slot, int number) {
        Constraint constraint = roster.classOf(slot).constraint();
        Takers takers = takersOf(constraint);
        return takers.areEligible(constraint) && takers.include(number, constraint);
    }

    /**
     * For each slot the number of its heir, if it can have one.
     *
     * @param earlier the same, as last dealt. A slot that is left out of it is dealt afresh.
     * @param cpus by member, for those that have said
     * @param refused whether a member has lately refused a slot
     * @param ready the slots whose images some heir has. Any other avoids a box that is being filled, since it would wait there for base
     *     layers, and for all the other owners' images. It may move there once it has an heir to fall back on.
     * @param evenOut whether one slot may leave an heir that has too much, as after a join
     */
    public SortedMap<Integer, Integer> deal(
            SortedMap<Integer, Cost> awake,
            Map<Integer, Integer> earlier,
            Map<Integer, HeirNote.Cpu> cpus,
            BiPredicate<Integer, Member> refused,
            Set<Integer> ready,
            boolean evenOut) {
        var deal = new Deal(awake, cpus, refused, ready);
        earlier.forEach((slot, heir) -> {
            if (awake.containsKey(slot) && allows(slot, heir)) {
                deal.give(slot, requireNonNull(roster.member(heir)));
            }
        });
        awake.keySet().stream()
                .filter(slot -> !deal.heirs.containsKey(slot))
                .sorted(Comparator.comparing(deal::costOf, HARDEST_FIRST))
                .forEach(slot -> deal.best(slot).ifPresent(at -> deal.give(slot, at.heir)));
        if (evenOut) {
            deal.evenOut();
        }
        return deal.heirs;
    }

    /** The numbers of the boxes whose loads are worth knowing. There are none unless a slot is busy. */
    public List<Integer> worthAsking(SortedMap<Integer, Cost> awake) {
        return awake.entrySet().stream()
                .filter(slot -> slot.getValue().milliCores() >= BUSY_MILLICORES)
                .min(Map.Entry.comparingByValue(HARDEST_FIRST))
                .map(Map.Entry::getKey)
                .stream()
                .flatMap(slot -> {
                    Constraint constraint = roster.classOf(slot).constraint();
                    return takersOf(constraint).of(constraint).stream()
                            .sorted(Comparator.comparingLong(heir -> ~Rendezvous.score(slot, Rendezvous.seed(heir))));
                })
                .limit(MOST_ASKED)
                .map(Member::number)
                .toList();
    }

    private Takers takersOf(Constraint constraint) {
        return constraint.prefer() == null ? elsewhere : anywhere;
    }

    private final class Deal {
        final SortedMap<Integer, Integer> heirs = new TreeMap<>();
        private final SortedMap<Integer, Cost> awake;
        private final Map<Integer, HeirNote.Cpu> cpus;
        private final BiPredicate<Integer, Member> refused;
        private final Set<Integer> ready;
        private final Map<Integer, CpuPlan> plans = new HashMap<>();

        /** The share of their cores that the boxes which have said use. The others are taken to be like them. */
        private final double usual;

        Deal(
                SortedMap<Integer, Cost> awake,
                Map<Integer, HeirNote.Cpu> cpus,
                BiPredicate<Integer, Member> refused,
                Set<Integer> ready) {
            this.ready = ready;
            this.awake = awake;
            this.cpus = cpus;
            this.refused = refused;
            usual = cpus.values().stream()
                    .filter(cpu -> cpu.milliCores() > 0)
                    .mapToDouble(cpu -> (double) cpu.used() / cpu.milliCores())
                    .average()
                    .orElse(0);
        }

        Cost costOf(int slot) {
            return awake.getOrDefault(slot, Cost.NONE);
        }

        void give(int slot, Member heir) {
            heirs.put(slot, heir.number());
            plans.put(heir.number(), planOf(heir).plus(costOf(slot)));
        }

        Optional<Prospect> best(int slot) {
            Constraint constraint = roster.classOf(slot).constraint();
            Takers takers = takersOf(constraint);
            return !takers.areEligible(constraint)
                    ? Optional.empty()
                    : takers.of(constraint).stream()
                            .map(heir -> prospect(slot, heir))
                            .min(Comparator.comparing((Prospect at) -> refused.test(slot, at.heir))
                                    .thenComparing(at -> !isPreferred(slot, at.heir))
                                    .thenComparingInt(Prospect::overload)
                                    .thenComparing(at -> !ready.contains(slot) && filling.contains(at.heir.number()))
                                    .thenComparingLong(Prospect::endMillis)
                                    .thenComparingLong(at -> ~Rendezvous.score(slot, Rendezvous.seed(at.heir))));
        }

        /** Moves one of the slots that would fare worst, if another heir is much better for it. Of one heir's, the cheapest is tried first. */
        void evenOut() {
            heirs.entrySet().stream()
                    .map(dealt -> prospect(dealt.getKey(), requireNonNull(roster.member(dealt.getValue()))))
                    .filter(now -> now.endMillis > 0)
                    .sorted(BEST_FIRST.reversed().thenComparingLong(now -> Seat.startMillis(costOf(now.slot))))
                    .limit(MOST_TRIES)
                    .flatMap(
                            now -> best(now.slot)
                                    .filter(other -> !refused.test(now.slot, other.heir) && other.isWorthAFetch(now))
                                    .stream())
                    .findFirst()
                    .ifPresent(better -> heirs.put(better.slot, better.heir.number()));
        }

        private boolean isPreferred(int slot, Member heir) {
            return heir.profile()
                    .pool()
                    .equals(roster.classOf(slot).constraint().prefer());
        }

        private Prospect prospect(int slot, Member heir) {
            Cost cost = costOf(slot);
            CpuPlan others =
                    heirs.getOrDefault(slot, 0) == heir.number() ? planOf(heir).minus(cost) : planOf(heir);
            return new Prospect(
                    slot, heir, others.overloadBy(cost), others.startsEndWith(cost), others.startMillis() == 0);
        }

        private CpuPlan planOf(Member heir) {
            return plans.computeIfAbsent(heir.number(), number -> {
                long size = heir.profile().capacity().milliCores();
                HeirNote.Cpu cpu = cpus.getOrDefault(number, new HeirNote.Cpu(size, Math.round(usual * size)));
                return new CpuPlan(
                        cpu.milliCores(),
                        cpu.used(),
                        filling.contains(number) ? FILLING_MILLIS * Math.max(1, cpu.milliCores() / 1000) : 0);
            });
        }
    }

    /** How a slot would fare on that heir, beside the others that this owner has dealt it. */
    private record Prospect(int slot, Member heir, int overload, long endMillis, boolean isAlone) {
        boolean isWorthAFetch(Prospect now) {
            if (overload != now.overload) {
                return overload < now.overload;
            }
            double gain = (1 - WANDERS_BY) * now.endMillis - endMillis;
            return gain > (isAlone && !now.isAlone ? 0 : WORTH_A_FETCH_MILLIS);
        }
    }
}
