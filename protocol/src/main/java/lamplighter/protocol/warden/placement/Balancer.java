package lamplighter.protocol.warden.placement;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.beat.LoadNews;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Hashes;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;

/**
 * Plans the moves from live boxes, a {@link Step} at a time, and remembers between steps what it has begun. A warden that takes over
 * starts with none of that, and loses only a little time.
 */
public final class Balancer {
    /** The restarts that balance may cost each minute: this share of the apps that are awake, or the number below. Each orphaned slot adds one. */
    private static final double RESTARTS_A_MINUTE = 0.1;

    private static final int LEAST_RESTARTS_A_MINUTE = 30;

    private static final Duration STAYS_AFTER_A_MOVE = Duration.ofMinutes(1);

    /** As long as {@code apps move} waits. Until the slot has arrived, its heir's beat would pass it off as idle. */
    private static final Duration STAYS_AFTER_AN_OPERATORS_MOVE = Duration.ofMinutes(2);

    /** Time for an owner's beat to show that an app has left its slot. */
    private static final Duration SPLIT_SHOWS_WITHIN = Duration.ofSeconds(10);

    private static final Duration LEFT_LIGHT_FOR = Duration.ofMinutes(30);

    /** As long as an app accuses a box on which it did not start. */
    private static final Duration RETRIED_ONCE_IN = Duration.ofHours(1);

    private static final int MOST_SPLITS = 16;

    private final Loads loads;
    private final Levelling levelling = new Levelling();
    private final Relief relief = new Relief();
    private final Map<Integer, Intake> intakes = new HashMap<>();
    private final Recent<Integer, Boolean> pinned;
    private final Recent<Integer, Integer> workedOn;
    private final Recent<Integer, Boolean> passedOver;
    private final Recent<Integer, Boolean> relieved;

    /** Slots that were sent to a member though their apps had failed on its box. */
    private final Recent<String, Boolean> retried;

    private final Map<AppId, Step.Split> splitting = new HashMap<>();

    /** For each app that was to leave its slot, whether it turned out to have it to itself. */
    private final Recent<AppId, Boolean> split;

    private long followedEpoch;
    private int steps;

    /** The share of a minute's restarts that is left. */
    private double budget = 1;

    private double restartsAMinute = LEAST_RESTARTS_A_MINUTE;
    private LocalTick budgetedAt;

    public Balancer(Loads loads, long epoch) {
        this.loads = loads;
        followedEpoch = epoch;
        pinned = new Recent<>(loads::now);
        workedOn = new Recent<>(loads::now);
        relieved = new Recent<>(loads::now);
        passedOver = new Recent<>(loads::now);
        retried = new Recent<>(loads::now);
        split = new Recent<>(loads::now);
        budgetedAt = loads.now();
    }

    /** Takes each new epoch, with its moves since the last one taken. */
    public void follow(Roster roster, List<Roster.Move> moves) {
        loads.follow(roster, moves);
        for (Roster.Move move : moves) {
            Member giver = roster.member(move.from());
            Member taker = roster.member(move.to());
            if (taker != null && loads.accusations().failedOn(move.slot()).contains(taker.box())) {
                retried.put(retry(move.slot(), taker), true, RETRIED_ONCE_IN);
            }
            if (roster.touchedIn(move.slot()) > followedEpoch) {
                pinned.put(move.slot(), true, STAYS_AFTER_AN_OPERATORS_MOVE);
            } else if (taker != null && loads.of(taker).kept().stream().anyMatch(kept -> kept.slot() == move.slot())) {
                pinned.put(move.slot(), true, STAYS_AFTER_A_MOVE);
            } else if (giver != null && giver.state() == BoxState.SERVING && loads.movedAwake(move.slot())) {
                pinned.put(move.slot(), true, STAYS_AFTER_A_MOVE);
                if (loads.of(giver).starts().turnedAway().stream()
                        .noneMatch(app -> app.slot() == move.slot() && !app.noRoom())) {
                    workedOn.put(move.slot(), giver.number(), STAYS_AFTER_AN_OPERATORS_MOVE);
                }
            } else if (giver == null && taker != null && loads.movedAwake(move.slot())) {
                intake(taker).inherit(move.slot(), loads.now());
                // The dead box's successor needs as many moves, or the rest would fill up over many deaths.
                budget = Math.min(1, budget + 1 / restartsAMinute);
            }
        }
        followedEpoch = roster.epoch();
        intakes.keySet().removeIf(number -> roster.member(number) == null);
    }

    /** Takes the changes since the last epoch taken. Only an operator names a slot's heir again, to keep the slot there. */
    public void followNamings(Roster before, List<Change> changes) {
        var heirs = new HashMap<Integer, Integer>();
        for (Change change : changes) {
            int[] pairs = requireNonNullElse(change.heirs(), new int[0]);
            for (int i = 0; i < pairs.length; i += 2) {
                int slot = pairs[i];
                int was = requireNonNullElse(
                        heirs.put(slot, pairs[i + 1]), slot < before.slots() ? before.heirNumber(slot) : 0);
                if (was == pairs[i + 1]) {
                    pinned.put(slot, true, STAYS_AFTER_AN_OPERATORS_MOVE);
                }
            }
        }
    }

