package lamplighter.keeper;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import lamplighter.keeper.cache.Shelf;
import lamplighter.volume.FetchResult;
import lamplighter.volume.ObjectId;
import lamplighter.volume.StoredObject;
import lamplighter.volume.Version;
import lamplighter.volume.tree.Piece;

/**
 * Reads a volume's objects from the cache, or else from the bucket. A read is filled with checked bytes or never answered. A fetched object
 * is copied straight from memory, so reads go on when nothing can be cached.
 */
final class VolumeObjects {
    /** Half of what a volume may download at once, so that a read which somebody waits for never queues behind these. */
    private static final int MOST_PREFETCHES = 8;

    private static final int MOST_PLANNED = 256;

    private final Shelf shelf;
    private final Consumer<FetchResult> failed;
    private final Map<ObjectId, List<Consumer<StoredObject>>> fetching = new HashMap<>();
    private final SequencedSet<ObjectId> planned = new LinkedHashSet<>();
    private Version source;
    private int prefetches;

    /** It falls to one whenever a read needs an object that was not planned, since guesses would then take that read's CPU and bandwidth. */
    private int mostPrefetches = MOST_PREFETCHES;

    private int unplannedFetches;
    private boolean isClosed;

    /** @param failed told once of an object that cannot be had. Nothing is answered after that. */
    VolumeObjects(Version source, Shelf shelf, Consumer<FetchResult> failed) {
        this.source = source;
        this.shelf = shelf;
        this.failed = failed;
    }

    /** For when the view has become the opened volume. */
    void readFrom(Version newSource) {
        source = newSource;
    }

    /** Returns the pieces that it could not fill. */
    List<Piece> fillFromCache(List<Piece> pieces, ByteBuffer out) {
        var missing = new ArrayList<Piece>();
        byObject(pieces).forEach((object, its) -> {
            if (!shelf.fill(object, its, out)) {
                missing.addAll(its);
            }
        });
        return missing;
    }

    /** Fills the pieces from the bucket. */
    void fetch(List<Piece> pieces, ByteBuffer out, Runnable filled) {
        Map<ObjectId, List<Piece>> byObject = byObject(pieces);
        int[] left = {byObject.size()};
        if (pieces.isEmpty()) {
            filled.run();
        }
        byObject.forEach((id, its) -> fetch(id, object -> {
            its.forEach(piece -> Shelf.fill(object, piece, out));
            if (--left[0] == 0) {
                filled.run();
            }
        }));
    }

    /** Fills the pieces from wherever they are, and hands over the bytes. */
    void read(List<Piece> pieces, Consumer<byte[]> reply) {
        var out = ByteBuffer.allocate(Piece.extentOf(pieces));
        fetch(fillFromCache(pieces, out), out, () -> reply.accept(out.array()));
    }

    /** These go before those that were planned earlier, the last of which are given up at the bound. */
    void prefetch(Collection<ObjectId> objects) {
        List.copyOf(objects).reversed().forEach(planned::addFirst);
        while (planned.size() > MOST_PLANNED) {
            planned.removeLast();
        }
        prefetchNext();
    }

    void added(StoredObject object) {
        shelf.put(object);
    }

    void dropped(ObjectId object) {
        planned.remove(object);
        shelf.remove(object);
    }

    void close() {
        isClosed = true;
    }

    private void prefetchNext() {
        while (!isClosed && prefetches < mostPrefetches && !planned.isEmpty()) {
            ObjectId next = planned.removeFirst();
            if (!shelf.has(next) && !fetching.containsKey(next)) {
                prefetches++;
                fetching.put(next, new ArrayList<>());
                ask(next, true);
            }
        }
    }

    private void fetch(ObjectId id, Consumer<StoredObject> reply) {
        boolean isFirst = !fetching.containsKey(id);
        fetching.computeIfAbsent(id, _ -> new ArrayList<>()).add(reply);
        if (isFirst) {
            if (!planned.remove(id)) {
                mostPrefetches = 1;
                unplannedFetches++;
                fetch(id, _ -> unplannedFetches--);
            }
            ask(id, false);
        }
    }

    private void ask(ObjectId id, boolean isPrefetch) {
        Version asked = source;
        asked.fetch(id, result -> {
            if (isClosed) {
                return;
            }
            if (result instanceof FetchResult.Outdated && !asked.equals(source)) {
                ask(id, isPrefetch);
                return;
            }
            List<Consumer<StoredObject>> replies = Objects.requireNonNull(fetching.remove(id));
            if (result instanceof FetchResult.Fetched(StoredObject object)) {
                shelf.put(object);
                replies.forEach(reply -> reply.accept(object));
            } else if (!(result instanceof FetchResult.Outdated && replies.isEmpty())) {
                close();
                failed.accept(result);
            }
            if (isPrefetch) {
                prefetches--;
                mostPrefetches = unplannedFetches > 0 ? 1 : Math.min(MOST_PREFETCHES, mostPrefetches + 1);
                prefetchNext();
            }
        });
    }

    private static Map<ObjectId, List<Piece>> byObject(List<Piece> pieces) {
        var byObject = new LinkedHashMap<ObjectId, List<Piece>>();
        pieces.forEach(piece ->
                byObject.computeIfAbsent(piece.object(), _ -> new ArrayList<>()).add(piece));
        return byObject;
    }
}
