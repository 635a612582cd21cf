package lamplighter.protocol.warden;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import lamplighter.protocol.agent.slots.Mover;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.LoadNews;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.WriteTrouble;
import lamplighter.protocol.warden.detection.Alarms;
import lamplighter.protocol.warden.detection.BeatScanner;
import lamplighter.protocol.warden.detection.BeatTable;
import lamplighter.protocol.warden.detection.LoadReader;
import lamplighter.protocol.warden.detection.OthersSuspects;
import lamplighter.protocol.warden.placement.Fitness;
import lamplighter.protocol.warden.placement.LateClaims;
import lamplighter.protocol.warden.placement.Loads;
import lamplighter.protocol.warden.placement.MoveSchedule;
import lamplighter.protocol.warden.placement.Placement;
import lamplighter.protocol.warden.placement.Standbys;
import lamplighter.protocol.warden.placement.UnwellMinority;
import org.jspecify.annotations.Nullable;

/** Decides which heirs the next epoch names: none while a starting fleet settles, then those needed, then a rebalance. */
final class SlotAssigner {
    /** A fleet that is starting gets its first slots once joins have paused for this long, or after the second span. */
    private static final Duration JOINS_SETTLED = Duration.ofMillis(1500);

    private static final Duration LONGEST_SETTLING = Duration.ofSeconds(15);

    private final Context context;
    private final BeatTable table;
    private final Loads loads;
    private final LoadReader reader;
    private final Alarms alarms;
    private final OthersSuspects othersSuspects;
    private final Rebalancer rebalancer;
    private final MoveSchedule schedule = new MoveSchedule();
    private final UnwellMinority unwell = new UnwellMinority();

    private LocalTick lastJoin;
    private Set<Integer> suspects = Set.of();
    private @Nullable LocalTick settlingSince;
    private int admissions;

    SlotAssigner(Context context, BeatTable table, BeatScanner scanner, Mover mover, Roster roster, Runnable review) {
        this.context = context;
        this.table = table;
        loads = new Loads(context::now);
        reader = new LoadReader(context, table, scanner, loads);
        alarms = new Alarms(context, table, scanner);
        othersSuspects = new OthersSuspects(context, table, roster);
        rebalancer = new Rebalancer(context, reader, loads, mover, roster.epoch(), review);
        admissions = roster.admissions();
        lastJoin = context.now();
        unwell.follow(roster, context.now());
    }

    /** Takes each new epoch, with the last one taken, and such of the changes between them as are known. */
    void follow(Roster before, Roster roster, List<Change> changes) {
        reader.follow(before, roster);
        othersSuspects.follow(before, roster);
        rebalancer.follow(before, roster, changes);
        unwell.follow(roster, context.now());
        lastJoin = roster.admissions() == admissions ? lastJoin : context.now();
        admissions = roster.admissions();
    }

    /** What members have said of their writes, where the roster says otherwise. */
    SortedMap<Integer, WriteTrouble> troubles(Roster roster) {
        reader.gather(roster);
        var changed = new TreeMap<Integer, WriteTrouble>();
        for (Member member : roster.members()) {
            WriteTrouble said = loads.of(member).troubleWithKeys();
            if (!Objects.equals(said, member.trouble()) && loads.knows(member)) {
                changed.put(member.number(), Objects.requireNonNullElse(said, WriteTrouble.NONE));
            }
        }
        return changed;
    }

    /** The heirs to write along with that change of members. Only a leading warden rebalances. */
    int[] heirs(Roster roster, Change members, boolean leading) {
        reader.gather(roster);
        if (leading) {
            reader.readChanged(roster);
        }
        Roster next = members.size() == 0 ? roster : roster.next(members);
        if (isSettling(next)) {
            return new int[0];
        }

        // The first heirs are named from the whole fleet. Boxes that have just come through the throttle beat slowly.
        Predicate<Member> overdue = member -> !next.isUnplaced() && table.isOverdue(member);
        boolean movesWait = schedule.movesWait(
                context.bucketHealth().strained(context.now())
                        && next.members().stream().anyMatch(table::isSuspect),
                context.now());
        Fitness found = Fitness.of(next, overdue, unwell.singledOut(context.now()));
        Fitness fitness = movesWait ? MoveSchedule.withoutDrains(next, found) : found;
        // Only the leader follows the loads. Its listing shows which boxes are idle.
        int[] heirs = Placement.heirs(
                next,
                fitness,
                loads,
                member -> leading && (loads.of(member).news() == LoadNews.IDLE || reader.isFresh(member)),
                successors(roster, members));
        rebalancer.note(members);
        return heirs.length == 0 && members.size() == 0 && leading && !movesWait
                ? rebalancer.step(next, fitness)
                : heirs;
    }

