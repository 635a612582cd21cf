package lamplighter.protocol.state.roster;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.kernel.RequestId;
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
 * @param request see {@link ChoiceLog}
 * @param format the cluster's from now on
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
        @Nullable String proposedMove,
        @Format4 @Nullable RequestId request,
        @Format.Stated int format) {

    public static final Change NONE = new Change(
            null, null, null, null, null, null, null, null, null, null, null, null, null, null, null, null, null, null,
            0);

    public Change {
        format = Format.known(format);
    }

    public static Change ofMembers(List<Departure> left, List<Member> joined, SortedMap<Integer, BoxState> states) {
        return NONE.with(next -> {
            next.left = left;
            next.joined = joined;
            next.states = states;
        });
    }

    /** Slots 0 to {@code count - 1} are in use. Their objects must exist already. The count never falls. */
    public static Change opening(int count, @Nullable InitialBindings blanks) {
        return NONE.with(next -> {
            next.slots = count;
            next.blanks = blanks;
        });
    }

    public static Change touching(int... slots) {
        return NONE.with(next -> next.touched = slots);
    }

    public static Change draining(Map<String, Boolean> drained) {
        return NONE.with(next -> next.drained = new TreeMap<>(drained));
    }

    public static Change setting(Settings settings) {
        return NONE.with(next -> next.settings = settings);
    }

    public static Change announcingRide(long millis) {
        return NONE.with(next -> next.rideNotice = millis);
    }

    public static Change proposingMove(String id) {
        return NONE.with(next -> next.proposedMove = id);
    }

    public static Change halting(String reason) {
        return NONE.with(next -> next.halt = reason);
    }

    /** A roster with no members: the first, or the one after a recovery. See {@link RosterHead#fresh}. */
    public static Change restarting(long floor, Settings settings, int slots, Set<String> drained) {
        var names = new TreeMap<String, Boolean>();
        drained.forEach(box -> names.put(box, true));
        return NONE.with(next -> {
            next.slots = slots;
            next.drained = names;
            next.settings = settings;
            next.floor = floor;
        });
    }

    public Change starting(ColdStart cold) {
        return with(next -> next.start = cold);
    }

    public Change requestedBy(RequestId id) {
        return with(next -> next.request = id);
    }

    public Change inFormat(int raised) {
        return with(next -> next.format = raised);
    }

    public Change withTroubles(SortedMap<Integer, WriteTrouble> said) {
        return with(next -> next.troubles = said.isEmpty() ? null : said);
    }

    public Change withHeirs(int[] pairs) {
        return with(next -> next.heirs = pairs);
    }

    public Change withStandbys(int[] pairs) {
        int[] named = pairs.length == 0 ? null : pairs;
        return with(next -> next.standbys = named);
    }

    public Change classing(SlotClass given, int... ofSlots) {
        return withClasses(List.of(
                new SlotClasses.Group(given, IntStream.of(ofSlots).boxed().toList())));
    }

    public Change withClasses(List<SlotClasses.Group> groups) {
        return with(next -> next.classes = groups.isEmpty() ? null : groups);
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

    private Change with(Consumer<Builder> edit) {
        var builder = new Builder();
        edit.accept(builder);
        return builder.build();
    }

    /** Starts as a copy of this record. */
    private final class Builder {
        private @Nullable List<Departure> left = left();
        private @Nullable List<Member> joined = joined();
        private @Nullable SortedMap<Integer, BoxState> states = states();
        private @Nullable SortedMap<Integer, WriteTrouble> troubles = troubles();
        private int @Nullable [] heirs = heirs();
        private @Nullable Integer slots = slots();
        private int @Nullable [] touched = touched();
        private @Nullable SortedMap<String, Boolean> drained = drained();
        private @Nullable Settings settings = settings();
        private @Nullable String halt = halt();
        private @Nullable Long floor = floor();
        private @Nullable InitialBindings blanks = blanks();
        private int @Nullable [] standbys = standbys();
        private @Nullable ColdStart start = start();
        private @Nullable Long rideNotice = rideNotice();
        private @Nullable List<SlotClasses.Group> classes = classes();
        private @Nullable String proposedMove = proposedMove();
        private @Nullable RequestId request = request();
        private int format = format();

        Change build() {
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
                    classes,
                    proposedMove,
                    request,
                    format);
        }
    }
}
