package lamplighter.protocol.state.roster;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Settings;
import org.jspecify.annotations.Nullable;

/** Applies a run of changes to a roster, copying only the parts that they touch, and those once. */
final class RosterEdit {
    private Roster start;
    private long epoch;
    private Settings settings;
    private @Nullable String halt;
    private int admissions;
    private @Nullable ChoiceLog choices;
    private int format;
    private Roster.@Nullable Riders riders;
    private @Nullable HeirChanges heirChanges;
    private @Nullable ColdStart coldStart;
    private @Nullable String proposedMove;
    private @Nullable List<Member> members;
    private SlotTable.Edit heirs;
    private SlotTable.Edit formerHeirs;
    private SlotTable.Edit touched;
    private SlotTable.Edit standbys;
    private SlotTable.Edit sequences;
    private @Nullable InitialBindings blanks;
    private @Nullable SortedSet<String> drained;
    private final List<Departure> departed = new ArrayList<>();

    /** By the number of a box that had left, the slots of which it has ceased to be the former heir. */
    private final SetMultimap<Integer, Integer> followedTwice = HashMultimap.create();

    private final List<SlotClasses.Group> classed = new ArrayList<>();

    RosterEdit(Roster start) {
        this.start = start;
        epoch = start.epoch();
        settings = start.settings();
        halt = start.halt();
        choices = start.choices();
        format = start.format();
        admissions = start.admissions();
        riders = start.riders();
        heirChanges = start.heirChanges();
        coldStart = start.start();
        proposedMove = start.proposedMove();
        heirs = new SlotTable.Edit(start.heirs());
        formerHeirs = new SlotTable.Edit(Objects.requireNonNullElse(start.formerHeirs(), SlotTable.EMPTY));
        touched = new SlotTable.Edit(start.touched());
        standbys = new SlotTable.Edit(Objects.requireNonNullElse(start.standbys(), SlotTable.EMPTY));
        sequences = new SlotTable.Edit(Objects.requireNonNullElse(start.sequences(), SlotTable.EMPTY));
        blanks = start.blanks();
    }

    RosterEdit apply(RosterHead.Step step) {
        apply(step.change());
        int[] pairs = step.change().heirs();
        if (pairs != null && pairs.length > 0) {
            heirChanges =
                    Objects.requireNonNullElse(heirChanges, HeirChanges.NONE).with(pairs, step.at());
        }
        return this;
    }

    /** A change with a floor ignores everything before it, so it must come first. */
    RosterEdit apply(Change change) {
        if (change.floor() != null) {
            start = Roster.empty(change.floor(), settings);
            epoch = start.epoch();
            halt = null;
            choices = null;
            format = change.format();
            admissions = 0;
            riders = null;
            heirChanges = null;
            coldStart = null;
            heirs = new SlotTable.Edit(SlotTable.EMPTY);
            formerHeirs = new SlotTable.Edit(SlotTable.EMPTY);
            touched = new SlotTable.Edit(SlotTable.EMPTY);
            standbys = new SlotTable.Edit(SlotTable.EMPTY);
            sequences = new SlotTable.Edit(SlotTable.EMPTY);
        }
        epoch++;
        format = Math.max(format, change.format());
        boolean chooses = change.drained() != null || change.settings() != null || change.request() != null;
        if (chooses && change.floor() == null && format >= Format.V4) {
            choices = Objects.requireNonNullElse(choices, ChoiceLog.NONE).with(epoch, change.request());
        }
        coldStart = change.start() == null ? coldStart : change.start();
        proposedMove = change.proposedMove() == null ? proposedMove : change.proposedMove();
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
        long rode = change.floor() == null ? settings.ride().toMillis() : 0;
        settings = Objects.requireNonNullElse(change.settings(), settings);
        long longest = Math.max(rode, Objects.requireNonNullElse(change.rideNotice(), 0L));
        if (longest > settings.ride().toMillis()) {
            riders = new Roster.Riders(admissions, Math.max(longest, riders == null ? 0 : riders.rideMillis()));
        }
        halt = halt == null ? change.halt() : halt;
        return this;
    }

    /** Applies a change that has yet to be stored. The epoch stays, or an owner admitted in the next would seem to have left (rule 8). */
    RosterEdit anticipate(Change change) {
        applyToMembers(change);
        applyToSlots(change);
        return this;
    }

