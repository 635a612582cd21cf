package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.bucket.RequestPermits;
import lamplighter.protocol.state.cluster.ClusterBucket;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.Buckets;
import lamplighter.protocol.state.move.MovingBucket;
import lamplighter.simulator.kernel.Cores;
import lamplighter.simulator.kernel.MachineClock;
import lamplighter.simulator.kernel.VirtualProcess;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/** A computer: its clock, its paths to the bucket and to other machines, and the faults that strike all it runs. */
public abstract class Machine {
    final SimulatedFleet fleet;
    final World world;
    private final String name;
    private final String pool;
    private final MachineClock clock;
    private final Uplink uplink;
    private final List<VirtualProcess> processes = new ArrayList<>();
    private final Map<Machine, Long> pathsCutUntil = new HashMap<>();
    private final Map<Machine, Long> refusingUntil = new HashMap<>();
    private final Map<Machine, Long> connectionsLostAt = new HashMap<>();
    private @Nullable Cores cores;
    private String bucket;
    private boolean powered = true;
    private long pausedUntil;
    private long clockStoodUntil = -1;
    private long isolatedUntil;
    private long outwardDelay;
    private long inwardDelay;

    Machine(SimulatedFleet fleet, String name, String pool) {
        this.fleet = fleet;
        this.world = fleet.world();
        this.name = name;
        this.pool = pool;
        this.bucket = fleet.store().whereabouts().address();
        this.clock = new MachineClock(world.timeline(), world.forkRandom());
        this.uplink = new Uplink(world, name, fleet.spec().roundTripToBucket(pool));
    }

    /** The process that runs the protocol, or the last one that did. */
    public abstract VirtualProcess process();

    /** Starts that process anew, after it has ended. */
    abstract void launch();

    public String name() {
        return name;
    }

    public String pool() {
        return pool;
    }

    public MachineClock clock() {
        return clock;
    }

    public Uplink uplink() {
        return uplink;
    }

    /** Powers the machine on, and starts its process unless that is alive. A paused machine does so once it wakes. */
    public void start() {
        powerOn();
        if (isPaused()) {
            world.timeline().at(pausedUntil, this::start);
        } else if (!process().isAlive()) {
            world.trace(name, () -> "starts");
            launch();
        }
    }

    void powerOn() {
        powered = true;
    }

    /** From now on its processes pay for their work, on cores that other machines may share. */
    public void runOn(Cores shared) {
        cores = shared;
        processes.forEach(process -> process.runOn(shared));
    }

    /** SIGKILL for the process alone. Its sockets are reset. */
    public void kill() {
        process().kill();
    }

    /** Everything stops, and nobody is told. */
    public void powerOff() {
        powered = false;
        processes.forEach(VirtualProcess::kill);
    }

    /** Everything stops for a time, while the clock runs on. */
    public void pause(Duration length) {
        pausedUntil = Math.max(pausedUntil, world.now() + length.toNanos());
        processes.forEach(process -> process.pause(length));
    }

    /** A pause that the machine cannot detect, because its clock stands still too. */
    public void suspend(Duration length) {
        clock.standStill(true);
        clockStoodUntil = Math.max(clockStoodUntil, world.now() + length.toNanos());
        world.timeline().at(clockStoodUntil, () -> clock.standStill(world.now() < clockStoodUntil));
        pause(length);
    }

    /** Nothing passes between this machine and any box or edge. What was sent arrives afterwards, as with TCP. */
    public void isolate(Duration length) {
        isolatedUntil = Math.max(isolatedUntil, world.now() + length.toNanos());
    }

    /** As {@link #isolate}, for what this machine sends to one other. */
    public void cutPathTo(Machine other, Duration length) {
        pathsCutUntil.merge(other, world.now() + length.toNanos(), Math::max);
    }

    /** New connections from the other machine are reset. Those that are open live on. */
    public void refuseConnectionsFrom(Machine other, Duration length) {
        refusingUntil.merge(other, world.now() + length.toNanos(), Math::max);
    }

    /** The connections that are open between the two go silent for good. New ones work. */
    public void loseConnectionsWith(Machine other) {
        connectionsLostAt.put(other, world.now());
        other.connectionsLostAt.put(this, world.now());
    }

    public void slowLinks(Duration outward, Duration inward, Duration length) {
        outwardDelay += outward.toNanos();
        inwardDelay += inward.toNanos();
        world.timeline().after(length, () -> {
            outwardDelay -= outward.toNanos();
            inwardDelay -= inward.toNanos();
        });
    }

    public boolean isPowered() {
        return powered;
    }

    public boolean isPaused() {
        return world.now() < pausedUntil;
    }

    /** Whether the clock has stood still at any time since then, so that what it timed may be older than it thinks. */
    public boolean clockStoodSince(long time) {
        return clockStoodUntil >= time;
    }

    /** Since when the process has been running and in reach of the bucket; in the future if it is not. */
    public long inTouchSince() {
        return process().isRunning()
                ? Math.max(
                        process().runningSince(),
                        Math.max(uplink.openSince(), fleet.store().backSince()))
                : Long.MAX_VALUE / 2;
    }

    /** When the path to the other machine next carries anything. */
    long pathOpensAt(Machine other) {
        return Math.max(Math.max(isolatedUntil, other.isolatedUntil), pathsCutUntil.getOrDefault(other, 0L));
    }

    boolean refusesConnectionsFrom(Machine other) {
        return world.now() < refusingUntil.getOrDefault(other, 0L);
    }

    boolean hasLostConnectionsSince(Machine other, long openedAt) {
        return openedAt < connectionsLostAt.getOrDefault(other, 0L);
    }

    long delayTo(Machine other) {
        return outwardDelay + other.inwardDelay;
    }

    VirtualProcess spawn(String processName) {
        processes.removeIf(process -> !process.isAlive());
        var process = new VirtualProcess(world, processName, clock);
        if (cores != null) {
            process.runOn(cores);
        }
        processes.add(process);
        return process;
    }

    /** The {@code --bucket} of the processes that start from now on. */
    public void setBucket(String address) {
        bucket = address;
    }

    public boolean hasTheClustersAddress() {
        return bucket.equals(fleet.store().whereabouts().address());
    }

    Context contextOf(VirtualProcess process) {
        Context whole = wholeContextOf(process);
        return fleet.mayMove()
                ? whole.on(new MovingBucket(whole.on(new ClusterBucket(whole.bucket())), bucketsOf(process), _ -> {}))
                : whole;
    }

    BucketAddress bucketAddress() {
        return new BucketAddress(bucket, null);
    }

    Buckets bucketsOf(VirtualProcess process) {
        return address -> fleet.store().connect(process, uplink, address.bucket());
    }

    Context wholeContextOf(VirtualProcess process) {
        return new Context(
                process,
                fleet.store().connect(process, uplink, bucket),
                world.forkRandom(),
                (event, message) -> report(process, event, message),
                new BucketHealth(),
                fleet.decoder(),
                RequestPermits.RESERVED,
                Sender.SELF);
    }

    private void report(VirtualProcess process, Event event, String message) {
        if (process.isAlive()) {
            world.counters().add(event);
            world.imprint(message.hashCode());
            world.trace(process.name(), () -> event + ": " + message);
            fleet.observer().reported(this, event, message);
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
