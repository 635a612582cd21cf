package lamplighter.protocol.warden.detection;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.cluster.Hashes;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.ProgressMark;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.warden.placement.Wardens;
import org.jspecify.annotations.Nullable;

/**
 * The one takeover rule: a box does the wardens' work itself once the roster's {@link ProgressMark} shows that work to be
 * late by more than the delay of the box's rank. There is no election, and wardens hold no authority, so a needless
 * takeover costs only requests.
 *
 * <p>Work is late when the mark has not been renewed, or a member that it names has outlived its due time. A new mark must
 * name every silent member, and keeps their due times. So wardens that die in turn delay nobody's takeover.
 */
public final class Takeover {
    /** A throttle shows that a crowd is alive. Boxes from this rank on then leave the work to the others. */
    private static final int MOST_UNDER_A_THROTTLE = 32;

    /** They also wait this much longer while they remember a crowd, and only for the mark. */
    private static final Duration IN_A_CROWD = Duration.ofSeconds(10);

    /** Under a throttle, a box that is not in the roster assumes that this many others are not either. */
    private static final int UNKNOWN_CROWD = 3000;

    private final Context context;
    private final RosterFollower follower;
    private final BeatTable table;
    private final String box;
    private final Supplier<String> incarnation;
    private final LocalTick started;
    private final Wardens wardens = new Wardens();
    private List<Member> ranked = List.of();
    private long rankedEpoch;
    private String joined = "";
    private int admissions;
    private LocalTick waitingSince = LocalTick.LONG_AGO;
    private LocalTick crowdSeenAt = LocalTick.LONG_AGO;

    /** @param incarnation gives the agent's current one, or the empty string */
    public Takeover(
            Context context, RosterFollower follower, BeatTable table, String box, Supplier<String> incarnation) {
        this.context = context;
        this.follower = follower;
        this.table = table;
        this.box = box;
        this.incarnation = incarnation;
        started = context.now();
    }

    /** Whether the roster makes this box one of its wardens. */
    public boolean isWarden() {
        return wardens().stream().anyMatch(this::isSelf);
    }

    public boolean isMember() {
        return follower.roster().members().stream().anyMatch(this::isSelf);
    }

    public boolean hasIncarnation() {
        return !incarnation.get().isEmpty();
    }

    /** Whether the last read of the roster showed that this box must step in. */
    public boolean isDue() {
        boolean crowdedOut =
                rank() >= MOST_UNDER_A_THROTTLE && context.bucketHealth().throttledLately(context.now());
        return !crowdedOut
                && context.elapsed(crowdSeenAt, Timings.MARK_LATE)
                && !follower.readAt().isBefore(at());
    }

    /** Wardens learn of a new box from a listing, which a store may end early. While others are being admitted, it is only in a queue. */
    public boolean isOverlooked() {
        joined = joined.equals(incarnation.get()) || !isMember() ? joined : incarnation.get();
        if (joined.equals(incarnation.get())
                || !hasIncarnation()
                || admissions != follower.roster().admissions()) {
            admissions = follower.roster().admissions();
            waitingSince = context.now();
        }
        return context.elapsed(
                        waitingSince.orLater(inTouchSince()),
                        Timings.LONGEST_LEASE.plus(timings().takeoverDelay(rank())))
                && !context.bucketHealth().strained(context.now());
    }

    /** When this box steps in, unless the roster has moved on by then. */
    public LocalTick at() {
        LocalTick seal = sealDue();
        int rank = rank();
        Duration delay = timings().takeoverDelay(rank);
        if (rank >= MOST_UNDER_A_THROTTLE && isCrowded()) {
            // Seals are late because they are many, and each box that steps in makes them later.
            return markDue().plus(delay).plus(IN_A_CROWD);
        }
        if (seal != null
                && rank >= Wardens.COUNT
                && (context.bucketHealth().isSlow() ? areManySilent() : canAffordToWait())
                && inTouchSince().isBefore(follower.mark().writtenAbout())) {
            seal = seal.plus(
                    IN_A_CROWD); // Whoever renews the mark is making them as fast as the bucket and its CPU allow.
        }
        return (seal == null ? markDue() : markDue().orEarlier(seal)).plus(delay);
    }

