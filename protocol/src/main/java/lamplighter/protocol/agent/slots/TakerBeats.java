package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.budget.Budget;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.roster.Member;

/** What the {@linkplain TakerWait waits} for one taker share: the reads of its beat, which take the turns that releases get, and its cores. */
final class TakerBeats {
    private static final Duration GAP = Duration.ofSeconds(1);

    /** Starts that used every moment of the taker's cores would queue at the first delay. */
    private static final double SLACK = 2;

    private final Context context;
    private final Budget budget;
    private final Map<Integer, CompletableFuture<Optional<Beat>>> byMember = new HashMap<>();

    /** By member, when the starts of the slots that have been given their turns should be over. */
    private final Map<Integer, LocalTick> busyUntil = new HashMap<>();

    TakerBeats(Context context, Budget budget) {
        this.context = context;
        this.budget = budget;
    }

    /** Returns when a slot whose starts take that much CPU may go to the taker, so that its visitors wait behind no other's. */
    LocalTick bookStarts(Member taker, Duration cpu) {
        busyUntil.values().removeIf(until -> until.isBefore(context.now()));
        LocalTick turn = busyUntil.getOrDefault(taker.number(), context.now());
        double cores = Math.max(1, taker.profile().capacity().milliCores() / 1000.0);
        busyUntil.put(taker.number(), turn.plus(Spans.times(cpu, SLACK / cores)));
        return turn;
    }

    /** Completes after a pause. Empty if the read fails, or finds another incarnation. */
    CompletableFuture<Optional<Beat>> next(Member taker) {
        return byMember.computeIfAbsent(taker.number(), _ -> {
            var beat = new CompletableFuture<Optional<Beat>>();
            context.after(
                    GAP,
                    () -> budget.enqueue(
                            Priority.RELEASE,
                            context.now(),
                            job -> job.context().bucket().get(Beat.key(taker.box()), null, result -> {
                                job.end();
                                byMember.keySet().remove(taker.number());
                                beat.complete(
                                        result instanceof GetResult.Found found
                                                ? Beat.decode(found.body())
                                                        .filter(read -> read.incarnation()
                                                                .equals(taker.incarnation()))
                                                : Optional.empty());
                            })));
            return beat;
        });
    }
}
