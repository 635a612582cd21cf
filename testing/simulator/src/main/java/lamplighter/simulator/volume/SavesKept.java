package lamplighter.simulator.volume;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import lamplighter.simulator.check.Violation;
import org.jspecify.annotations.Nullable;

/**
 * A change is confirmed only once a head has it, and every later head has it too. The one exception is a restore or an import that was ordered,
 * whose head keeps what it replaced in a snapshot. An owner begins with the tree that the bucket held when its opening landed.
 */
final class SavesKept {
    private final Set<Tree> landed = new HashSet<>(Set.of(Tree.EMPTY));
    private final Map<Actor, Tree> lastWritten = new HashMap<>();

    /** By their snapshots, until they are made. */
    private final Map<String, Edit> edits = new HashMap<>();

    Edit ordered(Edit edit) {
        edits.put(edit.order().snapshot(), edit);
        return edit;
    }

    void written(Actor writer, @Nullable StoredVolume before, StoredVolume after) {
        Tree was = before == null ? Tree.EMPTY : before.tree();
        Map<String, Tree> listed = before == null ? Map.of() : before.snapshots();
        Tree replacement = null;
        for (String id : Sets.difference(after.snapshots().keySet(), listed.keySet())) {
            Edit edit = edits.remove(id);
            boolean isPeriodic = id.matches("(hourly|daily)-.*");
            if ((edit != null || isPeriodic) && !was.equals(after.snapshots().get(id))) {
                throw new Violation(
                        SavesKept.class,
                        "%s's %s has %s, and not %s"
                                .formatted(writer, id, after.snapshots().get(id), was));
            } else if (edit != null) {
                replacement = edit.order().restore() != null
                        ? listed.get(edit.order().restore())
                        : requireNonNullElse(edit.imported(), was);
                if (replacement == null) {
                    throw new Violation(SavesKept.class, "%s's %s restores no listed snapshot".formatted(writer, id));
                }
            } else if (isPeriodic) {
                writer.site.count(Outcome.PERIODIC_SNAPSHOT);
            }
        }
        if (replacement != null
                ? !after.tree().equals(replacement)
                : !after.tree().follows(was)) {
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
