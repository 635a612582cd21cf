package lamplighter.protocol.warden;

import java.util.HashMap;
import java.util.Map;
import lamplighter.protocol.Context;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.calls.Reading;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.time.LocalTick;

/**
 * One listing of the beats by a box that is no warden, when the wardens may be gone. It starts the watch that a seal
 * needs, so that if this box has to take over, even from another volunteer, the lease has been running meanwhile.
 */
final class Glance {
    /** About this many boxes look, however large the fleet. */
    private static final double ONLOOKERS = 50;

    private record Seen(ETag tag, LocalTick since) {}

    private final Context context;
    private Map<String, Seen> seen = Map.of();
    private LocalTick takenAt = LocalTick.LONG_AGO;

    Glance(Context context) {
        this.context = context;
    }

    void takeUnlessRecent(int boxes) {
        if (!context.elapsed(takenAt, Timings.WARDENS_SILENT)) {
            return;
        }
        takenAt = context.now();
        if (context.random().nextDouble() * boxes < ONLOOKERS) {
            var fresh = new HashMap<String, Seen>();
            Reading.list(context, Beat.PREFIX, page -> {
                LocalTick now = context.now();
                page.entries().forEach(entry -> {
                    Seen earlier = seen.get(entry.key());
                    boolean same = earlier != null && earlier.tag().equals(entry.tag());
                    fresh.put(entry.key(), same ? earlier : new Seen(entry.tag(), now));
                });
                seen = page.continuation() == null ? fresh : seen;
            });
        }
    }

    void tell(Watch watch) {
        for (Sighting sighting : watch.sightings()) {
            Seen earlier = seen.get(Beat.key(sighting.box));
            if (earlier != null) {
                sighting.wasSeen(earlier.tag(), earlier.since());
            }
        }
    }
}
