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
 *
 * <p>While an app overwrites writes that nobody has waited for, as a database does in a recovery or an import, those stay in memory, and only what is left
 * of them is uploaded (journal/volume-writes.md). Every save takes them all along, so that changes nothing that is promised.
 */
final class Saver implements Contents, ObjectSink {
    private static final Duration UNASKED_AFTER = Duration.ofSeconds(5);

    /** How often in a row the unasked save of such an app is put off, unless it has changed lazy files. */
    private static final int MOST_PUT_OFF = 5;

    /** What stays in memory takes at most so long to upload, since the next reply waits for it. */
    private static final int MOST_KEPT_SECONDS = 5;

    /** A cut hands it all over in one step. */
    private static final long MOST_KEPT_BYTES = 512 << 20;

    /** What it leaves of the volume's memory, for uploads and reads. */
    private static final long SPARE_MEMORY_BYTES = 24 << 20;

    /** At its bound, enough is handed over to show how fast uploads can go. */
    private static final long BURST_BYTES = 8 << 20;

    /** Beyond this and twice what it may hold, a volume's writes wait for cleaning. */
    private static final long SPARE_STORED_BYTES = 32 << 20;

    private final Volume volume;
    private final Index index;
    private final Tree tree;
    private final VolumeObjects objects;
    private final HotObjects hot;
    private final Scheduler scheduler;
    private final WriteBacks writeBacks;
    private final Pool.Part memory;
    private final Runnable saved;
    private Rewrite.Effort effort = Rewrite.Effort.PATIENT;
    private long wanted;

    /** What the tree took of memory when cleaning last had nothing to do. */
    private long tidyAt;

    private int putOff;
    private boolean isSaving;
    private boolean isCleaning;
    private boolean isClosed;
    private boolean isUpkeepPlanned;

    /** @param saved told after each save */
    Saver(
            Volume volume,
            Loader.Loaded loaded,
            Scheduler scheduler,
            WriteBacks writeBacks,
            Pool.Part memory,
            Runnable saved) {
        this.memory = memory;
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
        return volume.hasRoom() && !(isCleaning && tree.isCrowded()) && !storesTooMuch();
    }

    private boolean storesTooMuch() {
        long allowed = Math.max(tree.quota().bytes(), tree.usage().bytes());
        return (tree.storedBytes() - SPARE_STORED_BYTES) / 2 > allowed;
    }

    /** Nothing is kept while writes may come to wait for cleaning, which takes only objects. */
    private long mostKeptBytes() {
        if (tree.unsentBytes() == 0 || tree.isCrowded() || storesTooMuch()) {
            return 0;
        }
        long sendable = MOST_KEPT_SECONDS * volume.uploadBytesPerSecond();
        long most = Math.clamp(Math.min(sendable, memory.most() - SPARE_MEMORY_BYTES), 0, MOST_KEPT_BYTES);
        return tree.unsentBytes() > most ? Math.max(0, most - BURST_BYTES) : most;
    }

    /** Call it after anything that may have changed the tree. */
    void changed() {
        tree.flush(this, mostKeptBytes());
        if (tree.isCrowded() && Math.abs(tree.usage().memory() - tidyAt) > tree.mostMemory() / 64) {
            clean();
        }
        if (changes() > volume.saved() || tree.unsentBytes() > 0) {
            planUpkeep();
        }
    }

    private void planUpkeep() {
        if (!isUpkeepPlanned) {
            isUpkeepPlanned = true;
            long before = tree.progress().byTheApp();
            scheduler.after(UNASKED_AFTER, () -> {
                isUpkeepPlanned = false;
                upkeep(tree.progress().byTheApp() > before);
            });
        }
    }

    private void upkeep(boolean isAppWriting) {
        boolean mayWait = putOff < MOST_PUT_OFF && tree.progress().lazilyWritten() <= volume.saved();
        if (isAppWriting && tree.unsentBytes() > 0 && mayWait) {
            putOff++;
            planUpkeep();
        } else if (!isClosed) {
            putOff = 0;
            tree.flush(this);
            writeBacks.beforeSave(() -> saveUpTo(changes()));
        }
        clean();
    }

    void save(long changes) {
        tree.markAwaited();
        saveUpTo(changes);
    }

    private void saveUpTo(long changes) {
        wanted = Math.max(wanted, Math.min(changes, changes()));
        if (!isSaving && wanted > volume.saved()) {
            isSaving = true;
            volume.save(wanted, result -> {
                isSaving = false;
                if (result instanceof SaveResult.Saved) {
                    if (wanted > volume.saved()) {
                        writeBacks.beforeSave(() -> saveUpTo(wanted));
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
        if (volume.hasRoom()) {
            objects.added(object);
        } else {
            // A cut may make hundreds. To write them all to a slow disk in one step would pass for a hang.
            scheduler.execute(() -> {
                if (!isClosed && volume.objects().contains(object.id())) {
                    objects.added(object);
                }
            });
        }
        hot.written(object.id());
        return object.id();
    }
}
