package lamplighter.volume.tree;

/** A name in a folder. */
public final class Entry {
    final Folder folder;
    final String name;

    /** Its place in a listing, which other entries' coming and going does not move. */
    final long position;

    /** A rename replaces it in place, so that a listing under way sees the name exactly once. */
    Inode inode;

    boolean isRemoved;

    Entry(Folder folder, String name, long position, Inode inode) {
        this.folder = folder;
        this.name = name;
        this.position = position;
        this.inode = inode;
    }

    public String name() {
        return name;
    }

    public long position() {
        return position;
    }

    public Inode inode() {
        return inode;
    }
}
