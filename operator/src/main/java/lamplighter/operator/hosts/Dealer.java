package lamplighter.operator.hosts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Slots;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.SlotClass;

/**
 * Finds slots for the apps of one draft. A plain app takes the next slot in turn. Any other takes a slot of its class that has room.
 * If none is found, the class gets a quarter more: deserted slots if any are seen, or else new ones.
 *
 * <p>The roster and the catalog are two objects, so a race can still leave an app in a slot of another class. Its box then has
 * it moved.
 */
final class Dealer {

    /** An empty slot that got its class this recently is most likely waiting for its app. */
    private static final Duration SPOKEN_FOR = Duration.ofSeconds(10);

    /** The most slots that are set apart, unless a quarter of the slot limit is more. */
    private static final int MOST_APART = 256;

    /** Slots that wait for a rider are passed over, unless the others would get this many times their share. */
    private static final int MOST_CROWDING = 8;

    private final CatalogDraft draft;
    private final Roster roster;
    private final List<RosterHead.Step> recent;

    /** The classes that this draft gives. */
    private final NavigableMap<Integer, SlotClass> given = new TreeMap<>();

    /** How many apps this draft has found room for, by slot. */
    private final Map<Integer, Integer> dealt = new HashMap<>();

    private final Map<SlotClass, List<Integer>> byClass = new HashMap<>();
    private final Map<SlotClass, Deque<Integer>> candidates = new HashMap<>();
    private final NavigableMap<Integer, Integer> heirs = new TreeMap<>();

    /** Slots in which an app would be dark until a ride is over. */
    private final BitSet waiting = new BitSet();

    private final boolean mayPassWaiting;
    private final long hostnames;
    private int slots;

    /** @param recent the roster's last changes */
    Dealer(CatalogDraft draft, Roster roster, List<RosterHead.Step> recent) {
        this.draft = draft;
        this.roster = roster;
        this.recent = recent;
        hostnames = draft.stored().head().hostnames();
        slots = roster.slots();
        roster.mayAwaitRider().forEach(waiting::set);
        int limit = draft.stored().head().slotLimit();
        mayPassWaiting = !waiting.isEmpty()
                && IntStream.range(0, limit)
                                .filter(slot ->
                                        !waiting.get(slot) && classOf(slot).equals(SlotClass.PLAIN))
                                .count()
                        > limit / MOST_CROWDING;
    }

    SlotClass classOf(int slot) {
        return given.getOrDefault(slot, roster.classOf(slot));
    }

    /** A slot of that class with room for one more app. */
    int deal(SlotClass wanted) {
        int slot = wanted.equals(SlotClass.PLAIN) ? nextInTurn() : -1;
        if (slot < 0) {
            slot = wanted.apart() ? emptyOne(wanted) : withRoom(wanted);
        }
        return take(slot);
    }

    /** A slot of that class that has no app. If it is a new one, that member is its first heir. */
    int dealEmpty(SlotClass wanted, int heir) {
        int slot = take(emptyOne(wanted));
        if (slot >= roster.slots()) {
            heirs.put(slot, heir);
        }
        return slot;
    }

    /** Whether an app of that class may go into the slot. */
    boolean suits(int slot, SlotClass wanted) {
        return classOf(slot).equals(wanted) && (!wanted.apart() || appsIn(slot) == 0);
    }

    int take(int slot) {
        dealt.merge(slot, 1, Integer::sum);
        if (slot >= slots) {
            slots = slot + 1;
            byClass.remove(SlotClass.PLAIN);
        }
        return slot;
    }

    /** With those that are on their way there. */
    long appsIn(int slot) {
        return (long) draft.stored().head().counts().appsIn(slot) + dealt.getOrDefault(slot, 0);
    }

    Set<Integer> dealtSlots() {
        return dealt.keySet();
    }

    void give(int slot, SlotClass next) {
        if (slot >= slots || !classOf(slot).equals(next)) {
            byClass.remove(classOf(slot));
            byClass.remove(next);
            given.put(slot, next);
            slots = Math.max(slots, slot + 1);
        }
    }

    /** Puts into the roster what the draft relies on. Completes with false if somebody has had other plans for those slots. */
    CompletableFuture<Boolean> prepare(Slots writer) {
        int needed = dealt.keySet().stream().mapToInt(slot -> slot + 1).max().orElse(0);
        return writer.give(roster, given, heirs)
                .thenCompose(landed -> landed
                        ? writer.openAhead(needed, draft.totals().slotLimit())
                                .thenApply(now -> dealt.keySet().stream()
                                        .allMatch(slot -> now.classOf(slot).equals(classOf(slot))))
                        : completedFuture(false));
    }

