package lamplighter.keeper;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import lamplighter.keeper.cache.Shelf;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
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
    private final Context context;
    private final Shelf shelf;
    private final Consumer<FetchResult> failed;
    private final Map<ObjectId, Fetch> fetching = new HashMap<>();
    private final Prefetches prefetches;
    private Version source;
    private boolean isClosed;

    private static final class Fetch {
        final List<Consumer<StoredObject>> replies = new ArrayList<>();
        boolean isDropped;
    }

    /** @param failed told once of an object that cannot be had. Nothing is answered after that. */
    VolumeObjects(Context context, Version source, Shelf shelf, Consumer<FetchResult> failed) {
        this.context = context;
        this.source = source;
        this.shelf = shelf;
        this.failed = failed;
        prefetches = new Prefetches(
                context, id -> !fetching.containsKey(id) && !shelf.has(id), shelf::hasRoom, shelf.lightMissAt());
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

    /** What the last run used. */
    void prefetch(Collection<ObjectId> hot) {
        prefetches.addHot(hot);
        prefetchNext();
    }

    void readAhead(Collection<ObjectId> objects) {
        prefetches.addAhead(objects);
        prefetchNext();
    }

    void missed(Iterator<ObjectId> neighbours) {
        prefetches.missed(neighbours);
        prefetchNext();
    }

    void added(StoredObject object) {
        shelf.put(object);
    }

    void dropped(ObjectId object) {
        prefetches.remove(object);
        shelf.remove(object);
        Fetch fetch = fetching.get(object);
        if (fetch != null) {
            fetch.isDropped = true;
        }
    }

    void close() {
        isClosed = true;
    }

    private void prefetchNext() {
        while (!isClosed) {
            ObjectId next = prefetches.next();
            if (next == null) {
                return;
            }
            LocalTick began = context.now();
            fetching.put(next, new Fetch());
            ask(next, () -> prefetches.fetched(next, context.now().since(began)));
        }
    }

    private void fetch(ObjectId id, Consumer<StoredObject> reply) {
        boolean isFirst = !fetching.containsKey(id);
        fetching.computeIfAbsent(id, _ -> new Fetch()).replies.add(reply);
        if (isFirst) {
            ask(id, prefetches.demanded(id));
        }
    }

    private void ask(ObjectId id, Runnable done) {
        Version asked = source;
        asked.fetch(id, result -> {
            if (isClosed) {
                return;
            }
            if (result instanceof FetchResult.Outdated && !asked.equals(source)) {
                ask(id, done);
                return;
            }
            Fetch fetch = Objects.requireNonNull(fetching.remove(id));
            if (result instanceof FetchResult.Fetched(StoredObject object)) {
                if (!fetch.isDropped) {
                    shelf.put(object);
                }
                fetch.replies.forEach(reply -> reply.accept(object));
            } else if (!(result instanceof FetchResult.Outdated && fetch.replies.isEmpty())) {
                close();
                failed.accept(result);
            }
            done.run();
            prefetchNext();
        });
    }

    private static Map<ObjectId, List<Piece>> byObject(List<Piece> pieces) {
        var byObject = new LinkedHashMap<ObjectId, List<Piece>>();
        pieces.forEach(piece ->
                byObject.computeIfAbsent(piece.object(), _ -> new ArrayList<>()).add(piece));
        return byObject;
    }
}
