package lamplighter.protocol.warden;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lamplighter.protocol.Context;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.detection.BeatTable;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.time.LocalTick;

/**
 * The orphans that were lately given to each heir. An heir may have died just before it was named. If it has not beaten
 * since and is now overdue, its orphans go to the next in rank, and do not wait out a second lease.
 *
 * <p>Naming another heir is always safe: if the first did claim, the second keeps looking (rule 9).
 */
final class PendingAssignments {
    private static final int MOST_SILENT_HEIRS = 8;

    private record Assignment(int heir, LocalTick at) {}

    private final Context context;
    private final BeatTable table;
    private final Map<Integer, Assignment> bySlot = new HashMap<>();

    PendingAssignments(Context context, BeatTable table) {
        this.context = context;
        this.table = table;
    }

    void follow(Roster roster, List<Roster.Move> moves) {
        for (Roster.Move move : moves) {
            if (move.from() != 0 && (bySlot.remove(move.slot()) != null || roster.member(move.from()) == null)) {
                bySlot.put(move.slot(), new Assignment(move.to(), context.now()));
            }
        }
    }

    /** The slots whose heirs are overdue, and have shown no sign of life since they were named. */
    Set<Integer> stranded(Roster roster) {
        var stranded = new HashSet<Integer>();
        var late = new HashSet<Member>();
        bySlot.entrySet().removeIf(entry -> {
            Member heir = roster.member(entry.getValue().heir());
            if (heir == null || table.hasBeatenSince(heir, entry.getValue().at().plus(Timings.BEAT_SLACK))) {
                return true;
            } else if (table.isSuspect(heir)) {
                late.add(heir);
                stranded.add(entry.getKey());
            }
            return false;
        });
        // When many are late at once, the bucket is the likelier cause, and more moves would only add to its load.
        return late.size() <= MOST_SILENT_HEIRS ? stranded : Set.of();
    }
}
