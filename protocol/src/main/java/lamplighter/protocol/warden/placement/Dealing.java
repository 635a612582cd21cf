package lamplighter.protocol.warden.placement;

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
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;

/**
 * Deals one owner's awake slots to standing heirs, which keep their images. {@link Placement} sends an orphan to its standing heir,
 * unless that box has no room or is in doubt.
 *
 * <p>An heir starts one app for each of its cores at a time, so each slot goes to the box that has been dealt the least work, and among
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
     * @param refused whether a member has lately refused a slot
     * @param evenOut whether one slot may leave an heir that has too much, as after a join
     */
    public SortedMap<Integer, Integer> deal(
            SortedMap<Integer, Cost> awake,
            Map<Integer, Integer> earlier,
            BiPredicate<Integer, Member> refused,
            boolean evenOut) {
        var deal = new Deal(awake, refused);
        earlier.forEach((slot, heir) -> {
            if (awake.containsKey(slot) && allows(slot, heir)) {
                deal.give(slot, heir);
            }
        });
        awake.keySet().stream()
                .filter(slot -> !deal.heirs.containsKey(slot))
                .sorted(Comparator.comparingLong(deal::millisOf).reversed())
                .forEach(slot -> deal.best(slot).ifPresent(heir -> deal.give(slot, heir.number())));
        if (evenOut) {
            deal.evenOut();
        }
        return deal.heirs;
    }

    private Takers takersOf(Constraint constraint) {
        return constraint.prefer() == null ? elsewhere : anywhere;
    }

    private final class Deal {
        final SortedMap<Integer, Integer> heirs = new TreeMap<>();
        private final SortedMap<Integer, Cost> awake;
        private final BiPredicate<Integer, Member> refused;
        private final Map<Integer, Long> millisByHeir = new HashMap<>();

        Deal(SortedMap<Integer, Cost> awake, BiPredicate<Integer, Member> refused) {
            this.awake = awake;
            this.refused = refused;
        }

        long millisOf(int slot) {
            return Seat.startMillis(awake.getOrDefault(slot, Cost.NONE));
        }

        void give(int slot, int heir) {
            heirs.put(slot, heir);
            millisByHeir.merge(heir, millisOf(slot), Long::sum);
        }

        Optional<Member> best(int slot) {
            Constraint constraint = roster.classOf(slot).constraint();
            Takers takers = takersOf(constraint);
            return !takers.areEligible(constraint)
                    ? Optional.empty()
                    : takers.of(constraint).stream()
                            .min(Comparator.comparing((Member heir) -> refused.test(slot, heir))
                                    .thenComparing(heir -> !isPreferred(slot, heir))
                                    .thenComparingLong(heir -> waitAt(heir, 0))
                                    .thenComparingLong(heir -> ~Rendezvous.score(slot, Rendezvous.seed(heir))));
        }

        /** Moves the slot that would wait longest for others of this owner, if another heir is much better for it. */
        void evenOut() {
            heirs.keySet().stream()
                    .filter(slot -> waitOf(slot) > 0)
                    .max(Comparator.comparingLong(this::waitOf))
                    .ifPresent(slot -> best(slot)
                            .filter(heir -> !refused.test(slot, heir))
                            .filter(heir ->
                                    waitAt(heir, 0) == 0 || waitAt(heir, 0) + WORTH_A_FETCH_MILLIS < waitOf(slot))
                            .ifPresent(heir -> heirs.put(slot, heir.number())));
        }

        private boolean isPreferred(int slot, Member heir) {
            return heir.profile()
                    .pool()
                    .equals(roster.classOf(slot).constraint().prefer());
        }

        private long waitOf(int slot) {
            Member heir = roster.member(heirs.getOrDefault(slot, 0));
            return heir == null ? 0 : waitAt(heir, millisOf(slot));
        }

        /** For how long the starts dealt to the heir would keep its cores busy, but for that much of them. */
        private long waitAt(Member heir, long butMillis) {
            long cores = Math.max(1, heir.profile().capacity().milliCores() / 1000);
            return (millisByHeir.getOrDefault(heir.number(), 0L) - butMillis) / cores
                    + (filling.contains(heir.number()) ? FILLING_MILLIS : 0);
        }
    }
}
