package lamplighter.simulator.fleet;

import java.util.Optional;
import lamplighter.protocol.agent.lease.Logbook;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.simulator.kernel.Timeline;
import org.jspecify.annotations.Nullable;

/** A machine's logbook, with what tells its boots apart. The time of the file's last change never helps, as if the wall clock were wrong. */
final class ModelLogbook implements Logbook {
    private static final long SYNC_TAKES = 10 * Timeline.MILLISECOND;

    private final BoxMachine machine;
    private final String address;
    private Boot boot;
    private LocalTick bootBegan;
    private int boots;
    private @Nullable Entry latest;
    private @Nullable Entry before;
    private long syncedAt;

    /** The machine has been running for long. */
    ModelLogbook(BoxMachine machine, String address) {
        this.machine = machine;
        this.address = address;
        boot = new Boot(address, address);
        bootBegan = LocalTick.LONG_AGO;
    }

    @Override
    public Optional<Found> found() {
        return Optional.ofNullable(latest).map(entry -> new Found(entry, boot, bootBegan, LocalTick.LONG_AGO));
    }

    @Override
    public void landed(String incarnation, long sequence, LocalTick by) {
        before = latest;
        latest = new Entry(incarnation, sequence, boot, by);
        syncedAt = machine.world.now() + SYNC_TAKES;
    }

    void powerOff() {
        latest = machine.world.now() < syncedAt ? before : latest;
    }

    void boot() {
        boot = new Boot(address + "#" + ++boots, boot.hardware());
        bootBegan = machine.clock().now();
    }

    void wipe() {
        latest = null;
        before = null;
    }

    void copyDiskOf(ModelLogbook original) {
        latest = original.latest;
        before = latest;
    }

    void copyHardwareIdOf(ModelLogbook original) {
        boot = new Boot(boot.id(), original.boot.hardware());
    }
}
