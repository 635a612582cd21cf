package lamplighter.protocol.warden.placement;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/** One round of moves from live boxes. Each is put to {@link Placement}, and made only on recent word from giver and taker. */
public final class Step {
    /** An app that is to leave its slot, for one of its own on that box. Its owner may decline unless it is failing. */
    public record Split(AppRef app, int slot, Cost cost, Member to, boolean failing) {}

    final Placement placement;

    private final Balancer balancer;
    private final Predicate<Member> isFresh;
    private final Map<Constraint, Shares> shares = new HashMap<>();
    private final Set<Integer> moved = new HashSet<>();
    private final IntStream.Builder pairs = IntStream.builder();
    private final List<Split> splits = new ArrayList<>();
    private final Map<String, Integer> reasons = new TreeMap<>();
    private @Nullable Map<Integer, List<Integer>> slotsByHeir;
    private @Nullable Set<Integer> standingBy;

    /** The moves that the bucket has room for. */
    private int movesLeft;

    /** Each choice looks at every box. This bounds the time of a step in which few succeed. */
    private int choicesLeft;

    private boolean uninformed;

    /** @param isFresh whether the box's beat has just been read. If not, it is read for the next step. */
    Step(Balancer balancer, Placement placement, Predicate<Member> isFresh, int most) {
        this.balancer = balancer;
        this.placement = placement;
        this.isFresh = isFresh;
        movesLeft = most;
        choicesLeft = 4 * most;
    }

    /** Pairs of a slot and its new heir's number. Ask once. */
    public int[] heirs() {
        return pairs.build().toArray();
    }

    public List<Split> splits() {
        return splits;
    }

    /** How many moves it made for each reason. */
    public Map<String, Integer> reasons() {
        return reasons;
    }

    /** The moves so far, but for those that are only planned. */
    int made() {
        return reasons.values().stream().mapToInt(Integer::intValue).sum();
    }

    boolean isOver() {
        return movesLeft <= 0 || choicesLeft <= 0;
    }

    /** Whether it made no move, for want of beats that are being read. */
    public boolean awaitsReads() {
        return uninformed && reasons.isEmpty();
    }

    boolean knows(Member member) {
        boolean fresh = isFresh.test(member);
        uninformed |= !fresh;
        return fresh;
    }

    /** Those that slots of the class may be moved to. */
    Shares shares(Constraint constraint) {
        return shares.computeIfAbsent(
                constraint,
                _ -> placement.shares(
                        placement.fitness.fit().stream()
                                .filter(member -> member.profile().meets(constraint) && !isEmptied(member))
                                .toList(),
                        constraint,
                        0));
    }

    boolean isEmptied(Member member) {
        return placement.seatOf(member).doubted
                && balancer.intake(member).isResting(placement.loads.now())
                && placement
                        .loads
                        .accusations()
                        .condemn(member.box(), placement.loads.of(member).starts());
    }

    /** The box's slots that have not been moved in this step. */
    Stream<Integer> slotsOf(Member member) {
        if (slotsByHeir == null) {
            slotsByHeir = IntStream.range(0, placement.roster.slots())
                    .boxed()
                    .collect(groupingBy(placement.roster::heirNumber));
        }
        return slotsByHeir.getOrDefault(member.number(), List.of()).stream().filter(slot -> !moved.contains(slot));
    }

    /** Those that may be moved for balance alone. A move would cut an app's streams, throw its start away, or send one that is failing round again. */
    Stream<Integer> looseSlotsOf(Member member) {
        Set<Integer> stuck = placement.loads.of(member).apps().stream()
                .filter(app -> app.lasting() > 0 || app.trouble() != null)
                .map(AppLoad::slot)
                .collect(toSet());
        if (slotsOf(member).anyMatch(placement::isStarting)) {
            var _ = isFresh.test(member); // The end of a start is no news, so its beat must be asked for.
        }
        return slotsOf(member)
                .filter(slot -> !stuck.contains(slot) && !placement.isStarting(slot) && !balancer.isPinned(slot));
    }

    /** Sleeping slots first, and then those that start soonest and are used least. */
    Comparator<Integer> cheapestFirst() {
        return Comparator.<Integer>comparingInt(slot -> placement.costOf(slot).apps())
                .thenComparingDouble(slot -> placement.burdenOf(slot, placement.costOf(slot)));
    }

    /** Whether any box is wanted for the need, now or later. */
    boolean hasTaker(Need need, IntPredicate wanted) {
        return choicesLeft-- > 0
                && IntStream.range(0, shares(placement.constraintOf(need.slot())).held.length)
                        .anyMatch(wanted);
    }

