package lamplighter.protocol.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import lamplighter.protocol.cluster.BoxState;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;

/**
 * The queue in which boxes shut down. A release costs half as much as a claim, so hundreds of boxes leaving at once would
 * make more orphans than a browned-out bucket can rebind in 60 s. It applies to a sound bucket too, because a brown-out
 * may begin after the heirs are named. A box that waits goes on serving and claiming.
 */
public final class ShutdownQueue {
    private ShutdownQueue() {}

    /** The numbers of the draining members whose turn has not come. */
    static Set<Integer> queued(Roster roster) {
        List<Integer> draining = roster.members().stream()
                .filter(member -> member.state() == BoxState.DRAINING)
                .map(Member::number)
                .toList();
        if (draining.size() <= mostAtOnce(roster)) {
            return Set.of();
        }
        int[] loads = Loads.byIndex(roster);
        return draining.stream()
                .sorted(Comparator.comparingInt(number -> loads[roster.indexOf(number)])) // The emptied count first.
                .skip(mostAtOnce(roster))
                .collect(Collectors.toSet());
    }

    /** Until the roster shows that this member drains, it may not show how many others do. */
    public static boolean mustWait(Roster roster, Member member) {
        return mostAtOnce(roster) < roster.members().size()
                && (member.state() != BoxState.DRAINING || queued(roster).contains(member.number()));
    }

    /** The holders of as many slots as there are spare requests a second. A brown-out moves those in about 15 s. */
    private static long mostAtOnce(Roster roster) {
        double share = roster.timings().spareRate() / Math.max(1, roster.slots());
        return (long) Math.ceil(share * roster.members().size());
    }
}
