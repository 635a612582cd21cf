package lamplighter.protocol.state.roster;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Settings;
import org.jspecify.annotations.Nullable;

/**
 * What one epoch changes in the roster. Each factory makes one kind of change; the rest stays absent.
 *
 * @param troubles what members now say in their beats, by number
 * @param heirs pairs of a slot and its new heir's number
 * @param slots how many slots are open from now on
 * @param touched slots whose bindings an operator has amended, for their owners to read again
 * @param drained box names and {@linkplain Roster#poolMark pools}, and whether each is drained from now on
 * @param halt why nothing may be served until {@code recover}
 * @param floor if present, the roster starts afresh, and every generation claimed from now on exceeds this
 * @param blanks of the slots that this change opens
 * @param standbys pairs of a slot and its entry in {@link Roster#standbys}
 * @param rideNotice a longer ride that is about to be set, in milliseconds
 * @param classes slots, and their class from now on
 * @param proposedMove see {@link Roster#proposedMove}
 */
public record Change(
        @Nullable List<Departure> left,
        @Nullable List<Member> joined,
        @Nullable SortedMap<Integer, BoxState> states,
        @Nullable SortedMap<Integer, WriteTrouble> troubles,
        int @Nullable [] heirs,
        @Nullable Integer slots,
        int @Nullable [] touched,
        @Nullable SortedMap<String, Boolean> drained,
        @Nullable Settings settings,
        @Nullable String halt,
        @Nullable Long floor,
        @Nullable InitialBindings blanks,
        int @Nullable [] standbys,
        @Nullable ColdStart start,
        @Nullable Long rideNotice,
        @Nullable List<SlotClasses.Group> classes,
        @Nullable String proposedMove) {

    public static final Change NONE = new Change(
            null, null, null, null, null, null, null, null, null, null, null, null, null, null, null, null, null);

    public static Change ofMembers(List<Departure> left, List<Member> joined, SortedMap<Integer, BoxState> states) {
        return new Change(
                left, joined, states, null, null, null, null, null, null, null, null, null, null, null, null, null,
                null);
    }

    /** Slots 0 to {@code count - 1} are in use. Their objects must exist already. The count never falls. */
    public static Change opening(int count, @Nullable InitialBindings blanks) {
        return new Change(
                null, null, null, null, null, count, null, null, null, null, null, blanks, null, null, null, null,
                null);
    }

    public static Change touching(int... slots) {
        return new Change(
                null, null, null, null, null, null, slots, null, null, null, null, null, null, null, null, null, null);
    }

    public static Change draining(Map<String, Boolean> drained) {
        return new Change(
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                new TreeMap<>(drained),
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    public static Change setting(Settings settings) {
        return new Change(
                null, null, null, null, null, null, null, null, settings, null, null, null, null, null, null, null,
                null);
    }

    public static Change announcingRide(long millis) {
        return new Change(
                null, null, null, null, null, null, null, null, null, null, null, null, null, null, millis, null, null);
    }

    public static Change proposingMove(String id) {
        return new Change(
                null, null, null, null, null, null, null, null, null, null, null, null, null, null, null, null, id);
    }

    public static Change halting(String reason) {
        return new Change(
                null, null, null, null, null, null, null, null, null, reason, null, null, null, null, null, null, null);
    }

    /** A roster with no members: the first, or the one after a recovery. See {@link RosterHead#fresh}. */
    public static Change restarting(long floor, Settings settings, int slots, Set<String> drained) {
        var names = new TreeMap<String, Boolean>();
        drained.forEach(box -> names.put(box, true));
        return new Change(
                null, null, null, null, null, slots, null, names, settings, null, floor, null, null, null, null, null,
                null);
    }

    public Change starting(ColdStart cold) {
        return new Change(
                left,
                joined,
                states,
                troubles,
                heirs,
                slots,
                touched,
                drained,
                settings,
                halt,
                floor,
                blanks,
                standbys,
                cold,
                rideNotice,
                classes,
                proposedMove);
    }

    public Change withTroubles(SortedMap<Integer, WriteTrouble> said) {
        return new Change(
                left,
                joined,
                states,
                said.isEmpty() ? null : said,
                heirs,
                slots,
                touched,
                drained,
                settings,
                halt,
                floor,
                blanks,
                standbys,
                start,
                rideNotice,
                classes,
                proposedMove);
    }

    public Change withHeirs(int[] pairs) {
        return new Change(
                left,
                joined,
                states,
                troubles,
                pairs,
                slots,
                touched,
                drained,
                settings,
                halt,
                floor,
                blanks,
                standbys,
                start,
                rideNotice,
                classes,
                proposedMove);
    }

    public Change withStandbys(int[] pairs) {
        int[] named = pairs.length == 0 ? null : pairs;
        return new Change(
                left,
                joined,
                states,
                troubles,
                heirs,
                slots,
                touched,
                drained,
                settings,
                halt,
                floor,
                blanks,
                named,
                start,
                rideNotice,
                classes,
                proposedMove);
    }

    public Change classing(SlotClass given, int... ofSlots) {
        return withClasses(List.of(
                new SlotClasses.Group(given, IntStream.of(ofSlots).boxed().toList())));
    }

    public Change withClasses(List<SlotClasses.Group> groups) {
        return new Change(
                left,
                joined,
                states,
                troubles,
                heirs,
                slots,
                touched,
                drained,
                settings,
                halt,
                floor,
                blanks,
                standbys,
                start,
                rideNotice,
                groups.isEmpty() ? null : groups,
                proposedMove);
    }

    /** A warden's change in one line. */
    public String summary() {
        return "%d joined, %d left, %d changed state, %d slots have a new heir%s"
                .formatted(
                        joined == null ? 0 : joined.size(),
                        left == null ? 0 : left.size(),
                        states == null ? 0 : states.size(),
                        heirs == null ? 0 : heirs.length / 2,
                        standbys == null ? "" : ", %d changed standby".formatted(standbys.length / 2));
    }

    /** Roughly how many entries it has. */
    public int size() {
        return (left == null ? 0 : 8 * left.size())
                + (joined == null ? 0 : 16 * joined.size())
                + (states == null ? 0 : states.size())
                + (troubles == null
                        ? 0
                        : troubles.values().stream()
                                .mapToInt(said -> 2 + said.disowned().size())
                                .sum())
                + (heirs == null ? 0 : heirs.length / 2)
                + (standbys == null ? 0 : standbys.length / 2)
                + (touched == null ? 0 : touched.length)
                + (classes == null
                        ? 0
                        : classes.stream()
                                .mapToInt(group -> 8 + group.slots().size())
                                .sum());
    }
}
