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
 * @param since when the version is first known to have stood: this node saw it, or has proof
 * @param notBefore since when an earlier version stood. Proof of a greater age shows only that the key went back.
 */
public record Silence(ETag tag, StoreTime stamped, StoreTime storeNow, LocalTick since, LocalTick notBefore) {

    public static Silence first(ETag tag, StoreTime stamped, StoreTime storeNow, LocalTick now) {
        boolean fromTheFuture = stamped.since(storeNow).compareTo(StoreTime.WOBBLE) > 0;
        return new Silence(tag, fromTheFuture ? storeNow : stamped, storeNow, now, LocalTick.LONG_AGO);
    }

    /** This watch, begun after that one of the same key. No proof may now date it from before another version. */
    public Silence after(Silence former) {
        LocalTick bound = tag.equals(former.tag) ? former.notBefore : former.since.orLater(former.notBefore);
        return new Silence(tag, stamped, storeNow, since, notBefore.orLater(bound));
    }

    /** The same version, seen again. */
    public Silence at(StoreTime later) {
        long back = storeNow.epochMillis() - later.epochMillis();
        if (back > StoreTime.WOBBLE.toMillis()) {
            return new Silence(tag, new StoreTime(stamped.epochMillis() - back), later, since, notBefore);
        }
        return back < 0 ? new Silence(tag, stamped, later, since, notBefore) : this;
    }

    /** There is other evidence that it had been written by then. */
    public Silence watchedSince(LocalTick earlier) {
        return earlier.isBefore(notBefore)
                ? this
                : new Silence(tag, stamped, storeNow, since.orEarlier(earlier), notBefore);
    }

    /** Takes over a longer watch of the same beat, with the age that it had by the store's clock, steps and all. */
    public Silence continuing(Silence other) {
        long oldest = storeNow.epochMillis() - other.at(storeNow).age().toMillis();
        return new Silence(
                        tag,
                        new StoreTime(Math.min(stamped.epochMillis(), oldest)),
                        storeNow,
                        since,
                        notBefore.orLater(other.notBefore))
                .watchedSince(other.since);
    }

    /** By the store's clock. */
    public Duration age() {
        return storeNow.since(stamped);
    }

    /** Since when it has stood if the store's clock is to be believed. No seal may rest on it. */
    public LocalTick seemsSince(LocalTick now) {
        return since.orEarlier(now.minus(age()).plus(StoreTime.WOBBLE));
    }

    public boolean outlasts(Duration lease, LocalTick now) {
        boolean stampsAgree = age().compareTo(lease) >= 0;
        boolean watched = since.plus(lease).isBefore(now);
        return stampsAgree && watched;
    }
}
