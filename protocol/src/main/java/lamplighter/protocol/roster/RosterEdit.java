package lamplighter.protocol.roster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import lamplighter.protocol.cluster.Settings;
import org.jspecify.annotations.Nullable;

/** Applies a run of changes to a roster, copying only the parts that they touch, and those once. */
final class RosterEdit {
    private Roster start;
    private long epoch;
    private Settings settings;
    private @Nullable String halt;
    private int admissions;
    private @Nullable SortedMap<Integer, Member> members;
    private int @Nullable [] heirs;
    private @Nullable SortedMap<Integer, Long> touched;
    private @Nullable SortedSet<String> drained;
    private final List<Departure> departed = new ArrayList<>();

    RosterEdit(Roster start) {
        this.start = start;
        epoch = start.epoch();
        settings = start.settings();
        halt = start.halt();
        admissions = start.admissions();
    }

    /** A change with a floor ignores everything before it, so it must come first. */
    RosterEdit apply(Change change) {
        if (change.floor() != null) {
            start = new Roster(
                    change.floor(),
                    change.floor(),
                    settings,
                    null,
                    0,
                    List.of(),
                    new int[0],
                    new TreeMap<>(),
                    new TreeSet<>(),
                    List.of());
            epoch = start.epoch();
            halt = null;
            admissions = 0;
        }
        epoch++;
        applyToMembers(change);
        applyToSlots(change);
        if (change.drained() != null) {
            SortedSet<String> names = drained == null ? new TreeSet<>(start.drained()) : drained;
            change.drained().forEach((box, isDrained) -> {
                if (isDrained) {
                    names.add(box);
                } else {
                    names.remove(box);
                }
            });
            drained = names;
        }
        settings = Objects.requireNonNullElse(change.settings(), settings);
        halt = halt == null ? change.halt() : halt;
        return this;
    }

    Roster finish() {
        List<Departure> departures = start.departures();
        if (!departed.isEmpty()) {
            departed.addAll(0, departures);
            departures = List.copyOf(
                    departed.subList(Math.max(0, departed.size() - Roster.DEPARTURES_KEPT), departed.size()));
        }
        return new Roster(
                epoch,
                start.floor(),
                settings,
                halt,
                admissions,
                members == null ? start.members() : List.copyOf(members.values()),
                heirs == null ? start.heirs() : heirs,
                touched == null ? start.touched() : touched,
                drained == null ? start.drained() : drained,
                departures);
    }

    private void applyToMembers(Change change) {
        if (change.left() != null) {
            change.left().forEach(departure -> members().remove(departure.number()));
            departed.addAll(change.left());
        }
        if (change.joined() != null) {
            for (Member member : change.joined()) {
                members().put(member.number(), member);
                admissions = member.number();
            }
        }
        if (change.states() != null) {
            change.states()
                    .forEach((number, state) -> members().computeIfPresent(number, (_, member) -> member.in(state)));
        }
    }

    private void applyToSlots(Change change) {
        int[] pairs = Objects.requireNonNullElse(change.heirs(), new int[0]);
        if (change.slots() != null || pairs.length > 0) {
            int[] current = heirs == null ? start.heirs() : heirs;
            int count = Math.max(current.length, Objects.requireNonNullElse(change.slots(), 0));
            if (heirs == null || count > heirs.length) {
                heirs = Arrays.copyOf(current, count);
            }
            for (int i = 0; i < pairs.length; i += 2) {
                heirs[pairs[i]] = pairs[i + 1];
            }
        }
        if (change.touched() != null) {
            touched = touched == null ? new TreeMap<>(start.touched()) : touched;
            for (int slot : change.touched()) {
                touched.put(slot, epoch);
            }
        }
    }

    private SortedMap<Integer, Member> members() {
        if (members == null) {
            members = new TreeMap<>();
            for (Member member : start.members()) {
                members.put(member.number(), member);
            }
        }
        return members;
    }
}
