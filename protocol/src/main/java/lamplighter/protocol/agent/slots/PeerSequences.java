package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.Sequences;

/** What other boxes' {@link Sequences} say of each slot. The roster has those of the dead. A member's beat is read before a slot is taken from it. */
final class PeerSequences {
    /** A sound bucket's deadlines come first, so a claim waits no longer for a beat. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Less than a beat's period. */
    private static final Duration SHARED_FOR = Duration.ofSeconds(1);

    private final Context context;
    private final Supplier<Roster> roster;
    private final Map<Integer, Long> heard = new HashMap<>();
    private final Map<Integer, CompletableFuture<Void>> reads = new HashMap<>();

    PeerSequences(Context context, Supplier<Roster> roster) {
        this.context = context;
        this.roster = roster;
    }

    /** The slot's binding has had this sequence. */
    long reached(int slot) {
        return Math.max(roster.get().sequenceReached(slot), heard.getOrDefault(slot, 0L));
    }

    /** Completes once {@link #reached} has the member's word, or that has been waited for long enough. */
    CompletableFuture<Void> ask(Member member) {
        return reads.computeIfAbsent(member.number(), number -> {
            var done = new CompletableFuture<Void>();
            Scheduler.Timer read = RetriedReads.object(context, Beat.key(member.box()), found -> {
                if (found != null) {
                    Beat.decode(member.box(), found.body()).map(Beat::sequences).ifPresent(this::hear);
                }
                done.complete(null);
            });
            context.after(PATIENCE, () -> {
                read.cancel();
                done.complete(null);
            });
            Futures.then(context.scheduler(), done, _ -> context.after(SHARED_FOR, () -> reads.remove(number)));
            return done;
        });
    }

    /** From a beat, or from an edge. */
    void hear(Sequences said) {
        said.under(roster.get().floor(), roster.get().slots())
                .forEach((slot, sequence) -> heard.merge(slot, sequence, Math::max));
    }
}
