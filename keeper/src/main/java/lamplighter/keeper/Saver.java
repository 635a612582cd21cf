package lamplighter.keeper;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.volume.Contents;
import lamplighter.volume.Ending;
import lamplighter.volume.ObjectId;
import lamplighter.volume.SaveResult;
import lamplighter.volume.StoredObject;
import lamplighter.volume.Volume;
import lamplighter.volume.tree.Index;
import lamplighter.volume.tree.ObjectSink;
import lamplighter.volume.tree.Rewrite;
import lamplighter.volume.tree.Tree;

/**
 * Keeps an opened volume's tree in the bucket: it saves when asked, and otherwise within seconds, and it cleans.
 *
 * <p>A write alone starts no save. One that began in the middle of a request would make the reply wait for a second.
 */
final class Saver implements Contents, ObjectSink {
    private static final Duration UNASKED_AFTER = Duration.ofSeconds(5);

    /** Beyond this and twice what it may hold, a volume's writes wait for cleaning. */
    private static final long SPARE_STORED_BYTES = 32 << 20;

    private final Volume volume;
    private final Index index;
    private final Tree tree;
    private final VolumeObjects objects;
    private final HotObjects hot;
    private final Scheduler scheduler;
    private final WriteBacks writeBacks;
    private final Runnable saved;
    private Rewrite.Effort effort = Rewrite.Effort.PATIENT;
    private long wanted;

    /** What the tree took of memory when cleaning last had nothing to do. */
    private long tidyAt;

    private boolean isSaving;
    private boolean isCleaning;
    private boolean isClosed;
    private boolean isUpkeepPlanned;

    /** @param saved told after each save */
    Saver(Volume volume, Loader.Loaded loaded, Scheduler scheduler, WriteBacks writeBacks, Runnable saved) {
        this.writeBacks = writeBacks;
        this.volume = volume;
        this.scheduler = scheduler;
        this.saved = saved;
        index = loaded.index();
        tree = index.tree();
        objects = loaded.objects();
        hot = loaded.hot();
    }

    void start(Consumer<Ending> ended) {
        // An early run has made packs, and emptied others.
        tree.flush(this);
        Set<ObjectId> used = index.objects();
        Set<ObjectId> named = volume.objects();
        for (ObjectId object : used) {
            if (!named.contains(object)) {
                ended.accept(
                        new Ending.StateLost("the index needs object " + object + ", which the head does not name"));
                return;
            }
        }
        // These were kept for files that were deleted while open, or made by cleaning that was cut short.
        for (ObjectId object : List.copyOf(named)) {
            if (!used.contains(object)) {
                drop(object);
                tree.progress().countUpkeep();
            }
        }
        volume.attach(this, ended);
        volume.takePeriodicSnapshots(Duration.ofHours(1), tree.progress()::byTheApp);
        planUpkeep();
    }

    Volume volume() {
        return volume;
    }

    /** Whether the app may go on. Cleaning is under way or planned whenever it is what they wait for. */
    boolean hasRoom() {
        long allowed = Math.max(tree.quota().bytes(), tree.usage().bytes());
        return volume.hasRoom() && !isFreeingMemory() && (tree.storedBytes() - SPARE_STORED_BYTES) / 2 <= allowed;
    }

    boolean isFreeingMemory() {
        return isCleaning && tree.isCrowded();
    }

    /** Call it after anything that may have changed the tree. */
    void changed() {
        tree.flush(this);
        if (tree.isCrowded() && Math.abs(tree.usage().memory() - tidyAt) > tree.mostMemory() / 64) {
            clean();
        }
        if (changes() > volume.saved()) {
            planUpkeep();
        }
    }

    private void planUpkeep() {
        if (!isUpkeepPlanned) {
            isUpkeepPlanned = true;
            scheduler.after(UNASKED_AFTER, () -> {
                isUpkeepPlanned = false;
                writeBacks.beforeSave(() -> save(changes()));
                clean();
            });
        }
    }

    void save(long changes) {
        wanted = Math.max(wanted, Math.min(changes, changes()));
        if (!isSaving && wanted > volume.saved()) {
            isSaving = true;
            volume.save(wanted, result -> {
                isSaving = false;
                if (result instanceof SaveResult.Saved) {
                    if (wanted > volume.saved()) {
                        writeBacks.beforeSave(() -> save(wanted));
                    }
                    saved.run();
                }
            });
        }
    }

    /** An app is using the volume. */
    void wake() {
        effort = Rewrite.Effort.PATIENT;
        planUpkeep();
    }

    /** No app is, so what is cleaned now stays clean. */
    void rest() {
        effort = Rewrite.Effort.THOROUGH;
        clean();
    }

    /** After the last save. */
    void closeAndTidy(Runnable tidied) {
        isClosed = true;
        volume.closeAndTidy(tidied);
    }

    /** One step at a time, until there is no more to gain. */
    private void clean() {
        if (isCleaning || isClosed) {
            return;
        }
        Rewrite rewrite = Rewrite.plan(tree, effort, this);
        if (rewrite == null) {
            tidyAt = tree.usage().memory();
            return;
        }
        isCleaning = true;
        objects.read(rewrite.pieces(), body -> {
            var made = new ObjectId[1];
            made[0] = keep(volume.addInBackground(body, () -> {
                rewrite.apply(made[0]);
                isCleaning = false;
                changed();
                clean();
            }));
        });
    }

    @Override
    public void awaitMoment(Runnable cut) {
        writeBacks.beforeCut(cut);
    }

    @Override
    public byte[] root() {
        return index.cut(this);
    }

    @Override
    public List<ObjectId> hot() {
        return hot.list();
    }

    @Override
    public long changes() {
        return tree.progress().due();
    }

    @Override
    public ObjectId add(byte[] body) {
        // A busy writer can double what is stored before the next upkeep. The tree may be in the middle of a cut now.
        scheduler.execute(this::clean);
        return keep(volume.add(body));
    }

    @Override
    public void drop(ObjectId object) {
        volume.drop(object);
        objects.dropped(object);
        hot.dropped(object);
    }

    private ObjectId keep(StoredObject object) {
        objects.added(object);
        hot.written(object.id());
        return object.id();
    }
}
