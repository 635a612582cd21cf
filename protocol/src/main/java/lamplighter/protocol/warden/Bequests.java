package lamplighter.protocol.warden;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lamplighter.protocol.Context;
import lamplighter.protocol.membership.Silence;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.time.LocalTick;

/**
 * The orphans that were lately given to each heir. An heir may have died just before it was named. If it has not beaten
 * since and is now overdue, its orphans go to the next in rank, and do not wait out a second lease.
 *
 * <p>Naming another heir is always safe: if the first did claim, the second keeps looking (rule 9).
 */
final class Bequests {
    /** A beat that is first seen this soon after may have been sent before. */
    private static final Duration IN_FLIGHT = Duration.ofSeconds(1);

    private static final int MOST_SILENT_HEIRS = 8;

    private record Bequest(int heir, LocalTick at) {}

    private final Context context;
    private final Watch watch;
    private final Map<Integer, Bequest> bySlot = new HashMap<>();
    private Roster known;

    Bequests(Context context, Watch watch, Roster known) {
        this.context = context;
        this.watch = watch;
        this.known = known;
    }

    void follow(Roster roster) {
        for (Roster.Move move : roster.movesSince(known)) {
            if (move.from() != 0 && (bySlot.remove(move.slot()) != null || roster.member(move.from()) == null)) {
                bySlot.put(move.slot(), new Bequest(move.to(), context.now()));
            }
        }
        known = roster;
    }

    /** The slots whose heirs are overdue, and have shown no sign of life since they were named. */
    Set<Integer> stranded(Predicate<Member> overdue) {
        var stranded = new HashSet<Integer>();
        bySlot.entrySet().removeIf(entry -> {
            Member heir = known.member(entry.getValue().heir());
            Silence silence = heir == null ? null : watch.of(heir.box()).silence;
            boolean over = heir == null
                    || silence == null
                    || entry.getValue().at().plus(IN_FLIGHT).isBefore(silence.since());
            if (heir != null && !over && overdue.test(heir)) {
                stranded.add(entry.getKey());
            }
            return over;
        });
        // When many are late at once, the bucket is the likelier cause, and more moves would only add to its load.
        long late = stranded.stream().map(known::heirNumber).distinct().count();
        return late <= MOST_SILENT_HEIRS ? stranded : Set.of();
    }
}
