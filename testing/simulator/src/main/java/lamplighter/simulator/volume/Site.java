package lamplighter.simulator.volume;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.simulator.kernel.MachineClock;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.ObjectTable;
import lamplighter.simulator.store.StoreQuirk;
import lamplighter.simulator.store.Uplink;
import lamplighter.simulator.store.VirtualStore;
import lamplighter.volume.Mark;
import lamplighter.volume.Tombstone;
import lamplighter.volume.VolumeId;
import lamplighter.volume.VolumeStore;
import org.jspecify.annotations.Nullable;

/** One volume in a virtual bucket, the app's binding beside it, and the checkers that watch both. */
final class Site implements ObjectTable.Watcher {
    static final VolumeId VOLUME = new VolumeId("shop");

    final World world;
    final VirtualStore store;
    final MachineClock trueClock;
    final List<Actor> actors = new ArrayList<>();
    final RightBytes rightBytes = new RightBytes();
    final SavesKept savesKept = new SavesKept();
    final SnapshotsHold snapshotsHold = new SnapshotsHold();
    private final OneWriter oneWriter = new OneWriter();
    private final ObjectsKept objectsKept = new ObjectsKept();

    // What the binding would hold.
    long generation;
    Mark floor = Mark.NEW;

    private @Nullable StoredVolume stored;
    private int names;
    private boolean damaged;
    private boolean deleted;

    Site(World world, Set<StoreQuirk> quirks) {
        this.world = world;
        store = new VirtualStore(world, quirks, VirtualStore.REFERENCE_RPS, 1);
        trueClock = new MachineClock(world.timeline(), world.forkRandom());
        table().watch(this);
    }

    ObjectTable table() {
        return store.table();
    }

    StoredVolume stored() {
        return requireNonNull(stored);
    }

    /** Only a whole volume's heads are judged. {@link RightBytes}, {@link LossIsTold} and {@link SavesInLease} judge any. */
    boolean isWhole() {
        return !damaged && !deleted;
    }

    boolean isDeleted() {
        return deleted;
    }

    String newName(String kind) {
        return kind + "-" + ++names;
    }

    void count(Outcome outcome) {
        world.counters().add(outcome);
    }

    void runFor(Duration length) {
        world.timeline().runUntil(world.now() + length.toNanos());
    }

    Owner newOwner(long ofGeneration, Workload workload) {
        return new Owner(this, ofGeneration, workload);
    }

    void record(Mark mark) {
        floor = floor.isBefore(mark) ? mark : floor;
    }

    /** @param isLast whether the tombstone goes too */
    void delete(boolean isLast) {
        deleted = true;
        var deleter = new Actor(this, "deleter");
        deleter.process.execute(() -> {
            Consumer<Outcome> done = deleter.calls.expect("a deletion", this::count);
            VolumeStore store = deleter.volumeStore();
            Futures.then(
                    store.context().scheduler(),
                    Futures.until(
                                    store.context(),
                                    Duration.ZERO,
                                    () -> Tombstone.over(store).thenCompose(Tombstone::bury))
                            .thenCompose(_ ->
                                    isLast ? Tombstone.over(store).thenCompose(Tombstone::remove) : Futures.done()),
                    _ -> done.accept(Outcome.DELETED));
        });
    }

    @Override
    public void written(
            Uplink writer,
            String key,
            lamplighter.simulator.store.@Nullable StoredObject before,
            lamplighter.simulator.store.@Nullable StoredObject after) {
        if (!isWhole()) {
            return;
        }
        if (after == null) {
            objectsKept.deleted(writer, key);
        } else if (key.equals(VOLUME.headKey())) {
            Actor owner = actors.stream()
                    .filter(actor -> actor.uplink.equals(writer))
                    .findFirst()
                    .orElseThrow();
            StoredVolume next = requireNonNull(StoredVolume.in(this));
            oneWriter.written(owner);
            savesKept.written(owner, stored, next);
            snapshotsHold.written(owner, next);
            objectsKept.written(next, table());
            stored = next;
        }
    }

    @Override
    public void damaged(String key, lamplighter.simulator.store.@Nullable StoredObject after) {
        damaged = true;
    }
}
