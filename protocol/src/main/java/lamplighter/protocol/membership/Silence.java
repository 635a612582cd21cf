package lamplighter.protocol.membership;

import java.time.Duration;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.cluster.Timings;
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
 * @param passed the newest other version that this node has seen under the key
 * @param wentBack whether this version is older than that one. Its box may then be serving on the lost one, so neither
 *     its age nor the lease that it states counts.
 */
public record Silence(
        ETag tag, StoreTime stamped, StoreTime storeNow, LocalTick since, Passed passed, boolean wentBack) {

    /** What is kept of a version that was replaced. */
    public record Passed(StoreTime stamped, LocalTick since) {
        static final Passed NONE = new Passed(new StoreTime(0), LocalTick.LONG_AGO);

        /** Both clocks must say so. A step back of the store's misleads one, and a pause of our own the other. */
        boolean isNewerThan(Silence version, LocalTick now) {
            return stamped.since(version.stamped).isPositive()
                    && version.seemsSince(now).isBefore(since);
        }
    }

    public Silence(ETag tag, StoreTime stamped, StoreTime storeNow, LocalTick since) {
        this(tag, stamped, storeNow, since, Passed.NONE, false);
    }

    public static Silence first(ETag tag, StoreTime stamped, StoreTime storeNow, LocalTick now) {
        boolean fromTheFuture = stamped.since(storeNow).compareTo(StoreTime.WOBBLE) > 0;
        return new Silence(tag, fromTheFuture ? storeNow : stamped, storeNow, now);
    }

    /** This watch, just begun after that one of the same key. */
    public Silence after(Silence former, LocalTick now) {
        boolean same = tag.equals(former.tag);
        Passed newest = same || former.wentBack ? former.passed : new Passed(former.stamped, former.since);
        return new Silence(
                tag, stamped, storeNow, since, newest, (same && former.wentBack) || newest.isNewerThan(this, now));
    }

    /** This version is an eviction, written over that one. It goes on with that one's watch. */
    public Silence barring(Silence lastBeat, LocalTick now) {
        return passed.isNewerThan(lastBeat, now)
                ? new Silence(tag, stamped, storeNow, since, passed, true)
                : continuing(lastBeat);
    }

    /** The same version, seen again. */
    public Silence at(StoreTime later) {
        long back = storeNow.epochMillis() - later.epochMillis();
        if (back > StoreTime.WOBBLE.toMillis()) {
            return new Silence(tag, new StoreTime(stamped.epochMillis() - back), later, since, passed, wentBack);
        }
        return back < 0 ? new Silence(tag, stamped, later, since, passed, wentBack) : this;
    }

    /** There is other evidence that it had been written by then. */
    public Silence watchedSince(LocalTick earlier) {
        return wentBack ? this : new Silence(tag, stamped, storeNow, since.orEarlier(earlier), passed, false);
    }

    /** Takes over a longer watch of the same beat, with the age that it had by the store's clock, steps and all. */
    public Silence continuing(Silence other) {
        long oldest = storeNow.epochMillis() - other.at(storeNow).age().toMillis();
        LocalTick longest = wentBack == other.wentBack ? since.orEarlier(other.since) : wentBack ? since : other.since;
        return new Silence(
                tag,
                new StoreTime(Math.min(stamped.epochMillis(), oldest)),
                storeNow,
                longest,
                passed.since.isBefore(other.passed.since) ? other.passed : passed,
                wentBack || other.wentBack);
    }

    /** By the store's clock. */
    public Duration age() {
        return storeNow.since(stamped);
    }

    /** Since when it has stood if the store's clock is to be believed. No seal may rest on it. */
    public LocalTick seemsSince(LocalTick now) {
        return since.orEarlier(now.minus(age()).plus(StoreTime.WOBBLE));
    }

    public boolean outlasts(Duration stated, LocalTick now) {
        Duration lease = wentBack ? Timings.LONGEST_LEASE : stated;
        boolean stampsAgree = age().compareTo(lease) >= 0;
        boolean watched = since.plus(lease).isBefore(now);
        return stampsAgree && watched;
    }
}
