package lamplighter.protocol.warden.placement;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;

/**
 * Names the box that is next in line for each slot of a silent heir, while that heir's lease runs out. The standby reads the
 * binding. If the heir owns it, one write is left to do after the seal. If the heir never claimed it, the standby does so
 * at once, and no orphan waits out a second lease. An heir that is unwell, or on probation as a slow one is, gets standbys too.
 *
 * <p>On an {@link Alarm}, only the awake slots get standbys. Their owner holds them, so no standby can take one by mistake.
 *
 * <p>A standby that goes silent too opens the slot to all, as does a {@linkplain LateClaims late claim}, so a chain of dying heirs is short. None of this can
 * take a slot from a member (rule 9), so a false alarm costs only the reads.
 *
 * <p>A standby holds what it has claimed for as long as it is named, so one that must give its slots up is replaced too.
 *
 * <p>If no box is able, the slot of an unwell heir {@linkplain Roster#lacksStandby lacks a standby}, and the unfit try it. Nothing
 * tells which of them can write a binding. So does a slot whose class allows only its heir, while that beats.
 */
public final class Standbys {

    private static final double LEAST_ELSEWHERE = 1 / 3.0;

    /** Of the fleet. If fewer boxes took all the orphans, rebalancing would move many again. */
    private static final double LEAST_IN_CALM_POOLS = 0.4;

    private Standbys() {}

    /**
     * Pairs of a slot and its new entry in {@link Roster#standbys}.
     *
     * @param fitness in which a member with an alarm counts as overdue
     * @param suspect members that are likely to be sealed, or to leave their claims unmade
     * @param overdue members that cannot be counted on just now
     */
    public static int[] changes(
            Roster roster,
            Fitness fitness,
            Loads loads,
            Predicate<Member> suspect,
            Predicate<Member> overdue,
            Alarm alarm,
            LateClaims late) {
        Set<Integer> silent =
                roster.members().stream().filter(suspect).map(Member::number).collect(Collectors.toSet());
        if (silent.isEmpty() && !late.mayBeAny() && alarm.raised().isEmpty() && roster.standbys() == null) {
            return new int[0];
        }

        Predicate<Member> isAble = overdue.or(suspect)
                .negate()
                .and(member -> !fitness.leaving().contains(member.number())
                        && !alarm.raised().contains(member.number()));
        List<Member> able = fitness.lastResort().stream().filter(isAble).toList();
        var takers = new Takers(able, fitness, isAble);
        IntStream.Builder pairs = IntStream.builder();
        IntStream.Builder needy = IntStream.builder();
        for (int slot = 0; slot < roster.slots(); slot++) {
            int number = roster.standbyNumber(slot);
            Member heir = number == 0 ? null : roster.heir(slot);
            Member standby = number == 0 ? null : roster.member(number);
            boolean standbyLeaves = fitness.leaving().contains(number);
            if ((able.isEmpty() && isLeftToUnwell(roster, slot, standbyLeaves))
                    || (silent.contains(roster.heirNumber(slot)) && onlyItsHeirMayRun(roster, slot, fitness, takers))) {
                if (!roster.lacksStandby(slot)) {
                    pairs.add(slot).add(-roster.heirNumber(slot));
                }
            } else if (!roster.isOpenToAll(slot) && !able.isEmpty() && late.includes(slot)) {
                needy.add(slot);
            } else if ((heir != null
                            && !overdue.test(heir)
                            && !late.isBeingTried(slot)
                            && !alarm.unanswering().contains(heir.number()))
                    || (standbyLeaves && able.isEmpty())) {
                pairs.add(slot).add(0);
            } else if (silent.contains(roster.heirNumber(slot))
                    && !isOverflow(roster, slot, fitness, loads)
                    && (standby == null || standbyLeaves || overdue.test(standby))) {
                needy.add(slot);
            } else if (number == 0
                    && alarm.raised().contains(roster.heirNumber(slot))
                    && !silent.contains(roster.heirNumber(slot))
                    && loads.isAwakeOnItsHeir(roster, slot)
                    && takers.areEligible(roster.classOf(slot).constraint())) {
                needy.add(slot);
            }
        }
        int[] placed = place(
                roster,
                fitness,
                able,
                silent,
                needy.build().toArray(),
                (members, slots) ->
                        Placement.place(roster, fitness, loads, new Takers(members, fitness, isAble), slots));
        for (int i = 0; i < placed.length; i += 2) {
            boolean isOpen = roster.standbyNumber(placed[i]) != 0 || late.includes(placed[i]);
            pairs.add(placed[i]).add(isOpen ? -placed[i + 1] : placed[i + 1]);
        }
        return pairs.build().toArray();
    }

