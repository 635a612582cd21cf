package lamplighter.protocol.state.budget;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.cluster.Timings;

/**
 * One node's part of the requests that the bucket takes. Nodes share no counter, so each works its part out.
 *
 * <pre>
 * beats, roster, seals    set aside by {@link Timings}; what they leave is the spare rate
 * claims, releases        the spare rate, shared by the work that the roster gave each box, so that all finish together
 * commits, housekeeping   whatever is idle, given back at the first throttle ({@link lamplighter.protocol.kernel.bucket.Borrowing})
 * </pre>
 *
 * A prompt bucket is asked for the share of the spare rate that it has been accepting. A slow one is taken to be in a
 * brown-out, and the spare rate is then what a brown-out leaves.
 */
public final class Budget {
    /** Of a brown-out's spare rate, while the bucket refuses most calls. The rest belongs to the beats. */
    private static final double WHILE_CHOKED = 0.2;

    /** Of the spare rate. A prompt bucket may be refusing only the fleet's own burst. */
    private static final double LEAST_WHILE_PROMPT = 1 / 3.0;

    /** Of the spare rate, for one node that borrows. */
    private static final double MOST_BORROWED = 0.9;

    /** Of the budget, while seals go first. It is half of the least that claims get in a brown-out. */
    private static final double LEFT_TO_SEALS = 0.025;

    /** At most: a read of its binding, its claim, and a read of its last owner's beat. */
    private static final int REQUESTS_PER_ORPHAN = 3;

    /** About the requests a second that they make in a failover, however small the fleet and its budget: polls, listings and reports. */
    private static final double EDGES_AND_WARDENS = 80;

    private static final double CATCHING_UP = 2;
    private static final double MOST_CATCHING_UP = 8;
    private static final Duration WORTH_LONGER_LEASES = Duration.ofSeconds(3);

    /** On a slow bucket, some boxes finish this much later than the fleet is reckoned to. */
    private static final Duration STRAGGLERS = Duration.ofSeconds(15);

    private final Context context;
    private final BucketHealth health;
    private final Supplier<Timings> timings;
    private final Map<Priority, Lane> lanes = new EnumMap<>(Priority.class);
    private final FailoverShare failover = new FailoverShare();
    private double claimShare;
    private double releaseShare;
    private double fleetBacklog;
    private double backlogToShare;
    private LocalTick sealDueAt = LocalTick.LONG_AGO;
    private LocalTick wokenAt = LocalTick.LONG_AGO;
    private LocalTick inStepAt = LocalTick.LONG_AGO;
    private LocalTick stragglersDoneAt = LocalTick.LONG_AGO;
    private LocalTick backlogAt = LocalTick.LONG_AGO;

    /** @param mayBegin whether jobs may begin; call {@link #wake} when it turns true */
    public Budget(Context context, Supplier<Timings> timings, BooleanSupplier mayBegin) {
        this.context = context;
        this.health = context.bucketHealth();
        this.timings = timings;
        for (Priority priority : Priority.values()) {
            Runnable spent = switch (priority) {
                case CLAIM, RELEASE -> this::slowBeatsIfNeeded;
                case COMMIT -> () -> borrowed(fairShare());
                case HOUSEKEEPING -> () -> borrowed(1);
            };
            // Moves may put more calls in line than commits, which therefore cannot starve them.
            int mostAwaitingConnection = switch (priority) {
                case CLAIM, RELEASE -> 4;
                case COMMIT, HOUSEKEEPING -> 2;
            };
            lanes.put(priority, new Lane(context, mostAwaitingConnection, () -> rate(priority), mayBegin, spent));
        }
    }

    /** A context in which every request waits for its turn. */
    public Context as(Priority priority) {
        return context.taking(lane(priority));
    }

    /** @param since of the jobs that wait, the one with the earliest goes first */
    public Job enqueue(Priority priority, LocalTick since, Consumer<Job> work) {
        return enqueue(priority, since, 1, work);
    }

