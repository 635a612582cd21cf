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

    /** Whether it is a SQLite database, or one of the files that SQLite keeps beside one. */
    public boolean isOfSqlite() {
        return isDatabase || isBesideDatabase("-wal") || isBesideDatabase("-shm") || isBesideDatabase("-journal");
    }

    /** Whether it is a database with a write-ahead log beside it. */
    public boolean hasWal() {
        return isDatabase && entry != null && entry.folder.child(entry.name + "-wal") != null;
    }

    /** Whether its name is that of a database in its folder, and then that suffix. */
    boolean isBesideDatabase(String suffix) {
        return entry != null
                && entry.name.endsWith(suffix)
                && entry.folder.child(entry.name.substring(0, entry.name.length() - suffix.length()))
                        instanceof RegularFile beside
                && beside.isDatabase;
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