    /**
     * The boxes of a lost site fall silent a moment apart, and one that has no claim to make cannot know that its site has lost the
     * bindings. So the slots of a failing pool go to the others, if those are a fair part of the fleet. One that prefers a
     * pool goes there while that has a box that beats. An alarm comes too soon to tell whether a pool is failing, so it counts as if it were.
     */
    private static int[] place(
            Roster roster,
            Fitness fitness,
            List<Member> able,
            Set<Integer> silent,
            int[] slots,
            BiFunction<List<Member>, int[], int[]> placement) {
        List<Member> all = roster.members();
        Predicate<Member> onProbation = member -> member.state() == BoxState.PROBATION;
        List<Member> prompt = Fitness.outsidePoolsOf(onProbation, able, all);
        List<Member> calm = Fitness.outsidePoolsOf(member -> fitness.overdue().contains(member.number()), able, all);

        var byTakers = new LinkedHashMap<List<Member>, IntStream.Builder>();
        Function<List<Member>, IntStream.Builder> slotsFor =
                takers -> byTakers.computeIfAbsent(takers, _ -> IntStream.builder());
        IntStream.Builder ofTheSlow = slotsFor.apply(prompt.size() < LEAST_ELSEWHERE * able.size() ? able : prompt);
        IntStream.Builder preferring = slotsFor.apply(able);
        List<Member> usual = calm.size() < LEAST_IN_CALM_POOLS * all.size() ? able : calm;
        IntStream.Builder others = slotsFor.apply(usual);
        var outsidePool = new HashMap<String, IntStream.Builder>();
        for (int slot : slots) {
            Member heir = requireNonNull(roster.heir(slot));
            if (onProbation.test(heir)) {
                ofTheSlow.add(slot);
            } else if (roster.classOf(slot).constraint().prefer() != null) {
                preferring.add(slot);
            } else if (silent.contains(heir.number())) {
                others.add(slot);
            } else {
                outsidePool
                        .computeIfAbsent(heir.profile().pool(), _ -> slotsFor.apply(outsideThePoolOf(heir, usual)))
                        .add(slot);
            }
        }
        return byTakers.entrySet().stream()
                .flatMapToInt(group -> IntStream.of(
                        placement.apply(group.getKey(), group.getValue().build().toArray())))
                .toArray();
    }

    /** Those of the boxes that are in other pools than the owner, if they are a fair part. Otherwise all of them. */
    static List<Member> outsideThePoolOf(Member owner, List<Member> boxes) {
        List<Member> outside = boxes.stream()
                .filter(box -> !box.profile().pool().equals(owner.profile().pool()))
                .toList();
        return outside.size() < LEAST_ELSEWHERE * boxes.size() ? boxes : outside;
    }

    /** Whether it was sent to a box on probation as a last resort. A standby would keep it on a box that has no room. */
    private static boolean isOverflow(Roster roster, int slot, Fitness fitness, Loads loads) {
        Member heir = requireNonNull(roster.heir(slot));
        return heir.state() == BoxState.PROBATION
                && !heir.isStuck()
                && !fitness.overdue().contains(heir.number())
                && loads.turnedAwayBy(slot).stream().anyMatch(box -> !box.equals(heir.box()));
    }

    /** A standby would claim the slot at once, and keep it from the one box on which its apps can run. */
    private static boolean onlyItsHeirMayRun(Roster roster, int slot, Fitness fitness, Takers takers) {
        Member heir = requireNonNull(roster.heir(slot));
        Constraint constraint = roster.classOf(slot).constraint();
        return !takers.usual().isEmpty()
                && !fitness.overdue().contains(heir.number())
                && heir.profile().meets(constraint)
                && !takers.areEligible(constraint);
    }

    private static boolean isLeftToUnwell(Roster roster, int slot, boolean standbyLeaves) {
        Member heir = roster.heir(slot);
        Member standby = roster.member(roster.standbyNumber(slot));
        return roster.members().size() > 1
                && heir != null
                && isUnwell(heir)
                && (standby == null || standbyLeaves || isUnwell(standby));
    }

    private static boolean isUnwell(Member member) {
        return member.state() == BoxState.UNWELL || member.isStuck();
    }
}
