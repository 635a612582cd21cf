package lamplighter.protocol.warden.placement;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.beat.Readiness;
import lamplighter.protocol.state.beat.SlotLoad;
import lamplighter.protocol.state.beat.Starts;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * What a warden knows of the fleet's load, from the beats that it has read. It may know nothing, and placement then counts
 * slots. A slot's cost goes with it when it moves, so a move counts at once, and only once.
 */
public final class Loads {
    /** Time for an heir to wake a slot's apps and to measure them. */
    private static final Duration CARRIED_FOR = Duration.ofSeconds(30);

    private static final Duration FULL_FOR = Duration.ofSeconds(30);
    private static final Duration AVOIDED_FOR = Duration.ofMinutes(5);

    private final Supplier<LocalTick> clock;
    private final Map<Integer, Beat.Load> byMember = new TreeMap<>();
    private final Recent<Integer, SlotLoad> carried;
    private final Recent<Integer, Boolean> full;
    private final Recent<Integer, Recent<String, Boolean>> avoided;
    private @Nullable Accusations accusations;

    public Loads(Supplier<LocalTick> clock) {
        this.clock = clock;
        carried = new Recent<>(clock);
        full = new Recent<>(clock);
        avoided = new Recent<>(clock);
    }

    public static Loads unknown() {
        return new Loads(() -> LocalTick.LONG_AGO);
    }

    public void heard(Member member, Beat.Load load) {
        Beat.Load before = byMember.put(member.number(), load);
        if (before == null || !before.starts().equals(load.starts())) {
            accusations = null;
        }
        if (before != null && lacksRoom(before)) {
            full.put(member.number(), true, FULL_FOR);
        }
        load.starts().turnedAway().stream()
                .filter(Starts.TurnedAway::noRoom)
                .forEach(app -> avoid(app.slot(), member.box()));
        load.unprepared().forEach(arriving -> avoid(arriving.slot(), member.box()));
        load.withSlowTakers().forEach(waiting -> avoid(waiting.slot(), Objects.requireNonNull(waiting.slowTaker())));
    }

    private void avoid(int slot, String box) {
        Recent<String, Boolean> boxes = Objects.requireNonNullElseGet(avoided.get(slot), () -> new Recent<>(clock));
        boxes.put(box, true, AVOIDED_FOR);
        avoided.put(slot, boxes, AVOIDED_FOR);
    }

    /** Takes each new epoch, with its moves since the last one taken. */
    public void follow(Roster roster, List<Roster.Move> moves) {
        var left = new HashMap<Integer, Map<Integer, SlotLoad>>();
        for (Roster.Move move : moves) {
            SlotLoad load = left.computeIfAbsent(move.from(), this::slotsOf).get(move.slot());
            if (load != null) {
                carried.put(move.slot(), load, CARRIED_FOR);
            }
        }
        Set<Integer> heirs = IntStream.range(0, roster.slots())
                .map(roster::heirNumber)
                .filter(number -> roster.member(number) == null)
                .boxed()
                .collect(toSet());
        if (byMember.keySet().removeIf(number -> roster.member(number) == null && !heirs.contains(number))) {
            accusations = null;
        }
    }

    /** Whether that slot's apps were awake as it last moved, a moment ago. */
    public boolean movedAwake(int slot) {
        return carried.get(slot) != null;
    }

    /** What its beat said when last read. */
    public Beat.Load of(Member member) {
        return byMember.getOrDefault(member.number(), Beat.Load.NONE);
    }

    /** For each slot, null if it is asleep. Those of a box that has not been read are left out too. */
    @Nullable
    SlotLoad[] bySlot(Roster roster) {
        var loads = new @Nullable SlotLoad[roster.slots()];
        byMember.forEach((number, load) -> load.usage().slots().stream()
                .filter(slot ->
                        slot.slot() >= 0 && slot.slot() < loads.length && roster.heirNumber(slot.slot()) == number)
                .forEach(slot -> loads[slot.slot()] = slot));
        carried.forEach((slot, before) -> {
            if (slot < loads.length) {
                SlotLoad now = loads[slot];
                loads[slot] = now == null ? before : now.orMore(before);
            }
        });
        return loads;
    }

    public boolean knows(Member member) {
        return byMember.containsKey(member.number());
    }

