package lamplighter.simulator.volume;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.simulator.check.Violation;
import lamplighter.volume.Contents;
import lamplighter.volume.Ending;
import lamplighter.volume.FetchResult;
import lamplighter.volume.Mark;
import lamplighter.volume.ObjectId;
import lamplighter.volume.OpenResult;
import lamplighter.volume.ReadResult;
import lamplighter.volume.SaveResult;
import lamplighter.volume.Snapshot;
import lamplighter.volume.StoredObject;
import lamplighter.volume.View;
import lamplighter.volume.Volume;
import lamplighter.volume.VolumeStore;
import org.jspecify.annotations.Nullable;

/** A keeper with a model file system. It may look at the volume early, opens it, writes and reads at random, and may restore it as it closes. */
final class Owner extends Actor implements Contents {

    /** A stalled app makes no more calls than this. */
    private static final int MOST_WAITING = 40;

    private static final int MOST_SNAPSHOTS = 4;

    final long generation;
    private final Workload workload;
    private final SavesInLease lease;
    private final VolumeStore store;
    private long lapsedUntil;
    private @Nullable View seen;
    private @Nullable Volume volume;

    private Tree tree = Tree.EMPTY;
    private long changes;
    private boolean ended;

    Owner(Site site, long generation, Workload workload) {
        super(site, "owner");
        this.generation = generation;
        this.workload = workload;
        lease = new SavesInLease(connect(), () -> site.world.now() >= lapsedUntil);
        store = volumeStore(lease);
    }

    /** As a standby does. */
    void lookEarly() {
        process.execute(() -> store.read(site.floor, hearing("an early read", result -> {
            if (result instanceof ReadResult.Found(View view)) {
                site.rightBytes.treeOf(view);
                seen = view;
                view.hot().forEach(id -> fetch(view, id, _ -> {}));
            }
        })));
    }

    void open() {
        process.execute(() -> {
            Mark floor = site.floor;
            View early = seen;
            store.open(generation, null, floor, early, lease, hearing("an opening", result -> {
                if (result instanceof OpenResult.Opened opened) {
                    site.count(
                            early == null
                                    ? Outcome.OPENED
                                    : opened.unchanged() ? Outcome.OPENED_UNCHANGED : Outcome.OPENED_CHANGED);
                    site.rightBytes.opened(opened, early);
                    LossIsTold.opened(this, floor, opened.volume().mark());
                    volume = opened.volume();
                    site.record(volume.mark());
                    begin();
                } else {
                    site.count(Outcome.OPENING_REFUSED);
                }
            }));
        });
    }

    void lapse(Duration length) {
        lapsedUntil = Math.max(lapsedUntil, site.world.now() + length.toNanos());
    }

    void close() {
        process.execute(() -> {
            if (volume != null) {
                site.record(volume.mark());
                if (random.nextBoolean()) {
                    volume.close();
                } else {
                    Consumer<Boolean> tidied = hearing("closing", _ -> {});
                    volume.closeAndTidy(() -> tidied.accept(true));
                }
            }
        });
    }

    void restore(Runnable done) {
        process.execute(() -> {
            if (volume != null && !volume.snapshots().isEmpty()) {
                Edit edit = Edit.among(site, volume.snapshots(), random);
                Consumer<Boolean> ended = hearing(edit.order().toString(), _ -> done.run());
                volume.closeAndEdit(edit.order(), () -> ended.accept(true));
                site.count(Outcome.RESTORED);
            }
        });
    }

    /** Reads every block, makes a last change, and drops every snapshot. */
    void tidy() {
        process.execute(() -> {
            tree.blocks().values().forEach(this::read);
            write();
            save();
            volume().snapshots().forEach(snapshot -> dropSnapshot(snapshot.id()));
        });
    }

    boolean hasOpened() {
        return volume != null;
    }

    @Override
    public byte[] root() {
        if (!ended && site.world.now() < workload.until() && random.chance(0.1)) {
            write(); // As a file system does that moves its recent changes into an object.
        }
        return tree.root();
    }

    @Override
    public List<ObjectId> hot() {
        return tree.blocks().values().stream().limit(3).toList();
    }

    @Override
    public long changes() {
        return changes;
    }

    private Volume volume() {
        return requireNonNull(volume);
    }

