package lamplighter.simulator.store;

import static lamplighter.simulator.kernel.Timeline.MILLISECOND;
import static lamplighter.simulator.kernel.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.BucketHealth.Access;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.kernel.VirtualProcess;
import lamplighter.simulator.kernel.World;
import org.jspecify.annotations.Nullable;

/** The store around the {@link ObjectTable}: its latency, throttle, outages and failed requests. It starts in the reference profile. */
public final class VirtualStore {
    public static final int REFERENCE_RPS = 3000;

    /** Others may be added, each with its own clock and quirks. One throttle covers them all. */
    public static final String FIRST_BUCKET = "s3://first";

    // A bucket that is worse than any of these counts as away, and the deadlines wait for its return.
    static final Duration BEARABLE_DELAY = Duration.ofMillis(500);
    private static final double BEARABLE_FAULT_SHARE = 0.1;
    private static final int BEARABLE_CAPACITY_DIVISOR = 3;

    private static final List<RequestFault> FAULTS = List.of(RequestFault.values());

    private record Refusals(boolean writes, String point, Failure failure, double share) {}

    private final World world;
    private final SeededRandom random;
    private final Whereabouts whereabouts;
    private final Map<String, Long> shutUntil = new HashMap<>();
    private final double[] shares =
            FAULTS.stream().mapToDouble(RequestFault::referenceShare).toArray();
    private final List<Integer> throttles = new ArrayList<>();
    private final List<Refusals> refusals = new ArrayList<>();
    private final double latencyScale;
    private int maxRps;
    private double tokens;
    private long filledAt;
    private long extraLatency;
    private long awayUntil;
    private long pausedUntil;
    private long uselessUntil;
    private boolean awaySilently;

    /** @param latencyScale 1 for the reference profile */
    public VirtualStore(World world, Set<StoreQuirk> quirks, int maxRps, double latencyScale) {
        this.world = world;
        this.random = world.forkRandom();
        this.whereabouts = new Whereabouts(world);
        whereabouts.add(FIRST_BUCKET, quirks);
        this.latencyScale = latencyScale;
        this.maxRps = maxRps;
        this.tokens = burst();
        throttles.add(maxRps);
    }

    /** That of the bucket which holds the cluster, or to which it is moving. */
    public ObjectTable table() {
        return whereabouts.table(whereabouts.bucket());
    }

    public Whereabouts whereabouts() {
        return whereabouts;
    }

    public Bucket connect(VirtualProcess process, Uplink uplink, String bucket) {
        return new VirtualBucket(world, this, process, uplink, bucket);
    }

    /** Requests to one bucket vanish. That is an outage unless the cluster has left it. */
    public void shut(String bucket, Duration length) {
        shutUntil.merge(bucket, world.now() + length.toNanos(), Math::max);
        if (bucket.equals(whereabouts.bucket()) || bucket.equals(whereabouts.address())) {
            uselessFor(length);
        }
    }

    boolean isShut(String bucket) {
        return world.now() < shutUntil.getOrDefault(bucket, 0L);
    }

    /** @param silently whether requests vanish, or have their connections refused */
    public void goAway(Duration length, boolean silently) {
        awayUntil = Math.max(awayUntil, world.now() + length.toNanos());
        awaySilently = silently;
        uselessFor(length);
    }

    /** Requests wait, as in its sockets, and all reach the throttle together when it runs again. */
    public void pause(Duration length) {
        pausedUntil = Math.max(pausedUntil, world.now() + length.toNanos());
        uselessFor(length);
    }

    /** Until when it answers nobody. */
    public long awayUntil() {
        return awayUntil;
    }

    /** When the last outage, or a spell as bad as one, ended or will end. */
    public long backSince() {
        return uselessUntil;
    }