    /**
     * Whether its beat says all there is to know of that slot. A warden that did not see a failover begin would otherwise take an orphan that
     * has not been claimed, or not been woken, for asleep.
     */
    boolean accountsFor(Member heir, int slot, Roster roster) {
        Beat.Load load = of(heir);
        return !load.recovering()
                && load.sequences() != null
                && load.sequences().under(roster.floor(), roster.slots()).containsKey(slot);
    }

    boolean mayBeInUse(Member heir, int slot) {
        SlotLoad arriving = carried.get(slot);
        return !knows(heir)
                || (arriving != null && !arriving.isIdle())
                || of(heir).usage().slots().stream().anyMatch(load -> load.slot() == slot && !load.isIdle());
    }

    boolean isAwakeOnItsHeir(Roster roster, int slot) {
        return ofHeir(roster, slot).usage().slots().stream().anyMatch(load -> load.slot() == slot);
    }

    /** The number of the member that keeps the slot's images, by its heir's word, or 0. That heir may have left the roster. */
    int standingHeirOf(Roster roster, int slot) {
        return standingHeirIn(ofHeir(roster, slot), slot);
    }

    /** Whether the slot's heir runs apps from images, for which it has named standing heirs. */
    boolean hasImages(Roster roster, int slot) {
        Readiness readiness = ofHeir(roster, slot).readiness();
        return readiness != null && !readiness.standingHeirs().isEmpty();
    }

    /** As {@link #standingHeirOf}, or else by the word of another box, such as an owner that has yet to hand the slot over or has just done so. */
    int anyStandingHeirOf(Roster roster, int slot) {
        return Stream.concat(Stream.of(ofHeir(roster, slot)), byMember.values().stream())
                .mapToInt(load -> standingHeirIn(load, slot))
                .filter(number -> number != 0)
                .findFirst()
                .orElse(0);
    }

    /** The number of the member that keeps a copy of the binding of a slot with no images, or 0. */
    int keeperOfCopy(Roster roster, int slot) {
        return ofHeir(roster, slot).copies().getOrDefault(slot, 0);
    }

    static int standingHeirIn(Beat.Load load, int slot) {
        Readiness readiness = load.readiness();
        return readiness == null ? 0 : readiness.standingHeirs().getOrDefault(slot, 0);
    }

    private Beat.Load ofHeir(Roster roster, int slot) {
        return byMember.getOrDefault(roster.heirNumber(slot), Beat.Load.NONE);
    }

    Cost limitsOf(Member member) {
        Cost stated = of(member).usage().limits();
        return stated.equals(Cost.NONE) ? Cost.of(member.profile().capacity(), 0, 0) : stated;
    }

    /** Whether it has lately had no room for an app, whatever its figures say. */
    boolean isFull(Member member) {
        return lacksRoom(of(member)) || full.get(member.number()) != null;
    }

    /** The boxes that have lately had no room for one of the slot's apps, or could not prepare it. */
    Set<String> turnedAwayBy(int slot) {
        Recent<String, Boolean> boxes = avoided.get(slot);
        return boxes == null ? Set.of() : boxes.keys();
    }

    boolean doubts(Member member) {
        return accusations().doubt(member.box(), of(member).starts());
    }

    boolean doubtsItAlone(Member member) {
        return accusations().doubtItAlone(member.box(), of(member).starts());
    }

    Accusations accusations() {
        if (accusations == null) {
            accusations = new Accusations(
                    byMember.values().stream().map(Beat.Load::starts).toList());
        }
        return accusations;
    }

    LocalTick now() {
        return clock.get();
    }

    private Map<Integer, SlotLoad> slotsOf(int number) {
        var slots = new HashMap<Integer, SlotLoad>();
        byMember.getOrDefault(number, Beat.Load.NONE).usage().slots().forEach(slot -> slots.put(slot.slot(), slot));
        return slots;
    }

    private static boolean lacksRoom(Beat.Load load) {
        return load.starts().turnedAway().stream()
                .filter(Starts.TurnedAway::noRoom)
                .anyMatch(away -> load.apps().stream()
                        .noneMatch(app -> away.app().id().equals(app.id())
                                && Usage.isTooLarge(app, load.usage().limits())));
    }
}
