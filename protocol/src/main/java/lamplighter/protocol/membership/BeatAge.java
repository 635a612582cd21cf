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
 * @param order how this version stands to that one
 */
public record BeatAge(ETag tag, StoreTime stamped, StoreTime storeNow, LocalTick since, Passed passed, Order order) {

    /** From the least suspect to the most. */
    public enum Order {
        FORWARD,
        /** Only the stamps say that it is older. No proof of its age counts, but the lease that it states does. */
        DOUBTFUL,
        /** Its box may be serving on the lost version, so neither its age nor the lease that it states counts. */
        WENT_BACK;

        Order orWorse(Order other) {
            return compareTo(other) >= 0 ? this : other;
        }
    }

    /** What is kept of a version that was replaced. */
    public record Passed(StoreTime stamped, LocalTick since) {
        static final Passed NONE = new Passed(new StoreTime(0), LocalTick.LONG_AGO);

        /** It takes both clocks to be sure. A step back of the store's misleads one, and a pause of our own the other. */
        Order orderOf(BeatAge version, LocalTick now) {
            Duration back = stamped.since(version.stamped);
            if (back.isPositive() && version.seemsSince(now).isBefore(since)) {
                return Order.WENT_BACK;
            }
            return back.compareTo(StoreTime.WOBBLE) >= 0 ? Order.DOUBTFUL : Order.FORWARD;
        }
    }

    public BeatAge(ETag tag, StoreTime stamped, StoreTime storeNow, LocalTick since) {
        this(tag, stamped, storeNow, since, Passed.NONE, Order.FORWARD);
    }

    public static BeatAge first(ETag tag, StoreTime stamped, StoreTime storeNow, LocalTick now) {
        boolean fromTheFuture = stamped.since(storeNow).compareTo(StoreTime.WOBBLE) > 0;
        return new BeatAge(tag, fromTheFuture ? storeNow : stamped, storeNow, now);
    }

    /** This watch, just begun after that one of the same key. */
    public BeatAge after(BeatAge former, LocalTick now) {
        boolean same = tag.equals(former.tag);
        Passed newest =
                same || former.order == Order.WENT_BACK ? former.passed : new Passed(former.stamped, former.since);
        Order found = newest.orderOf(this, now);
        return new BeatAge(tag, stamped, storeNow, since, newest, same ? found.orWorse(former.order) : found);
    }

    /** This version is an eviction, written over that one. It goes on with that one's watch. */
    public BeatAge barring(BeatAge lastBeat, LocalTick now) {
        Order found = passed.orderOf(lastBeat, now);
        return found == Order.FORWARD
                ? continuing(lastBeat)
                : new BeatAge(tag, stamped, storeNow, since, passed, found.orWorse(order));
    }

    /** The same version, seen again. */
    public BeatAge at(StoreTime later) {
        long back = storeNow.epochMillis() - later.epochMillis();
        if (back > StoreTime.WOBBLE.toMillis()) {
            return new BeatAge(tag, new StoreTime(stamped.epochMillis() - back), later, since, passed, order);
        }
        return back < 0 ? new BeatAge(tag, stamped, later, since, passed, order) : this;
    }

    /** There is other evidence that it had been written by then. */
    public BeatAge watchedSince(LocalTick earlier) {
        return order == Order.FORWARD
                ? new BeatAge(tag, stamped, storeNow, since.orEarlier(earlier), passed, order)
                : this;
    }

    /** Takes over a longer watch of the same beat, with the age that it had by the store's clock, steps and all. */
    public BeatAge continuing(BeatAge other) {
        long oldest = storeNow.epochMillis() - other.at(storeNow).age().toMillis();
        Order worse = order.orWorse(other.order);
        LocalTick longest = order == other.order ? since.orEarlier(other.since) : order == worse ? since : other.since;
        return new BeatAge(
                tag,
                new StoreTime(Math.min(stamped.epochMillis(), oldest)),
                storeNow,
                longest,
                passed.since.isBefore(other.passed.since) ? other.passed : passed,
                worse);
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
        Duration lease = order == Order.WENT_BACK ? Timings.LONGEST_LEASE : stated;
        boolean stampsAgree = age().compareTo(lease) >= 0;
        boolean watched = since.plus(lease).isBefore(now);
        return stampsAgree && watched;
    }
}
