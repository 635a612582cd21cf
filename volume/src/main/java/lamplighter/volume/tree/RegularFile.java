package lamplighter.volume.tree;

/** A file of bytes. What no extent covers is a hole. Past its size there is only space that {@code fallocate} set aside. */
public final class RegularFile extends Inode {
    final Extents extents = new Extents();
    long size;
    long allocated;

    /** Whether it begins with SQLite's header. Stored, because its first bytes may be in the bucket alone. */
    boolean isDatabase;

    RegularFile(int mode) {
        super(mode);
    }

    @Override
    public long size() {
        return size;
    }

    @Override
    public long allocated() {
        return allocated;
    }
}
