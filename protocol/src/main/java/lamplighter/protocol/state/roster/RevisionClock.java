package lamplighter.protocol.state.roster;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Timings;
import org.jspecify.annotations.Nullable;

/**
 * The roster's recent revisions and when this node saw them, which lets two nodes date an event without comparing
 * clocks. A box says: "I sent this beat so long after a read that still showed revision R". That read began before R
 * was replaced, and so before anyone saw a later revision. Whoever did can count the beat's lease from then, as if it
 * had watched the beat all along (rule 6).
 */
public final class RevisionClock {

    /** Something happened at most this long after the start of a read that showed the revision. */
    public record Offset(long revision, long afterMillis) {}

    /** @param current when the last read that showed it began */
    public record SeenRevision(long revision, LocalTick seen, StoreTime storeTime, LocalTick current) {
        Offset to(LocalTick event) {
            return new Offset(revision, event.since(current).toMillis() + 1);
        }

        /** Whether the store's clock has kept pace with ours since then. */
        boolean isSteadyUntil(LocalTick now, StoreTime storeNow) {
            Duration ours = now.since(seen);
            Duration tolerated = Timings.atMost(ours).minus(ours).plus(StoreTime.WOBBLE);
            return storeNow.since(storeTime).minus(ours).abs().compareTo(tolerated) <= 0;
        }
    }

    /** The store's clock at some moment between two readings of ours. */
    public record ClockReading(LocalTick began, LocalTick ended, StoreTime storeTime) {
        boolean showsAJumpSince(ClockReading earlier) {
            Duration theirs = storeTime.since(earlier.storeTime);
            Duration most = Timings.atMost(ended.since(earlier.began)).plus(StoreTime.WOBBLE);
            Duration least = Timings.surely(began.since(earlier.ended)).minus(StoreTime.WOBBLE);
            return theirs.compareTo(most) > 0 || theirs.compareTo(least) < 0;
        }
    }

    /** As an agent passes it to its successor, which has the same clock. */
    public record Saved(
            long floor,
            List<SeenRevision> revisions,
            boolean newestCameLate,
            @Nullable ClockReading lastReading) {}

    /** Every running box has polled since a revision of this age was replaced, even across a change of wardens. */
    private static final Duration SEEN_BY_ALL = Duration.ofSeconds(30);

    private static final Duration LEAST_GAP = Duration.ofSeconds(1);
    private static final int KEPT = 128;

    /** Newest first. */
    private final Deque<SeenRevision> revisions = new ArrayDeque<>();

    private long floor;
    private boolean newestCameLate;

    private @Nullable ClockReading lastReading;

    public Saved save() {
        return new Saved(floor, List.copyOf(revisions), newestCameLate, lastReading);
    }

    /** In place of the few that a new agent has seen, which would date no beat sent before the next revision. */
    public void restore(Saved saved) {
        if (saved.floor() == floor) {
            revisions.clear();
            revisions.addAll(saved.revisions());
            newestCameLate = saved.newestCameLate();
            lastReading = saved.lastReading();
        }
    }

    void read(RosterHead head, LocalTick began, LocalTick now, StoreTime storeNow) {
        if (head.floor() != floor) { // Before a recover, a revision's number may have been issued twice.
            floor = head.floor();
            revisions.clear();
        }
        var reading = new ClockReading(began, now, storeNow);
        if (lastReading != null && reading.showsAJumpSince(lastReading)) {
            // If ours stood still, every span across the jump is too short. If the store's stepped, it may step back.
            revisions.clear();
        }
        lastReading = reading;
        long revision = head.revision();
        SeenRevision newest = revisions.peekFirst();
        boolean late = !now.isBefore(began.plus(StoreTime.GRAIN));
        boolean same = newest != null && revision == newest.revision();
        if (newest != null && same && newestCameLate && !late && !newest.isSteadyUntil(now, storeNow)) {
            // That reply told an old time, and would never look steady. This one counts as the first sight instead.
            revisions.removeFirst();
            revisions.addFirst(new SeenRevision(revision, now, storeNow, began));
            newestCameLate = false;
        } else if (newest != null && same) {
            revisions.removeFirst();
            revisions.addFirst(new SeenRevision(revision, newest.seen(), newest.storeTime(), began));
        } else if (newest == null
                || (revision > newest.revision()
                        && newest.seen().plus(LEAST_GAP).isBefore(now))) {
            revisions.addFirst(new SeenRevision(revision, now, storeNow, began));
            newestCameLate = late;
            if (revisions.size() > KEPT) {
                revisions.removeLast();
            }
        }
    }

    /** Whether the store's clock has kept pace with ours since it showed an earlier time, and that revision or an older one. */
    public boolean isSteadySince(StoreTime then, long revision, StoreTime storeNow, LocalTick now) {
        return revisions.stream()
                .filter(known -> known.revision() <= revision)
                .anyMatch(known -> known.storeTime().since(then).isNegative() && known.isSteadyUntil(now, storeNow));
    }

    /**
     * Dates this moment twice: closely, for a node that started lately, and from afar, for one that polls seldom. A young agent goes back
     * as far as it can, since it may be the only one to have seen the newest revision before an outage.
     */
    public List<Offset> offsets(LocalTick now) {
        var offsets = new ArrayList<Offset>();
        revisions.stream()
                .skip(revisions.size() > 1 ? 1 : 0)
                .findFirst()
                .ifPresent(close -> offsets.add(close.to(now)));
        revisions.stream()
                .skip(2)
                .filter(known -> known.current().plus(SEEN_BY_ALL).isBefore(now))
                .findFirst()
                .or(() -> Optional.ofNullable(revisions.size() > 2 ? revisions.peekLast() : null))
                .ifPresent(old -> offsets.add(old.to(now)));
        return offsets;
    }

    /**
     * A moment by which an object that has just been read was both sent, on the evidence of its offsets, and stored, on
     * that of its stamp. If they prove nothing, or the store's clock has stepped, that is now.
     */
    public LocalTick writtenBy(List<Offset> offsets, StoreTime stamped, StoreTime storeNow, LocalTick now) {
        LocalTick stored = now.minus(Timings.surely(storeNow.since(stamped))).plus(StoreTime.WOBBLE);
        LocalTick sent = sentBy(offsets, storeNow, now);
        return sent.orLater(stored).orEarlier(now);
    }

    /** The same for its sending alone. A write that lands late was sent long before it was stored. */
    public LocalTick sentBy(List<Offset> offsets, StoreTime storeNow, LocalTick now) {
        LocalTick sent = now;
        for (SeenRevision known : revisions) {
            for (Offset offset : offsets) {
                if (offset.revision() < known.revision() && known.isSteadyUntil(now, storeNow)) {
                    sent = sent.orEarlier(known.seen().plus(Timings.atMost(Duration.ofMillis(offset.afterMillis()))));
                }
            }
        }
        return sent;
    }
}
