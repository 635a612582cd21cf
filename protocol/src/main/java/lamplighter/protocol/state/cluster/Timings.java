package lamplighter.protocol.state.cluster;

import java.time.Duration;
import lamplighter.protocol.kernel.bucket.WorkingTime;
import lamplighter.protocol.kernel.time.Spans;

/**
 * Every period that the 45 s and 60 s promises depend on, for a fleet of this size under these settings.
 *
 * <p>{@link Deadlines} adds them up.
 */
public record Timings(Settings settings, int boxes) {
    public static final Duration SHORTEST_LEASE = Duration.ofSeconds(2);
    public static final Duration LONGEST_LEASE = Duration.ofSeconds(20);
    /** The beat period of a fleet whose beats fit the budget. */
    private static final Duration USUAL_PERIOD = Duration.ofMillis(1500);

    /** Larger fleets take more of the budget instead, for as long as the bucket gives it. */
    private static final Duration LONGEST_USUAL_PERIOD = Duration.ofSeconds(6);

    /** What a lease adds to the period: an outage of 5 s, the last copy's lead, the stop margin and the clocks' error. */
    private static final Duration RIDDEN_OUT = Duration.ofMillis(5700);

    /** It adds up to this much more for a large fleet, whose beats queue at the throttle after that outage. */
    private static final Duration QUEUE_AFTER_OUTAGE = Duration.ofMillis(400);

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

    /** The proportion of the usual lease, for one that was set or stretched. */
    private static final double BEATS_PER_LEASE = 4.8;

    private static final double BUDGET_SHARE_OF_BEATS = 0.37;
    /** As a share of the lease. */
    private static final double THROTTLED_BEAT_PERIOD = 0.3;

    private static final double BUDGET_SHARE_OF_THROTTLED_BEATS = 0.04;
    private static final double BUDGET_SHARE_OF_POLLS = 0.03;
    private static final double BUDGET_SHARE_OF_CLOSE_POLLS = 0.15;
    private static final double BUDGET_SHARE_OF_INSISTENCE = 0.6;
    private static final Duration LEAST_INSISTENCE = Duration.ofMillis(250);

    private static final double USABLE_BUDGET = 0.88;
    private static final double USABLE_IN_A_BROWN_OUT = 0.31;

    /** The lease that a box states while the bucket is well. */
    public Duration lease() {
        return settings.witness() && settings.leaseMillis() == 0 ? LONGEST_LEASE : unwitnessedLease();
    }

    private Duration unwitnessedLease() {
        if (settings.leaseMillis() != 0) {
            return Duration.ofMillis(settings.leaseMillis());
        }
        return Spans.min(LONGEST_USUAL_PERIOD, affordablePeriod()).plus(slack());
    }

    /** In tenths of a second, so that few joins change it. */
    private Duration affordablePeriod() {
        long tenths = Math.round(10 * boxes / (BUDGET_SHARE_OF_BEATS * settings.budget()));
        return Spans.max(USUAL_PERIOD, Duration.ofMillis(100 * tenths));
    }

    private Duration slack() {
        return RIDDEN_OUT.plus(Spans.min(QUEUE_AFTER_OUTAGE, affordablePeriod().minus(USUAL_PERIOD)));
    }

    /**
     * The lease that a box states now: longer when the bucket is slow or throttling.
     *
     * @param unusable what an outage costs this box besides: the time to reconnect, and to close apps that cannot be frozen
     */
    public Duration lease(Duration latency, Duration unusable, boolean throttling) {
        Duration usual = settings.leaseMillis() == 0 ? lease().plus(unusable) : lease();
        Duration wanted = Spans.max(throttling ? throttledLease() : usual, Spans.times(latency, 6));
        return Duration.ofMillis(Spans.min(LONGEST_LEASE, wanted).toMillis());
    }

    /** However short the lease that was asked for, a large fleet's beats must leave a browned-out bucket room for moves. */
    private Duration throttledLease() {
        double affordable = boxes / (THROTTLED_BEAT_PERIOD * BUDGET_SHARE_OF_THROTTLED_BEATS * settings.budget());
        return Spans.max(Spans.times(lease(), 2.8), Spans.ofSeconds(affordable));
    }

    /** How often a box beats while the bucket is well. */
    public Duration beatPeriod() {
        return beatPeriod(lease(), false);
    }

    /** How often a box beats that states this lease. */
    public Duration beatPeriod(Duration lease, boolean throttling) {
        return Spans.max(
                Spans.min(affordablePeriod(), lease.minus(slack())),
                Spans.times(lease, throttling ? THROTTLED_BEAT_PERIOD : 1 / BEATS_PER_LEASE));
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

    /** The longest wait after a beat has failed. The whole fleet may be waiting, and then asks for about the budget. */
    public Duration beatRetry() {
        return WorkingTime.STEP.plus(Spans.ofSeconds(0.75 * boxes / settings.budget()));
    }

    /** How long an owner takes to read all its bindings, if no edge lists them: a twentieth of the spare rate goes on that. */
    public Duration bindingRound(int slots) {
        return Spans.max(LONGEST_POLL, Spans.ofSeconds(20.0 * slots / spareRate()));
    }

    /** An owner checks each slot's pages within this time, so a hundredth of the spare rate or a few go on that. */
    public Duration pageRound(int slots) {
        return Spans.max(LONGEST_POLL.multipliedBy(2), Spans.ofSeconds(100.0 * slots / spareRate()));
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
        return Spans.min(Spans.times(unwitnessedLease(), 0.4), longestGrace());
    }

    Duration longestGrace() {
        return Spans.ofSeconds(2.5 + 3.0 * boxes / settings.budget());
    }

    /** The requests a second left for moves, once beats and polls have had theirs. */
    public double spareRate() {
        double quiet =
                boxes * (1e9 / beatPeriod().toNanos() + 1e9 / rosterPoll().toNanos());
        return Math.max(0.1 * settings.budget(), USABLE_BUDGET * settings.budget() - quiet);
    }

    /** The same in a brown-out, which has a third of the budget, and in which boxes state the throttled lease. */
    public double brownOutRate() {
        return brownOutRate(rosterPoll());
    }

    /** What is left of it for a warden's reads and seals, while this many boxes beat at the usual rate and poll closely. */
    public double sealRate(int living) {
        double theirs = living * (1 / Spans.seconds(beatPeriod()) + 1 / Spans.seconds(closePoll()));
        return Math.max(0.1 * settings.budget(), USABLE_IN_A_BROWN_OUT * settings.budget() - theirs);
    }

    /** The spare rate of a brown-out while boxes poll this often. */
    public double brownOutRate(Duration poll) {
        double quiet = boxes
                * (1e9
                                / beatPeriod(lease(Duration.ZERO, Duration.ZERO, true), true)
                                        .toNanos()
                        + 1e9 / poll.toNanos());
        return Math.max(0.05 * settings.budget(), USABLE_IN_A_BROWN_OUT * settings.budget() - quiet);
    }
}
