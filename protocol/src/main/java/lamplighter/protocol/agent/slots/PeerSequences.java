package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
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
import org.jspecify.annotations.Nullable;

/** What other boxes' {@link Sequences} say of each slot. The roster has those of the dead. A member's beat is read before a slot is taken from it. */
final class PeerSequences {
    /** A sound bucket's deadlines come first, so a claim waits no longer for a beat. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Less than a beat's period. */
    private static final Duration SHARED_FOR = Duration.ofSeconds(1);

    /** The first may have been on its way already. */
    private static final int BEATS_TO_TELL = 2;

    private static final Duration BETWEEN_READS = SHARED_FOR.plusMillis(100);

    private final Context context;
    private final Supplier<Roster> roster;
    private final Map<Integer, Long> heard = new HashMap<>();
    private final Map<Integer, CompletableFuture<Optional<Beat>>> reads = new HashMap<>();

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
        return read(member).thenAccept(_ -> {});
    }

    /** As {@link #ask}, but a member that may be serving untold claims must first have told of them, or left. */
    CompletableFuture<Void> hearOut(Member member) {
        return hearOut(member, null, BEATS_TO_TELL);
    }

    private CompletableFuture<Void> hearOut(Member member, @Nullable Long lastHeard, int beatsLeft) {
        return read(member).thenCompose(found -> {
            Beat beat = found.filter(read -> read.incarnation().equals(member.incarnation()))
                    .orElse(null);
            if (beat == null || !beat.mayServeUntoldClaims() || roster.get().hasLeft(member.asOwner())) {
                return Futures.done();
            }
            int left = lastHeard == null || lastHeard == beat.sequence() ? beatsLeft : beatsLeft - 1;
            return left == 0
                    ? Futures.done()
                    : Futures.sleep(context, BETWEEN_READS).thenCompose(_ -> hearOut(member, beat.sequence(), left));
        });
    }

    private CompletableFuture<Optional<Beat>> read(Member member) {
        return reads.computeIfAbsent(member.number(), number -> {
            var done = new CompletableFuture<Optional<Beat>>();
            Scheduler.Timer read = RetriedReads.object(context, Beat.key(member.box()), found -> {
                Optional<Beat> beat = found == null ? Optional.empty() : Beat.decode(member.box(), found.body());
                beat.map(Beat::sequences).ifPresent(this::hear);
                done.complete(beat);
            });
            context.after(PATIENCE, () -> {
                read.cancel();
                done.complete(Optional.empty());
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
