package lamplighter.protocol.state.cluster;

import java.time.Duration;
import lamplighter.protocol.kernel.time.Spans;
import org.jspecify.annotations.Nullable;

/**
 * Every period that the 45 s and 60 s promises depend on, for a fleet of this size under these settings.
 *
 * <p>{@link Deadlines} adds them up.
 */
public record Timings(Settings settings, int boxes) {
    public static final Duration SHORTEST_LEASE = Duration.ofSeconds(2);
    public static final Duration LONGEST_LEASE = Duration.ofSeconds(20);
    /** The lease of a fleet whose beats fit the budget: the shortest that rides out an outage of 5 s. */
    private static final Duration USUAL_LEASE = Duration.ofMillis(7200);

    /** How often the first warden lists the beats. A lease is watched from the listing that first shows its beat. */
    public static final Duration LEADERS_LISTING = Duration.ofMillis(150);

    /** How often the other wardens do, and how often each reads the roster. */
    public static final Duration BACKUPS_LISTING = Duration.ofMillis(500);

    /** While the bucket works, a live box's beat shows within this long of falling due. */
    public static final Duration BEAT_SLACK = Duration.ofSeconds(1);

    /** How often the first warden renews the roster's progress mark. */
    public static final Duration MARK_PERIOD = Duration.ofSeconds(3);

    /** A mark this old is late. The difference allows for a slow write. */
    public static final Duration MARK_LATE = Duration.ofSeconds(5);

    /** The last box in rank takes over this long after the wardens' work is late. */
    public static final Duration LONGEST_TAKEOVER_DELAY = Duration.ofSeconds(6);

    public static final Duration LONGEST_POLL = Duration.ofSeconds(10);

    /** Local clocks may run this much fast or slow, so two of them may differ by twice as much. */
    private static final double CLOCK_RATE_ERROR = 0.005;

    /** The usual lease is then the outage, 1.5 s between beats, the last copy's lead and the stop margin. */
    private static final double BEATS_PER_LEASE = 4.8;

    /**
     * A larger fleet beats less often, and its lease grows by twice as much: once for the period, and once because its
     * beats take that long to pass the throttle after an outage. Beyond this period, the lease is in proportion again.
     */
    private static final double LONGEST_STRETCHED_PERIOD_SECONDS = 2.8;

    private static final double BUDGET_SHARE_OF_BEATS = 0.359;
    /** As a share of the lease. */
    private static final double THROTTLED_BEAT_PERIOD = 0.3;

    private static final double BUDGET_SHARE_OF_THROTTLED_BEATS = 0.04;
    private static final double BUDGET_SHARE_OF_POLLS = 0.03;
    private static final double BUDGET_SHARE_OF_CLOSE_POLLS = 0.15;
    private static final double BUDGET_SHARE_OF_INSISTENCE = 0.6;
    private static final Duration LEAST_INSISTENCE = Duration.ofMillis(250);
    /** A copy that follows another by this much ends it, though on a slow bucket its reply may still be on the way. */
    private static final Duration STALLED_COPY = Duration.ofMillis(400);

    private static final double USABLE_BUDGET = 0.88;
    private static final double USABLE_IN_A_BROWN_OUT = 0.31;

    /** The lease that a box states while the bucket is well. */
    public Duration lease() {
        if (settings.leaseMillis() != 0) {
            return Duration.ofMillis(settings.leaseMillis());
        }
        if (settings.witness()) {
            return LONGEST_LEASE;
        }
        double period = boxes / (BUDGET_SHARE_OF_BEATS * settings.budget());
        double usual = USUAL_LEASE.toMillis() / 1e3;
        double seconds = period > LONGEST_STRETCHED_PERIOD_SECONDS
                ? period * BEATS_PER_LEASE
                : usual + 2 * Math.max(0, period - usual / BEATS_PER_LEASE);
        return Spans.min(LONGEST_LEASE, Duration.ofMillis(100 * (long) Math.ceil(10 * seconds)));
    }

    /** The lease that a box states now: longer when the bucket is slow or throttling. */
    public Duration lease(Duration latency, boolean throttling) {
        Duration wanted = Spans.max(throttling ? throttledLease() : lease(), Spans.times(latency, 6));
        return Duration.ofMillis(Spans.min(LONGEST_LEASE, wanted).toMillis());
    }

    /** However short the lease that was asked for, a large fleet's beats must leave a browned-out bucket room for moves. */
    private Duration throttledLease() {
        double affordable = boxes / (THROTTLED_BEAT_PERIOD * BUDGET_SHARE_OF_THROTTLED_BEATS * settings.budget());
        return Spans.max(Spans.times(lease(), 2.8), Spans.ofSeconds(affordable));
    }

