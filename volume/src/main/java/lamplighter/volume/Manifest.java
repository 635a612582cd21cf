package lamplighter.volume;

import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The file system's objects, as a head names them: a base list in an object of its own, and the changes since. So a head is as
 * small for 10 GiB as for 10 MiB.
 */
record Manifest(@Nullable ObjectId base, List<ObjectId> added, List<ObjectId> dropped) {
    static final Manifest EMPTY = new Manifest(null, List.of(), List.of());

    NavigableSet<ObjectId> appliedTo(Collection<ObjectId> inBase) {
        var all = new TreeSet<>(inBase);
        dropped.forEach(all::remove);
        all.addAll(added);
        return all;
    }
}