    /** Whether some box waits for a move, for an end to its drain, or for a move to be taken back. */
    public boolean isAskedFor(Roster roster, Fitness fitness) {
        return roster.members().stream()
                .anyMatch(member -> LoadNews.isUrgent(loads.of(member).news())
                        || (fitness.isEmptiedAtLeisure(member)
                                && (!loads.knows(member) || loads.of(member).news() != LoadNews.IDLE)));
    }

    /** The members whose beats should be read soon, to learn whether their last batch has started. */
    public Stream<Member> awaited(Roster roster) {
        return roster.members().stream().filter(member -> intake(member).isAwaited());
    }

    /**
     * @param isFresh whether the box's beat has just been read. If not, it is read for the next step.
     * @param most moves
     * @param forBalance whether to make moves that can wait
     */
    public Step step(Roster roster, Fitness fitness, Predicate<Member> isFresh, int most, boolean forBalance) {
        var placement = new Placement(roster, fitness, loads, false);
        LocalTick now = loads.now();
        splitting.values().stream()
                .filter(each -> roster.member(each.to().number()) != null)
                .forEach(each -> placement.seatOf(each.to()).add(each.cost()));
        roster.members()
                .forEach(member -> intake(member).review(placement.seatOf(member), loads.of(member), roster, now));
        int awake = roster.members().stream()
                .mapToInt(member -> loads.of(member).usage().total().apps())
                .sum();
        restartsAMinute = Math.max(LEAST_RESTARTS_A_MINUTE, RESTARTS_A_MINUTE * awake);
        budget = Math.min(1, budget + Spans.seconds(now.since(budgetedAt)) / 60);
        budgetedAt = now;
        steps++;
        List.of(split, passedOver, relieved, retried).forEach(Recent::forgetOld);

        var step = new Step(this, placement, isFresh, most);
        Spills.plan(step, this);
        Resettling.empty(step, this, forBalance);
        if (forBalance) {
            relief.plan(step, this);
            Resettling.returnToPreferredPools(step, this);
            levelling.plan(step, this);
        }
        return step;
    }

    /** @param alone whether the app has the slot to itself, so that nothing was done */
    public void splitEnded(Step.Split ended, boolean alone) {
        splitting.remove(ended.app().id());
        split.put(ended.app().id(), alone, SPLIT_SHOWS_WITHIN);
    }

    void splitBegins(Step.Split begun, Member giver) {
        splitting.put(begun.app().id(), begun);
        pinned.put(begun.slot(), true, SPLIT_SHOWS_WITHIN);
        passOver(giver); // Its beat may still count the app.
    }

    /** Has {@link Relief} leave the box alone for a few seconds. */
    void passOver(Member member) {
        passedOver.put(member.number(), true, SPLIT_SHOWS_WITHIN);
    }

    boolean isPassedOver(Member member) {
        return passedOver.get(member.number()) != null;
    }

    boolean maySplit(AppRef app) {
        return !splitting.containsKey(app.id())
                && !Boolean.FALSE.equals(split.get(app.id()))
                && splitting.size() < MOST_SPLITS;
    }

    boolean isAlone(AppRef app) {
        return Boolean.TRUE.equals(split.get(app.id()));
    }

    /** The number of the box that the slot was moved from a moment ago while it served, or 0. */
    int workedOn(int slot) {
        return requireNonNullElse(workedOn.get(slot), 0);
    }

    boolean wasRetried(int slot, Member taker) {
        return retried.get(retry(slot, taker)) != null;
    }

    private static String retry(int slot, Member taker) {
        return slot + " on " + taker.number();
    }

    boolean isPinned(int slot) {
        return pinned.get(slot) != null;
    }

    void relieved(Member member) {
        relieved.put(member.number(), true, LEFT_LIGHT_FOR);
    }

    /** Whether it has few slots because {@link Relief} has lately taken some. */
    boolean wasRelieved(Member member) {
        return relieved.get(member.number()) != null;
    }

    boolean mayRestart() {
        return budget * restartsAMinute >= 1;
    }

    void restarts(int apps) {
        budget = Math.max(0, budget - apps / restartsAMinute);
    }

    Intake intake(Member member) {
        return intakes.computeIfAbsent(member.number(), _ -> new Intake());
    }

    /** All positions up to that count, from another one in each step, so that none is always last. */
    int[] inTurn(int count) {
        int first = Math.floorMod(Hashes.mix(steps), Math.max(1, count));
        return IntStream.range(0, count).map(index -> (first + index) % count).toArray();
    }
}
