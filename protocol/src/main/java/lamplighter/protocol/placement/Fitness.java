package lamplighter.protocol.placement;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.protocol.cluster.BoxState;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;

/**
 * Which members may be given slots, and which must give theirs up.
 *
 * @param fit those that take new slots, and among which load is levelled
 * @param lastResort those that take orphans: the fit, or else the best that is left
 * @param leaving the numbers of those whose slots move to the fit
 */
public record Fitness(List<Member> fit, List<Member> lastResort, Set<Integer> leaving) {
    /** However many say that they cannot serve, no more than this share of the fleet is emptied for it. */
    private static final double MOST_SICK_SHARE = 0.2;

    /**
     * @param overdue members whose beats are late, and which may be the next to be sealed
     * @param edgesExist whether this box has been hearing from edges; if not, others' complaints say nothing about them
     */
    public static Fitness of(Roster roster, Predicate<Member> overdue, boolean edgesExist) {
        List<Member> all = roster.members();
        Predicate<Member> complains =
                member -> member.state() == BoxState.UNWELL || (edgesExist && member.state() == BoxState.UNREACHABLE);
        boolean checkIsBad = 2 * all.stream().filter(complains).count() > all.size();
        Predicate<Member> sick = member -> !checkIsBad && complains.test(member);
        Predicate<Member> going = member -> member.state() == BoxState.DRAINING || member.state() == BoxState.EVICTED;
        Predicate<Member> drained = member -> roster.drained().contains(member.box());
        Predicate<Member> staying = going.or(drained).negate();
        Predicate<Member> sound = staying.and(sick.negate()).and(member -> member.state() != BoxState.PROBATION);

        List<Member> fit = all.stream().filter(sound.and(overdue.negate())).toList();
        List<Member> lastResort = Stream.of(
                        going.negate().and(overdue.negate()).and(staying),
                        going.or(overdue).negate(),
                        going.negate())
                .map(rule -> fit.isEmpty() ? all.stream().filter(rule).toList() : fit)
                .filter(members -> !members.isEmpty())
                .findFirst()
                .orElse(List.of());

        var leaving = new HashSet<Integer>();
        all.stream().filter(staying.negate()).forEach(member -> leaving.add(member.number()));
        leaving.removeAll(ShutdownQueue.queued(roster));
        if (all.stream().anyMatch(sick)) {
            int[] loads = Loads.byIndex(roster);
            all.stream()
                    .filter(sick.and(staying))
                    .sorted(Comparator.comparingInt(
                            member -> loads[roster.indexOf(member.number())])) // The emptied count first.
                    .limit(Math.max(1, (long) (MOST_SICK_SHARE * all.size())))
                    .forEach(member -> leaving.add(member.number()));
        }
        return new Fitness(fit, lastResort, leaving);
    }
}
