package lamplighter.protocol.warden.detection;

import java.time.Duration;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Moves;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.ProgressMark;
import lamplighter.protocol.state.roster.ProgressMark.Order;
import org.jspecify.annotations.Nullable;

/**
 * Rule 6: when another box's beat may be sealed. The store's clock must say that its lease is over, and this node must
 * have watched that very version stand for a whole lease. The watch makes whole-second stamps, and steps of the store's
 * clock, harmless: the beat was sent before we first saw it.
 *
 * @param written its stamp as the store gave it, which tells it from a copy; null if that is not known
 * @param stamped its stamp, moved back with any step back of the store's clock, so that a step does not put off the seal
 * @param storeNow the store's clock when the version was last seen
 * @param since when the version is first known to have stood: this node saw it, or has proof
 * @param passed the newest other version that this node has seen under the key
 * @param order how this version stands to that one
 */
record BeatAge(
        ETag tag,
        @Nullable StoreTime written,
        StoreTime stamped,
        StoreTime storeNow,
        LocalTick since,
        Passed passed,
        Order order) {
    /** What is kept of a version that was replaced. */
    record Passed(StoreTime stamped, LocalTick since) {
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

    BeatAge(ETag tag, StoreTime stamped, StoreTime storeNow, LocalTick since) {
        this(tag, null, stamped, storeNow, since, Passed.NONE, Order.FORWARD);
    }

    static BeatAge first(ETag tag, StoreTime stamped, StoreTime storeNow, LocalTick now) {
        boolean fromTheFuture = stamped.since(storeNow).compareTo(StoreTime.WOBBLE) > 0;
        return new BeatAge(tag, stamped, fromTheFuture ? storeNow : stamped, storeNow, now, Passed.NONE, Order.FORWARD);
    }

    static BeatAge handedOn(ProgressMark.Watch watch, ProgressMark.Seen seen) {
        return new BeatAge(
                new ETag(watch.tag()),
                watch.written(),
                new StoreTime(seen.storeNow().epochMillis() - watch.ageMillis()),
                seen.storeNow(),
                seen.at().minus(Duration.ofMillis(watch.stoodMillis())),
                Passed.NONE,
                watch.order());
    }

    ProgressMark.Watch toHandOn(LocalTick now) {
        return new ProgressMark.Watch(
                tag.value(), now.since(since).toMillis(), byTheStore().toMillis(), order, written);
    }

    /**
     * This watch, just begun after that one of the same key.
     *
     * @param clocksDiffer by how much that one's stamp may be ahead, if two stores gave them
     */
    BeatAge after(BeatAge former, Duration clocksDiffer, LocalTick now) {
        boolean same = tag.equals(former.tag);
        Passed newest = same || former.order == Order.WENT_BACK
                ? former.passed
                : new Passed(former.stamped.minus(clocksDiffer), former.since);
        Order found = newest.orderOf(this, now);
        return new BeatAge(tag, written, stamped, storeNow, since, newest, same ? found.orWorse(former.order) : found);
    }

    /** This version is an eviction, written over that one. It goes on with that one's watch. */
    BeatAge barring(BeatAge lastBeat, LocalTick now) {
        Order found = passed.orderOf(lastBeat, now);
        return found == Order.FORWARD
                ? continuing(lastBeat)
                : new BeatAge(tag, written, stamped, storeNow, since, passed, found.orWorse(order));
    }

    /**
     * The same watch, by the clock of a move's target. A stamp that the move keeps must not rise, or the next version's, if that
     * is kept too, would look older than this one.
     */
    BeatAge shifted(Moves.Clock clock) {
        boolean isKept = order == Order.FORWARD && written != null && clock.keeps(written);
        Duration back = isKept && clock.lead().isPositive()
                ? Duration.ZERO
                : clock.lead().negated();
        Passed moved = passed.equals(Passed.NONE) ? passed : new Passed(passed.stamped.minus(back), passed.since);
        return new BeatAge(tag, null, stamped.minus(back), storeNow.minus(back), since, moved, order);
    }

    BeatAge withWritten(@Nullable StoreTime stamp) {
        return new BeatAge(tag, stamp, stamped, storeNow, since, passed, order);
    }

    BeatAge doubted() {
        return new BeatAge(tag, written, stamped, storeNow, since, passed, order.orWorse(Order.DOUBTFUL));
    }

    BeatAge wentBack(LocalTick now) {
        return new BeatAge(tag, written, stamped, storeNow, now, passed, Order.WENT_BACK);
    }

    /**
     * Whether that object is this body written again, perhaps over a beat that nobody saw and whose lease still runs. A
     * listing and a read may round one stamp differently, so a small difference means nothing.
     */
    boolean isOriginalOf(ETag otherTag, @Nullable StoreTime otherStamp) {
        return written != null
                && otherStamp != null
                && tag.equals(otherTag)
                && otherStamp.since(written).compareTo(StoreTime.WOBBLE) >= 0;
    }

    /** The watch of a copy of this version, just begun. */
    BeatAge copied(StoreTime newStamp, LocalTick now) {
        return new BeatAge(tag, newStamp, stamped, storeNow, now, passed, Order.WENT_BACK);
    }

    /** The same version, seen again. */
    BeatAge at(StoreTime later) {
        long back = storeNow.epochMillis() - later.epochMillis();
        if (back > StoreTime.WOBBLE.toMillis()) {
            return new BeatAge(tag, written, new StoreTime(stamped.epochMillis() - back), later, since, passed, order);
        }
        return back < 0 ? new BeatAge(tag, written, stamped, later, since, passed, order) : this;
    }

    /** Takes over a longer watch of the same beat, with the age that it had by the store's clock, steps and all. */
    BeatAge continuing(BeatAge other) {
        long oldest = storeNow.epochMillis() - other.at(storeNow).byTheStore().toMillis();
        Order worse = order.orWorse(other.order);
        LocalTick longest = order == other.order ? since.orEarlier(other.since) : order == worse ? since : other.since;
        return new BeatAge(
                tag,
                written,
                new StoreTime(Math.min(stamped.epochMillis(), oldest)),
                storeNow,
                longest,
                passed.since.isBefore(other.passed.since) ? other.passed : passed,
                worse);
    }

    Duration byTheStore() {
        return storeNow.since(stamped);
    }

    /** Since when it has stood if the store's clock is to be believed. No seal may rest on it. */
    LocalTick seemsSince(LocalTick now) {
        return since.orEarlier(now.minus(byTheStore()).plus(StoreTime.WOBBLE));
    }

    /** When the lease will have been watched to its end, even if our clock is fast. */
    LocalTick watchEnds(Duration stated) {
        return since.plus(Timings.waitFor(leaseFor(stated)));
    }

    /** When it will be over for a node that can date this version. */
    LocalTick seemsOver(Duration stated, LocalTick now) {
        return (order == Order.FORWARD ? seemsSince(now) : since).plus(Timings.waitFor(leaseFor(stated)));
    }

    /** Stamps come in whole seconds, so the store's clock cannot speak to a lease's fraction of one. The watch covers it. */
    boolean outlasts(Duration stated, LocalTick now) {
        boolean stampsAgree = byTheStore().toSeconds() >= leaseFor(stated).toSeconds();
        return stampsAgree && !now.isBefore(watchEnds(stated));
    }

    /** If so, its box may have named other witnesses since, and the word of those in its body proves nothing. */
    boolean mayHaveGoneBack() {
        return order != Order.FORWARD;
    }

    private Duration leaseFor(Duration stated) {
        return order == Order.WENT_BACK ? Timings.LONGEST_LEASE : stated;
    }
}
