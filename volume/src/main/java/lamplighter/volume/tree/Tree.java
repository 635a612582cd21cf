package lamplighter.volume.tree;

import static lamplighter.volume.tree.Errno.EEXIST;
import static lamplighter.volume.tree.Errno.EINVAL;
import static lamplighter.volume.tree.Errno.EISDIR;
import static lamplighter.volume.tree.Errno.ENAMETOOLONG;
import static lamplighter.volume.tree.Errno.ENOENT;
import static lamplighter.volume.tree.Errno.ENOSPC;
import static lamplighter.volume.tree.Errno.ENOTDIR;
import static lamplighter.volume.tree.Errno.ENOTEMPTY;
import static lamplighter.volume.tree.Errno.EPERM;
import static lamplighter.volume.tree.Errno.ESTALE;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A volume's names and inodes. Each call happens whole, or is refused and changes nothing, so the tree can be saved between any two.
 * Permissions are the kernel's to check. {@link #data} has the calls on files' bytes.
 */
public final class Tree {
    public static final int ROOT = 1;
    public static final int LONGEST_NAME = 255;

    /** The root's folder for an unfinished copy of an image's files. Its name is not UTF-8, so it can be no folder of an app's. */
    public static final String STAGING = "\377staging";

    final Table<Inode> inodes = new Table<>(ROOT);
    final Usage usage = new Usage();
    final Contents contents = new Contents(this);
    final Progress progress = new Progress();
    Changes changes = new Changes();
    boolean storesBirths;

    private final FileData data = new FileData(this);
    private final LongSupplier clock;
    private Quota quota = new Quota(1, 1);
    private LongSupplier sharedMemory = () -> Long.MAX_VALUE / 4;

    /** What a rename does about a name that exists. */
    public enum Renaming {
        REPLACE,
        NO_REPLACE,
        EXCHANGE
    }

    /** With no root yet. */
    Tree(LongSupplier clock) {
        this.clock = clock;
    }

    static Tree empty(LongSupplier clock) {
        var tree = new Tree(clock);
        var root = new Folder(Inode.FOLDER | 0755);
        root.names = 1;
        tree.add(root, Owner.ROOT);
        tree.changes.inode(root);
        return tree;
    }

    public Folder root() {
        return (Folder) inodes.get(ROOT);
    }

    public Inode inode(long number) throws Refusal {
        Inode inode = inodes.find(number);
        if (inode == null) {
            throw new Refusal(ESTALE);
        }
        return inode;
    }

    public FileData data() {
        return data;
    }

    public Usage usage() {
        return usage;
    }

    public Progress progress() {
        return progress;
    }

    public Quota quota() {
        return quota;
    }

    /** Until it is set, there is no room. A tree that is over its new quota keeps all that it has. */
    public void setQuota(Quota newQuota) {
        quota = newQuota;
    }

    /** From now on its index has times of birth. Only a cluster of format 5 may store those, since 0.7.0 refuses such an index. */
    public void storeBirths() {
        storesBirths = true;
    }

    /** @param most what its neighbours leave it. Beyond that it gets no new names, and beyond twice that no writes. */
    public void shareMemory(LongSupplier most) {
        sharedMemory = most;
    }

    /** The most that it may take. */
    public long mostMemory() {
        return Math.min(quota.memory(), 2 * sharedMemory.getAsLong());
    }

    /** Whether writes will soon be refused for want of memory, unless extents are joined. */
    public boolean isCrowded() {
        return usage.memory() > mostMemory() / 8 * 7;
    }

    public long now() {
        return clock.getAsLong();
    }

    /** Makes a file, folder, FIFO or socket, as the mode says. */
    public Inode create(Folder folder, String name, int mode, Owner owner) throws Refusal {
        Inode made = switch (mode & Inode.TYPE) {
            case Inode.REGULAR -> new RegularFile(mode);
            case Inode.FOLDER -> new Folder(mode | (folder.mode & Inode.SET_GID));
            case Inode.FIFO, Inode.SOCKET -> new Inode(mode);
            default -> throw new Refusal(EPERM);
        };
        return create(folder, name, made, owner);
    }

    public Inode symlink(Folder folder, String name, String target, Owner owner) throws Refusal {
        return create(folder, name, new Symlink(target), owner);
    }

