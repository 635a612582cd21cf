package lamplighter.volume.tree;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How a tree differs from the layers of its index. It is the net change: a file or a name that came and went leaves no trace, so
 * this is never larger than the tree and the layers together.
 */
final class Changes {
    final Set<Inode> inodes = new LinkedHashSet<>();

    /** For indexed files. */
    final FileRanges ranges = new FileRanges();

    /** For indexed folders: the names that have changed, and whether the layers have each. */
    final Map<Folder, Map<String, Boolean>> names = new LinkedHashMap<>();

    /** The numbers of indexed inodes that have lost their last name. */
    final List<Integer> deleted = new ArrayList<>();

    void inode(Inode inode) {
        if (inode.names > 0) {
            inodes.add(inode);
        }
    }

    void range(RegularFile file, long from, long to) {
        if (file.names > 0) {
            markRange(file, from, to);
        }
    }

    void markRange(RegularFile file, long from, long to) {
        inodes.add(file);
        if (file.isIndexed) {
            ranges.add(file, from, to);
        }
    }

    void name(Folder folder, String name, boolean existed, boolean exists) {
        if (folder.isIndexed) {
            Map<String, Boolean> changed = names.computeIfAbsent(folder, _ -> new LinkedHashMap<>());
            if (!changed.computeIfAbsent(name, _ -> existed) && !exists) {
                changed.remove(name);
            }
        }
    }

    void delete(Inode inode) {
        inodes.remove(inode);
        switch (inode) {
            case RegularFile file -> ranges.remove(file);
            case Folder folder -> names.remove(folder);
            default -> {}
        }
        if (inode.isIndexed) {
            inode.isIndexed = false;
            deleted.add(inode.number);
        }
    }
}