    private void begin() {
        tree = site.rightBytes.treeOf(volume());
        if (site.isWhole()) {
            site.savesKept.begins(this, tree);
        }
        volume().attach(this, why -> {
            ended = true;
            LossIsTold.heard(site, process.name(), why);
            if (why instanceof Ending.Superseded) {
                site.count(Outcome.SUPERSEDED);
            }
        });
        if (workload.until() > 0) {
            volume().takePeriodicSnapshots(Duration.ZERO, this::changes);
        }
        Set<ObjectId> used = Set.copyOf(tree.blocks().values());
        List.copyOf(volume().objects()).stream()
                .filter(id -> !used.contains(id))
                .forEach(volume()::drop);
        act();
    }

    private void act() {
        if (ended || site.world.now() >= workload.until()) {
            return;
        }
        process.after(random.seconds(workload.gap() / 100, workload.gap()), this::act);
        if (calls.waiting() >= MOST_WAITING) {
            return;
        }
        List<ObjectId> objects = List.copyOf(tree.blocks().values());
        List<Snapshot> snapshots = volume().snapshots();
        int draw = random.nextInt(100);
        if (!volume().hasRoom()) {
            site.count(Outcome.WAITED_FOR_ROOM);
            Consumer<Boolean> room = hearing("room", _ -> {});
            volume().awaitRoom(() -> room.accept(true));
        } else if (draw < 40) {
            write();
            save();
        } else if (draw < 50) {
            for (int left = random.between(1, Math.max(1, workload.blocks() / 4)); left > 0; left--) {
                write();
            }
        } else if (draw < 60) {
            save();
        } else if (draw < 65) {
            clean();
        } else if (draw < 68) {
            change(random.nextInt(workload.blocks()), null);
        } else if (draw < 70 && snapshots.size() < MOST_SNAPSHOTS) {
            snapshot();
        } else if (draw < 72 && !snapshots.isEmpty()) {
            dropSnapshot(random.oneOf(snapshots).id());
        } else if (!objects.isEmpty()) {
            read(random.oneOf(objects));
        }
    }

    private void write() {
        byte[] content = someContent();
        change(random.nextInt(workload.blocks()), added(volume().add(content), content));
    }

    private void clean() {
        byte[] content = someContent();
        List<ObjectId> made = new ArrayList<>();
        Runnable landed = () -> change(random.nextInt(workload.blocks()), made.getFirst());
        made.add(added(volume().addInBackground(content, landed), content));
    }

    private byte[] someContent() {
        byte[] content =
                new byte[random.chance(workload.large()) ? random.between(200_000, 900_000) : random.between(8, 80)];
        ByteBuffer.wrap(content).putLong(random.nextLong());
        return content;
    }

    private ObjectId added(StoredObject object, byte[] content) {
        site.rightBytes.added(object.id(), content);
        return object.id();
    }

    private void change(int block, @Nullable ObjectId object) {
        Map<Integer, ObjectId> blocks = new TreeMap<>(tree.blocks());
        ObjectId old = object == null ? blocks.remove(block) : blocks.put(block, object);
        tree = site.rightBytes.next(tree, blocks);
        changes++;
        if (old != null) {
            volume().drop(old);
        }
    }

    private void save() {
        Tree asked = tree;
        volume().save(changes, hearing("a save of " + asked, result -> {
            if (result instanceof SaveResult.Saved(Mark mark)) {
                site.count(Outcome.CONFIRMED);
                if (site.isWhole()) {
                    site.savesKept.confirmed(this, asked);
                }
                if (random.chance(0.05)) {
                    site.record(mark);
                }
            }
        }));
    }

    private void read(ObjectId id) {
        fetch(volume(), id, result -> {
            if (result instanceof FetchResult.Outdated && tree.blocks().containsValue(id)) {
                throw new Violation(LossIsTold.class, this + " was told that " + id + ", which it uses, is outdated");
            }
        });
    }

    private void snapshot() {
        String id = site.newName("snapshot");
        Tree asked = tree;
        volume().snapshot(id, hearing(id, result -> {
            if (result instanceof SaveResult.Saved && site.isWhole()) {
                site.count(Outcome.SNAPSHOT_TAKEN);
                site.snapshotsHold.confirmed(id, asked);
            }
        }));
    }

    private void dropSnapshot(String id) {
        site.snapshotsHold.dropOrdered(id);
        volume().dropSnapshot(id, hearing("dropping " + id, _ -> {}));
    }
}
