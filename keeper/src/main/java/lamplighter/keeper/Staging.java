package lamplighter.keeper;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lamplighter.volume.tree.Entry;
import lamplighter.volume.tree.Errno;
import lamplighter.volume.tree.Folder;
import lamplighter.volume.tree.Inode;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Refusal;
import lamplighter.volume.tree.Tree;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a {@link Seeding} adds out of the volume's folders until all of it is there. It lies in {@link Tree#STAGING} meanwhile, so a
 * copy that was cut short, even by the box's death, can be told from the app's own files and thrown away.
 */
final class Staging {
    record Place(Folder folder, String name) {}

    private final Tree tree;

    /** For each name that an older folder is to get, where it lies until then. */
    private final Map<Place, Place> waiting = new LinkedHashMap<>();

    private final Set<Folder> newFolders = new HashSet<>();

    Staging(Tree tree) {
        this.tree = tree;
    }

    /** What that name will lead to. */
    @Nullable
    Inode child(Folder folder, String name) {
        Place staged = waiting.get(new Place(folder, name));
        return staged == null ? folder.child(name) : staged.folder().child(staged.name());
    }

    /** Where to make what is to have that name, which must be vacant. */
    Place placeFor(Folder folder, String name) throws Refusal {
        if (newFolders.contains(folder)) {
            return new Place(folder, name);
        }
        Inode area = tree.root().child(Tree.STAGING);
        if (area == null) {
            area = tree.create(tree.root(), Tree.STAGING, Inode.FOLDER | 0700, Owner.ROOT);
        }
        var staged = new Place((Folder) area, Integer.toString(waiting.size()));
        waiting.put(new Place(folder, name), staged);
        return staged;
    }

    Folder makeFolder(Folder parent, String name) throws Refusal {
        Refusal.when(name.length() > Tree.LONGEST_NAME, Errno.ENAMETOOLONG); // Or publishing would fail half done.
        Place place = placeFor(parent, name);
        var folder = (Folder) tree.create(place.folder(), place.name(), Inode.FOLDER | 0755, Owner.ROOT);
        newFolders.add(folder);
        return folder;
    }

    /** Gives everything its name. No head is cut meanwhile. */
    void publish() throws Refusal {
        for (var move : waiting.entrySet()) {
            Place from = move.getValue();
            Place to = move.getKey();
            tree.rename(from.folder(), from.name(), to.folder(), to.name(), Tree.Renaming.NO_REPLACE);
        }
        discard(tree);
    }

    /** Removes whatever any seeding has left unpublished. */
    static void discard(Tree tree) {
        Deque<Place> left = new ArrayDeque<>(List.of(new Place(tree.root(), Tree.STAGING)));
        while (!left.isEmpty()) {
            Place next = left.pop();
            Inode inode = next.folder().child(next.name());
            List<Entry> inside = inode instanceof Folder folder ? folder.oldestFirst() : List.of();
            if (inode instanceof Folder folder && !inside.isEmpty()) {
                left.push(next);
                inside.forEach(entry -> left.push(new Place(folder, entry.name())));
            } else if (inode != null) {
                try {
                    tree.unlink(next.folder(), next.name(), inode instanceof Folder);
                } catch (Refusal refusal) {
                    throw new IllegalStateException("a staged name cannot be removed", refusal);
                }
            }
        }
    }
}