    private Inode create(Folder folder, String name, Inode made, Owner owner) throws Refusal {
        requireVacant(folder, name);
        addFor(folder, made, owner);
        bind(folder, name, made);
        return made;
    }

    /** A file that no head shows until it is {@linkplain #link linked}. It lasts for as long as it is {@linkplain #remember remembered}. */
    public RegularFile createNameless(Folder folder, int permissions, Owner owner) throws Refusal {
        var file = new RegularFile(Inode.REGULAR | (permissions & Inode.PERMISSIONS));
        addFor(folder, file, owner);
        return file;
    }

    private void addFor(Folder folder, Inode made, Owner owner) throws Refusal {
        Refusal.when(usage.files() >= quota.files(), ENOSPC);
        requireRoomForName();
        add(made, (folder.mode & Inode.SET_GID) == 0 ? owner : new Owner(owner.uid(), folder.gid));
    }

    public void link(Folder folder, String name, Inode inode) throws Refusal {
        Refusal.when(inode instanceof Folder, EPERM);
        requireVacant(folder, name);
        Refusal.when(usage.names >= quota.files(), ENOSPC);
        requireRoomForName();
        bind(folder, name, inode);
    }

    public void unlink(Folder folder, String name, boolean isFolder) throws Refusal {
        Inode removed = existing(folder, name);
        requireRemovable(removed, isFolder);
        bind(folder, name, null);
        deleteIfNameless(removed);
    }

    public void rename(Folder from, String name, Folder to, String newName, Renaming renaming) throws Refusal {
        Inode moved = existing(from, name);
        requireName(to, newName);
        Inode other = renaming == Renaming.EXCHANGE ? existing(to, newName) : to.child(newName);
        Refusal.when(other != null && renaming == Renaming.NO_REPLACE, EEXIST);
        if (other == moved) {
            return;
        }
        requireOutside(to, moved);
        if (other != null && renaming == Renaming.EXCHANGE) {
            requireOutside(from, other);
        } else if (other != null) {
            requireRemovable(other, moved instanceof Folder);
        }
        // No inode has two names on the way, so each keeps knowing its entry.
        bind(from, name, null);
        bind(to, newName, moved);
        if (renaming == Renaming.EXCHANGE) {
            bind(from, name, other);
        } else if (other != null) {
            deleteIfNameless(other);
        }
    }

    public void set(Inode inode, Attributes set) throws Refusal {
        if (set.changeNothingOf(inode)) {
            return;
        }
        if (set.size() != null) {
            if (!(inode instanceof RegularFile file)) {
                throw new Refusal(inode instanceof Folder ? EISDIR : EINVAL);
            }
            data.truncate(file, set.size());
        }
        if (set.permissions() != null) {
            inode.mode = (inode.mode & Inode.TYPE) | (set.permissions() & Inode.PERMISSIONS);
        }
        inode.uid = set.uid() == null ? inode.uid : set.uid();
        inode.gid = set.gid() == null ? inode.gid : set.gid();
        inode.accessed = set.accessed() == null ? inode.accessed : set.accessed();
        inode.modified = set.modified() == null ? inode.modified : set.modified();
        inode.changed = now();
        changes.inode(inode);
        progress.count(inode);
    }

    public void setPlaceholder(Folder folder, boolean isPlaceholder) {
        folder.isPlaceholder = isPlaceholder;
        changes.inode(folder);
        progress.count(folder);
    }

    /** The kernel has been told of it once more. */
    public void remember(Inode inode) {
        inode.lookups++;
    }

    public void forget(long number, long lookups) {
        Inode inode = inodes.find(number);
        if (inode != null) {
            inode.lookups -= lookups;
            freeIfUnused(inode);
        }
    }

    /** The mount is gone, and every open file with it. */
    public void forgetAll() {
        for (Inode inode : inodes.all()) {
            inode.lookups = 0;
            freeIfUnused(inode);
        }
    }

    /** @param slack how many times the quota is allowed */
    void requireRoom(long moreBytes, int slack) throws Refusal {
        Refusal.when(moreBytes > 0 && moreBytes > quota.bytes() * slack - usage.bytes, ENOSPC);
        Refusal.when(usage.memory() > mostMemory() * slack, ENOSPC);
    }

