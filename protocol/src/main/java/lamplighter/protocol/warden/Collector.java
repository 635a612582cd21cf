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
 * answer: see {@link Sealer}, {@link Census} and {@link Lease}.
 */
final class Collector {
    private static final Duration KEEP_SEALED = Duration.ofMinutes(2);
    private static final int MOST_PER_SWEEP = 16;

    private Collector() {}

    static void collect(Context context, Watch watch) {
        watch.sightings().stream()
                .filter(sighting -> isGarbage(watch, sighting))
                .limit(MOST_PER_SWEEP)
                .forEach(sighting -> {
                    Beat beat = sighting.beat();
                    if (!sighting.isRead()) {
                        watch.read(sighting);
                    } else if (beat != null && beat.isSealed()) {
                        watch.rewrite(sighting, beat.collected(context.uniqueId()), () -> {
                            context.report(Event.BEAT_COLLECTED, "deleting the sealed beat of " + sighting.box);
                            context.bucket().delete(Beat.key(sighting.box), _ -> {});
                        });
                    }
                });
    }

    private static boolean isGarbage(Watch watch, Sighting sighting) {
        return Beat.signalsSeal(sighting.signal)
                && !sighting.busy
                && sighting.silence != null
                && sighting.silence.age().compareTo(KEEP_SEALED) > 0
                && (!sighting.isRead() || sighting.beat() != null)
                && watch.member(sighting.box) == null;
    }
}