    /** When the mark should have been renewed. An empty roster has no warden to wait for. */
    public LocalTick markDue() {
        Duration period = follower.roster().members().isEmpty() ? Duration.ZERO : Timings.MARK_LATE;
        return follower.mark().writtenAbout().plus(period).orLater(inTouchSince());
    }

    /** When the first of the members that the mark names should have left, if it names any. */
    public @Nullable LocalTick sealDue() {
        ProgressMark.Seen seen = follower.mark();
        // After a power cut every seal looks overdue, and no agent can make one before it has watched for a lease.
        LocalTick couldSealFrom = inTouchSince().orLater(started.plus(timings().lease()));
        return seen.mark().silent().stream()
                .filter(silent -> follower.roster().member(silent.member()) != null)
                .map(seen::dueOf)
                .min(Comparator.naturalOrder())
                .map(due -> due.orLater(couldSealFrom.plus(timings().grace())))
                .orElse(null);
    }

    /** From 0. The wardens come first. Another box's is estimated from its score, which saves sorting the fleet. */
    public int rank() {
        int asWarden = wardens().stream().map(Member::incarnation).toList().indexOf(incarnation.get());
        if (asWarden >= 0) {
            return asWarden;
        }
        int crowd = Math.max(follower.roster().members().size(), table.listed());
        if (context.bucketHealth().throttledLately(context.now())
                && follower.roster().isUnplaced()) {
            crowd = Math.max(crowd, UNKNOWN_CROWD);
        }
        return wardens().size() + (int) (crowd * (0.5 - scoreOf(box) / 0x1p64));
    }

    /** Its rank among the boxes that the table shows to be beating. */
    public int rankAmongTheLiving() {
        List<String> first = wardens().stream()
                .takeWhile(warden -> !isSelf(warden))
                .map(Member::box)
                .toList();
        long score = isWarden() ? Long.MAX_VALUE : scoreOf(box);
        return (int) table.all().stream()
                .filter(other -> (other.score > score || first.contains(other.box)) && table.isBeating(other))
                .count();
    }

    /**
     * After each listing. Work that a crowd has left undone is late for want of requests or CPU, and each box that lists takes more (rule 27).
     * So a box that sees a crowd before it leaves the work to them for a while.
     */
    public void noteCrowd() {
        long score = scoreOf(box);
        if (table.all().stream()
                        .filter(other -> other.score > score && table.isOnTime(other))
                        .count()
                >= MOST_UNDER_A_THROTTLE) {
            crowdSeenAt = context.now();
        }
    }

    static long scoreOf(String box) {
        return Hashes.mix(Hashes.of(box));
    }

    /**
     * Only a large fleet gains by it. The deadlines have no room for it after an outage, or while the mark may be renewed by stand-ins
     * that die in turn. So the mark must have found a warden beating.
     */
    private boolean canAffordToWait() {
        return follower.roster().members().size() > MOST_UNDER_A_THROTTLE
                && context.elapsed(inTouchSince(), Deadlines.KNOWN_AFTER_OUTAGE)
                && wardens().stream().anyMatch(follower.mark().mark()::clears);
    }

    /** A few seals take no longer than one, even on a slow bucket. If those are late, it is not for want of requests. */
    private boolean areManySilent() {
        return follower.mark().mark().silent().size() > MOST_UNDER_A_THROTTLE;
    }

    /** In a large fleet each box makes few calls, so most have met no throttle in the last few seconds. */
    private boolean isCrowded() {
        BucketHealth health = context.bucketHealth();
        return (health.isSlow() && health.throttling(context.now()))
                || ((health.isSlow() || inTouchSince().isBefore(crowdSeenAt))
                        && !context.elapsed(crowdSeenAt, IN_A_CROWD.multipliedBy(2)));
    }

    private List<Member> wardens() {
        Roster roster = follower.roster();
        if (roster.epoch() != rankedEpoch) {
            rankedEpoch = roster.epoch();
            ranked = wardens.in(roster);
        }
        return ranked;
    }

    private boolean isSelf(Member member) {
        return member.incarnation().equals(incarnation.get());
    }

    /** Nobody could work while the bucket was away, and every box finds the work late at once when it returns. */
    private LocalTick inTouchSince() {
        return started.orLater(context.bucketHealth().surelyReturnedAt());
    }

    private Timings timings() {
        return follower.roster().timings();
    }
}