    public void throttle(int rps, Duration length) {
        if (rps < throttles.getFirst() / BEARABLE_CAPACITY_DIVISOR) {
            uselessFor(length);
        }
        throttles.add(rps);
        maxRps = Collections.min(throttles);
        world.timeline().after(length, () -> {
            throttles.remove(/* index */ throttles.lastIndexOf(rps));
            maxRps = Collections.min(throttles);
        });
    }

    public void slow(Duration extra, Duration length) {
        extraLatency += extra.toNanos();
        if (extraLatency > BEARABLE_DELAY.toNanos()) {
            uselessFor(length);
        }
        world.timeline().after(length, () -> extraLatency -= extra.toNanos());
    }

    /** The fault strikes this much more of all requests, for a time. */
    public void suffer(RequestFault requestFault, double share, Duration length) {
        shares[FAULTS.indexOf(requestFault)] += share;
        if (Arrays.stream(shares).sum() > BEARABLE_FAULT_SHARE) {
            uselessFor(length);
        }
        world.timeline().after(length, () -> shares[FAULTS.indexOf(requestFault)] -= share);
    }

    /** For a time it fails that share of the writes, or of the reads, and answers the other kind as usual. */
    public void refuse(Access access, Failure.Kind kind, double share, Duration length) {
        refuse(access, "", kind, share, length);
    }

    /** As above, of only those that begin with the point, such as {@code get roster}. */
    public void refuse(Access access, String point, Failure.Kind kind, double share, Duration length) {
        String reason = kind == Failure.Kind.THROTTLED ? "503 SlowDown" : "503 ServiceUnavailable";
        refuse(new Refusals(access == Access.WRITE, point, new Failure(kind, reason), share), length);
    }

    /** For a time it answers every request with {@code NoSuchBucket}, as the S3 client reports that. */
    public void denyTheBucket(Duration length) {
        var failure = new Failure(Failure.Kind.REJECTED, "404 NoSuchBucket", true);
        refuse(new Refusals(true, "", failure, 1), length);
        refuse(new Refusals(false, "", failure, 1), length);
    }

    /** For a time the key is listed and can be written, and every read of it gives 404. */
    public void hide(String key, Duration length) {
        table().hide(key, length);
        if (key.startsWith(RosterHead.KEY) || key.equals(Cluster.KEY)) {
            uselessFor(length); // No node can follow the fleet without these.
        }
    }

    private void refuse(Refusals spell, Duration length) {
        refusals.add(spell);
        uselessFor(length);
        world.timeline().after(length, () -> refusals.remove(spell));
    }

    @Nullable
    Failure drawRefusal(Call call, String point) {
        for (Refusals spell : refusals) {
            if (spell.writes == (call == Call.PUT || call == Call.DELETE)
                    && point.startsWith(spell.point)
                    && random.chance(spell.share)) {
                return spell.failure;
            }
        }
        return null;
    }

    boolean isAway() {
        return world.now() < awayUntil;
    }

    long pauseLeft() {
        return Math.max(0, pausedUntil - world.now());
    }

    boolean isAwaySilently() {
        return awaySilently;
    }

    boolean admitsOneMore() {
        tokens = Math.min(burst(), tokens + (double) (world.now() - filledAt) / SECOND * maxRps);
        filledAt = world.now();
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }

    long drawLatency(Call call) {
        return (long) (call.drawLatency(random) * latencyScale) + extraLatency;
    }

    long refusalLatency() {
        return 10 * MILLISECOND + extraLatency;
    }

    @Nullable
    RequestFault drawMishap(Call call) {
        double draw = random.nextDouble();
        for (int i = 0; i < shares.length; i++) {
            draw -= shares[i];
            if (draw < 0) {
                return FAULTS.get(i) == RequestFault.CONFLICT && call != Call.PUT ? null : FAULTS.get(i);
            }
        }
        return null;
    }

    private void uselessFor(Duration length) {
        uselessUntil = Math.max(uselessUntil, world.now() + length.toNanos());
    }

    private double burst() {
        return Math.max(2, maxRps / 10.0);
    }
}
