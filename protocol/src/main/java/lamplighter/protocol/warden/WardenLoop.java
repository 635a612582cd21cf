package lamplighter.protocol.warden;

import java.time.Duration;
import lamplighter.protocol.agent.slots.Mover;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Debouncer;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.bucket.WorkingTime;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.warden.detection.BeatCollector;
import lamplighter.protocol.warden.detection.BeatScanner;
import lamplighter.protocol.warden.detection.BeatTable;
import lamplighter.protocol.warden.detection.ProgressReport;
import lamplighter.protocol.warden.detection.ReadsAhead;
import lamplighter.protocol.warden.detection.Sealer;
import lamplighter.protocol.warden.detection.Takeover;
import lamplighter.protocol.warden.placement.Wardens;
import lamplighter.protocol.witness.Withdrawals;
import org.jspecify.annotations.Nullable;

/** One period of warden duty: lists the beats, and after each piece of news lets the sealer and the roster's writer act. */
final class WardenLoop {
    /** News that arrives together is judged together. */
    private static final Duration GATHER = Duration.ofMillis(3);

    private final Scope scope;
    private final Context context;
    private final RosterFollower follower;
    private final BeatTable table;
    private final Takeover takeover;
    private final Runnable listed;
    private final Debouncer review;
    private final BeatScanner scanner;
    private final Sealer sealer;
    private final ReadsAhead readsAhead;
    private final Deference deference;
    private final RosterWriter writer;
    private int rank;
    private @Nullable LocalTick listedAt;
    private Scheduler.Timer alarm = Scheduler.Timer.NONE;

    /** @param listed runs after each listing, and may end this loop */
    WardenLoop(
            Context outer,
            RosterFollower follower,
            BeatTable table,
            Takeover takeover,
            Withdrawals withdrawals,
            Announcer announcer,
            Mover mover,
            Runnable listed) {
        scope = new Scope(outer);
        context = scope.context();
        this.follower = follower;
        this.table = table;
        this.takeover = takeover;
        this.listed = listed;
        rank = takeover.rank();
        review = new Debouncer(context, GATHER, this::review);
        scanner = new BeatScanner(context, follower, table, this::actingRank, this::wroteTheMark, this::reviewSoon);
        sealer = new Sealer(context, follower, table, scanner, withdrawals);
        readsAhead = new ReadsAhead(context, follower, table, scanner);
        deference = new Deference(context, follower.roster());
        writer = new RosterWriter(
                scope, follower, table, scanner, withdrawals, announcer, mover, takeover::isMember, this::reviewSoon);
        context.scheduler().execute(this::list);
        new HomeWatch(context, follower, () -> rank == 0 && takeover.isMember()).start();
    }

    /** Whether it stands in for a warden that is dead, or for wardens that live and do nothing. */
    boolean isNeeded() {
        return rank < Wardens.COUNT || writer.wroteTheMark();
    }

    void end() {
        scope.close();
    }

    /** @param early whether it is a first warning, at which the listing may not show the box's last beat yet */
    void reported(String box, String edge, boolean early) {
        table.reportedSilent(box, edge);
        readsAhead.reported(box, early);
        reviewSoon();
    }

    void reviewSoon() {
        review.request();
    }

    /** The last to write the roster knows its tag, and so is the likeliest to win the next write. It must hold nothing back. */
    private int actingRank() {
        return writer.wroteTheMark() ? 0 : rank;
    }

    private boolean wroteTheMark() {
        return writer.wroteTheMark();
    }

    /** Its working time runs only while it writes, and an agent that waits for its name has no beat to write. */
    private boolean mustProbeWrites() {
        return !takeover.hasIncarnation()
                && table.wantsWrites()
                && context.elapsed(follower.mark().at(), WorkingTime.STEP);
    }

    private void list() {
        LocalTick began = context.now();
        if (context.elapsed(follower.readAt(), Timings.BACKUPS_LISTING)) {
            follower.poll();
        }
        scanner.list(() -> {
            listedAt = context.now();
            rank = takeover.rankAmongTheLiving();
            takeover.noteCrowd();
            if (rank == 0) {
                BeatCollector.collect(context, table, scanner);
            }
            context.at(began.plus(rank == 0 ? Timings.LEADERS_LISTING : Timings.BACKUPS_LISTING), this::list);
            listed.run();
        });
    }

    private void review() {
        if (listedAt == null) {
            return;
        }
        table.rosterRead();
        if (rank > 0) {
            rank = Math.min(rank, takeover.rankAmongTheLiving()); // Witnesses miss a warden between two listings.
        }
        Timings timings = follower.roster().timings();
        Duration deferFor = deference.of(actingRank(), follower.roster());
        readsAhead.review(deferFor);
        LocalTick next = sealer.review(timings.grace(), deferFor);
        alarm.cancel();
        alarm = next == null ? Scheduler.Timer.NONE : context.at(next, this::reviewSoon);

        LocalTick markDue =
                actingRank() == 0 ? follower.mark().writtenAbout().plus(Timings.MARK_PERIOD) : takeover.markDue();
        // A box that reads a mark which names nobody does not look again for a whole period.
        boolean outdated =
                actingRank() == 0 && ProgressReport.isOutdated(follower.mark().mark(), table, context.now());
        // A warden that can no longer list knows of no progress.
        boolean renewMark = (context.elapsed(markDue, timings.takeoverDelay(rank)) || outdated || mustProbeWrites())
                && !context.elapsed(listedAt, Timings.MARK_LATE);
        writer.review(actingRank(), renewMark);
        table.reviewed();
    }
}
