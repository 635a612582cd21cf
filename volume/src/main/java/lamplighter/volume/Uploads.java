package lamplighter.volume;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.RetriedReads;
import org.jspecify.annotations.Nullable;

/** An owner's puts and deletes of objects. It holds each object in memory until the bucket is known to have it. */
final class Uploads {
    private static final int AT_ONCE = 8;
    private static final int MOST_UNSENT = 256;
    private static final int MOST_UNSENT_BYTES = 16 << 20;

    private final Context context;
    private final VolumeId volume;
    private final Runnable progress;
    private final Consumer<Ending> failed;
    private final NavigableMap<ObjectId, StoredObject> unsent = new TreeMap<>();
    private final Map<ObjectId, Runnable> background = new HashMap<>();
    private final Set<ObjectId> sending = new HashSet<>();
    private final Set<ObjectId> toDelete = new HashSet<>();
    private final Turns puts = new Turns(AT_ONCE);
    private final Turns deletes = new Turns(Collector.DELETES_AT_ONCE);
    private long unsentBytes;

    /** @param progress told whenever an object has landed */
    Uploads(Context context, VolumeId volume, Runnable progress, Consumer<Ending> failed) {
        this.context = context.taking(new GivingWay(context));
        this.volume = volume;
        this.progress = progress;
        this.failed = failed;
    }

    void put(StoredObject object) {
        ObjectId id = object.id();
        unsent.put(id, object);
        unsentBytes += object.bytes().length;
        puts.take(done -> send(id, done));
    }

    /** Only for an object that an acknowledged head has dropped. */
    void delete(ObjectId id) {
        forget(id);
        toDelete.add(id);
        // A delete that overtook the put would leave the object behind.
        if (!sending.contains(id)) {
            deletes.take(done -> RetriedReads.delete(context, volume.key(id), () -> {
                toDelete.remove(id);
                done.run();
            }));
        }
    }

    @Nullable
    StoredObject unsent(ObjectId id) {
        return unsent.get(id);
    }

    void inBackground(ObjectId id, Runnable landed) {
        background.put(id, landed);
    }

    List<StoredObject> neededBySaves() {
        List<StoredObject> needed = new ArrayList<>(unsent.values());
        needed.removeIf(object -> background.containsKey(object.id()));
        return needed;
    }

    boolean owesDeletes() {
        return !toDelete.isEmpty();
    }

    long unsentBytes() {
        return unsentBytes;
    }

    boolean hasRoom() {
        return unsent.size() < MOST_UNSENT && unsentBytes < MOST_UNSENT_BYTES;
    }

    private void send(ObjectId id, Runnable done) {
        StoredObject object = unsent.get(id);
        if (object == null) {
            done.run();
            return;
        }
        sending.add(id);
        ConditionalWrite.start(context, new Write(volume.key(id), null, object.bytes()), outcome -> {
            if (outcome instanceof ConditionalWrite.Lost) {
                failed.accept(new Ending.StateLost(volume.key(id) + " is corrupt"));
                return;
            }
            sending.remove(id);
            Runnable landed = background.get(id);
            if (!forget(id)) {
                delete(id);
            }
            done.run();
            progress.run();
            if (landed != null) {
                landed.run();
            }
        });
    }

    private boolean forget(ObjectId id) {
        background.remove(id);
        StoredObject object = unsent.remove(id);
        unsentBytes -= object == null ? 0 : object.bytes().length;
        return object != null;
    }
}
