package lamplighter.protocol.warden;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import lamplighter.protocol.Context;
import lamplighter.protocol.Debouncer;
import lamplighter.protocol.Scope;
import lamplighter.protocol.membership.OutageGrace;
import lamplighter.protocol.roster.RosterFollower;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Scheduler;
import lamplighter.protocol.witness.Withdrawals;

/** One spell of warden duty: sweeps the beats, and after each piece of news lets the sealer and the registrar act. */
final class WardenLoop {
    private static final Duration LEADERS_SWEEP = Duration.ofMillis(250);
    private static final Duration BACKUPS_SWEEP = Duration.ofMillis(500);
    private static final Duration DEFERENCE_PER_RANK = Duration.ofMillis(400);
    private static final Duration STALLED = Duration.ofSeconds(4);
    private static final Duration NOTE_EVERY = Duration.ofSeconds(1);
    /** News that arrives together is judged together. */
    private static final Duration GATHER = Duration.ofMillis(3);

    private final Scope scope;
    private final Context context;
    private final RosterFollower follower;
    private final Debouncer review;
    private final BeatScanner watch;
    private final Sealer sealer;
    private final RosterWriter rosterWriter;
    private final Recollection recollection;
    private final OutageGrace grace;
    private final Logbook logbook;
    private int rank;
    private LocalTick sweptAt = LocalTick.LONG_AGO;
    private LocalTick notedAt = LocalTick.LONG_AGO;
    private Scheduler.Timer alarm = Scheduler.Timer.NONE;

    WardenLoop(
            Context outer,
            RosterFollower follower,
            String self,
            OutageGrace grace,
            Recollection recollection,
            Withdrawals withdrawals,
            BooleanSupplier edgesExist) {
        scope = new Scope(outer);
        context = scope.context();
        this.follower = follower;
        this.recollection = recollection;
        this.grace = grace;
        review = new Debouncer(context, GATHER, this::review);
        watch = new BeatScanner(context, follower, recollection, this::reviewSoon);
        sealer = new Sealer(context, watch, grace, withdrawals, self);
        rosterWriter = new RosterWriter(scope, follower, watch, edgesExist, this::reviewSoon);
        logbook = new Logbook(context, watch);
        context.scheduler().execute(this::sweep);
    }

    void rank(int newRank) {
        rank = newRank;
        reviewSoon();
    }

    void end() {
        if (hasSwept()) {
            recollection.learnFrom(watch, context.now());
        }
        scope.close();
    }

    void reviewSoon() {
        review.request();
    }

    private boolean leads() {
        return rosterWriter.leads(rank);
    }

    private boolean hasSwept() {
        return !sweptAt.equals(LocalTick.LONG_AGO);
    }

    /**
     * A warden that cannot list, read or seal, or earn its grace, must not keep the others away with its pulse. Under a
     * throttle they would do no better, and would add to the load.
     */
    private boolean isAtWork() {
        boolean stalled = context.elapsed(sweptAt, STALLED)
                || context.elapsed(grace.lastLanded(), STALLED)
                || watch.isStalledFor(STALLED);
        return !stalled || context.bucketHealth().throttling(context.now());
    }

    private void sweep() {
        LocalTick began = context.now();
        follower.poll();
        watch.sweep(() -> {
            if (!hasSwept()) {
                recollection.tell(watch);
            }
            if (context.elapsed(notedAt, NOTE_EVERY)) {
                notedAt = context.now();
                recollection.learnFrom(watch, context.now());
            }
            logbook.compare();
            sweptAt = context.now();
            if (leads()) {
                BeatCollector.collect(context, watch);
            }
            context.at(began.plus(leads() ? LEADERS_SWEEP : BACKUPS_SWEEP), this::sweep);
        });
    }

    private void review() {
        Duration deference = leads() ? Duration.ZERO : DEFERENCE_PER_RANK.multipliedBy(rank);
        LocalTick next = sealer.review(follower.roster().timings(), deference);
        alarm.cancel();
        alarm = context.at(next, this::reviewSoon);
        if (hasSwept()) {
            rosterWriter.review(rank, isAtWork());
        }
    }
}
