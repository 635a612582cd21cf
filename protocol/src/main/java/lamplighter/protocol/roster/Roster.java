package lamplighter.protocol.roster;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import lamplighter.protocol.cluster.Settings;
import lamplighter.protocol.cluster.Timings;
import org.jspecify.annotations.Nullable;

/**
 * Who is alive, and who should hold what, at one epoch. Immutable, so any thread may read it.
 *
 * @param floor every generation claimed under this roster exceeds it; only {@code recover} raises it
 * @param halt why nothing may be served, or null
 * @param admissions how many members have ever been admitted
 * @param members in order of their numbers
 * @param heirs for each open slot, the number of its heir; one that is no member's means none
 * @param touched for each slot that an operator has amended, the last epoch to say so
 * @param departures the most recent, oldest first
 */
public record Roster(
        long epoch,
        long floor,
        Settings settings,
        @Nullable String halt,
        int admissions,
        List<Member> members,
        int[] heirs,
        SortedMap<Integer, Long> touched,
        SortedSet<String> drained,
        List<Departure> departures) {

    /** What a node knows before its first read. */
    public static final Roster EMPTY = new Roster(
            0, 0, Settings.DEFAULT, null, 0, List.of(), new int[0], new TreeMap<>(), new TreeSet<>(), List.of());

    static final int DEPARTURES_KEPT = 256;

    public Roster {
        requireNonNull(settings);
        requireNonNull(members);
        requireNonNull(heirs);
        requireNonNull(touched);
        requireNonNull(drained);
        requireNonNull(departures);
    }

    public Timings timings() {
        return new Timings(settings, members.size());
    }

    public int slots() {
        return heirs.length;
    }

    /** The member's position in {@link #members}, or a negative number. */
    public int indexOf(int number) {
        int low = 0;
        int high = members.size() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int found = members.get(middle).number();
            if (found == number) {
                return middle;
            } else if (found < number) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -1;
    }

    public @Nullable Member member(int number) {
        int index = indexOf(number);
        return index < 0 ? null : members.get(index);
    }

    /** A linear search. */
    public @Nullable Member named(String box) {
        for (Member member : members) {
            if (member.box().equals(box)) {
                return member;
            }
        }
        return null;
    }

    public @Nullable Member heir(int slot) {
        return slot < heirs.length ? member(heirs[slot]) : null;
    }

    /** Whether the owner is known to be gone (rule 8). One admitted after this epoch is not. */
    public boolean hasLeft(Owner owner) {
        Member member = member(owner.number());
        return owner.admitted() <= epoch && (member == null || !member.asOwner().equals(owner));
    }

    /** False only if this roster remembers every departure since that epoch, and the incarnation's is not one. */
    public boolean mayHaveLeftSince(long since, String incarnation) {
        boolean forgotten = since <= floor
                || (departures.size() == DEPARTURES_KEPT
                        && departures.getFirst().epoch() > since);
        return forgotten || departure(incarnation) != null;
    }

    public @Nullable Departure departure(String incarnation) {
        for (Departure departure : departures) {
            if (departure.incarnation().equals(incarnation)) {
                return departure;
            }
        }
        return null;
    }

    /** The roster one epoch on. */
    public Roster next(Change change) {
        return new RosterEdit(this).apply(change).finish();
    }
}
