package lamplighter.volume.tree;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A directory. A listing that is resumed shows each entry that was there throughout exactly once, and needs no open handle. It goes
 * from the newest entry to the oldest, so it never meets a name that was made after it began, and always ends.
 */
public final class Folder extends Inode {
    /** Positions up to this are left for "." and "..". */
    public static final long DOTS = 2;

    private Map<String, Entry> entries = new HashMap<>(2);

    /** By position. Removed entries stay until they are the majority. */
    private List<Entry> listing = new ArrayList<>(0);

    private long lastPosition = DOTS;
    int subfolders;

    /** It was made only to lead to one of the volume's folders, and has not been filled from an image. */
    boolean isPlaceholder;

    Folder(int mode) {
        super(mode);
    }

    public @Nullable Inode child(String name) {
        Entry found = entries.get(name);
        return found == null ? null : found.inode;
    }

    /** Itself, for the root and for one that was removed. */
    public Folder parent() {
        return entry == null ? this : entry.folder;
    }

    public boolean isPlaceholder() {
        return isPlaceholder;
    }

    public List<Entry> oldestFirst() {
        return listing.stream().filter(entry -> !entry.isRemoved).toList();
    }

    /** Offers the entries that follow the one at that position, or all after the dots, for as long as the reader returns true. */
    public void list(long after, Predicate<Entry> reader) {
        int low = 0;
        for (int high = listing.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (after <= DOTS || listing.get(middle).position < after) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (Entry next : listing.subList(0, low).reversed()) {
            if (!next.isRemoved && !reader.test(next)) {
                return;
            }
        }
    }

    @Override
    public int links() {
        return names == 0 ? 0 : 2 + subfolders;
    }

    @Override
    public long size() {
        return 4096;
    }

    Collection<Entry> entries() {
        return entries.values();
    }

    @Nullable
    Entry entry(String name) {
        return entries.get(name);
    }

    Entry add(String name, Inode inode) {
        var added = new Entry(this, name, ++lastPosition, inode);
        entries.put(name, added);
        listing.add(added);
        return added;
    }

    void remove(Entry removed) {
        entries.remove(removed.name);
        removed.isRemoved = true;
        if (listing.size() > 2 * entries.size()) {
            listing.removeIf(each -> each.isRemoved);
            // Neither collection would ever shrink by itself.
            listing = new ArrayList<>(listing);
            entries = new HashMap<>(entries);
        }
    }
}