    /** Makes a move that can wait, if a box that is wanted can serve it now. */
    boolean offer(Need need, IntPredicate wanted, String reason) {
        Shares among = shares(placement.constraintOf(need.slot()));
        int box = choose(need, among, candidate -> {
            Seat seat = among.seats.get(candidate);
            return wanted.test(candidate)
                    && !seat.full
                    && !need.avoids().contains(seat.member.box())
                    // A sleeping slot would show nothing of a box that is in doubt.
                    && (need.isAwake() ? balancer.intake(seat.member).takes(need) : !seat.doubted);
        });
        if (box < 0) {
            return false;
        }
        Member taker = among.seats.get(box).member;
        Member giver = requireNonNull(placement.roster.heir(need.slot()));
        boolean forBalance = among.seats.contains(placement.seatOf(giver));
        boolean informed =
                knows(giver) && (!forBalance || placement.loads.accountsFor(giver, need.slot(), placement.roster));
        if (need.isAwake()) {
            informed &= knows(taker) && !hasOrphans(taker);
            balancer.intake(taker).take(need, informed && !placement.isIdle(need.slot()), placement.loads.now());
            balancer.restarts(informed && forBalance ? need.cost().apps() : 0);
        }
        // One that is not made is still counted, so that this step's plan is the next one's.
        move(need, among, box, informed ? reason : null);
        return true;
    }

    /** No slot leaves a box that has orphans to start, and a move that is planned from it would hold up its taker for nothing. */
    boolean mayGive(Member member) {
        return !placement.loads.of(member).recovering();
    }

    /** Whether it is starting some, or stands by for a box that has fallen silent. */
    private boolean hasOrphans(Member member) {
        if (standingBy == null) {
            Roster roster = placement.roster;
            standingBy = roster.standbysSince(Roster.EMPTY)
                    .filter(slot -> hasFallenSilent(roster.heir(slot)))
                    .mapToObj(roster::standbyNumber)
                    .collect(toSet());
        }
        return placement.loads.of(member).recovering() || standingBy.contains(member.number());
    }

    /** An alarm gives a box standbys before it is overdue. One that is unwell or on probation has them all the time. */
    private boolean hasFallenSilent(@Nullable Member heir) {
        return heir != null
                && (placement.fitness.overdue().contains(heir.number())
                        || (heir.state() == BoxState.SERVING && !heir.isStuck()));
    }

    /** Makes a move at once. */
    boolean send(Need need, Predicate<Seat> wanted, String reason) {
        return send(need, shares(placement.constraintOf(need.slot())), wanted, reason);
    }

    /** The same, to a box that is being emptied but still serves. */
    boolean sendBack(Need need, Predicate<Seat> wanted, String reason) {
        return sendToOneOf(
                placement.roster.members().stream().filter(placement.fitness::isEmptiedAtLeisure),
                need,
                wanted,
                reason);
    }

    /** The same, to one of the {@linkplain Fitness#reserves reserves}. */
    boolean sendToReserve(Need need, Predicate<Seat> wanted, String reason) {
        return sendToOneOf(placement.fitness.reserves().stream(), need, wanted, reason);
    }

    private boolean sendToOneOf(Stream<Member> members, Need need, Predicate<Seat> wanted, String reason) {
        Constraint constraint = placement.constraintOf(need.slot());
        List<Member> allowed =
                members.filter(member -> member.profile().meets(constraint)).toList();
        return !allowed.isEmpty() && send(need, placement.shares(allowed, constraint, 0), wanted, reason);
    }

    private boolean send(Need need, Shares among, Predicate<Seat> wanted, String reason) {
        int box = choose(need, among, candidate -> wanted.test(among.seats.get(candidate)));
        if (box >= 0) {
            move(need, among, box, reason);
        }
        return box >= 0;
    }

    /** Names a slot's owner as its heir again. */
    void leave(int slot, Member owner) {
        moved.add(slot);
        pairs.add(slot).add(owner.number());
    }

    private int choose(Need need, Shares among, IntPredicate open) {
        int from = placement.roster.heirNumber(need.slot());
        choicesLeft--;
        return placement.choose(need, among, box -> among.seats.get(box).member.number() != from && open.test(box));
    }

    private void move(Need need, Shares among, int box, @Nullable String reason) {
        Seat taker = among.seats.get(box);
        Seat giver = placement.seatOf(requireNonNull(placement.roster.heir(need.slot())));
        giver.remove(need.cost());
        taker.add(need.cost());
        among.held[box]++;
        movesLeft--;
        if (need.app() == null) {
            moved.add(need.slot());
            int from = among.seats.indexOf(giver);
            if (from >= 0) {
                among.held[from]--;
            }
        }
        if (reason != null) {
            reasons.merge(reason, 1, Integer::sum);
            if (need.app() == null) {
                pairs.add(need.slot()).add(taker.member.number());
            } else {
                splits.add(new Split(need.app(), need.slot(), need.cost(), taker.member, need.failing()));
                balancer.splitBegins(splits.getLast(), giver.member);
            }
        }
    }
}
