package lamplighter.volume.tree;

import java.util.ArrayList;
import java.util.List;

/**
 * Counts a tree's changes, and says which of them output must wait for. Every head holds all changes so far, whatever their
 * urgency, so an exception here can cost only the newest of its own kind, and never reorders any.
 */
public final class Progress {
    /** Linux's {@code PATH_MAX}. An app can nest folders far deeper, and each change would match every name against every pattern (rule 33). */
    private static final int LONGEST_LAZY_PATH = 4096;

    private List<Glob> lazy = List.of();
    private long due;
    private long written;
    private long upkeep;

    /** What {@link #due} was after the last change to a lazy file. */
    private long lazilyWritten;

    private enum Urgency {
        /** SQLite makes it again. It goes with the next save, and causes none. */
        SCRATCH,
        /** It is saved soon, and no output waits for it until the app syncs. */
        LAZY,
        /** No output may overtake it. */
        HOLDING
    }

    /** Counts the changes that should be saved soon. */
    public long due() {
        return due;
    }

    /** Those of them that are not upkeep. */
    public long byTheApp() {
        return due - upkeep;
    }

    /** What {@link #due} was after the last change that output waits for. */
    public long written() {
        return written;
    }

    /** Changes to what these match hold no reply. See {@link Glob}. */
    public void setLazy(List<String> globs) {
        lazy = globs.stream().map(Glob::new).toList();
    }

    /** Whether a sync can change what output waits for. */
    public boolean hasLazyFiles() {
        return !lazy.isEmpty();
    }

    /** The app has synced a file or a folder. Output waits for all lazy changes so far, since a head cannot hold one without the others. */
    public void sync() {
        written = Math.max(written, lazilyWritten);
    }

    /** Whether a change to the file would be saved soon. */
    public boolean isSavedSoon(RegularFile file) {
        return urgency(file) != Urgency.SCRATCH;
    }

    /** Whether output would wait for a change to the file. */
    public boolean holdsOutput(RegularFile file) {
        return urgency(file) == Urgency.HOLDING;
    }

    /** Counts a change to how the tree is stored, which the app cannot see. */
    public void countUpkeep() {
        upkeep++;
        due++;
    }

    /** Counts one that is no file's, and that output waits for all the same. */
    public void countHold() {
        countUpkeep();
        written = due;
    }

    void count(Inode inode) {
        Urgency urgency = urgency(inode);
        if (urgency != Urgency.SCRATCH) {
            due++;
        }
        if (urgency == Urgency.HOLDING) {
            written = due;
        } else if (urgency == Urgency.LAZY) {
            lazilyWritten = due;
        }
    }

    /** By the name and size that it has now. So a change of either is counted both before and after. */
    private Urgency urgency(Inode inode) {
        if (inode.names == 0) {
            return Urgency.SCRATCH;
        }
        Entry entry = inode.entry;
        if (entry == null) {
            return Urgency.HOLDING;
        }
        if (inode instanceof RegularFile file && isScratch(file)) {
            return Urgency.SCRATCH;
        }
        return isLazy(entry, inode instanceof Folder) ? Urgency.LAZY : Urgency.HOLDING;
    }

    /** A mere read of a database in WAL mode makes and deletes both of these. */
    private static boolean isScratch(RegularFile file) {
        return file.isBesideDatabase("-shm") || (file.size == 0 && file.isBesideDatabase("-wal"));
    }

    private boolean isLazy(Entry entry, boolean isFolder) {
        if (lazy.isEmpty()) {
            return false;
        }
        var path = new ArrayList<String>();
        int length = 0;
        for (Entry step = entry; step != null; step = step.folder.entry) {
            path.add(step.name);
            length += 1 + step.name.length();
            if (length > LONGEST_LAZY_PATH) {
                return false;
            }
        }
        return lazy.stream().anyMatch(glob -> glob.matches(path.reversed(), isFolder));
    }
}
