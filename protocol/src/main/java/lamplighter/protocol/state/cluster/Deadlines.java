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

    public enum Case {
        /** The store's clock has also stepped, so that no beat can be dated and each must be watched for its lease. */
        SOUND_BUCKET("all boxes but one die", 100),
        BROWN_OUT("a third of the boxes die in a brown-out", 600);

        private final String text;
        private final Duration call;

        Case(String text, long callMillis) {
            this.text = text;
            call = Duration.ofMillis(callMillis);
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
        Duration grace = sound ? timings.grace() : timings.longestGrace();
        double deadShare = sound ? 1 : 1 / 3.0;
        double claimRate = sound ? new Timings(timings.settings(), 1).spareRate() : timings.brownOutRate();
        // Seals wait for nothing but the beats, which claims and polls must also leave room for.
        double sealRate = sound ? claimRate : claimRate + timings.boxes() / Spans.seconds(timings.rosterPoll());

        var steps = new EnumMap<Step, Duration>(Step.class);
        steps.put(Step.BEAT_OVERDUE, timings.beatPeriod(lease, !sound).plus(Timings.BEAT_SLACK));
        steps.put(Step.MARK_LATE, Timings.MARK_LATE);
        steps.put(Step.FIRST_TAKEOVER, timings.takeoverDelay(timings.boxes()));
        Duration watchBegan = sum(steps, Step.FIRST_TAKEOVER).plus(listing);
        steps.put(
                Step.SEAL_DUE,
                Spans.max(Timings.MARK_PERIOD.plus(listing), lease.minus(sum(steps, Step.FIRST_TAKEOVER))));
        steps.put(Step.SECOND_TAKEOVER, timings.takeoverDelay(timings.boxes()));
        steps.put(Step.GRACE, grace);
        Duration unwatched = watchBegan.plus(lease).minus(sum(steps, Step.GRACE));
        steps.put(Step.REST_OF_THE_WATCH, sound ? Spans.max(Duration.ZERO, unwatched) : Duration.ZERO);
        steps.put(Step.SEALS, trouble.call.plus(Spans.ofSeconds(deadShare * timings.boxes() / sealRate)));
        steps.put(Step.ROSTER_WRITE, trouble.call);
        steps.put(Step.LAST_POLL, sound ? Duration.ZERO : timings.closePoll().plus(trouble.call));
        steps.put(
                Step.CLAIMS,
                trouble.call
                        .multipliedBy(REQUESTS_PER_CLAIM)
                        .plus(Spans.ofSeconds(REQUESTS_PER_CLAIM * deadShare * slots / claimRate)));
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
                                        + " %s, against the promised 45 s and 60 s; that needs budget=%d")
                                .formatted(
                                        timings.boxes(),
                                        slots,
                                        trouble.text,
                                        Spans.text(known(trouble)),
                                        Spans.text(rebound(trouble)),
                                        leastBudget()));
    }

    /** Whether these miss a deadline by more than those did. A fleet that has outgrown its budget may still be tuned. */
    public boolean missesMoreThan(Deadlines before) {
        return Stream.of(Case.values()).anyMatch(trouble -> overrun(trouble).compareTo(before.overrun(trouble)) > 0);
    }

    /** How far the slots may grow, up to the limit, and miss no deadline by more than these do. At least 1. */
    public int mostSlots(int limit) {
        int most = limit;
        while (most > Math.max(1, slots) && new Deadlines(timings, most).missesMoreThan(this)) {
            most--;
        }
        return most;
    }

    private Duration overrun(Case trouble) {
        return Spans.max(
                Duration.ZERO,
                Spans.max(known(trouble).minus(KNOWN), rebound(trouble).minus(REBOUND)));
    }

    /** To the next hundred. */
    private int leastBudget() {
        int budget = Math.ceilDiv(timings.settings().budget(), 100) * 100;
        while (budget < Settings.MOST_BUDGET && !withBudget(budget).areKept()) {
            budget += 100;
        }
        return budget;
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
