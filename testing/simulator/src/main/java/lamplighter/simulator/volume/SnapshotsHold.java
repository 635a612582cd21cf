package lamplighter.simulator.volume;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import lamplighter.simulator.check.Violation;

/**
 * A confirmed snapshot has every change from before it was asked for. It stays as it is until an order drops it, and can be read
 * until then, whatever is collected.
 */
final class SnapshotsHold {
    private final Map<String, Tree> taken = new HashMap<>();
    private final Set<String> mayGo = new HashSet<>();
    private Map<String, Tree> listed = Map.of();

    void written(Actor writer, StoredVolume after) {
        listed.forEach((id, tree) -> {
            Tree now = after.snapshots().get(id);
            if (now == null ? !mayGo.contains(id) : !now.equals(tree)) {
                throw new Violation(
                        SnapshotsHold.class, "%s changed %s from %s to %s".formatted(writer, id, tree, now));
            }
        });
        listed = after.snapshots();
        taken.putAll(listed);
    }

    void dropOrdered(String id) {
        mayGo.add(id);
    }

    void confirmed(String id, Tree whenAsked) {
        Tree tree = taken.get(id);
        if (tree == null || !tree.follows(whenAsked)) {
            throw new Violation(
                    SnapshotsHold.class, "%s was asked for at %s, and has %s".formatted(id, whenAsked, tree));
        }
    }

    void read(String id, Tree tree) {
        if (!tree.equals(taken.get(id))) {
            throw new Violation(
                    SnapshotsHold.class, "%s has %s, and was read as %s".formatted(id, taken.get(id), tree));
        }
    }

    void unreadable(String id) {
        if (listed.containsKey(id)) {
            throw new Violation(SnapshotsHold.class, id + " is listed, and could not be read");
        }
    }
}
