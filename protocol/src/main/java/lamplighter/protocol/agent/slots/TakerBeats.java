package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.budget.Budget;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.roster.Member;

/** Reads takers' beats for each {@link TakerWait}, in the turns that releases get. All the slots that go to one box share a read. */
final class TakerBeats {
    private static final Duration GAP = Duration.ofSeconds(1);

    private final Context context;
    private final Budget budget;
    private final Map<Integer, CompletableFuture<Optional<Beat>>> byMember = new HashMap<>();

    TakerBeats(Context context, Budget budget) {
        this.context = context;
        this.budget = budget;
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
