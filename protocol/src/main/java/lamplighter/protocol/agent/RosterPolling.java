package lamplighter.protocol.agent;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.warden.detection.Takeover;

/**
 * Reads the roster unprompted: seldom as a rule, sooner while the box expects news, and always by the moment at which it
 * would have to {@linkplain Takeover take over}. So no deadline depends on the usual period.
 *
 * <p>In a large fleet it asks an edge first. A signed progress mark does for a read made when that mark was written, so an old or
 * repeated one puts nothing off.
 */
final class RosterPolling {
    /** What the box is waiting to read. */
    enum Awaited {
        NOTHING,
        FIRST_ADMISSION,
        /** Its admission after an earlier incarnation, or new heirs for its slots. */
        CHANGE
    }

    /** Only a read shows that the bucket has gone back, so no edge can put one off for longer. */
    private static final Duration LONGEST_UNREAD = Duration.ofSeconds(14);

    private final Scope scope;
    private final Context context;
    private final RosterFollower follower;
    private final Takeover takeover;
    private final Supplier<Awaited> awaited;
    private final Consumer<Runnable> askAnEdge;
    private final Runnable read;
    private Scheduler.Timer next = Scheduler.Timer.NONE;
    private Duration eager = Timings.LEADERS_LISTING;
    private double phase = 1;
    private boolean asking;

    RosterPolling(
            Scope scope,
            RosterFollower follower,
            Takeover takeover,
            Supplier<Awaited> awaited,
            Consumer<Runnable> askAnEdge,
            Runnable read) {
        this.scope = scope;
        this.context = scope.context();
        this.follower = follower;
        this.takeover = takeover;
        this.awaited = awaited;
        this.askAnEdge = askAnEdge;
        this.read = read;
    }

    void poll() {
        follower.refresh(scope.whileOpen(() -> {
            eager = Spans.min(Timings.MARK_LATE, eager.multipliedBy(2));
            phase = context.random().nextDouble();
            read.run();
        }));
    }

    private void pollEdgeOrBucket() {
        // A small fleet polls more often than marks are written, and can afford to.
        if (awaited.get() != Awaited.NOTHING
                || context.elapsed(follower.readAt(), spread(LONGEST_UNREAD))
                || follower.roster().timings().rosterPoll().compareTo(Timings.MARK_PERIOD) <= 0) {
            poll();
            return;
        }
        LocalTick before = currentAt();
        asking = true;
        askAnEdge.accept(scope.whileOpen(() -> {
            asking = false;
            if (before.isBefore(currentAt()) && context.now().isBefore(takeover.at())) {
                schedule();
            } else {
                poll();
            }
        }));
    }

    /** The last moment at which the roster is known to have had nothing that this box lacks. */
    private LocalTick currentAt() {
        return follower.readAt().orLater(follower.mark().writtenAbout());
    }

    /** The box expects the roster to change on its account, so it looks soon, and then ever less often. */
    void expectNews() {
        eager = Timings.LEADERS_LISTING.multipliedBy(2);
        schedule();
    }

    /** After each read that the box hears of. */
    void schedule() {
        if (asking) {
            return;
        }
        LocalTick last = currentAt();
        Timings timings = follower.roster().timings();
        // The whole fleet polls closely at once, so it backs off as calls fail, or it would crowd out the seal itself.
        // A few refusals in a row are only bad luck, and must not send one box to sleep through its deadline.
        double served = Math.max(context.bucketHealth().choked() ? 0.1 : 0.7, 1 - failingShare());
        Duration close = Spans.min(timings.rosterPoll(), Spans.times(timings.closePoll(), 1 / (served * served)));
        LocalTick at = last.plus(spread(period(timings, close)));
        if (follower.damage() == null && !isHeldBack()) {
            LocalTick takeoverAt = takeover.at();
            at = at.orEarlier(last.isBefore(takeoverAt) ? takeoverAt : last.plus(close));
            LocalTick seal = takeover.sealDue();
            context.bucketHealth().setSealDue(seal != null && !last.isBefore(seal));
            if (seal != null) {
                // A mark that takes many dead of an outage in turn gives each batch notice, for which there is no time.
                LocalTick returned = context.bucketHealth().returnedAt();
                if (!context.elapsed(returned, Deadlines.KNOWN_AFTER_OUTAGE)) {
                    seal = seal.orEarlier(returned.plus(timings.grace().multipliedBy(2)));
                }
                LocalTick look = last.isBefore(seal) ? seal.plus(Spans.times(close, phase)) : last.plus(close);
                // While many die, each mark names a seal that is about to be due. A slow bucket cannot afford a look
                // for each.
                at = at.orEarlier(
                        context.bucketHealth().isSlow()
                                ? look.orLater(follower.readAt().plus(close))
                                : look);
            }
        }
        next.cancel();
        next = context.at(at.orEarlier(follower.readAt().plus(spread(LONGEST_UNREAD))), this::pollEdgeOrBucket);
    }

    /** Boxes that read together once must not do so for good. */
    private Duration spread(Duration period) {
        return Spans.times(period, 1 - phase / 10);
    }

    /** A brown-out fails some calls however few are made, and polling less would only put off the news. */
    private double failingShare() {
        BucketHealth health = context.bucketHealth();
        return health.isSlow() ? health.throttledShare() : health.failingShare(context.now());
    }

    private Duration period(Timings timings, Duration close) {
        boolean throttling = context.bucketHealth().throttling(context.now());
        return switch (awaited.get()) {
            case FIRST_ADMISSION -> isHeldBack() ? Timings.LONGEST_POLL : eager;
            case CHANGE -> throttling ? Timings.MARK_LATE : Spans.min(eager, timings.rosterPoll());
            // Until slots are first placed, edges may not be there yet to hint, and no app is committing.
            // The read itself is part of the usual period.
            case NOTHING ->
                follower.roster().isUnplaced() && !throttling
                        ? close
                        : Spans.max(
                                close,
                                timings.rosterPoll()
                                        .minus(context.bucketHealth().latency()));
        };
    }

    /** The roster does not show how many others are joining too, so its size says nothing of the load. */
    private boolean isHeldBack() {
        return awaited.get() == Awaited.FIRST_ADMISSION
                && context.bucketHealth().throttling(context.now());
    }
}