    public static Duration beatPeriod(Duration lease, boolean throttling) {
        Duration stretched = Spans.min(
                Spans.times(USUAL_LEASE, 1 / BEATS_PER_LEASE)
                        .plus(lease.minus(USUAL_LEASE).dividedBy(2)),
                Spans.ofSeconds(LONGEST_STRETCHED_PERIOD_SECONDS));
        return Spans.max(stretched, Spans.times(lease, throttling ? THROTTLED_BEAT_PERIOD : 1 / BEATS_PER_LEASE));
    }

    /** The part of a span, granted on one node's clock, that another may rely on by its own. */
    public static Duration surely(Duration span) {
        return Spans.times(span, 1 - 2.2 * CLOCK_RATE_ERROR);
    }

    /** The longest that a span, measured on one node's clock, can be by another's. */
    public static Duration atMost(Duration span) {
        return Spans.times(span, 1 + 2.2 * CLOCK_RATE_ERROR);
    }

    /** How long a node must wait by its own clock, for that span to have truly passed. */
    public static Duration waitFor(Duration span) {
        return Spans.times(span, 1 + 1.1 * CLOCK_RATE_ERROR);
    }

    /** How often a box reads the roster unprompted. */
    public Duration rosterPoll() {
        return pollWithin(BUDGET_SHARE_OF_POLLS);
    }

    /** The same, once a seal is due. Together with the beats it fits in a third of the budget. */
    public Duration closePoll() {
        return pollWithin(BUDGET_SHARE_OF_CLOSE_POLLS);
    }

    /** The gap between copies of a roster read that the throttle keeps refusing. Few boxes are that unlucky at once. */
    public Duration insistence() {
        return Spans.max(LEAST_INSISTENCE, Spans.ofSeconds(boxes / (BUDGET_SHARE_OF_INSISTENCE * settings.budget())));
    }

    /** The same for a beat, or null if the fleet is too large to afford it. */
    public @Nullable Duration beatInsistence() {
        return insistence().compareTo(STALLED_COPY) < 0 ? insistence() : null;
    }

    private Duration pollWithin(double shareOfBudget) {
        Duration affordable = Spans.ofSeconds(boxes / (shareOfBudget * settings.budget()));
        return Spans.min(LONGEST_POLL, Spans.max(Duration.ofSeconds(1), affordable));
    }

    /**
     * How long a box of that rank, from 0, leaves late work to those before it. The number of boxes that have stepped in
     * doubles every 0.6 s, or faster in a fleet of over a thousand.
     */
    public Duration takeoverDelay(int rank) {
        return Spans.times(LONGEST_TAKEOVER_DELAY, Math.min(1, Math.log1p(rank) / Math.log(Math.max(1024, boxes))));
    }

    /** How long the bucket must have worked since a beat fell due, for every live box to have got one through. */
    public Duration grace() {
        return Spans.min(Spans.times(lease(), 0.4), longestGrace());
    }

    Duration longestGrace() {
        return Spans.ofSeconds(2.5 + 3.0 * boxes / settings.budget());
    }

    /** The requests a second left for moves, once beats and polls have had theirs. */
    public double spareRate() {
        double quiet = boxes
                * (1e9 / beatPeriod(lease(), false).toNanos()
                        + 1e9 / rosterPoll().toNanos());
        return Math.max(0.1 * settings.budget(), USABLE_BUDGET * settings.budget() - quiet);
    }

    /** The same in a brown-out, which has a third of the budget, and in which boxes state the throttled lease. */
    public double brownOutRate() {
        return brownOutRate(rosterPoll());
    }

    /** What is left of it for a warden's reads and seals, while this many boxes beat at the usual rate and poll closely. */
    public double sealRate(int living) {
        double theirs = living * (1 / Spans.seconds(beatPeriod(lease(), false)) + 1 / Spans.seconds(closePoll()));
        return Math.max(0.1 * settings.budget(), USABLE_IN_A_BROWN_OUT * settings.budget() - theirs);
    }

    /** The spare rate of a brown-out while boxes poll this often. */
    public double brownOutRate(Duration poll) {
        double quiet =
                boxes * (1e9 / beatPeriod(lease(Duration.ZERO, true), true).toNanos() + 1e9 / poll.toNanos());
        return Math.max(0.05 * settings.budget(), USABLE_IN_A_BROWN_OUT * settings.budget() - quiet);
    }
}
