package lamplighter.protocol.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;

/** The few members that watch the beats: the rendezvous winner of each of three pools, so that no one site has them all. */
public final class Wardens {
    public static final int COUNT = 3;

    private static final int KEY = -1;

    private Wardens() {}

    /** In order of rank. The first acts at once, the others if the work stays undone. */
    public static List<Member> of(Roster roster) {
        var chosen = new ArrayList<Member>();
        while (chosen.size() < Math.min(COUNT, roster.members().size())) {
            Member best = null;
            long bestScore = Long.MIN_VALUE;
            for (Member member : roster.members()) {
                boolean taken = false;
                boolean poolTaken = false;
                for (Member warden : chosen) {
                    taken |= warden.number() == member.number();
                    poolTaken |= warden.profile().pool().equals(member.profile().pool());
                }
                long score =
                        (Rendezvous.score(KEY, Rendezvous.seed(member)) >>> 2) + (poolTaken ? Long.MIN_VALUE / 2 : 0);
                if (!taken && score > bestScore) {
                    best = member;
                    bestScore = score;
                }
            }
            chosen.add(requireNonNull(best));
        }
        return chosen;
    }
}