    /** The same for a job that expects to make this many requests. */
    public Job enqueue(Priority priority, LocalTick since, int requests, Consumer<Job> work) {
        return lane(priority).enqueue(since, requests, work);
    }

    /** Begins a job of this many requests at once, because a handover has closed its slot and requests are held. */
    public void overdraw(Priority priority, int requests, Consumer<Job> work) {
        lane(priority).overdraw(requests, work);
    }

    /**
     * The roster has given the fleet more work. Call it before queueing this box's part. Both count requests.
     *
     * @param most what it would take to move every slot, since one that is given to heir after heir moves only once
     */
    public void fleetGiven(int requests, int most) {
        // After an outage the clock says that the fleet is done, and this box's own queue says that it is not.
        double byOwnQueue = lane(Priority.CLAIM).queued() / Math.max(claimShare, fairShare());
        fleetBacklog = Math.min(most, fleetBacklog() + requests);
        backlogToShare = Math.min(most, Math.max(fleetBacklog, byOwnQueue + requests));
        if (requests > 0 && health.isSlow() && fleetNeeds().compareTo(WORTH_LONGER_LEASES) > 0) {
            stragglersDoneAt = context.now().plus(fleetNeeds()).plus(STRAGGLERS);
        }
    }

    /** Of all that the fleet has still to do, this many requests are this box's. */
    public void ownPart(int claims, int releases) {
        double all = Math.max(1, Math.max(backlogToShare, claims + releases));
        claimShare = claims / all;
        releaseShare = releases / all;
        lane(Priority.CLAIM).stagger();
        lane(Priority.RELEASE).stagger();
    }

    /** The stored roster has that many standbys, and this box that many claims. */
    public void standingBy(int claims, int standbys) {
        double rate = forHeirs() * timings.get().spareRate();
        failover.follow(claims, standbys, Spans.ofSeconds(REQUESTS_PER_ORPHAN * standbys / rate), context.now());
    }

    /** About how long the fleet's moves will still take. */
    public Duration fleetNeeds() {
        return timeFor(fleetBacklog());
    }

    /** Whether a slow bucket has lately had many moves, of which the unlucky may be near their deadline. Mere hints should wait. */
    public boolean mayHaveStragglers() {
        return health.isSlow() && context.now().isBefore(stragglersDoneAt);
    }

    /** How long the whole fleet needs for that many requests, as the bucket is now. */
    public Duration timeFor(double requests) {
        return Spans.ofSeconds(requests / spareRate());
    }

    /** The roster has dropped a member, and other boxes have yet to read that. */
    public void memberLeft() {
        sealDueAt = context.now();
    }

    public void wake() {
        wokenAt = context.now();
        lanes.values().forEach(Lane::wake);
    }

    private Lane lane(Priority priority) {
        return requireNonNull(lanes.get(priority));
    }

    private double rate(Priority priority) {
        return switch (priority) {
            case CLAIM -> spareRate() * Math.min(mostForClaims(), Math.max(claimShare, fairShare()) * catchingUp());
            case RELEASE -> spareRate() * Math.max(releaseShare, fairShare() / 3); // The claim costs twice as much.
            case COMMIT, HOUSEKEEPING ->
                Math.min(MOST_BORROWED * spareRate(), health.borrowing().rate(context.now()));
        };
    }

    /** The deadlines of a brown-out count on boxes that catch up. */
    private double mostForClaims() {
        double share = failover.at(context.now());
        return health.isSlow() || share == 1 ? Double.MAX_VALUE : forHeirs() * Math.max(share, fairShare());
    }

    /** Of the spare rate, in a failover. */
    private double forHeirs() {
        return Math.max(
                LEAST_WHILE_PROMPT, 1 - EDGES_AND_WARDENS / timings.get().spareRate());
    }

