package lamplighter.protocol.warden;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Receipt;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.warden.detection.BeatTable;
import org.jspecify.annotations.Nullable;

/** Tells heirs of each seal that the bucket has acknowledged or shown, so that they claim while the roster is being written. */
final class SealNotices {
    private final Context context;
    private final RosterFollower follower;
    private final BeatTable table;
    private final Announcer announcer;

    /** For each slot of a sealed member, the heir that has been told. */
    private Map<Integer, Integer> told = Map.of();

    SealNotices(Context context, RosterFollower follower, BeatTable table, Announcer announcer) {
        this.context = context;
        this.follower = follower;
        this.table = table;
        this.announcer = announcer;
    }

    /**
     * @param leaving the members that the roster is to drop
     * @param heirOf gives null for a slot that cannot be placed yet
     */
    void review(List<Departure> leaving, IntFunction<@Nullable Member> heirOf) {
        Roster roster = follower.roster();
        var sealed = new TreeMap<Integer, Departure>();
        // A member whose beat was lost has no seal, and may come back until the roster has dropped it.
        leaving.stream().filter(table::showsSealOf).forEach(gone -> sealed.put(gone.number(), gone));
        // The roster's write would fail on a bucket that has gone back or been halted. Only a read can stand in for
        // that.
        if (sealed.isEmpty() || context.elapsed(follower.readAt(), BucketHealth.OUTAGE)) {
            told = Map.of();
            return;
        }

        var all = new HashMap<Integer, Integer>();
        var news = new TreeMap<Integer, Integer>();
        var concerned = new TreeMap<Integer, Departure>();
        var numbers = new BitSet();
        sealed.keySet().forEach(numbers::set);
        for (int slot = 0; slot < roster.slots(); slot++) {
            Departure gone = numbers.get(roster.heirNumber(slot)) ? sealed.get(roster.heirNumber(slot)) : null;
            Member heir = gone == null ? null : heirOf.apply(slot);
            if (gone != null && heir != null) {
                all.put(slot, heir.number());
                if (told.getOrDefault(slot, 0) != heir.number()) {
                    news.put(slot, heir.number());
                    concerned.put(gone.number(), gone);
                }
            }
        }
        told = all;
        if (!news.isEmpty()) {
            RosterHead head = requireNonNull(follower.head());
            announcer.announce(
                    new Receipt.Seals(head.cluster(), head.floor(), List.copyOf(concerned.values()), news),
                    ToEdge.Sealed::new);
        }
    }
}
