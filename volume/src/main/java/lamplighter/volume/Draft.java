package lamplighter.volume;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/** What the owner's next head will say. It keeps the rule of {@link Head}: nothing that was dropped is named again but by a restore. */
final class Draft {
    /** With more changes than this, the manifest gets a new base. They take about a kilobyte of each head. */
    private static final int MOST_CHANGES = 128;

    private final Consumer<StoredObject> upload;
    private final NavigableSet<ObjectId> objects;
    private final NavigableSet<ObjectId> added;
    private final NavigableSet<ObjectId> dropped;
    private final List<Snapshot> snapshots;
    private final List<ObjectId> droppedSinceCut = new ArrayList<>();
    private List<ObjectId> garbage = new ArrayList<>();
    private Head last;
    private int serial;
    private @Nullable ObjectId base;
    private @Nullable String checkpoint;

    /** What the latest {@code deploy} snapshot holds, while that is or may become the checkpoint. */
    private @Nullable Inventory atCheckpoint;

    private byte[] root;
    private List<ObjectId> hot;

    Draft(Head opened, Collection<ObjectId> inBase, Consumer<StoredObject> upload) {
        this.upload = upload;
        last = opened;
        objects = opened.manifest().appliedTo(inBase);
        added = new TreeSet<>(opened.manifest().added());
        dropped = new TreeSet<>(opened.manifest().dropped());
        snapshots = new ArrayList<>(opened.snapshots());
        base = opened.manifest().base();
        root = opened.root();
        hot = opened.hot();
    }

    StoredObject add(byte[] content) {
        StoredObject object = store(content);
        name(object.id());
        return object;
    }

    void drop(ObjectId id) {
        if (!objects.remove(id)) {
            throw new IllegalArgumentException("the volume has no object " + id);
        }
        droppedSinceCut.add(id);
        if (!added.remove(id)) {
            dropped.add(id);
        }
        // A snapshot names only objects older than its own. Those are left to the collector, which reads the snapshots.
        if (snapshots.isEmpty() || id.compareTo(snapshots.getLast().object()) > 0) {
            garbage.add(id);
        }
    }

    Set<ObjectId> objects() {
        return Collections.unmodifiableSet(objects);
    }

    void describe(byte[] newRoot, List<ObjectId> newHot) {
        if (newRoot.length > Contents.MOST_ROOT_BYTES) {
            throw new IllegalArgumentException("a root of " + newRoot.length + " bytes is too large");
        }
        root = newRoot;
        hot = newHot.stream().filter(objects::contains).limit(Contents.MOST_HOT).toList();
    }

    @Nullable
    Snapshot snapshot(String id) {
        return snapshots.stream().filter(one -> one.id().equals(id)).findFirst().orElse(null);
    }

    /** Returns why it took none, or null if there is now a snapshot of that id. It leaves provisional changes out. */
    @Nullable
    String takeSnapshot(String id, StoreTime now) {
        if (checkpoint == null && Retention.DEPLOY.has(id) && snapshot(id) == null) {
            atCheckpoint = new Inventory(root, List.copyOf(objects));
        }
        return takeSnapshot(id, now, confirmedOr(new Inventory(root, objects)));
    }

    private Inventory confirmedOr(Inventory version) {
        return checkpoint == null || atCheckpoint == null ? version : atCheckpoint;
    }

    /** Keeps the version of the last cut, which must have been acknowledged. What was dropped since has not been deleted yet. */
    void keepLastCut(String id, StoreTime now) {
        var named = new TreeSet<>(objects);
        named.addAll(droppedSinceCut);
        named.removeIf(object -> !last.isAfter(object));
        if (snapshot(id) == null && takeSnapshot(id, now, confirmedOr(new Inventory(last.root(), named))) == null) {
            garbage.removeIf(named::contains);
        }
    }

    @Nullable
    String takeSnapshot(String id, StoreTime now, Inventory version) {
        if (snapshot(id) != null) {
            return null;
        }
        if (!Snapshot.isId(id)) {
            return "a snapshot's id has 1 to 48 letters, digits, dots, dashes or underscores";
        }
        Retention.displacedBy(id, snapshots).ifPresent(snapshots::remove);
        if (snapshots.size() == Snapshot.MOST) {
            return "a volume keeps at most " + Snapshot.MOST + " snapshots";
        }
        snapshots.add(new Snapshot(id, now, store(version.encode()).id()));
        return null;
    }

    void setCheckpoint(@Nullable String snapshot) {
        checkpoint = snapshot;
        atCheckpoint = snapshot == null ? null : atCheckpoint;
    }

    void dropSnapshot(String id) {
        snapshots.removeIf(snapshot -> snapshot.id().equals(id));
    }

    /** The next head is of that opening, so an upload for it or an earlier one is garbage from then on, and is never put in place. */
    void overtake(int opening) {
        last = last.raisedTo(Math.max(opening, last.opening()));
    }

    /** The next head lists its objects afresh. */
    void forgetBase() {
        base = null;
        added.addAll(objects);
        dropped.clear();
    }

    /** Only for a snapshot that the last head lists, or an upload that it has not overtaken, since the objects of any other may be gone. */
    void restore(Inventory snapshot) {
        var kept = new TreeSet<>(snapshot.objects());
        objects.stream().filter(id -> !kept.contains(id)).toList().forEach(this::drop);
        kept.forEach(this::name);
        describe(snapshot.root(), List.of());
    }

    /** The next head, with nothing carried yet. */
    Head cut(StoreTime now) {
        droppedSinceCut.clear();
        if (added.size() + dropped.size() > MOST_CHANGES) {
            if (base != null) {
                garbage.add(base);
            }
            base = store(new Inventory(new byte[0], objects).encode()).id();
            added.clear();
            dropped.clear();
        }
        last = new Head(
                last.generation(),
                last.opening(),
                last.token(),
                last.lineage(),
                last.mark().next(),
                last.madeAt().epochMillis() == 0 ? now : last.madeAt(),
                serial,
                new Manifest(base, List.copyOf(added), List.copyOf(dropped)),
                List.copyOf(snapshots),
                checkpoint != null && snapshot(checkpoint) != null ? checkpoint : null,
                hot,
                root,
                List.of());
        return last;
    }

    /** What may be deleted once the latest cut has been acknowledged. */
    Set<ObjectId> takeGarbage() {
        var taken = new TreeSet<>(garbage);
        garbage = new ArrayList<>();
        return taken;
    }

    private void name(ObjectId id) {
        if (objects.add(id) && !dropped.remove(id)) {
            added.add(id);
        }
    }

    private StoredObject store(byte[] content) {
        var object = StoredObject.of(new ObjectId(last.opening(), serial, last.token(), content.length), content);
        serial = Math.incrementExact(serial);
        upload.accept(object);
        return object;
    }
}