    /**
     * A box that falls behind goes faster, so as to finish with the rest, unless its calls are still failing. One that is last to finish doubles its pace, and
     * again in each second in which nothing holds it back.
     */
    private double catchingUp() {
        if (sealsGoFirst()) {
            inStepAt = context.now();
            return 1;
        } else if (!isLastToFinish()) {
            inStepAt = context.now();
            double share = Math.max(claimShare, fairShare());
            double inStep = share * fleetBacklog();
            return inStep == 0 || health.lastFailure() != null
                    ? 1
                    : Math.clamp(lane(Priority.CLAIM).requestsLeft() / inStep, 1, Math.min(CATCHING_UP, 1 / share));
        }
        boolean doubling = health.isSlow() && !context.elapsed(inStepAt, Deadlines.REBOUND);
        double seconds = doubling ? context.now().since(inStepAt).toNanos() / 1e9 : 0;
        return Math.min(MOST_CATCHING_UP, CATCHING_UP * StrictMath.pow(2, seconds));
    }

    /** Retries put some boxes behind the rest. If all are behind, a throttle soon says so, and a brown-out has no room. */
    private boolean isLastToFinish() {
        boolean full = health.isSlow() && health.throttledLately(context.now());
        // Many boxes take themselves for the last at once. Their burst must not meet the polls that tell the fleet of
        // the last seals.
        boolean sealsAreNews = health.isSlow()
                && !context.elapsed(sealDueAt, timings.get().rosterPoll().plus(BucketHealth.OUTAGE));
        return fleetBacklog() == 0 && claimShare < 1 / CATCHING_UP && !full && !sealsAreNews;
    }

    private double spareRate() {
        Timings fleet = timings.get();
        if (health.choked() && health.lastFailure() != null) {
            return brownOutRate(fleet) * WHILE_CHOKED;
        }
        return health.isSlow()
                ? brownOutRate(fleet)
                : fleet.spareRate() * Math.max(LEAST_WHILE_PROMPT, 1 - health.throttledShare());
    }

    private double brownOutRate(Timings fleet) {
        // The deaths of an outage must be known soon after it, so the fleet is then polling closely, and listing too.
        // A few failures in a row look like an outage too, but the lease outlasts them.
        if (!context.elapsed(health.returnedAt().orEarlier(wokenAt), Deadlines.KNOWN_AFTER_OUTAGE)) {
            return fleet.brownOutRate(fleet.closePoll().dividedBy(2));
        }
        return sealsGoFirst()
                ? fleet.brownOutRate(fleet.closePoll())
                        - LEFT_TO_SEALS * fleet.settings().budget()
                : fleet.brownOutRate();
    }

    /** On a slow bucket, from when a seal is due until every box has had its turn to read of it. */
    private boolean sealsGoFirst() {
        sealDueAt = health.isSealDue() ? context.now() : sealDueAt;
        return health.isSlow() && !context.elapsed(sealDueAt, timings.get().closePoll());
    }

    private double fairShare() {
        return 1.0 / Math.max(1, timings.get().boxes());
    }

    /** At each move and each beat. The brown-out's spare rate counts on beats that have slowed down, those of idle boxes too. */
    public void slowBeatsIfNeeded() {
        if (health.isSlow() && (fleetNeeds().compareTo(WORTH_LONGER_LEASES) > 0 || quietLoadFillsABrownOut())) {
            health.expectThrottling(context.now());
        }
    }

    private boolean quietLoadFillsABrownOut() {
        Timings noBoxes = new Timings(timings.get().settings(), 0);
        return noBoxes.spareRate() - timings.get().spareRate() > noBoxes.brownOutRate();
    }

    private void borrowed(double share) {
        health.borrowing().spent(share * spareRate(), context.now());
    }

    /** On a slow bucket it falls at a rate that is the same for all, whatever this box's own luck. */
    private double fleetBacklog() {
        LocalTick now = context.now();
        double rate = health.isSlow()
                ? Deadlines.ANSWERED_IN_A_BROWN_OUT * timings.get().brownOutRate()
                : spareRate();
        fleetBacklog = Math.max(0, fleetBacklog - rate * Spans.seconds(now.since(backlogAt)));
        backlogAt = now;
        return fleetBacklog;
    }
}
