package lamplighter.node.archive;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import lamplighter.operator.OperatorException;
import lamplighter.operator.volumes.Export;
import lamplighter.volume.tree.Entry;
import lamplighter.volume.tree.Folder;
import lamplighter.volume.tree.Inode;
import lamplighter.volume.tree.Tree;
import org.jspecify.annotations.Nullable;

/**
 * The members of an export, in order: the app's folders, or all that is kept if it has none. Sockets are left out, as tar does. No path is
 * kept whole, since an app chooses both how deep a folder lies and how many files it has.
 */
public final class Listing {
    /** A hard link's two paths then fit the one header that an import reads. */
    private static final int LONGEST_PATH = 500_000;

    final Export export;
    final Tree tree;
    final List<Named> members = new ArrayList<>();

    /** @param length of its path, without the slash that ends a folder's */
    record Named(@Nullable Named parent, String name, int length, Inode inode) {
        String path() {
            var names = new ArrayDeque<String>();
            for (Named each = this; each != null && each.length > 0; each = each.parent) {
                names.push(each.name);
            }
            return String.join("/", names) + (inode instanceof Folder ? "/" : "");
        }

        private Named child(Entry entry) {
            return new Named(
                    this,
                    entry.name(),
                    (length == 0 ? 0 : length + 1) + entry.name().length(),
                    entry.inode());
        }
    }

    /** @throws OperatorException if no archive could name one of its files */
    public Listing(Export export) {
        this.export = export;
        tree = export.copy().soundIndex().tree();
        Deque<Named> waiting = new ArrayDeque<>();
        for (String folder : export.folders().isEmpty() ? List.of("") : export.folders()) {
            List<String> names = Unpacking.namesIn(Member.asBytes(folder));
            Inode found = tree.root();
            for (String name : names) {
                found = found instanceof Folder parent ? parent.child(name) : null;
            }
            if (found != null) {
                String path = String.join("/", names);
                waiting.add(new Named(null, path, path.length(), found));
            }
        }
        while (!waiting.isEmpty()) {
            add(waiting.remove(), waiting);
        }
    }

    private void add(Named next, Deque<Named> waiting) {
        if (next.length() > LONGEST_PATH) {
            throw new OperatorException(
                    OperatorException.Kind.FAILED,
                    "the path that begins %s has over %d bytes, which no archive can hold; move or delete that folder"
                            .formatted(Member.quoted(next.path().substring(0, 60)), LONGEST_PATH));
        }
        if (next.inode() instanceof Folder folder) {
            boolean isRoot = next.length() == 0;
            if (!isRoot && !folder.isPlaceholder()) {
                members.add(next);
            }
            folder.oldestFirst().stream()
                    .filter(entry -> !(isRoot && entry.name().equals(Tree.STAGING)))
                    .sorted(Comparator.comparing(Entry::name).reversed())
                    .forEach(entry -> waiting.push(next.child(entry)));
        } else if ((next.inode().mode() & Inode.TYPE) != Inode.SOCKET) {
            members.add(next);
        }
    }
}
