package lamplighter.protocol.state.cluster;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.Spans;

/**
 * The 45 s and 60 s promises as sums of the periods in {@link Timings}, from a box's last stored beat.
 *
 * <p>Each case takes the slowest path. The wardens die. So does the box that takes over, at the worst moment, and the one
 * that finishes the work is the last in rank. More deaths among them add nothing, since due times are handed on.
 */
public record Deadlines(Timings timings, int slots) {
    /** Every box knows of a death this long after the last beat. */
    public static final Duration KNOWN = Duration.ofSeconds(45);

    /** Or this long after an outage, where that is later. */
    public static final Duration KNOWN_AFTER_OUTAGE = Duration.ofSeconds(15);

    /** Every orphan has an owner this long after the same beat. */
    public static final Duration REBOUND = Duration.ofSeconds(60);

    private static final int BEATS_PER_PAGE = 1000;
    private static final int REQUESTS_PER_CLAIM = 2;

    /** A binding with all the commits that it may hold, encoded. The rest of its state lies in pages, which no claim touches. */
    public static final int BYTES_PER_BINDING = 12 << 10;

    /** What one box is taken to read, decode, encode and write in a second. */
    private static final double BYTES_PER_BOX = 50e6;

    /** Of a brown-out's calls. The rest fail, and are made again. */
    public static final double ANSWERED_IN_A_BROWN_OUT = 0.9;

    public enum Case {
        /** The store's clock has also stepped, so that no beat can be dated and each must be watched for its lease. */
        SOUND_BUCKET("all boxes but one die", 100, 1),
        SITE_IN_A_BROWN_OUT("a third of the boxes die in a brown-out", 600, 1 / 3.0),
        FLEET_IN_A_BROWN_OUT("all boxes but one die in a brown-out", 600, 1);

        private final String text;
        private final Duration call;
        private final double deadShare;

        Case(String text, long callMillis, double deadShare) {
            this.text = text;
            call = Duration.ofMillis(callMillis);
            this.deadShare = deadShare;
        }
    }

    /** The terms of the sum, in order. */
    public enum Step {
        BEAT_OVERDUE,
        MARK_LATE,
        FIRST_TAKEOVER,
        SEAL_DUE,
        SECOND_TAKEOVER,
        GRACE,
        REST_OF_THE_WATCH,
        SEALS,
        ROSTER_WRITE,
        LAST_POLL,
        CLAIMS
    }

    public Map<Step, Duration> steps(Case trouble) {
        boolean sound = trouble == Case.SOUND_BUCKET;
        Duration lease = sound ? timings.lease() : Timings.LONGEST_LEASE;
        Duration listing = trouble.call.multipliedBy(Math.max(1, Math.ceilDiv(timings.boxes(), BEATS_PER_PAGE)));
        double answered = sound ? 1 : ANSWERED_IN_A_BROWN_OUT;
        int dead = (int) (trouble.deadShare * timings.boxes());
        double orphans = trouble.deadShare * slots;
        var survivors = new Timings(timings.settings(), Math.max(1, timings.boxes() - dead));
        double rate = sound ? survivors.spareRate() : answered * survivors.brownOutRate();
        var steps = new EnumMap<Step, Duration>(Step.class);
        steps.put(Step.BEAT_OVERDUE, timings.beatPeriod(lease, !sound).plus(Timings.BEAT_SLACK));
        steps.put(Step.MARK_LATE, Timings.MARK_LATE);
        steps.put(Step.FIRST_TAKEOVER, timings.takeoverDelay(dead));
        Duration watchBegan = sum(steps, Step.FIRST_TAKEOVER).plus(listing);
        steps.put(Step.SEAL_DUE, Spans.max(Timings.MARK_LATE, lease.minus(sum(steps, Step.FIRST_TAKEOVER))));
        steps.put(Step.SECOND_TAKEOVER, timings.takeoverDelay(dead));
        steps.put(Step.GRACE, Spans.times(timings.grace(), 1 / (answered * answered)));
        Duration unwatched = watchBegan.plus(lease).minus(sum(steps, Step.GRACE));
        steps.put(Step.REST_OF_THE_WATCH, sound ? Spans.max(Duration.ZERO, unwatched) : Duration.ZERO);
        steps.put(Step.SEALS, trouble.call.plus(Spans.ofSeconds(dead / rate)));
        steps.put(Step.ROSTER_WRITE, trouble.call);
        steps.put(
                Step.LAST_POLL,
                survivors.boxes() == 1 ? Duration.ZERO : timings.closePoll().plus(trouble.call));
        double byRequests = REQUESTS_PER_CLAIM * orphans / rate;
        double byBytes =
                REQUESTS_PER_CLAIM * orphans * BYTES_PER_BINDING / (answered * survivors.boxes() * BYTES_PER_BOX);
        steps.put(
                Step.CLAIMS,
                trouble.call.multipliedBy(REQUESTS_PER_CLAIM).plus(Spans.ofSeconds(Math.max(byRequests, byBytes))));
        return steps;
    }

