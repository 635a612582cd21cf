package lamplighter.protocol.membership;

import java.time.Duration;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.StoreTime;

/**
 * Rule 6: when another box's beat may be sealed. The store's clock must say that its lease is over, and this node must
 * have watched that very version stand for a whole lease. The watch makes whole-second stamps, and steps of the store's
 * clock, harmless: the beat was sent before we first saw it.
 *
 * @param stamped its stamp, moved back with any step back of the store's clock, so that a step does not put off the seal
 * @param storeNow the store's clock when the version was last seen
 * @param since when this node first saw the version
 */
public record Silence(ETag tag, StoreTime stamped, StoreTime storeNow, LocalTick since) {
    /** Rounding, and front ends that disagree, make the store's clock seem to go back by up to this much. */
    private static final long WOBBLE_MILLIS = 2000;

    public static Silence first(ETag tag, StoreTime stamped, StoreTime storeNow, LocalTick now) {
        boolean fromTheFuture = stamped.epochMillis() - storeNow.epochMillis() > WOBBLE_MILLIS;
        return new Silence(tag, fromTheFuture ? storeNow : stamped, storeNow, now);
    }

    /** The same version, seen again. */
    public Silence at(StoreTime later) {
        long back = storeNow.epochMillis() - later.epochMillis();
        if (back > WOBBLE_MILLIS) {
            return new Silence(tag, new StoreTime(stamped.epochMillis() - back), later, since);
        }
        return back < 0 ? new Silence(tag, stamped, later, since) : this;
    }

    /** Another node had watched it since then. */
    public Silence watchedSince(LocalTick earlier) {
        return new Silence(tag, stamped, storeNow, since.orEarlier(earlier));
    }

    /** By the store's clock. */
    public Duration age() {
        return storeNow.since(stamped);
    }

    public boolean outlasts(Duration lease, LocalTick now) {
        boolean stampsAgree = age().compareTo(lease) >= 0;
        boolean watched = since.plus(lease).isBefore(now);
        return stampsAgree && watched;
    }
}
