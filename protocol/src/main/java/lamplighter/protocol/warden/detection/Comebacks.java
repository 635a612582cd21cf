package lamplighter.protocol.warden.detection;

import java.util.Comparator;
import java.util.TreeMap;
import lamplighter.protocol.kernel.time.LocalTick;

/**
 * When boxes were seen to beat again after their leases were over. A comeback speaks only for those that the same outage may
 * have silenced, so boxes that lapse again and again cannot put off a seal for ever.
 */
final class Comebacks {
    private static final int KEPT = 256;

    /** The end of each silence, by its start. One that lies within another adds nothing, so the ends rise too. */
    private final TreeMap<LocalTick, LocalTick> silences = new TreeMap<>(Comparator.comparingLong(LocalTick::nanos));

    void add(LocalTick silentSince, LocalTick now) {
        silences.tailMap(silentSince).clear();
        silences.put(silentSince, now);
        if (silences.size() > KEPT) {
            silences.pollFirstEntry();
        }
    }

    LocalTick lastOfThoseSilentBy(LocalTick time) {
        var silence = silences.floorEntry(time);
        return silence == null ? LocalTick.LONG_AGO : silence.getValue();
    }
}