    public Duration known(Case trouble) {
        return sum(steps(trouble), Step.LAST_POLL);
    }

    public Duration rebound(Case trouble) {
        return sum(steps(trouble), Step.CLAIMS);
    }

    /** Which promise these settings cannot keep, and what would, if there is one. */
    public Optional<String> objection() {
        return Stream.of(Case.values())
                .filter(trouble -> overrun(trouble).isPositive())
                .findFirst()
                .map(trouble ->
                        ("with %d boxes and %d slots, if %s, the deaths are known in %s and the orphans rebound in"
                                        + " %s, against the promised 45 s and 60 s; %s")
                                .formatted(
                                        timings.boxes(),
                                        slots,
                                        trouble.text,
                                        Spans.text(known(trouble)),
                                        Spans.text(rebound(trouble)),
                                        remedy()));
    }

    /** Whether these miss a deadline by more than those did. A fleet that has outgrown its budget may still be tuned. */
    public boolean missesMoreThan(Deadlines before) {
        return Stream.of(Case.values()).anyMatch(trouble -> overrun(trouble).compareTo(before.overrun(trouble)) > 0);
    }

    /** How far the slots may grow, up to the limit, and miss no deadline by more than these do. At least 1. */
    public int mostSlots(int limit) {
        int fits = Math.min(limit, Math.max(1, slots));
        for (int step = Integer.highestOneBit(limit); step > 0; step /= 2) {
            if (step <= limit - fits && !new Deadlines(timings, fits + step).missesMoreThan(this)) {
                fits += step;
            }
        }
        return fits;
    }

    private Duration overrun(Case trouble) {
        return Spans.max(
                Duration.ZERO,
                Spans.max(known(trouble).minus(KNOWN), rebound(trouble).minus(REBOUND)));
    }

    /** The least budget that would do, to the next hundred. */
    private String remedy() {
        int budget = Math.ceilDiv(timings.settings().budget(), 100) * 100;
        while (budget < Settings.MOST_BUDGET && !withBudget(budget).areKept()) {
            budget += 100;
        }
        return withBudget(Math.min(budget, Settings.MOST_BUDGET)).areKept()
                ? "that needs budget=" + budget
                : "no budget is enough, since one box cannot read and write so many bindings in time";
    }

    private Deadlines withBudget(int budget) {
        return new Deadlines(new Timings(timings.settings().withBudget(budget), timings.boxes()), slots);
    }

    private boolean areKept() {
        return Stream.of(Case.values()).allMatch(trouble -> overrun(trouble).isZero());
    }

    private static Duration sum(Map<Step, Duration> steps, Step through) {
        return steps.entrySet().stream()
                .filter(step -> step.getKey().compareTo(through) <= 0)
                .map(Map.Entry::getValue)
                .reduce(Duration.ZERO, Duration::plus);
    }
}
