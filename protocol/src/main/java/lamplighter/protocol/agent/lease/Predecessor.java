package lamplighter.protocol.agent.lease;

import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.ProgressMark;
import lamplighter.protocol.state.roster.RosterFollower;
import org.jspecify.annotations.Nullable;

/**
 * Seals the beat that an earlier agent with this disk has left, once its lease is over (rule 6). A warden must first watch that
 * version for a whole lease. Here the {@link Logbook} may show that it has stood for longer: an entry from another boot was written before
 * this one began.
 *
 * <p>That never assumes that the earlier agent is gone. This machine may be a clone, and its original may be serving.
 */
final class Predecessor {
    /** The first version that was read, and since when it has stood. */
    private record Watch(ETag tag, StoreTime stamped, LocalTick since) {}

    private final Context context;
    private final RosterFollower follower;
    /** Null once the beat is left to the wardens. */
    private Logbook.@Nullable Found log;

    private @Nullable Watch watch;

    Predecessor(Context context, RosterFollower follower, Logbook logbook) {
        this.context = context;
        this.follower = follower;
        log = logbook.found().orElse(null);
    }

    /**
     * Takes each read of the beat.
     *
     * @return when its lease is over by this machine's clock, or null if only a warden can tell
     */
    @Nullable
    LocalTick leaseEnds(Beat beat, GetResult.Found stored) {
        if (log == null) {
            return null;
        }
        watch = watch == null ? new Watch(stored.tag(), stored.modified(), stoodSince(beat, log)) : watch;
        boolean unchanged =
                stored.tag().equals(watch.tag()) && stored.modified().equals(watch.stamped());
        boolean mayRide = beat.witnesses() != null && beat.witnesses().ridesOut();
        if (!unchanged
                || mayRide
                || beat.verdict() != null
                || !beat.incarnation().equals(log.entry().incarnation())
                || mayHaveGoneBack(beat, stored, log.entry())) {
            log = null;
            return null;
        }
        return watch.since().plus(Timings.waitFor(beat.lease()));
    }

    /** As for a warden, the store's clock must agree with ours. */
    static boolean stampsAgree(Beat beat, GetResult.Found stored) {
        return stored.now().since(stored.modified()).toSeconds() >= beat.lease().toSeconds();
    }

    /** Writes over that version and no other, and passes on what the key then holds. */
    void seal(Beat beat, ETag version, Consumer<GetResult.@Nullable Found> then) {
        Beat sealed = beat.sealed(context.uniqueId(), Departure.SILENT + Spans.text(beat.lease()), true);
        Write write = sealed.replacing(version);
        ConditionalWrite.start(context, write, outcome -> {
            switch (outcome) {
                case ConditionalWrite.Landed(ETag tag, StoreTime at) -> {
                    context.report(
                            Event.SEALED_PREDECESSOR,
                            "sealed incarnation %s, which ran here before: %s"
                                    .formatted(beat.incarnation(), sealed.cause()));
                    then.accept(new GetResult.Found(write.body(), tag, at, at));
                }
                case ConditionalWrite.Lost lost -> then.accept(lost.current());
            }
        });
    }

    private LocalTick stoodSince(Beat beat, Logbook.Found found) {
        Logbook.Entry entry = found.entry();
        LocalTick now = context.now();
        if (beat.sequence() != entry.sequence()) {
            return now;
        }
        // Another machine may have been running for long when it was given this disk.
        boolean sameMachine = entry.boot().hardware() != null
                && entry.boot().hardware().equals(found.boot().hardware());
        LocalTick since = entry.boot().equals(found.boot()) ? entry.landedBy() : sameMachine ? found.bootBegan() : now;
        return since.orLater(found.changed()).orEarlier(now);
    }

    /** If the store has put this version back, its box may be serving on a later one. */
    private boolean mayHaveGoneBack(Beat beat, GetResult.Found stored, Logbook.Entry entry) {
        ProgressMark mark = follower.mark().mark();
        Member member = follower.roster().named(beat.profile().box());
        boolean seenBeatingSince = member != null
                && mark.clears(member)
                && mark.at().since(stored.modified()).compareTo(beat.lease()) > 0;
        return seenBeatingSince || beat.sequence() < entry.sequence();
    }
}
