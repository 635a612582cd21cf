package lamplighter.protocol.routing;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the requests that an edge holds, in time and in number, and keeps a reserve for the others (rule 14).
 *
 * <p>Each app and each box may hold only a multiple of the places that are still free. So one alone gets a fixed share,
 * many share the rest evenly, and a newcomer finds a place. Any thread may call.
 *
 * <table>
 *   <caption>The most that is held, as a share of the limit</caption>
 *   <tr><th>waiting for<th>one app<th>one box<th>all
 *   <tr><td>a box<td>3/8<td>1/2<td>3/4, which leaves connections for the boxes that work
 *   <tr><td>the bucket, as every request then is<td>16/17<td>all<td>all
 * </table>
 *
 * <p>A request that waits for a planned move takes none of these places, since a move is to fail none that its app could have
 * had under way. Its share of the edge's connections bounds it, as it does those.
 *
 * <p>A request whose app is slow to start is held too, in its {@link Line}. One of each line waits at the box. That takes a
 * connection to the box, so only a sixth as many may have such a <em>seat</em>.
 */
public final class HeldRequests {
    /**
     * Whose share a held request takes.
     *
     * @param app null if the edge does not know it yet
     * @param box the incarnation that it waits for, or the empty string for a slot that has had none; null if the whole fleet is waiting
     * @param moving whether it waits for a planned move
     */
    public record Account(@Nullable String app, @Nullable String box, boolean moving) {
        public Account(@Nullable String app, @Nullable String box) {
            this(app, box, false);
        }
    }

    private static final int BOX_TIMES_FREE = 2;
    private static final int APP_TIMES_FREE_IN_OUTAGE = 16;

    /** Time for a moved app to start, and to answer the requests that its box has taken in. */
    private static final Duration CATCHING_UP = Duration.ofSeconds(10);

    private static final int PLACES_PER_SEAT = 6;

    /** Every request takes the lock of its box's lines, so boxes are spread over this many. */
    private static final int LOCKS = 64;

    private final List<Lines> lines = Stream.generate(Lines::new).limit(LOCKS).toList();
    private final Pool places;
    private final Pool seats;
    private final Duration timeout;

    /** By app, oldest first. */
    private final LinkedHashMap<String, LocalTick> releasedAt = new LinkedHashMap<>();

    /** Until then an app may have been released lately. It spares other requests the lock. */
    private volatile LocalTick anyCatchesUpUntil = LocalTick.LONG_AGO;

    private int moving;

    public HeldRequests(int limit, Duration timeout) {
        places = new Pool(limit);
        seats = new Pool(Math.ceilDiv(limit, PLACES_PER_SEAT));
        this.timeout = timeout;
    }

    public synchronized int count() {
        return places.count + moving;
    }

    Duration timeout() {
        return timeout;
    }

    synchronized boolean take(Account account) {
        if (!account.moving() && !places.fits(account)) {
            return false;
        }
        add(account, 1);
        return true;
    }

    synchronized void release(Account account) {
        add(account, -1);
    }

    /** Takes a place and a seat, or neither. */
    synchronized boolean takeSeat(Account account) {
        if (!seats.fits(account) || !take(account)) {
            return false;
        }
        seats.add(account, 1);
        return true;
    }

    synchronized void releaseSeat(Account account) {
        seats.add(account, -1);
        release(account);
    }

    synchronized void releasedFromAMove(String app, LocalTick now) {
        releasedAt.putLast(app, now);
        anyCatchesUpUntil = anyCatchesUpUntil.orLater(now.plus(CATCHING_UP));
        while (releasedAt.firstEntry().getValue().plus(CATCHING_UP).isBefore(now)) {
            releasedAt.pollFirstEntry();
        }
    }

    boolean releasedLately(String app, LocalTick now) {
        return now.isBefore(anyCatchesUpUntil) && now.isBefore(lastReleased(app).plus(CATCHING_UP));
    }

    private synchronized LocalTick lastReleased(String app) {
        return releasedAt.getOrDefault(app, LocalTick.LONG_AGO);
    }

    Line.Ticket ticket(Lines.Key key, LocalTick arrived, Scheduler scheduler, Runnable called) {
        return lines.get(Math.floorMod(key.box().hashCode(), LOCKS)).ticket(key, arrived, scheduler, called);
    }

    private void add(Account account, int change) {
        if (account.moving()) {
            moving += change;
        } else {
            places.add(account, change);
        }
    }

    private static final class Pool {
        private final int limit;
        private final Map<String, Integer> byApp = new HashMap<>();
        private final Map<String, Integer> byBox = new HashMap<>();
        private int count;

        Pool(int limit) {
            this.limit = limit;
        }

        boolean fits(Account account) {
            long free = (account.box() == null ? limit : limit - limit / 4L) - count;
            int ofApp = account.app() == null ? 0 : byApp.getOrDefault(account.app(), 0);
            return account.box() == null
                    ? ofApp < APP_TIMES_FREE_IN_OUTAGE * free
                    : ofApp < free && byBox.getOrDefault(account.box(), 0) < BOX_TIMES_FREE * free;
        }

        void add(Account account, int change) {
            count += change;
            add(byApp, account.app(), change);
            add(byBox, account.box(), change);
        }

        private static void add(Map<String, Integer> counts, @Nullable String key, int change) {
            if (key != null) {
                counts.merge(key, change, (before, _) -> before + change == 0 ? null : before + change);
            }
        }
    }
}
