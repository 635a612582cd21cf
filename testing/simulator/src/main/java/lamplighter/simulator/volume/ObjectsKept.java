package lamplighter.simulator.volume;

import java.util.Set;
import java.util.TreeSet;
import lamplighter.simulator.check.Violation;
import lamplighter.simulator.store.ObjectTable;
import lamplighter.simulator.store.Uplink;
import lamplighter.volume.FetchResult;
import lamplighter.volume.ObjectId;

/** Every object that the head or one of its snapshots uses is in the bucket or carried in the head, and none of them is deleted. */
final class ObjectsKept {
    private Set<ObjectId> needed = Set.of();

    void written(StoredVolume stored, ObjectTable table) {
        needed = stored.needed();
        for (ObjectId id : new TreeSet<>(needed)) {
            if (table.peek(Site.VOLUME.key(id)) == null) {
                stored.view().fetch(id, result -> {
                    if (!(result instanceof FetchResult.Fetched)) {
                        throw new Violation(ObjectsKept.class, "the head uses " + id + ", which is nowhere");
                    }
                });
            }
        }
    }

    void deleted(Uplink writer, String key) {
        ObjectId id = ObjectId.parse(key.substring(Site.VOLUME.prefix().length()));
        if (id == null || needed.contains(id)) {
            throw new Violation(ObjectsKept.class, writer + " deleted " + key + ", which is in use");
        }
    }
}