    /** Whether a member has fallen silent since the last call, or an alarm has turned out to be false. */
    boolean seesNewSuspects(Roster roster) {
        Set<Integer> before = suspects;
        suspects = table.dueMembers().stream()
                .filter(table::isSuspect)
                .map(Member::number)
                .collect(Collectors.toSet());
        boolean alarmChanged = alarms.review(roster);
        return alarmChanged || !before.containsAll(suspects);
    }

    /** The standbys to write along with that change. */
    int[] standbys(Roster roster, Change change, StoreTime now) {
        Roster next = change.size() == 0 ? roster : roster.next(change);
        BucketHealth health = context.bucketHealth();
        // The leases of an outage's dead are over already, and on a slow bucket this write would hold up their
        // departure.
        boolean sealsComeFirst = health.isSlow() && !context.elapsed(health.returnedAt(), Deadlines.KNOWN_AFTER_OUTAGE);
        if (health.choked()) {
            return new int[0];
        }
        // If this warden's calls lag too, the fault is the bucket's, and a standby would be no quicker.
        Predicate<Member> slow = member -> member.state() == BoxState.PROBATION && !health.isLagging();
        // Only so many unwell boxes are emptied, and that cap must not keep an orphan with one that cannot claim it.
        Predicate<Member> doubted = slow.or(member -> member.state() == BoxState.UNWELL || member.isStuck());
        Set<Integer> silent = table.dueMembers().stream()
                .filter(member -> table.isSilent(member) && !table.fellSilentBeforeWeStarted(member))
                .map(Member::number)
                .collect(Collectors.toSet());
        // After a power cut the lease is long since all boxes are joining, and to open slots to them would only slow
        // that down.
        boolean isLeaseLong = table.isLeaseLong()
                && table.dueMembers().stream().noneMatch(table::fellSilentBeforeWeStarted)
                && next.members().stream().noneMatch(table::fellSilentBeforeWeStarted);
        var late = new LateClaims(roster, next, silent, isLeaseLong, table::isMissedByWitnesses, now);
        // After a power cut, the first few boxes to be back would stand by for the whole fleet.
        int[] pairs = Standbys.changes(
                next,
                Fitness.of(
                        next,
                        member -> table.isOverdue(member)
                                || alarms.current().raised().contains(member.number())),
                loads,
                doubted.or(table::isSuspect).and(Predicate.not(table::fellSilentBeforeWeStarted)),
                doubted.or(table::isOverdue),
                othersSuspects.addedTo(alarms.current(), next),
                late);
        pairs = sealsComeFirst ? late.keepOnlyTheirs(pairs) : pairs;
        othersSuspects.named(next, pairs);
        return pairs;
    }

    private static Map<Integer, Integer> successors(Roster before, Change members) {
        var successors = new HashMap<Integer, Integer>();
        for (Member joiner : Objects.requireNonNull(members.joined())) {
            Member last = before.named(joiner.box());
            if (last != null) {
                successors.put(last.number(), joiner.number());
            }
        }
        return successors;
    }

    /** Otherwise the first box of a starting fleet would claim everything, and then hand nearly all of it over. */
    private boolean isSettling(Roster next) {
        if (next.slots() == 0 || !next.isUnplaced()) {
            return false;
        }
        settlingSince = settlingSince == null ? context.now() : settlingSince;
        boolean joining =
                next.admissions() != admissions || table.hasJoiners() || !context.elapsed(lastJoin, JOINS_SETTLED);
        return joining && !context.elapsed(settlingSince, LONGEST_SETTLING);
    }
}
