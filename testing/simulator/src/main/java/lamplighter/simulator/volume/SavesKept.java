package lamplighter.simulator.volume;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import lamplighter.simulator.check.Violation;
import org.jspecify.annotations.Nullable;

/**
 * A change is confirmed only once a head has it, and every later head has it too. The one exception is a restore that was ordered,
 * whose head keeps what it replaced in a snapshot. An owner begins with the tree that the bucket held when its opening landed.
 */
final class SavesKept {
    private final Set<Tree> landed = new HashSet<>(Set.of(Tree.EMPTY));
    private final Map<Owner, Tree> lastWritten = new HashMap<>();

    void written(Owner writer, @Nullable StoredVolume before, StoredVolume after) {
        Tree was = before == null ? Tree.EMPTY : before.tree();
        Owner.Restore restore = writer.restoring();
        if (restore != null
                && before != null
                && after.snapshots().containsKey(restore.undo())
                && !before.snapshots().containsKey(restore.undo())) {
            if (!after.tree().equals(before.snapshots().get(restore.snapshot()))
                    || !was.equals(after.snapshots().get(restore.undo()))) {
                throw new Violation(
                        SavesKept.class, "%s's %s took %s to %s".formatted(writer, restore, was, after.tree()));
            }
        } else if (!after.tree().follows(was)) {
            throw new Violation(SavesKept.class, "%s replaced %s with %s".formatted(writer, was, after.tree()));
        }
        Tree tree = after.tree();
        while (tree != null && landed.add(tree)) {
            tree = tree.parent();
        }
        lastWritten.put(writer, after.tree());
    }

    void begins(Owner owner, Tree tree) {
        if (!tree.equals(lastWritten.get(owner))) {
            throw new Violation(
                    SavesKept.class, "%s begins with %s, but wrote %s".formatted(owner, tree, lastWritten.get(owner)));
        }
    }

    void confirmed(Owner owner, Tree tree) {
        if (!landed.contains(tree)) {
            throw new Violation(SavesKept.class, owner + " confirmed " + tree + ", which no head has had");
        }
    }
}
