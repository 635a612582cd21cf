package lamplighter.keeper;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.keeper.FromKeeper.Cause;
import lamplighter.keeper.cache.Shelf;
import lamplighter.volume.Ending;
import lamplighter.volume.FetchResult;
import lamplighter.volume.Mark;
import lamplighter.volume.ObjectId;
import lamplighter.volume.OpenResult;
import lamplighter.volume.ReadResult;
import lamplighter.volume.Version;
import lamplighter.volume.View;
import lamplighter.volume.Volume;
import lamplighter.volume.VolumeStore;
import lamplighter.volume.tree.Damage;
import lamplighter.volume.tree.Index;
import lamplighter.volume.tree.Piece;
import org.jspecify.annotations.Nullable;

/**
 * Reads a volume's index and opens the volume, side by side. A tree becomes the owner's only if it was read from the very root that the
 * opening found. Otherwise it is read again, unless an app has seen it.
 */
final class Loader {
    /** A tree, and the means to read its files. */
    record Loaded(Index index, VolumeObjects objects, HotObjects hot) {}

    interface Listener {
        /** @param loaded null if the last one turned out to be outdated */
        void loaded(@Nullable Loaded loaded);

        void opened(Volume volume, Loaded loaded);

        /** False if the keeper has no memory for a tree of about that size. */
        boolean reserve(long treeBytes);

        /** Whether anybody has used the tree. */
        boolean isInUse();

        void end(Cause cause, String reason);

        void end(Ending ending);
    }

    /** A volume that has yet to be made. */
    private static final class Blank implements Version {
        @Override
        public byte[] root() {
            return new byte[0];
        }

        @Override
        public List<ObjectId> hot() {
            return List.of();
        }

        @Override
        public void fetch(ObjectId id, Consumer<FetchResult> reply) {
            throw new IllegalStateException("a volume that does not exist has no object " + id);
        }
    }

    private final VolumeStore store;
    private final Shelf shelf;
    private final BooleanSupplier leaseRunning;
    private final Listener listener;
    private Mark floor = Mark.NEW;
    private boolean isReading;
    private @Nullable View seen;
    private ToKeeper.@Nullable Open order;
    private @Nullable Volume volume;

    /** What is being loaded, or has been. */
    private byte @Nullable [] root;

    private @Nullable VolumeObjects objects;
    private @Nullable Loaded loaded;

    Loader(VolumeStore store, Shelf shelf, BooleanSupplier leaseRunning, Listener listener) {
        this.store = store;
        this.shelf = shelf;
        this.leaseRunning = leaseRunning;
        this.listener = listener;
    }

    void read(Mark lowest) {
        floor = lowest;
        isReading = true;
        store.read(floor, result -> {
            isReading = false;
            if (result instanceof Ending.StateLost lost) {
                listener.end(lost);
                return;
            }
            seen = result instanceof ReadResult.Found(View view) ? view : null;
            Version found = seen == null ? new Blank() : seen;
            beginOpening();
            load(found);
        });
    }

    void open(ToKeeper.Open asked) {
        if (order != null) {
            listener.end(Cause.FAILED, "it was told twice to open");
            return;
        }
        order = asked;
        if (!isReading) {
            beginOpening();
        }
    }

    void close() {
        if (objects != null) {
            objects.close();
        }
    }

    private void beginOpening() {
        if (order != null) {
            var lowest = new Mark(Math.max(floor.sequence(), order.floor()));
            store.open(order.generation(), order.incarnation(), lowest, seen, leaseRunning, result -> {
                switch (result) {
                    case OpenResult.Opened opened -> opened(opened.volume());
                    case Ending ending -> listener.end(ending);
                }
            });
            seen = null; // Its head may take 2 MiB.
        }
    }

    private void opened(Volume opened) {
        volume = opened;
        if (objects != null && Arrays.equals(root, opened.root())) {
            objects.readFrom(opened);
            finish();
        } else if (discard()) {
            load(opened);
        }
    }

    private void load(Version version) {
        byte[] wanted = version.root();
        var reader = new VolumeObjects(store.context(), version, shelf, this::failed);
        root = wanted;
        objects = reader;
        try {
            List<Piece> pieces = Index.layersOf(wanted);
            if (!listener.reserve(Index.memoryOf(wanted))) {
                listener.end(Cause.FAILED, "the box's other volumes leave no memory for its index");
                return;
            }
            reader.read(pieces, layers -> {
                Index index;
                try {
                    index = Index.read(wanted, layers, Loader::now);
                } catch (Damage damage) {
                    damaged(damage);
                    return;
                }
                // Only what the root uses must be in the bucket. The cleaner's last object may never have landed.
                List<ObjectId> hot =
                        version.hot().stream().filter(index.objects()::contains).toList();
                loaded = new Loaded(index, reader, new HotObjects(hot));
                reader.prefetch(hot);
                listener.loaded(loaded);
                finish();
            });
        } catch (Damage damage) {
            damaged(damage);
        }
    }

    private void finish() {
        if (volume != null && loaded != null) {
            root = null;
            listener.opened(volume, loaded);
        }
    }

    private void failed(FetchResult result) {
        if (result instanceof Ending ending) {
            listener.end(ending);
        } else if (volume != null) {
            listener.end(Cause.FAILED, "an object was collected while it was being read");
        } else if (discard() && order == null) {
            read(floor);
        }
    }

    /** False if it is too late for that. */
    private boolean discard() {
        if (listener.isInUse()) {
            listener.end(Cause.OUTDATED, "volume " + store.id() + " has changed since it was mounted");
            return false;
        }
        close();
        objects = null;
        loaded = null;
        listener.loaded(null);
        return true;
    }

    private void damaged(Damage damage) {
        listener.end(Cause.STATE_LOST, "the index in " + store.id().headKey() + " is corrupt: " + damage.getMessage());
    }

    private static long now() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000_000 + now.getNano();
    }
}
