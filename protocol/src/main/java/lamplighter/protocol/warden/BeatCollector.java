package lamplighter.protocol.warden;

import java.time.Duration;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.membership.Beat;

/**
 * Deletes the beats of boxes that are long gone, so that the listing stays the size of the live fleet.
 *
 * <p>A delete cannot be conditional. So the beat is first marked, by a conditional write, and a newcomer under that name
 * waits for the delete. One that lands very late can still remove a live beat. That costs the box a restart, never a right
 * answer: see {@link Sealer}, {@link MembershipDiff} and {@link Lease}.
 */
final class BeatCollector {
    private static final Duration KEEP_SEALED = Duration.ofMinutes(2);
    private static final int MOST_PER_SWEEP = 16;

    private BeatCollector() {}

    static void collect(Context context, BeatScanner watch) {
        watch.observedBeats().stream()
                .filter(observed -> isGarbage(watch, observed))
                .limit(MOST_PER_SWEEP)
                .forEach(observed -> {
                    Beat beat = observed.beat();
                    if (!observed.isRead()) {
                        watch.read(observed);
                    } else if (beat != null && beat.isSealed()) {
                        watch.rewrite(observed, beat.collected(context.uniqueId()), () -> {
                            context.report(Event.BEAT_COLLECTED, "deleting the sealed beat of " + observed.box);
                            context.bucket().delete(Beat.key(observed.box), _ -> {});
                        });
                    }
                });
    }

    private static boolean isGarbage(BeatScanner watch, ObservedBeat observed) {
        return Beat.signalsSeal(observed.signal)
                && !observed.busy
                && observed.silence != null
                && observed.silence.age().compareTo(KEEP_SEALED) > 0
                && (!observed.isRead() || observed.beat() != null)
                && watch.member(observed.box) == null;
    }
}
