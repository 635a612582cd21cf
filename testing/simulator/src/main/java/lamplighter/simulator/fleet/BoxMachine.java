package lamplighter.simulator.fleet;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import lamplighter.protocol.agent.Memory;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.simulator.kernel.VirtualProcess;
import org.jspecify.annotations.Nullable;

/** A serving machine. Two of them may have one name. */
public final class BoxMachine extends Machine {
    private static final long NEVER = Long.MAX_VALUE / 2;

    final DataFolder memory = new DataFolder();
    final PageMap pages = new PageMap();
    /** The images that it has fetched. */
    final Set<String> images = new HashSet<>();

    final ModelLogbook logbook;

    private final Hardware hardware;
    private final ModelRelay relay;
    private final String address;
    private final boolean dialsOut;
    private final double weight;
    private Agent agent;
    private int runs;
    private boolean healthy = true;

    private long willingSince;

    BoxMachine(SimulatedFleet fleet, String name, String pool, String address, double weight, BoxSize size) {
        super(fleet, name, pool);
        this.address = address;
        this.dialsOut = fleet.dialsOut(fleet.boxes().size());
        this.weight = weight;
        this.hardware = new Hardware(world.timeline(), size);
        this.relay = new ModelRelay(hardware);
        this.logbook = new ModelLogbook(this, address);
        this.agent = newAgent();
    }

    public Hardware hardware() {
        return hardware;
    }

    public ModelRelay relay() {
        return relay;
    }

    public Profile profile() {
        return agent.profile();
    }

    public Agent agent() {
        return agent;
    }

    @Override
    public VirtualProcess process() {
        return agent.process();
    }

    @Override
    public void kill() {
        agent.exit();
    }

    @Override
    public void powerOff() {
        super.powerOff();
        logbook.powerOff();
        agent.apps().vanish();
    }

    @Override
    public void start() {
        if (!isPowered()) {
            logbook.boot();
        }
        super.start();
    }

    /** Powers it on, and starts its agent once its kernel has run for so long. */
    public void boot(Duration length) {
        if (!isPowered()) {
            logbook.boot();
            powerOn();
        }
        world.timeline().after(length, () -> {
            if (isPowered()) {
                start();
            }
        });
    }

    /** Its {@code --data} becomes a copy of the other's. */
    public void copyDiskOf(BoxMachine original) {
        memory.kept = original.memory.kept;
        logbook.copyDiskOf(original.logbook);
    }

    /** A whole copy of it as it is now, with its hardware id, and without power. */
    public BoxMachine cloned() {
        BoxMachine clone = fleet.addTwin(this);
        clone.powerOff();
        clone.copyDiskOf(this);
        clone.logbook.copyHardwareIdOf(logbook);
        return clone;
    }

    @Override
    public void pause(Duration length) {
        super.pause(length);
        agent.apps().lurch();
    }

    /** SIGTERM: the agent hands over what it holds, and exits. */
    public void terminate(Runnable exited) {
        agent.terminate(exited);
    }

    /** Empties its {@code --data}. */
    public void wipe() {
        images.clear();
        pages.wipe();
        logbook.wipe();
        memory.kept = null;
        memory.keptElsewhere = null;
    }

    /** From its next start, it takes the bucket for one at another address. */
    public void changeBucketAddress() {
        memory.keptElsewhere = memory.kept;
        memory.kept = null;
    }

    /** What the health command says from now on. */
    public void setHealthy(boolean isHealthy) {
        healthy = isHealthy;
        reportHealth();
    }

    /** What the agent itself has found, or null. */
    private void reportHealth() {
        willingSince = world.now();
        Agent current = agent;
        String complaint = healthy ? null : "the health command exited with 1";
        current.process().execute(() -> current.box().healthy(complaint == null, requireNonNullElse(complaint, "")));
    }

    /** Since when the box has been healthy, not shutting down, and alone in its name. */
    public long willingSince() {
        return healthy && !agent.isTerminating() && !hasLiveTwin() ? willingSince : NEVER;
    }

    @Override
    void launch() {
        agent.resetSockets();
        agent = newAgent();
        if (!healthy) {}
    }

    private boolean hasLiveTwin() {
        return fleet.boxes().stream()
                .anyMatch(other -> other != this
                        && other.name().equals(name())
                        && other.process().isAlive());
    }

    private Agent newAgent() {
        BoxSize size = hardware.size();
        var started = new Agent(
                this,
                new Profile(
                        name(),
                        pool(),
                        dialsOut ? Profile.DIAL_OUT : address,
                        address + "#" + ++runs,
                        weight,
                        "sim",
                        new TreeMap<>(size.labels()),
                        size.capacity()));
        fleet.register(started);
        return started;
    }

    static final class DataFolder implements Memory {
        private @Nullable Seen kept;
        private @Nullable Seen keptElsewhere;

        @Override
        public Optional<Seen> recall() {
            return Optional.ofNullable(kept);
        }

        @Override
        public Optional<Seen> recallElsewhere() {
            return Optional.ofNullable(keptElsewhere);
        }

        @Override
        public void keep(Seen seen) {
            keptElsewhere = null;
            kept = seen;
        }
    }
}