    /** Passes over slots that have a class. -1 if too few are left for that, since they would be crowded. */
    private int nextInTurn() {
        int limit = draft.totals().slotLimit();
        while (true) {
            long turn = draft.takeTurn();
            int slot = (int) (turn % limit);
            if (classOf(slot).equals(SlotClass.PLAIN) && !(mayPassWaiting && waiting.get(slot))) {
                return slot;
            } else if (turn >= limit && 2 * (slots - slotsOf(SlotClass.PLAIN).size()) > limit) {
                return -1;
            }
        }
    }

    private int withRoom(SlotClass wanted) {
        Deque<Integer> untried = candidates.computeIfAbsent(wanted, _ -> {
            var own = new ArrayList<>(slotsOf(wanted));
            Collections.shuffle(own, new Random(draft.version()));
            return new ArrayDeque<>(own);
        });
        while (!untried.isEmpty()) {
            int slot = untried.getFirst();

            if (classOf(slot).equals(wanted) && appsIn(slot) < fullAt() && !waiting.get(slot)) {
                return slot;
            }
            untried.removeFirst();
        }
        grow(wanted, Math.clamp(slotsOf(wanted).size() / 4, 1, Slots.MOST_AHEAD))
                .forEach(untried::addFirst);
        return untried.getFirst();
    }

    /** As many apps as a plain slot has, about. Twice that for each further limit's worth of slots, which bounds their number. */
    private long fullAt() {
        int limit = draft.totals().slotLimit();
        return Math.max(2, hostnames / limit) << Math.clamp(slots / limit - 1, 0, 20);
    }

    private int emptyOne(SlotClass wanted) {
        return slotsOf(wanted).stream()
                .filter(slot -> wanted.apart()
                        || slot >= draft.totals().slotLimit()
                        || !roster.classes().isPlain(slot))
                .filter(slot -> appsIn(slot) == 0 && !waiting.get(slot))
                .findFirst()
                .orElseGet(() -> grow(wanted, 1).getFirst());
    }

    private List<Integer> grow(SlotClass wanted, int count) {
        List<Integer> found = new ArrayList<>(deserted()
                .filter(slot -> !classOf(slot).equals(wanted))
                .limit(count)
                .toList());
        if (wanted.apart() && found.isEmpty() && !hasRoomApart()) {
            throw OperatorException.conflict("too many apps are set apart already; raise 'slots' to allow more");
        }
        IntStream.range(slots, slots + count - found.size()).forEach(found::add);
        found.forEach(slot -> give(slot, wanted));
        return found;
    }

    boolean hasRoomApart() {
        List<Integer> apart = classed().filter(slot -> classOf(slot).apart()).toList();
        return apart.size() < Math.max(MOST_APART, draft.totals().slotLimit() / 4)
                || apart.stream().anyMatch(slot -> appsIn(slot) == 0 && !isSpokenFor(slot));
    }

    /** Empty slots that are set apart, and those of a class that shows no app at all: a growing one keeps its spare slots. */
    private Stream<Integer> deserted() {
        var seen = new LinkedHashMap<SlotClass, List<Integer>>();
        classed()
                .forEach(slot -> seen.computeIfAbsent(classOf(slot), _ -> new ArrayList<>())
                        .add(slot));
        return seen.entrySet().stream()
                .filter(group ->
                        group.getKey().apart() || group.getValue().stream().allMatch(slot -> appsIn(slot) == 0))
                .flatMap(group -> group.getValue().stream())
                .filter(slot -> appsIn(slot) == 0 && !isSpokenFor(slot) && !waiting.get(slot));
    }

    private boolean isSpokenFor(int slot) {
        return given.containsKey(slot)
                || recent.stream()
                        .filter(step -> !step.isOlderThan(SPOKEN_FOR, draft.now()))
                        .flatMap(step ->
                                Stream.ofNullable(step.change().classes()).flatMap(List::stream))
                        .anyMatch(group -> group.slots().contains(slot));
    }

    private Stream<Integer> classed() {
        return Stream.concat(roster.classes().slots().boxed(), given.keySet().stream())
                .distinct()
                .filter(slot -> !classOf(slot).equals(SlotClass.PLAIN));
    }

    private List<Integer> slotsOf(SlotClass wanted) {
        return byClass.computeIfAbsent(
                wanted,
                _ -> (wanted.equals(SlotClass.PLAIN) ? IntStream.range(0, slots).boxed() : classed())
                        .filter(slot -> classOf(slot).equals(wanted))
                        .toList());
    }
}
