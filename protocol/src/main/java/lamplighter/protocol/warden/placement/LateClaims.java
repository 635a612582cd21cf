package lamplighter.protocol.warden.placement;

import java.time.Duration;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Tells which orphans have no time left to try one box after another, since it takes much of a lease to find each of them dead.
 * {@link Standbys} opens those slots to all. That costs a read by each box, so it waits for the third death in a row, or on a long lease for the second.
 *
 * @param before the roster that a change turns into the next one
 * @param silent the members that have missed a beat by as much as a suspect on the usual lease has
 * @param isLeaseLong whether boxes state a long lease just now
 * @param isWitnessed whether a member's witnesses miss it, so that its seal will not wait for that lease
 */
public record LateClaims(
        Roster before,
        Roster next,
        Set<Integer> silent,
        boolean isLeaseLong,
        Predicate<Member> isWitnessed,
        StoreTime now) {
    public static final LateClaims NONE =
            new LateClaims(Roster.EMPTY, Roster.EMPTY, Set.of(), false, _ -> false, new StoreTime(0));

    /** Over a longer time, many more slots would lose their heirs by chance. */
    private static final Duration LATELY = Deadlines.REBOUND.dividedBy(2);

    /** Every box has read the roster and tried the slot by then. */
    private static final Duration TRIED_WITHIN = Duration.ofSeconds(8);

    /** Of those pairs of a slot and its standby, the ones that cannot wait. */
    public int[] keepOnlyTheirs(int[] pairs) {
        return IntStream.range(0, pairs.length)
                .filter(i -> includes(pairs[i - i % 2]))
                .map(i -> pairs[i])
                .toArray();
    }

    /** False only if no slot needs opening. */
    boolean mayBeAny() {
        return !silent.isEmpty() || (isLeaseLong && before.epoch() != next.epoch());
    }

    boolean includes(int slot) {
        Member heir = mayBeAny() ? next.heir(slot) : null;
        if (heir == null) {
            return false;
        } else if (slot < before.slots() && before.heirNumber(slot) != heir.number()) {
            return isLeaseLong && followsCrashes(2, givenAgo(slot)) && wasWaitedOut(before.heir(slot));
        }
        return silent.contains(heir.number())
                && (followsCrashes(2, before.givenToAnotherAgo(slot, heir.number(), now))
                        || (isLeaseLong
                                && !isWitnessed.test(heir)
                                && next.member(next.formerHeirNumber(slot)) == null
                                && followsCrashes(1, givenAgo(slot))));
    }

    /** Whether the slot was opened as it was passed on, so that it must stay open though its heir looks well. */
    boolean isBeingTried(int slot) {
        Duration ago = isLeaseLong && next.isOpenToAll(slot) ? givenAgo(slot) : null;
        return ago != null && ago.compareTo(TRIED_WITHIN) < 0;
    }

    private @Nullable Duration givenAgo(int slot) {
        return before.givenToAnotherAgo(slot, 0, now);
    }

    private boolean wasWaitedOut(@Nullable Member heir) {
        Departure gone = heir == null ? null : next.departure(heir.incarnation());
        return gone != null && gone.cause().startsWith(Departure.SILENT);
    }

    /** Whether the slot was passed on lately, and that many boxes have crashed from then on. */
    private boolean followsCrashes(int crashes, @Nullable Duration ago) {
        if (ago == null || ago.compareTo(LATELY) >= 0) {
            return false;
        }
        Duration span = ago.plusSeconds(1);
        return next.departures().stream()
                        .filter(gone -> gone.crashed() && now.since(gone.at()).compareTo(span) <= 0)
                        .count()
                >= crashes;
    }
}
