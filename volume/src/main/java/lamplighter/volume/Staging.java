package lamplighter.volume;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.VolumeEdit;

/**
 * A new version of a volume, uploaded beside the present one while its owner goes on. One {@link VolumeEdit} then puts it in place.
 *
 * <p>Its objects belong to an opening that lies far ahead, so no collector touches them. The edit becomes that opening, unless the head has
 * reached it first. So what an interrupted upload leaves is collected after the next one, or once an owner has found it a day old and overtaken it.
 */
public final class Staging {
    /** More openings than an owner makes during any upload. */
    static final int OPENINGS_AHEAD = 1024;

    private final VolumeStore store;
    private final int opening;
    private final long token;
    private final List<ObjectId> made = new ArrayList<>();

    Staging(VolumeStore store, Head present) {
        this.store = store;
        opening = Math.addExact(present.opening(), OPENINGS_AHEAD);
        token = store.context().random().nextLong();
    }

    /** Makes an object, for {@link #put}. This needs no scheduler, so it may run on another thread than the other calls, and before {@link #finish}. */
    public StoredObject make(byte[] content) {
        var id = new ObjectId(opening, made.size(), token, content.length);
        made.add(id);
        return StoredObject.of(id, content);
    }

    public CompletableFuture<?> put(StoredObject object) {
        return store.put(object);
    }

    /**
     * Once the objects are in the bucket.
     *
     * @param objects those that the root uses
     * @param undo the id under which the edit keeps the version that it replaces
     */
    public CompletableFuture<VolumeEdit> finish(byte[] root, Collection<ObjectId> objects, String undo) {
        StoredObject list = make(new Inventory(root, new TreeSet<>(objects)).encode());
        return put(list).thenApply(_ -> new VolumeEdit(undo, null, list.id().toString()));
    }

    /** Deletes the upload. Only if its edit was never tried, since a put of the head may land late. */
    public CompletableFuture<Void> abandon() {
        return Fanout.each(
                made,
                VolumeStore.BULK_DELETES,
                id -> Futures.delete(store.context(), store.id().key(id)));
    }
}
