package lamplighter.protocol.warden.placement;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;

/**
 * The queue in which boxes shut down. A release costs half as much as a claim, so hundreds of boxes leaving at once would
 * make more orphans than a browned-out bucket can rebind in 60 s. It applies to a sound bucket too, because a brown-out
 * may begin after the heirs are named. A box that waits goes on serving and claiming.
 */
public final class ShutdownQueue {
    private ShutdownQueue() {}

    /** The numbers of the draining members whose turn has not come. */
    static Set<Integer> queued(Roster roster) {
        List<Member> draining = roster.members().stream()
                .filter(member -> member.state() == BoxState.DRAINING)
                .toList();
        if (draining.size() < 2) {
            return Set.of();
        }
        int[] loads = Shares.byIndex(roster);
        ToIntFunction<Member> load = member -> loads[roster.indexOf(member.number())];
        var begunFirst = Comparator.<Member, Boolean>comparing(member -> member.handingOver() == 0)
                .thenComparingInt(load);
        var queued = new HashSet<Integer>();
        int slotsAhead = 0;
        for (Member member : draining.stream().sorted(begunFirst).toList()) {
            if (slotsAhead >= slotsAtOnce(roster)) {
                queued.add(member.number());
            }
            slotsAhead += member.handingOver() + load.applyAsInt(member);
        }
        return queued;
    }

    /** Until the roster shows that this member drains, it may not show how many others do. */
    public static boolean mustWait(Roster roster, Member member) {
        return hasQueue(roster)
                && (member.state() != BoxState.DRAINING || queued(roster).contains(member.number()));
    }

    /** Whether the wardens have yet to give the member its turn, which they do by naming other heirs. */
    public static boolean awaitsHeirs(Roster roster, Member member) {
        return hasQueue(roster)
                && member.handingOver() == 0
                && Shares.byIndex(roster)[roster.indexOf(member.number())] > 0;
    }

    static boolean hasQueue(Roster roster) {
        return roster.members().size() > 1 && roster.slots() > slotsAtOnce(roster);
    }

    /** As many as there are spare requests a second. A brown-out moves those in about 15 s. */
    private static double slotsAtOnce(Roster roster) {
        return roster.timings().spareRate();
    }
}
