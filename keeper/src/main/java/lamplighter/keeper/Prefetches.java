package lamplighter.keeper;

import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.volume.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the objects that a volume fetches before a read needs them. First come those ahead of a sequential reader, then the last run's
 * hot objects, and then the fill.
 *
 * <p>Only reads that wait for the bucket add to the fill, and the faster they come, the more each adds. So an app that is held up by its
 * cold volume soon has the whole link, while an idle volume and an ordinary start fetch nothing more (journal/filling-a-volume.md).
 *
 * <p>Fewer are kept in flight whenever they come late, since then they are queueing for a link or a core that others need (rule 27).
 * A fill also makes way for volumes that are starting, or that miss only now and then.
 */
final class Prefetches {
    /** Fewer than a volume may download at once, so that a read which somebody waits for never queues behind these. */
    private static final int MOST_AT_ONCE = 16;

    private static final int FIRST_AT_ONCE = 4;
    private static final int MOST_HOT_AT_ONCE = 8;

    /** More are not taken. The reads that miss them add them to the fill. */
    private static final int MOST_AHEAD = 64;

    /** More are not taken, so this is the most that is fetched after the app's last miss. */
    private static final int MOST_IN_FILL = 256;

    /** Twice what is fetched in the time of one miss, so that a single reader keeps the link busy. */
    private static final int MOST_FOR_A_MISS = 2 * MOST_AT_ONCE;

    /** So many misses add nothing: enough to open a database and answer a request. */
    private static final int FREE_MISSES = 16;

    /** In this time a miss fades to 1/e. So a steady four a second add nothing either. */
    private static final Duration MEMORY = Duration.ofSeconds(4);

    /** Beyond the quickest fetch. It is more than a store's own latency varies by. */
    private static final Duration LATE = Duration.ofMillis(150);

    /** A smaller object says too little of how long a full one must take. */
    private static final int TIMED_BYTES = 512 << 10;

    private static final Duration PAUSE_AFTER_THROTTLE = Duration.ofSeconds(1);

    /** About what a cold wake has left to do after a miss. */
    private static final Duration WAY_MADE_FOR = Duration.ofMillis(300);

    /** Not none, or a box with many such volumes would never fill one. */
    private static final int AT_ONCE_WHILE_MAKING_WAY = 2;

    private final Context context;
    private final Predicate<ObjectId> isLacking;
    private final BooleanSupplier cacheHasRoom;
    private final AtomicReference<LocalTick> lightMissAt;
    private final SequencedSet<ObjectId> ahead = new LinkedHashSet<>();
    private final SequencedSet<ObjectId> hot = new LinkedHashSet<>();
    private final SequencedSet<ObjectId> fill = new LinkedHashSet<>();
    private double misses;
    private LocalTick missedAt = LocalTick.LONG_AGO;
    private @Nullable Duration quickest;
    private int inFlight;
    private int atOnce = FIRST_AT_ONCE;

    /** It falls to one whenever a read needs an object that was not planned, since this run may be unlike the last. */
    private int hotAtOnce = MOST_HOT_AT_ONCE;

    private int unplanned;

    /**
     * @param isLacking whether an object is neither cached nor on its way
     * @param lightMissAt shared by the box's volumes. Loading counts as such a miss.
     */
    Prefetches(
            Context context,
            Predicate<ObjectId> isLacking,
            BooleanSupplier cacheHasRoom,
            AtomicReference<LocalTick> lightMissAt) {
        this.context = context;
        this.isLacking = isLacking;
        this.cacheHasRoom = cacheHasRoom;
        this.lightMissAt = lightMissAt;
        lightMissAt.set(context.now());
    }

    void addHot(Collection<ObjectId> objects) {
        hot.addAll(objects);
    }

    void addAhead(Collection<ObjectId> objects) {
        take(objects.iterator(), ahead, MOST_AHEAD);
    }

    /** @param neighbours what the app is likeliest to miss next. Only as many are drawn as this miss has earned. */
    void missed(Iterator<ObjectId> neighbours) {
        LocalTick now = context.now();
        misses = 1 + misses * Math.exp(-Spans.seconds(now.since(missedAt)) / Spans.seconds(MEMORY));
        missedAt = now;
        int earned = (int) Math.min(MOST_FOR_A_MISS, misses - FREE_MISSES);
        if (earned <= 0) {
            lightMissAt.set(now);
        } else if (cacheHasRoom.getAsBoolean()) {
            take(neighbours, fill, Math.min(MOST_IN_FILL, fill.size() + earned));
        }
    }

    private void take(Iterator<ObjectId> objects, SequencedSet<ObjectId> into, int most) {
        while (into.size() < most && objects.hasNext()) {
            ObjectId object = objects.next();
            if (isLacking.test(object)) {
                into.add(object);
            }
        }
    }

    /** False if it was not planned. */
    boolean remove(ObjectId object) {
        boolean wasAhead = ahead.remove(object);
        boolean wasHot = hot.remove(object);
        return fill.remove(object) || wasAhead || wasHot;
    }

    /** A read has begun to fetch the object. Run the result when it has come. */
    Runnable demanded(ObjectId object) {
        if (remove(object)) {
            return () -> {};
        }
        hotAtOnce = 1;
        unplanned++;
        return () -> unplanned--;
    }

    /** One to fetch now, if any. Call {@link #fetched} when it has come. */
    @Nullable
    ObjectId next() {
        for (var queue = nextQueue(); queue != null; queue = nextQueue()) {
            ObjectId object = queue.removeFirst();
            if (isLacking.test(object)) {
                inFlight++;
                return object;
            }
        }
        return null;
    }

    private @Nullable SequencedSet<ObjectId> nextQueue() {
        if (!ahead.isEmpty()) {
            return inFlight < atOnce ? ahead : null;
        }
        if (!fill.isEmpty() && mayFill()) {
            boolean makesWay = !context.elapsed(Objects.requireNonNull(lightMissAt.get()), WAY_MADE_FOR);
            return inFlight >= Math.min(atOnce, makesWay ? AT_ONCE_WHILE_MAKING_WAY : MOST_AT_ONCE)
                    ? null
                    : hot.isEmpty() ? fill : hot;
        }
        return !hot.isEmpty() && inFlight < hotAtOnce ? hot : null;
    }

    private boolean mayFill() {
        return cacheHasRoom.getAsBoolean()
                && context.elapsed(context.bucketHealth().anyThrottledAt(), PAUSE_AFTER_THROTTLE);
    }

    void fetched(ObjectId object, Duration took) {
        inFlight--;
        hotAtOnce = unplanned > 0 ? 1 : Math.min(MOST_HOT_AT_ONCE, hotAtOnce + 1);
        if (object.length() >= TIMED_BYTES) {
            quickest = quickest == null ? took : Spans.min(quickest, took);
        }
        boolean isLate = quickest != null && took.minus(quickest).compareTo(LATE) > 0;
        atOnce = Math.clamp(atOnce + (isLate ? -1 : 1), 1, MOST_AT_ONCE);
    }
}
