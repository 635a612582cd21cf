package lamplighter.protocol.membership;

import java.time.Duration;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.StoreTime;

/**
 * Rule 6: when another box's beat may be sealed. The store's stamps must say that its lease is over, and this node must
 * have watched that very version stand for a whole lease. The watch makes whole-second stamps, and steps of the store's
 * clock, harmless: the beat was sent before we first saw it.
 *
 * @param since when this node first saw the version
 */
public record Silence(ETag tag, StoreTime stamped, LocalTick since) {
    /** The most by which rounding and front ends that disagree can make the stamps understate an age. */
    private static final Duration STAMP_ERROR = Duration.ofSeconds(3);

    public boolean outlasts(Duration lease, StoreTime storeNow, LocalTick now) {
        boolean stampsAgree = storeNow.since(stamped).compareTo(lease) >= 0;
        boolean watched = since.plus(lease).isBefore(now);
        // Stamps that lag this far behind the watch show a step back of the store's clock, which is added to their age.
        boolean clockSteppedBack = since.plus(lease).plus(STAMP_ERROR).isBefore(now);
        return (stampsAgree || clockSteppedBack) && watched;
    }
}
