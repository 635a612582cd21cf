package lamplighter.box.process;

import static java.lang.System.Logger.Level.INFO;
import static lamplighter.box.process.DriverCalls.FREEZES_AT_ONCE;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import lamplighter.protocol.membership.Lease;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Scheduler;
import lamplighter.protocol.time.Spans;

/**
 * How long the driver needs to freeze the apps. They are frozen in rounds, and a round is allowed what one call is, until
 * it has been timed. Nothing but a freeze shows what a freeze costs, so a box with more than one round of apps rehearses:
 * it freezes one round, and thaws it.
 */
final class FreezeTiming {
    private static final System.Logger LOG = System.getLogger(DriverRunner.class.getName());
    private static final Duration CALL_LIMIT = Duration.ofSeconds(1);

    /** A round is allowed this many times what it took. */
    private static final int SLACK = 2;

    /** The longest lease has room for this, a beat's period and a few seconds without the bucket. */
    private static final Duration LONGEST = Duration.ofSeconds(11);

    /** Above that, so that a box which is full does not give up apps for every slower rehearsal. */
    private static final Duration LONGEST_KEPT = Duration.ofSeconds(13);

    private static final int ROUNDS_KEPT = 3;
    private static final Duration USUAL_GAP = Duration.ofMinutes(5);
    private static final Duration GAP_WHEN_FULL = Duration.ofSeconds(10);

    private final Scheduler scheduler;
    private final Deque<Duration> timed = new ArrayDeque<>();
    private Duration round = CALL_LIMIT;
    private LocalTick rehearsedAt = LocalTick.LONG_AGO;
    private boolean rehearsing;

    FreezeTiming(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** As {@link Runner#freezeTime}. */
    Duration toFreeze(int runs) {
        return Spans.max(CALL_LIMIT, round.multipliedBy(Math.ceilDiv(runs, FREEZES_AT_ONCE)))
                .minus(Lease.STOP_MARGIN);
    }

    Duration callTimeout() {
        return Spans.max(CALL_LIMIT, round);
    }

    int mostToStart() {
        return within(LONGEST);
    }

    int mostToKeep() {
        return within(LONGEST_KEPT);
    }

    private int within(Duration limit) {
        return FREEZES_AT_ONCE * Math.clamp(limit.dividedBy(round), 1, Run.ID_LIMIT);
    }

    void rehearseIfDue(Collection<DriverRun> runs) {
        Duration gap =
                timed.size() < ROUNDS_KEPT ? Duration.ZERO : runs.size() >= mostToStart() ? GAP_WHEN_FULL : USUAL_GAP;
        boolean needed = runs.size() > FREEZES_AT_ONCE || runs.size() >= mostToStart();
        List<DriverRun> chosen =
                runs.stream().filter(DriverRun::isSteady).limit(FREEZES_AT_ONCE).toList();
        LocalTick now = scheduler.now();
        if (!needed
                || rehearsing
                || chosen.size() < FREEZES_AT_ONCE
                || now.isBefore(rehearsedAt.plus(gap))
                || runs.stream().anyMatch(FreezeTiming::takesAFreezesTurn)) {
            return;
        }
        rehearsing = true;
        rehearsedAt = now;
        List<Boolean> results = new ArrayList<>();
        chosen.forEach(run -> run.rehearse(froze -> {
            results.add(froze);
            if (results.size() == chosen.size()) {
                rehearsing = false;
                chosen.forEach(DriverRun::endRehearsal);
                if (!results.contains(false)) {
                    took(scheduler.now().since(now));
                }
            }
        }));
    }

    private static boolean takesAFreezesTurn(DriverRun run) {
        return run.inFlight() == DriverRun.Verb.FREEZE || run.inFlight() == DriverRun.Verb.THAW;
    }

    /** The median counts, so that one round's luck, good or bad, does not. */
    private void took(Duration span) {
        timed.add(span);
        if (timed.size() > ROUNDS_KEPT) {
            timed.remove();
        }
        round = timed.stream().sorted().toList().get(timed.size() / 2).multipliedBy(SLACK);
        LOG.log(
                INFO,
                "the driver froze %d apps in %d ms, as a rehearsal; the box can freeze %d in time"
                        .formatted(FREEZES_AT_ONCE, span.toMillis(), mostToStart()));
    }
}
