package lamplighter.volume.tree;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import lamplighter.volume.ObjectId;

/** A tree's packs. Each is dropped as soon as no extent lies in it and no read needs it. */
final class Packs {
    /** The handle of space that {@code fallocate} set aside. */
    static final int ZEROS = 0;

    /** The handle of bytes that are not yet in a pack. */
    static final int FRESH = 1;

    static final int FIRST = 2;

    final Table<Pack> table = new Table<>(FIRST);

    /** Those that no layer of the index has. */
    final Set<Pack> unindexed = new LinkedHashSet<>();

    /** The size of them all. */
    long storedBytes;

    long liveBytes;

    /** The size of those that are not yet objects. */
    long unsentBytes;

    private final Set<Pack> unsent = new LinkedHashSet<>();
    private final Map<ObjectId, Pack> byObject = new HashMap<>();
    private final List<ObjectId> dropped = new ArrayList<>();

    Pack seal(byte[] body) {
        Pack pack = add(body.length);
        pack.body = body;
        unsentBytes += body.length;
        unsent.add(pack);
        return pack;
    }

    Pack add(int size) {
        var pack = new Pack(size);
        pack.handle = table.add(pack);
        if (pack.handle > Span.MAX_HANDLE) {
            throw new IllegalStateException("a volume has more packs than extents can name");
        }
        unindexed.add(pack);
        storedBytes += size;
        return pack;
    }

    void stored(Pack pack, ObjectId object) {
        pack.object = object;
        pack.body = null;
        byObject.put(object, pack);
    }

    void rename(Map<ObjectId, ObjectId> copies) {
        List<Pack> all = List.copyOf(byObject.values());
        byObject.clear();
        dropped.clear();
        all.forEach(pack -> stored(pack, Objects.requireNonNull(copies.get(pack.object()))));
    }

    Set<ObjectId> objects() {
        return byObject.keySet();
    }

    void count(int handle, int bytes) {
        Pack pack = table.get(handle);
        pack.live += bytes;
        liveBytes += bytes;
        dropIfUnused(pack);
    }

    Pack of(ObjectId object) {
        return Objects.requireNonNull(byObject.get(object));
    }

    void unpin(Pack pack) {
        pack.pins--;
        dropIfUnused(pack);
    }

    private void dropIfUnused(Pack pack) {
        if (pack.live == 0 && pack.pins == 0) {
            table.remove(pack.handle);
            unindexed.remove(pack);
            storedBytes -= pack.size;
            if (unsent.remove(pack)) {
                unsentBytes -= pack.size;
            } else {
                byObject.remove(pack.object());
                dropped.add(pack.object());
            }
        }
    }

    /** False if there was nothing to hand over. */
    boolean flush(ObjectSink sink) {
        if (unsent.isEmpty() && dropped.isEmpty()) {
            return false;
        }
        unsent.forEach(pack -> stored(pack, sink.add(Objects.requireNonNull(pack.body))));
        unsent.clear();
        unsentBytes = 0;
        dropped.forEach(sink::drop);
        dropped.clear();
        return true;
    }
}