    private void requireRoomForName() throws Refusal {
        requireRoom(0, 1);
        Refusal.when(usage.memory() > sharedMemory.getAsLong(), ENOSPC);
    }

    private static void requireVacant(Folder folder, String name) throws Refusal {
        requireName(folder, name);
        Refusal.when(folder.child(name) != null, EEXIST);
    }

    private static void requireName(Folder folder, String name) throws Refusal {
        Refusal.when(folder.names == 0, ENOENT);
        Refusal.when(name.length() > LONGEST_NAME, ENAMETOOLONG);
        Refusal.when(!isName(name), EINVAL);
    }

    static boolean isName(String name) {
        return !name.isEmpty()
                && !name.equals(".")
                && !name.equals("..")
                && name.indexOf('/') < 0
                && name.indexOf(0) < 0;
    }

    private static Inode existing(Folder folder, String name) throws Refusal {
        Inode inode = folder.child(name);
        if (inode == null) {
            throw new Refusal(ENOENT);
        }
        return inode;
    }

    private static void requireRemovable(Inode inode, boolean asFolder) throws Refusal {
        Refusal.when(inode instanceof Folder != asFolder, asFolder ? ENOTDIR : EISDIR);
        Refusal.when(inode instanceof Folder folder && !folder.entries().isEmpty(), ENOTEMPTY);
    }

    private static void requireOutside(Folder place, Inode moved) throws Refusal {
        for (Folder above = place; moved instanceof Folder && above.entry != null; above = above.parent()) {
            Refusal.when(above == moved, EINVAL);
        }
    }

    private void add(Inode inode, Owner owner) {
        inode.number = inodes.add(inode);
        inode.uid = owner.uid();
        inode.gid = owner.gid();
        inode.accessed = now();
        inode.modified = inode.accessed;
        inode.changed = inode.accessed;
        inode.born = inode.accessed;
        count(inode, 1);
    }

    /** Makes the name lead to the inode, or to nothing. */
    private void bind(Folder folder, String name, @Nullable Inode inode) {
        long now = now();
        Entry entry = folder.entry(name);
        changes.name(folder, name, entry != null, inode != null);
        if (entry != null) {
            progress.count(entry.inode);
            count(entry, -1);
            entry.inode.changed = now;
            changes.inode(entry.inode);
        }
        if (inode != null) {
            entry = entry == null ? folder.add(name, inode) : entry;
            entry.inode = inode;
            count(entry, 1);
            inode.changed = now;
            changes.inode(inode);
            progress.count(inode);
        } else if (entry != null) {
            folder.remove(entry);
        }
        folder.modified = now;
        folder.changed = now;
        changes.inode(folder);
    }

    void count(Entry entry, int sign) {
        Inode inode = entry.inode;
        inode.names += sign;
        inode.entry = sign > 0 && inode.names == 1 ? entry : null;
        entry.folder.subfolders += inode instanceof Folder ? sign : 0;
        usage.names += sign;
        usage.text += (long) sign * entry.name.length();
    }

    void count(Inode inode, int sign) {
        usage.inodes += sign;
        usage.text += inode instanceof Symlink ? sign * inode.size() : 0;
    }

    private void deleteIfNameless(Inode inode) {
        if (inode.names == 0) {
            changes.delete(inode);
            freeIfUnused(inode);
        }
    }

    private void freeIfUnused(Inode inode) {
        if (inode.names == 0 && inode.lookups <= 0) {
            if (inode instanceof RegularFile file) {
                contents.punch(file, 0, Long.MAX_VALUE);
            }
            inodes.remove(inode.number);
            count(inode, -1);
        }
    }

    /** Hands over the packs that were sealed or dropped since the last time. Only a save lets the dropped ones be deleted. */
    public void flush(ObjectSink sink) {
        if (contents.packs.flush(sink)) {
            progress.countUpkeep();
        }
    }

    /** The size of the packs that wait for {@link #flush}. */
    public long unsentBytes() {
        return contents.packs.unsentBytes;
    }

    /** The size of all packs, whatever part of them is live. */
    public long storedBytes() {
        return contents.packs.storedBytes;
    }
}
