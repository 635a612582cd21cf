package lamplighter.protocol.box;

import java.time.Duration;
import java.util.function.Supplier;
import lamplighter.protocol.Context;
import lamplighter.protocol.Scope;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.roster.RosterFollower;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Scheduler;
import lamplighter.protocol.time.Spans;

/** Reads the roster unprompted: seldom as a rule, and sooner while the box expects news and the bucket has room. */
final class RosterPolling {

    /** What the box is waiting to read. */
    enum Awaited {
        NOTHING,
        FIRST_ADMISSION,
        READMISSION,
        NEW_HEIRS
    }

    private static final Duration EAGER = Duration.ofMillis(300);

    /** Deaths during an outage are sealed soon after it, and must be known within 15 s of its end. */
    private static final Duration HURRIED = Duration.ofSeconds(4);

    /** A strained bucket needs this long after an outage for the beats, and wardens seal nobody before then. */
    private static final Duration BEATS_FIRST = Duration.ofSeconds(8);

    private final Scope scope;
    private final Context context;
    private final RosterFollower follower;
    private final Supplier<Awaited> awaited;
    private final Runnable read;

    private Scheduler.Timer next = Scheduler.Timer.NONE;
    private Duration eager = EAGER;
    private LocalTick polledAt = LocalTick.LONG_AGO;
    private long polledEpoch;
    private LocalTick lastDeparture = LocalTick.LONG_AGO;
    private LocalTick lastOutage = LocalTick.LONG_AGO;

    RosterPolling(Scope scope, RosterFollower follower, Supplier<Awaited> awaited, Runnable read) {
        this.scope = scope;
        this.context = scope.context();
        this.follower = follower;
        this.awaited = awaited;
        this.read = read;
    }

    void poll() {
        LocalTick began = context.now();
        polledAt = began;
        follower.refresh(scope.whileOpen(() -> {
            if (context.elapsed(began, HURRIED)) {
                lastOutage = context.now();
            }
            noteDepartures();
            schedule();
            read.run();
        }));
    }

    /** The box expects the roster to change on its account, so it looks soon, and then ever less often. */
    void expectNews() {
        eager = EAGER;
        schedule();
    }

    void outageEnded() {
        lastOutage = context.now();
        schedule();
    }

    private void noteDepartures() {
        Roster roster = follower.roster();
        if (polledEpoch > 0
                && !roster.departures().isEmpty()
                && roster.departures().getLast().epoch() > polledEpoch) {
            lastDeparture = context.now();
        }
        polledEpoch = roster.epoch();
    }

    private void schedule() {
        next.cancel();
        LocalTick usual =
                context.now().plus(Spans.times(period(), context.random().nextDouble(0.9, 1)));
        next = context.at(beforeTheDeadline(usual), this::poll);
        eager = Spans.min(Timings.LONGEST_POLL, eager.multipliedBy(2));
    }

    /** In a brown-out, the deaths of an outage reach the roster only in the last seconds of the 15. */
    private LocalTick beforeTheDeadline(LocalTick usual) {
        LocalTick returned = context.bucketHealth().returnedAt();
        if (context.elapsed(returned, Timings.KNOWN_AFTER_OUTAGE)
                || !context.bucketHealth().strained(context.now())
                || context.bucketHealth().choked()
                || awaited.get() == Awaited.FIRST_ADMISSION) {
            return usual;
        }
        Duration close = follower.roster().timings().closePoll();
        LocalTick from = returned.plus(BEATS_FIRST);
        return usual.orEarlier(
                polledAt.isBefore(from)
                        ? from.plus(Spans.times(close, context.random().nextDouble()))
                        : polledAt.plus(close));
    }

    private Duration period() {
        Timings timings = follower.roster().timings();
        boolean mayHurry = !context.bucketHealth().throttling(context.now());
        return switch (awaited.get()) {
            // The roster does not show how many others are joining too, so its size says nothing of the load.
            case FIRST_ADMISSION -> mayHurry ? Spans.min(eager, HURRIED) : Timings.LONGEST_POLL;
            // It still owes the deadlines, and must not sleep through the end of a throttle.
            case READMISSION -> mayHurry ? Spans.min(eager, HURRIED) : HURRIED;
            case NEW_HEIRS -> Spans.min(eager, timings.rosterPoll());
            case NOTHING -> {
                Duration placed = context.elapsed(lastDeparture, Timings.DETECTION_PROMISE)
                                || context.bucketHealth().choked()
                        ? timings.rosterPoll()
                        : timings.waryPoll();
                Duration usual = mayHurry && follower.roster().isUnplaced() ? timings.firstPoll() : placed;
                yield mayHurry && !context.elapsed(lastOutage, Timings.KNOWN_AFTER_OUTAGE)
                        ? Spans.min(usual, HURRIED)
                        : usual;
            }
        };
    }
}