    Roster finish() {
        List<Departure> departures = start.departures();
        if (!departed.isEmpty()) {
            var latest = new LinkedHashMap<String, Departure>();
            Stream.concat(departures.stream(), departed.stream()).forEach(gone -> latest.put(gone.incarnation(), gone));
            List<Departure> all = List.copyOf(latest.values());
            departures = IntStream.range(0, all.size())
                    .filter(i -> i >= all.size() - Roster.DEPARTURES_KEPT
                            || all.get(i).mayRideOn() != null)
                    .mapToObj(all::get)
                    .toList();
        }
        if (!followedTwice.isEmpty()) {
            departures = departures.stream()
                    .map(gone -> gone.alsoLeaving(followedTwice.get(gone.number())))
                    .toList();
        }
        SlotTable named = standbys.finish();
        SlotTable reached = sequences.finish();
        return new Roster(
                epoch,
                start.floor(),
                settings,
                halt,
                admissions,
                members == null ? start.members() : Collections.unmodifiableList(members),
                heirs.finish(),
                touched.finish(),
                drained == null ? start.drained() : drained,
                departures,
                blanks,
                named.differences(SlotTable.EMPTY).findAny().isPresent() ? named : null,
                riders,
                heirChanges,
                coldStart,
                classed.isEmpty() ? start.classes() : start.classes().with(classed),
                proposedMove,
                reached.size() == 0 ? null : reached,
                choices,
                formerHeirs.size() == 0 ? null : formerHeirs.finish(),
                format);
    }

    private void applyToMembers(Change change) {
        if (change.left() != null) {
            for (Departure departure : change.left()) {
                int index = Roster.indexOf(members(), departure.number());
                if (index >= 0) {
                    members().remove(index);
                }
                if (departure.sequences() != null) {
                    departure
                            .sequences()
                            .under(start.floor(), heirs.size())
                            .forEach((slot, sequence) -> sequences.set(slot, Math.max(sequence, sequences.get(slot))));
                }
                departed.add(departure.leaving(
                        IntStream.range(0, heirs.size()).filter(slot -> heirs.get(slot) == departure.number())));
            }
        }
        if (change.joined() != null) {
            for (Member member : change.joined()) {
                members().add(member); // Numbers only rise, so the order holds.
                admissions = member.number();
            }
        }
        if (change.states() != null) {
            change.states().forEach((number, state) -> amend(number, member -> member.in(state)));
        }
        if (change.troubles() != null) {
            change.troubles().forEach((number, said) -> amend(number, member -> member.with(said)));
        }
    }

    private void amend(int number, UnaryOperator<Member> edit) {
        int index = Roster.indexOf(members(), number);
        if (index >= 0) {
            members().set(index, edit.apply(members().get(index)));
        }
    }

    private boolean isDraining(int number) {
        List<Member> now = Objects.requireNonNullElse(members, start.members());
        int index = Roster.indexOf(now, number);
        return index >= 0 && now.get(index).state() == BoxState.DRAINING;
    }

    private void applyToSlots(Change change) {
        if (change.slots() != null) {
            heirs.growTo(change.slots());
            blanks = change.blanks();
        }
        if (change.classes() != null) {
            classed.addAll(change.classes());
        }
        int[] pairs = Objects.requireNonNullElse(change.heirs(), new int[0]);
        for (int i = 0; i < pairs.length; i += 2) {
            int former = (int) heirs.get(pairs[i]);
            if (former != 0) {
                noLongerBlank(pairs[i]);
            }
            if (former != 0 && former != pairs[i + 1] && format >= Format.V4) {
                // It may have been the first heir, and may ride on with a claim that the store has forgotten.
                int earlier = (int) formerHeirs.get(pairs[i]);
                if (format >= Format.V5
                        && Roster.indexOf(Objects.requireNonNullElse(members, start.members()), earlier) < 0) {
                    followedTwice.put(earlier, pairs[i]);
                }
                formerHeirs.set(pairs[i], former);
            }
            if (isDraining(former)) {
                amend(former, Member::handingOverAnother);
            }
            heirs.set(pairs[i], pairs[i + 1]);
            if (standbys.get(pairs[i]) != 0) {
                standbys.set(pairs[i], 0);
            }
        }
        pairs = Objects.requireNonNullElse(change.standbys(), new int[0]);
        for (int i = 0; i < pairs.length; i += 2) {
            standbys.set(pairs[i], pairs[i + 1]);
        }
        for (int slot : Objects.requireNonNullElse(change.touched(), new int[0])) {
            noLongerBlank(slot);
            touched.set(slot, epoch);
        }
    }

    private void noLongerBlank(int slot) {
        if (blanks != null && slot >= blanks.from()) {
            blanks = null;
        }
    }

    private List<Member> members() {
        if (members == null) {
            members = new ArrayList<>(start.members());
        }
        return members;
    }
}
