package lamplighter.simulator.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import lamplighter.simulator.kernel.World;
import org.jspecify.annotations.Nullable;

/** One machine's path to the bucket. Cuts and delays add up, so faults may overlap. */
public final class Uplink {
    /**
     * A scripted delay for the requests that match, until a time.
     *
     * @param point how a matching request begins, such as {@code put beats/}
     */
    record Holdup(String point, Duration request, Duration reply, long until) {}

    private final List<Holdup> holdups = new ArrayList<>();
    private final Map<String, Long> throttledUntil = new TreeMap<>();
    private final Set<String> lockedOutOf = new HashSet<>();
    private final World world;
    private final String name;
    private long roundTrip;
    private long reachedTheClusterAt = Long.MIN_VALUE;
    private long cutUntil;
    private long rejectedUntil;
    private long rosterForbiddenUntil;
    private long uselessUntil;

    public Uplink(World world, String name, Duration roundTrip) {
        this.world = world;
        this.name = name;
        this.roundTrip = roundTrip.toNanos();
    }

    public String name() {
        return name;
    }

    /** Nothing gets through either way, and nothing says so. */
    public void cut(Duration length) {
        cutUntil = Math.max(cutUntil, world.now() + length.toNanos());
        uselessFor(length);
    }

    /** The store answers 403 to everything, as when the machine's credentials have expired. */
    public void reject(Duration length) {
        rejectedUntil = Math.max(rejectedUntil, world.now() + length.toNanos());
        uselessFor(length);
    }

    /** The store answers 403 to every write of the roster, as it does under an edge's policy. */
    public void forbidRoster(Duration length) {
        rosterForbiddenUntil = Math.max(rosterForbiddenUntil, world.now() + length.toNanos());
    }

    /** For a time, the store throttles every request that begins with the point, such as {@code put apps/}. */
    public void throttle(String point, Duration length) {
        throttledUntil.merge(point, world.now() + length.toNanos(), Math::max);
        uselessFor(length);
    }

    /** Whether the machine's credentials open that bucket. */
    public void setAccess(String bucket, boolean opens) {
        var _ = opens ? lockedOutOf.remove(bucket) : lockedOutOf.add(bucket);
    }

    boolean isLockedOutOf(String bucket) {
        return lockedOutOf.contains(bucket);
    }

    public void slow(Duration extra, Duration length) {
        if (extra.compareTo(VirtualStore.BEARABLE_DELAY) > 0) {
            uselessFor(length.plus(extra));
        }
        roundTrip += extra.toNanos();
        world.timeline().after(length, () -> roundTrip -= extra.toNanos());
    }

    /** For a time, requests that begin with the point, such as {@code put beats/}, arrive this much later. */
    public void delayRequests(String point, Duration delay, Duration length) {
        uselessFor(length);
        holdups.add(new Holdup(point, delay, Duration.ZERO, world.now() + length.toNanos()));
    }

    /** The same for their answers. Beyond the client's timeout, an answer is lost. */
    public void delayReplies(String point, Duration delay, Duration length) {
        uselessFor(length);
        holdups.add(new Holdup(point, Duration.ZERO, delay, world.now() + length.toNanos()));
    }

    /** When the path last became, or will become, good enough for the deadlines to apply. */
    public long openSince() {
        return uselessUntil;
    }

    public boolean isCut() {
        return world.now() < cutUntil;
    }

    boolean throttles(String point) {
        return !throttledUntil.isEmpty()
                && throttledUntil.entrySet().stream()
                        .anyMatch(spell -> world.now() < spell.getValue() && point.startsWith(spell.getKey()));
    }

    boolean rejects(String point) {
        return world.now() < rejectedUntil || (world.now() < rosterForbiddenUntil && point.equals("put roster"));
    }

    @Nullable
    Holdup holdupOf(String point) {
        for (Holdup holdup : holdups) {
            if (world.now() < holdup.until && point.startsWith(holdup.point)) {
                return holdup;
            }
        }
        return null;
    }

    long oneWay() {
        return roundTrip / 2;
    }

    private void uselessFor(Duration length) {
        uselessUntil = Math.max(uselessUntil, world.now() + length.toNanos());
    }

    @Override
    public String toString() {
        return name;
    }

    void reachedTheCluster() {
        reachedTheClusterAt = world.now();
    }

    /** Whether a request has arrived at the cluster's own bucket, and not only at one that it has left. */
    public boolean hasReachedTheClusterSince(long time) {
        return reachedTheClusterAt >= time;
    }
}
