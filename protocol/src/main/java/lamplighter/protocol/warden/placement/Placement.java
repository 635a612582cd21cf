package lamplighter.protocol.warden.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.beat.SlotLoad;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The one function that places (rule 19): rendezvous hashing with bounded loads. Of the boxes that its class allows, a slot goes to
 * the one that it ranks highest among those with the least {@linkplain #objection objection}. Orphans, standbys, drains, spills,
 * failed starts and rebalancing all ask it, so none undoes another. An orphan goes to its {@linkplain Dealing standing heir}, unless there
 * is a graver concern about that box than about the best, or it is too busy to start the orphan soon.
 *
 * <p>An instance is one decision: it counts each choice towards the next. The result depends on the loads at the time, so a warden
 * works it out once and records it in the roster.
 */
public final class Placement {
    /** The share of its limits that a box may be filled to. It keeps some memory free besides. */
    static final double ROOM = 1;

    /** The same for a slot that returns to a box, which must not have to spill again. */
    static final double AMPLE_ROOM = 0.85;

    /** An orphan this large needs a gap to be kept for it. */
    private static final double LARGE = 0.1;

    /** Starts that end less than this apart are as good as each other. */
    private static final long LATE_STEP_MILLIS = 250;

    /** About what it takes to fetch an image. */
    private static final long A_FETCH_MILLIS = 4000;

    private static final long A_HANDOVER_MILLIS = 300;
    private static final int ONE_A_SECOND = 60;

    /** In a large fleet, an orphan weighs about this many boxes, those that it ranks highest, and the rest only if none will do. */
    private static final int ENOUGH_TO_CHOOSE_FROM = 64;

    /** An objection has a digit in this base for each concern. */
    private static final int BASE = 1 << 12;

    final Roster roster;
    final Fitness fitness;
    final Loads loads;

    private final @Nullable SlotLoad[] bySlot;
    private final List<Seat> seats;

    /** For each class, the slots of each position in the roster's members. */
    private final Map<Constraint, int[]> counts = new LinkedHashMap<>();

    /** When all the starts would be over, if they were spread evenly over the free cores. */
    private long fairMillis = Long.MAX_VALUE;

    /** @param withStandbys whether a standby's slots count towards its load. They may never come, and are no reason to move others. */
    Placement(Roster roster, Fitness fitness, Loads loads, boolean withStandbys) {
        this.roster = roster;
        this.fitness = fitness;
        this.loads = loads;
        bySlot = loads.bySlot(roster);
        seats = roster.members().stream().map(member -> new Seat(member, loads)).toList();
        for (int slot = 0; slot < roster.slots(); slot++) {
            count(slot, roster.heirNumber(slot));
            if (withStandbys && roster.standbyNumber(slot) != 0) {
                count(slot, roster.standbyNumber(slot));
            }
        }
        assumeTheUnreadAreLikeTheRest();
        Seat.shareOut(seatsOf(fitness.fit()), Cost.NONE);
    }

    /**
     * Names heirs for the slots that must have another. No other slot moves, so a death moves only the dead box's own.
     *
     * @param isFresh whether the loads are up to date on the box. Only then is a slot that it serves known to be asleep.
     * @return pairs of a slot and its new heir's number
     */
    public static int[] heirs(Roster roster, Fitness fitness, Loads loads, Predicate<Member> isFresh) {
        return heirs(roster, fitness, loads, isFresh, Map.of());
    }

    /** @param successors for each member that has just left as its box joined anew, the number of the new one */
    public static int[] heirs(
            Roster roster, Fitness fitness, Loads loads, Predicate<Member> isFresh, Map<Integer, Integer> successors) {
        var takers = new Takers(fitness.lastResort(), fitness);
        IntStream.Builder promoted = IntStream.builder();
        IntStream.Builder unplaced = IntStream.builder();
        for (int slot = 0; slot < roster.slots(); slot++) {
            Member heir = roster.heir(slot);
            Constraint constraint = roster.classOf(slot).constraint();
            if (heir != null
                    && (!takers.relieve(heir, constraint)
                            || (fitness.leavesAtLeisure(heir)
                                    && mayWait(slot, heir, constraint, takers, loads, isFresh)))) {
                continue;
            }
            int successor = successors.getOrDefault(roster.heirNumber(slot), 0);
            // A standby that is still fit goes first, since it may hold the slot already.
            if (takers.include(roster.standbyNumber(slot), constraint)) {
                promoted.add(slot).add(roster.standbyNumber(slot));
            } else if (takers.include(successor, constraint)) {
                promoted.add(slot).add(successor); // It had room for them, and has their images.
            } else {
                unplaced.add(slot);
            }
        }
        int[] placed = place(roster, fitness, loads, takers, unplaced.build().toArray());
        return IntStream.concat(promoted.build(), IntStream.of(placed)).toArray();
    }

    /** {@link Resettling} moves such a slot, once a taker can serve it. */
    private static boolean mayWait(
            int slot, Member heir, Constraint constraint, Takers takers, Loads loads, Predicate<Member> isFresh) {
        return heir.profile().meets(constraint)
                && (loads.mayBeInUse(heir, slot)
                        || takers.of(constraint).stream().allMatch(loads::doubtsItAlone)
                        || !isFresh.test(heir));
    }

    /** Pairs of each slot and the number of one of those takers. */
    static int[] place(Roster roster, Fitness fitness, Loads loads, Takers takers, int[] slots) {
        return slots.length == 0 || takers.usual().isEmpty()
                ? new int[0]
                : new Placement(roster, fitness, loads, true).place(takers, slots);
    }

    /** The largest go first and then the slowest to start, since small ones fill any gap. */
    private int[] place(Takers takers, int[] slots) {
        Set<Integer> asked = IntStream.of(slots).boxed().collect(toSet());
        List<Seat> usual = seatsOf(takers.usual());
        Cost size = usual.stream().map(seat -> seat.limits).reduce(Cost.NONE, Cost::orMore);
        // The boxes of a lost site fall silent a moment apart. The first one's small apps must not take every gap.
        IntStream next = IntStream.range(0, roster.slots())
                .filter(slot -> costOf(slot).shareOf(size) >= LARGE
                        && fitness.overdue().contains(roster.heirNumber(slot))
                        && roster.standbyNumber(slot) == 0
                        && !asked.contains(slot));
        List<Need> needs = IntStream.concat(IntStream.of(slots), next)
                .mapToObj(this::need)
                .sorted(Comparator.comparingDouble(
                                (Need need) -> -Math.max(LARGE, need.cost().shareOf(size)))
                        .thenComparingLong(need -> -need.cost().startMillis())
                        .thenComparingDouble(need -> -need.cost().shareOf(size))
                        .thenComparing(need -> !need.isAwake()))
                .toList();
        Cost coming = needs.stream().map(Need::cost).reduce(Cost.NONE, Cost::plus);
        Seat.shareOut(
                seatsOf(Stream.concat(takers.usual().stream(), fitness.fit().stream())
                        .distinct()
                        .toList()),
                coming);
        fairMillis = Math.round((needs.stream()
                                .mapToLong(need -> Seat.startMillis(need.cost()))
                                .sum()
                        + usual.stream().mapToLong(Seat::arrivingMillis).sum())
                / usual.stream().mapToDouble(seat -> seat.cpu().freeCores()).sum());

        var shares = new HashMap<Constraint, Shares>();
        IntStream.of(slots)
                .mapToObj(this::constraintOf)
                .collect(groupingBy(constraint -> constraint, Collectors.counting()))
                .forEach((constraint, count) ->
                        shares.put(constraint, shares(takers.of(constraint), constraint, count.intValue())));
        IntStream.Builder pairs = IntStream.builder();
        var waiting = new ArrayDeque<>(needs);
        for (int turn = 0; !waiting.isEmpty(); turn++) {
            Need need = waiting.remove();
            Shares among = shares.computeIfAbsent(
                    constraintOf(need.slot()), constraint -> shares(takers.of(constraint), constraint, 0));
            int box = choose(need, among, _ -> true);
            if (!need.isAwake() && need.avoids().isEmpty()) {
                among.leastAsleep = objection(need, false, among, box);
            }
            Seat seat = among.seats.get(box);
            if (turn < needs.size() && isStray(need, seat) && need.cost().shareOf(size) < LARGE) {
                waiting.add(need); // It would take the place of a slot for which that box is ready.
                continue;
            }
            seat.add(need.cost());
            seat.expect(need.cost());
            if (asked.contains(need.slot())) {
                among.held[box]++;
                pairs.add(need.slot()).add(seat.member.number());
            }
        }
        return pairs.build().toArray();
    }

    /** Whether that box lacks the images or the copy of the binding that the slot should find on its heir. */
    private boolean isStray(Need need, Seat seat) {
        int keeper = loads.keeperOfCopy(roster, need.slot());
        return keeper != 0
                ? keeper != seat.member.number()
                : need.isAwake()
                        && loads.hasImages(roster, need.slot())
                        && loads.standingHeirOf(roster, need.slot()) != seat.member.number();
    }

    /** The position of the box among those that the need goes to, or -1 if none is open to it. */
    int choose(Need need, Shares among, IntPredicate open) {
        Member heir = roster.heir(need.slot());
        // A box that is drained fills those that have come back empty, so that a deploy moves each app once.
        boolean dark = heir == null || fitness.overdue().contains(heir.number());
        int best = byLoad(need, dark, among, open);
        if (dark && best >= 0 && need.isAwake() && loads.hasImages(roster, need.slot())) {
            best = orOneWithLayers(best, need, among, open);
        }
        // A box that has the images starts sooner than any that must fetch them, and the registry may be down.
        int standing = among.indexOf(
                dark
                        ? loads.standingHeirOf(roster, need.slot())
                        : need.failing() || !need.avoids().isEmpty()
                                ? loads.anyStandingHeirOf(roster, need.slot())
                                : 0);
        return standing >= 0
                        && open.test(standing)
                        && graveConcerns(need, among, standing) <= graveConcerns(need, among, best)
                        && !(dark && isTooBusyFor(need, among.seats.get(standing), among.seats.get(best)))
                ? standing
                : dark ? orKeeperOfCopy(best, need, among, open) : best;
    }

    /** A box that has just come empty lacks the base layers too. It is worth their fetch only once the others' starts queue for as long. */
    private int orOneWithLayers(int best, Need need, Shares among, IntPredicate open) {
        if (!among.seats.get(best).isBare()) {
            return best;
        }
        int other =
                byLoad(need, true, among, open.and(box -> !among.seats.get(box).isBare()));
        return other >= 0
                        && graveConcerns(need, among, other) <= graveConcerns(need, among, best)
                        && among.seats.get(other).cpu().startsEndWith(need.cost())
                                <= among.seats.get(best).cpu().startsEndWith(need.cost()) + A_FETCH_MILLIS
                ? other
                : best;
    }

    /** A copy of the binding saves one read, and evening the fleet out afterwards would cost more. So its keeper only wins ties. */
    private int orKeeperOfCopy(int best, Need need, Shares among, IntPredicate open) {
        int keeper = among.indexOf(loads.keeperOfCopy(roster, need.slot()));
        return keeper >= 0
                        && open.test(keeper)
                        && objection(need, true, among, keeper) <= objection(need, true, among, best)
                ? keeper
                : best;
    }

    /**
     * Owners do not know the load of other boxes, and deal many slots to one heir if the rest refuse them. A queue that every heir has, as
     * when a site is lost, is no reason to count on the registry.
     */
    private boolean isTooBusyFor(Need need, Seat standing, Seat other) {
        long late = standing.cpu().startsEndWith(need.cost()) - A_FETCH_MILLIS;
        return late > other.cpu().startsEndWith(need.cost()) && (standing.isBusy() || late > fairMillis);
    }

    private int byLoad(Need need, boolean dark, Shares among, IntPredicate open) {
        if (dark && need.isAwake() && among.held.length > 2 * ENOUGH_TO_CHOOSE_FROM) {
            long lowestScore = (long) (Long.MAX_VALUE * (1 - 2.0 * ENOUGH_TO_CHOOSE_FROM / among.held.length));
            int box = best(need, true, among, open, lowestScore);
            if (box >= 0 && graveConcerns(need, among, box) == 0) {
                return box;
            }
        }
        return best(need, dark, among, open, Long.MIN_VALUE);
    }

    private int best(Need need, boolean dark, Shares among, IntPredicate open, long lowestScore) {
        long leastPossible = need.isAwake() ? 0 : among.leastAsleep;
        int best = -1;
        long least = Long.MAX_VALUE;
        long bestScore = Long.MIN_VALUE;
        for (int box = 0; box < among.held.length; box++) {
            long score = Rendezvous.score(need.slot(), among.seeds[box]);
            if (score < lowestScore || (least <= leastPossible && score <= bestScore) || !open.test(box)) {
                continue;
            }
            long objection = objection(need, dark, among, box);
            if (objection < least || (objection == least && score > bestScore)) {
                best = box;
                least = objection;
                bestScore = score;
            }
        }
        return best;
    }

    /** Each concern outweighs all those after it. */
    private long objection(Need need, boolean dark, Shares among, int box) {
        Seat seat = among.seats.get(box);
        long objection = graveConcerns(need, among, box);
        if (need.isAwake()) {
            // Visitors wait for these starts, and rebalancing can even out the rest later. It could not make a large
            // gap.
            long late = dark && need.cost().shareOf(seat.limits) < LARGE ? seat.lateWith(need.cost(), fairMillis) : 0;
            objection = BASE * objection + Math.min(BASE - 1, late / LATE_STEP_MILLIS);
            objection = BASE * objection
                    + Math.clamp((long) Math.ceil(100 * seat.excessWith(need.cost(), Seat.LIMIT)), 0, BASE - 1);

            objection = BASE * objection + flags(seat.excessWith(need.cost(), Seat.TARGET) > 0);
        }
        // Whole slots of room are filled first; only then are shares rounded up.
        double surplus = among.surplus(box);
        return BASE * objection + (surplus <= -1 ? 0 : Math.min(BASE - 1, (long) Math.floor(surplus) + 2));
    }

    private long graveConcerns(Need need, Shares among, int box) {
        Seat seat = among.seats.get(box);
        long mayNotRun = flags(need.avoids().contains(seat.member.box()), seat.doubted);
        // Quiet apps can give way in memory, but a core that is overloaded fails the visitors of all its apps.
        return mayNotRun << 8
                | (long) seat.cpu().overloadBy(need.cost()) << 4
                | flags(
                        !seat.hasRoom(need.cost(), ROOM),
                        need.failing() && !seat.proven,
                        !among.isPreferred(box),
                        need.failing()
                                && isInPoolOf(seat.member, need.slot())); // Another pool is the likeliest to differ.
    }

    private static long flags(boolean... concerns) {
        long flags = 0;
        for (boolean concern : concerns) {
            flags = 2 * flags + (concern ? 1 : 0);
        }
        return flags;
    }

    private boolean isInPoolOf(Member member, int slot) {
        Member heir = roster.heir(slot);
        return heir != null && heir.profile().pool().equals(member.profile().pool());
    }

    Need need(int slot) {
        Set<String> full = loads.turnedAwayBy(slot);
        Set<String> failed = loads.accusations().failedOn(slot);
        Set<String> avoids = failed.isEmpty()
                ? full
                : Stream.concat(full.stream(), failed.stream()).collect(toSet());
        return new Need(slot, null, costOf(slot), avoids, false);
    }

    Cost costOf(int slot) {
        SlotLoad load = bySlot[slot];
        return load == null ? Cost.NONE : load.cost();
    }

    int perMinute(int slot) {
        SlotLoad load = bySlot[slot];
        return load == null ? 0 : load.perMinute();
    }

    /** What a move costs: the time that its apps are away, for their own visitors and for those of the next move, which waits for the core. */
    double burdenOf(int slot, Cost cost) {
        return (double) (perMinute(slot) + ONE_A_SECOND) * (cost.startMillis() + A_HANDOVER_MILLIS * cost.apps());
    }

    boolean isIdle(int slot) {
        SlotLoad load = bySlot[slot];
        return load == null || load.isIdle();
    }

    boolean isStarting(int slot) {
        SlotLoad load = bySlot[slot];
        return load != null && load.starting() > 0;
    }

    Constraint constraintOf(int slot) {
        return roster.classOf(slot).constraint();
    }

    Set<Constraint> constraints() {
        return counts.keySet();
    }

    Seat seatOf(Member member) {
        return seats.get(roster.indexOf(member.number()));
    }

    Shares shares(List<Member> members, Constraint constraint, int coming) {
        int[] held = counts.get(constraint);
        return new Shares(
                seatsOf(members),
                constraint.prefer(),
                member -> held == null ? 0 : held[roster.indexOf(member.number())],
                coming);
    }

    private List<Seat> seatsOf(List<Member> members) {
        return members.stream().map(this::seatOf).toList();
    }

    private void count(int slot, int number) {
        int index = roster.indexOf(number);
        if (index >= 0) {
            counts.computeIfAbsent(constraintOf(slot), _ -> new int[seats.size()])[index]++;
            SlotLoad load = bySlot[slot];
            if (load != null) {
                seats.get(index).holds(load);
                if (number != roster.heirNumber(slot) || load.starting() > 0) {
                    seats.get(index).expect(load.cost());
                }
            }
        }
    }

    /** Or a warden that has just taken over would fill the boxes whose beats it has yet to read. */
    private void assumeTheUnreadAreLikeTheRest() {
        Map<Boolean, List<Seat>> known =
                seats.stream().collect(Collectors.partitioningBy(seat -> loads.knows(seat.member)));
        List<Seat> read = known.getOrDefault(true, List.of());
        Cost total =
                read.stream().map(seat -> loads.of(seat.member).usage().total()).reduce(Cost.NONE, Cost::plus);
        if (total.apps() > 0 && read.size() < seats.size()) {
            int[] held = Shares.byIndex(roster);
            int slots = Math.max(
                    1,
                    read.stream()
                            .mapToInt(seat -> held[roster.indexOf(seat.member.number())])
                            .sum());
            known.getOrDefault(false, List.of())
                    .forEach(seat ->
                            seat.add(total.times((double) held[roster.indexOf(seat.member.number())] / slots)));
        }
    }
}
