package lamplighter.protocol.warden;

import java.time.Duration;
import java.util.List;
import lamplighter.protocol.agent.slots.Mover;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.warden.detection.LoadReader;
import lamplighter.protocol.warden.placement.Balancer;
import lamplighter.protocol.warden.placement.Fitness;
import lamplighter.protocol.warden.placement.Loads;
import lamplighter.protocol.warden.placement.Step;

/**
 * Paces the {@link Balancer}, and carries out its steps. Apps that a box turns away are moved at any time. Moves for balance are made
 * a step a second, within a fifth of the spare requests, and not during a deploy or a failover.
 */
final class Rebalancer {
    private static final Duration STEP = Duration.ofSeconds(1);

    /** In a deploy the boxes that come back empty are filled by the next to drain, so that each app moves once. */
    private static final Duration AFTER_A_DRAIN = Duration.ofSeconds(12);

    private static final double SHARE_OF_SPARE = 0.2;
    private static final int REQUESTS_PER_MOVE = 5;
    private static final int REQUESTS_PER_ORPHAN = 3;

    private final Context context;
    private final LoadReader reader;
    private final Balancer balancer;
    private final Mover mover;
    private final Runnable review;
    private LocalTick lastStep;
    private LocalTick lastDrain = LocalTick.LONG_AGO;
    private LocalTick movesDone = LocalTick.LONG_AGO;

    /** @param review has the warden look again at once */
    Rebalancer(Context context, LoadReader reader, Loads loads, Mover mover, long epoch, Runnable review) {
        this.context = context;
        this.reader = reader;
        this.mover = mover;
        this.review = review;
        balancer = new Balancer(loads, epoch);
        lastStep = context.now();
    }

    void follow(Roster before, Roster roster, List<Change> changes) {
        List<Roster.Move> moves = roster.movesSince(before);
        balancer.follow(roster, moves);
        balancer.followNamings(before, changes);
        movesDone = movesDone
                .orLater(context.now())
                .plus(Spans.ofSeconds(
                        REQUESTS_PER_ORPHAN * moves.size() / roster.timings().spareRate()));
    }

    void note(Change change) {
        if (change.states() != null && change.states().containsValue(BoxState.DRAINING)) {
            lastDrain = context.now();
        }
    }

    /** The moves to make now, as pairs of a slot and its new heir's number. */
    int[] step(Roster roster, Fitness fitness) {
        boolean forBalance = roster.settings().rebalance()
                && context.elapsed(lastStep, STEP)
                && movesDone.isBefore(context.now())
                && context.elapsed(lastDrain, AFTER_A_DRAIN)
                && !context.bucketHealth().throttling(context.now())
                // The unwell count as fit once they are the most. If that is for want of claims, releases would hang
                // too.
                && fitness.fit().stream().noneMatch(member -> member.state() == BoxState.UNWELL);
        boolean askedFor = balancer.isAskedFor(roster, fitness);
        if (askedFor || roster.settings().rebalance()) {
            balancer.awaited(roster).forEach(member -> reader.watch(member, roster));
        }
        if (!forBalance && !askedFor) {
            return new int[0];
        }
        int most = (int) Math.ceil(SHARE_OF_SPARE * roster.timings().spareRate() / REQUESTS_PER_MOVE);
        Step step = balancer.step(roster, fitness, reader::isFresh, most, forBalance);
        lastStep = forBalance && !step.awaitsReads() ? context.now() : lastStep;
        step.reasons()
                .forEach((reason, count) ->
                        context.report(Event.REBALANCING, "moving %d slots %s".formatted(count, reason)));
        step.splits().forEach(this::carryOut);
        return step.heirs();
    }

    private void carryOut(Step.Split split) {
        var _ = mover.moveOut(split.app(), split.slot(), split.to().box(), split.failing())
                .whenComplete((moved, failure) -> context.scheduler().execute(() -> {
                    if (failure != null) {
                        context.report(
                                Event.UPKEEP_FAILED,
                                "could not move app %s to %s: %s"
                                        .formatted(
                                                split.app(),
                                                split.to().box(),
                                                Futures.cause(failure).getMessage()));
                    }
                    balancer.splitEnded(split, failure == null && !moved);
                    review.run();
                }));
    }
}
