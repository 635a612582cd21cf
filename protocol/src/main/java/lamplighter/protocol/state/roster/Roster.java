package lamplighter.protocol.state.roster;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.Timings;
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
 * @param departures the most recent and all that are unconfirmed, oldest first
 * @param blanks null once one of those slots has had a second heir, or been amended
 * @param standbys for each slot whose heir has gone silent, the number of the member that is next in line. It is negated
 *     once an earlier standby has gone silent too, and any box may then take the slot. Null while there are none.
 * @param riders null unless a ride has been announced, shortened or turned off
 * @param heirChanges null until a slot has had an heir
 * @param start the last one; null before the first
 * @param classes which apps each slot is for
 * @param proposedMove the last move to another bucket that nodes were asked to check
 * @param sequences for each slot, the highest of the {@link Sequences} of members that have left. Null while there are none.
 * @param choices null until an operator has made one in format 4
 * @param formerHeirs for each slot, the number of the heir before its present one. Null until one has changed in format 4.
 * @param format the cluster's. Every member knows it, and it never falls (rule 22).
 */
public record Roster(
        long epoch,
        long floor,
        Settings settings,
        @Nullable String halt,
        int admissions,
        List<Member> members,
        SlotTable heirs,

        @JsonSerialize(converter = SlotTable.ToMap.class) @JsonDeserialize(converter = SlotTable.FromMap.class)
        SlotTable touched,

        SortedSet<String> drained,
        List<Departure> departures,
        @Nullable InitialBindings blanks,

        @JsonSerialize(converter = SlotTable.ToMap.class)
        @JsonDeserialize(converter = SlotTable.FromMap.class)
        @Nullable
        SlotTable standbys,

        @Nullable Riders riders,
        @Nullable HeirChanges heirChanges,
        @Nullable ColdStart start,
        SlotClasses classes,
        @Nullable String proposedMove,
        @Nullable SlotTable sequences,
        @Format4 @Nullable ChoiceLog choices,
        @Format4 @Nullable SlotTable formerHeirs,
        @Format.Stated int format)
        implements Checksum.Carried {

    /** A slot's change of heir, by {@linkplain #heirNumber number}. */
    public record Move(int slot, int from, int to) {}

    /** That many of the first members may ride for that long, whatever the setting says now. */
    public record Riders(int admissions, long rideMillis) {}

    /** What a node knows before its first read. */
    public static final Roster EMPTY = empty(0, Settings.DEFAULT);

    static final int DEPARTURES_KEPT = 256;

    public Roster {
        format = Format.known(format);
    }

    /** With no members and no slots, at the epoch of its floor. */
    static Roster empty(long floor, Settings settings) {
        return new Roster(
                floor,
                floor,
                settings,
                null,
                0,
                List.of(),
                SlotTable.EMPTY,
                SlotTable.EMPTY,
                new TreeSet<>(),
                List.of(),
                null,
                null,
                null,
                null,
                null,
                SlotClasses.NONE,
                null,
                null,
                null,
                null,
                Format.OLDEST);
    }

    /** For preconditions on drains and settings. Format 3 does not count their changes, and has none. */
    public @Nullable String choicesTag() {
        return format < Format.V4
                ? null
                : Conditions.tag(Long.toHexString(floor), choices == null ? 0 : choices.epoch());
    }

    public Timings timings() {
        return new Timings(settings, members.size());
    }

    /** Every generation that is claimed from now on exceeds this. */
    public long generations() {
        return Math.max(floor, start == null ? 0 : start.generations());
    }

    /** The longest that has been set or announced since the last recovery. */
    public Duration longestRide() {
        return Spans.max(settings.ride(), Duration.ofMillis(riders == null ? 0 : riders.rideMillis));
    }

    public int slots() {
        return heirs.size();
    }

    public SlotClass classOf(int slot) {
        return classes.get(slot);
    }

    /** The member's position in {@link #members}, or a negative number. */
    public int indexOf(int number) {
        return indexOf(members, number);
    }

    static int indexOf(List<Member> members, int number) {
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

    /** Whether an operator has drained the box, or its pool. */
    public boolean isDrained(Profile box) {
        return !drained.isEmpty() && (drained.contains(box.box()) || drained.contains(poolMark(box.pool())));
    }

    /** Whether a member that meets the constraint takes apps. */
    public boolean hasBoxFor(Constraint constraint) {
        return members.stream()
                .anyMatch(box -> box.state() == BoxState.SERVING
                        && !isDrained(box.profile())
                        && box.profile().meets(constraint));
    }

    /** How a pool stands among the names that are {@link #drained}. No box has such a name. */
    public static String poolMark(String pool) {
        return "pool:" + pool;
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
        return member(heirNumber(slot));
    }

    /** 0 if the slot has never had an heir. The number may be that of a member that has left. */
    public int heirNumber(int slot) {
        return (int) heirs.get(slot);
    }

    /** 0 if that is not known. The number may be that of a member that has left. */
    public int formerHeirNumber(int slot) {
        return formerHeirs == null ? 0 : (int) formerHeirs.get(slot);
    }

    /** 0 if it has none. The number may be that of a member that has left. */
    public int standbyNumber(int slot) {
        return standbys == null ? 0 : (int) Math.abs(standbys.get(slot));
    }

    /** How long ago the slot was last given to another heir than that member, if that is within the deadline. */
    public @Nullable Duration givenToAnotherAgo(int slot, int number, StoreTime now) {
        return heirChanges == null ? null : heirChanges.givenAgo(slot, heirNumber(slot) != number, now);
    }

    /** Whether any box may claim the slot, if it is an orphan. */
    public boolean isOpenToAll(int slot) {
        return standbys != null && standbys.get(slot) < 0;
    }

    /** Whether the slot is open to all because no box is fit to stand by. Its heir is named in the standby's place. */
    public boolean lacksStandby(int slot) {
        return isOpenToAll(slot) && standbyNumber(slot) == heirNumber(slot);
    }

    /** The slots that have a standby, and had another or none in the earlier roster, in order. */
    public IntStream standbysSince(Roster earlier) {
        return standbys == null
                ? IntStream.empty()
                : standbys.differences(earlier.standbys == null ? SlotTable.EMPTY : earlier.standbys)
                        .filter(slot -> standbys.get(slot) != 0);
    }

    /** Whether the fleet is still waiting for its first heirs. */
    public boolean isUnplaced() {
        return heirNumber(0) == 0;
    }

    /** The slots that have another heir than in the earlier roster, in order. After {@code recover}, that is all. */
    public List<Move> movesSince(Roster earlier) {
        Roster base = earlier.floor == floor ? earlier : EMPTY;
        return heirs.differences(base.heirs)
                .mapToObj(slot -> new Move(slot, base.heirNumber(slot), heirNumber(slot)))
                .toList();
    }

    /** How the slot's object was created, if this is its first heir and nobody else has had cause to write it. */
    public @Nullable InitialBindings blankOf(Move move) {
        return blanks != null && move.from() == 0 && move.slot() >= blanks.from() ? blanks : null;
    }

    /** The last epoch to say that an operator had amended the slot's binding, or 0. */
    public long touchedIn(int slot) {
        return touched.get(slot);
    }

    /** The slot's binding has had this sequence, by the word of a member that has left. */
    public long sequenceReached(int slot) {
        return sequences == null ? 0 : sequences.get(slot);
    }

    public IntStream touchedSince(Roster earlier) {
        return touched.differences(earlier.touched);
    }

    /** The members' names, and those of boxes that have left and may be riding out an outage. */
    public SortedSet<String> boxesThatMayRun() {
        var boxes = new TreeSet<String>();
        members().forEach(member -> boxes.add(member.box()));
        unconfirmed().forEach(gone -> boxes.add(gone.box()));
        return boxes;
    }

    /** Whether the owner is known to be gone (rule 8). One admitted after this epoch is not. */
    public boolean hasLeft(Owner owner) {
        Member member = member(owner.number());
        return owner.admitted() <= epoch && (member == null || !member.asOwner().equals(owner));
    }

    /** False only if this roster remembers every departure since that epoch, and the incarnation's is not one. */
    public boolean mayHaveLeftSince(long since, String incarnation) {
        boolean forgotten = since <= floor
                || (departures.size() >= DEPARTURES_KEPT
                        && departures.get(departures.size() - DEPARTURES_KEPT).epoch() > since);
        return forgotten || departure(incarnation) != null;
    }

    /** A box that has lost the bucket does not hear that rides were shortened. */
    public Duration longestRideOf(Member member) {
        return riders != null && member.number() <= riders.admissions ? longestRide() : settings.ride();
    }

    /** The boxes that have left, and may still be riding out an outage with their witnesses. */
    public List<Departure> unconfirmed() {
        return departures.stream().filter(gone -> gone.mayRideOn() != null).toList();
    }

    /** The slots whose heir was an {@link #unconfirmed} box. Only a hint: their bindings say which of them wait for it. */
    public IntStream mayAwaitRider() {
        return unconfirmed().stream()
                .map(Departure::slots)
                .filter(Objects::nonNull)
                .flatMap(List::stream)
                .mapToInt(slot -> slot);
    }

    /** False also if this roster is too old to know. */
    public boolean knowsStopped(Owner owner) {
        Departure departure = departure(owner.incarnation());
        return hasLeft(owner) && (departure == null || departure.mayRideOn() == null);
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
