package lamplighter.protocol.warden;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lamplighter.protocol.Context;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.membership.BeatAge;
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
    /** A beat that is first seen this soon after may have been sent before. */
    private static final Duration IN_FLIGHT = Duration.ofSeconds(1);

    private static final int MOST_SILENT_HEIRS = 8;

    private record Bequest(int heir, LocalTick at) {}

    private final Context context;
    private final BeatScanner watch;
    private final Map<Integer, Bequest> bySlot = new HashMap<>();

    PendingAssignments(Context context, BeatScanner watch) {
        this.context = context;
        this.watch = watch;
    }

    void follow(Roster roster, List<Roster.Move> moves) {
        for (Roster.Move move : moves) {
            if (move.from() != 0 && (bySlot.remove(move.slot()) != null || roster.member(move.from()) == null)) {
                bySlot.put(move.slot(), new Bequest(move.to(), context.now()));
            }
        }
    }

    /** The slots whose heirs are overdue, and have shown no sign of life since they were named. */
    Set<Integer> stranded(Roster roster, Predicate<Member> overdue) {
        var late = new LinkedHashMap<Member, List<Integer>>();
        bySlot.entrySet().removeIf(entry -> {
            Member heir = roster.member(entry.getValue().heir());
            BeatAge silence = heir == null ? null : watch.of(heir.box()).silence;
            boolean over = heir == null
                    || silence == null
                    || entry.getValue().at().plus(IN_FLIGHT).isBefore(silence.since());
            if (heir != null && !over && overdue.test(heir)) {
                late.computeIfAbsent(heir, _ -> new ArrayList<>()).add(entry.getKey());
            }
            return over;
        });
        var stranded = new HashSet<Integer>();
        // When many are late at once, the bucket is the likelier cause, and more moves would only add to its load.
        if (late.size() <= MOST_SILENT_HEIRS) {
            late.forEach((heir, slots) -> {
                if (isLateByItsOwnWord(watch.of(heir.box()), roster.timings())) {
                    stranded.addAll(slots);
                }
            });
        }
        return stranded;
    }

    /** A box that is being throttled states a longer lease and beats less often. Only its beat's body says so. */
    private boolean isLateByItsOwnWord(ObservedBeat observed, Timings timings) {
        if (!observed.isRead()) {
            watch.read(observed);
            return false;
        }
        Beat beat = observed.beat();
        return beat == null
                || beat.lease().compareTo(timings.lease()) <= 0
                || context.elapsed(
                        requireNonNull(observed.silence).since(),
                        Timings.beatPeriod(beat.lease(), true).plus(IN_FLIGHT));
    }
}
