package lamplighter.volume.tree;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import lamplighter.protocol.kernel.packed.Unpacker;
import lamplighter.volume.ObjectId;

/**
 * Builds a tree from what {@link LayerWriter} wrote, and checks that it is sound. Checksums have been checked before, so this guards
 * against a bug or a newer format, either of which must not become a tree with files missing.
 */
final class LayerReader {
    /** More inodes or packs than any quota allows. */
    private static final int HIGHEST_NUMBER = Span.MAX_HANDLE;

    private final Tree tree;
    private final Packs packs;

    /** Whether this is the root's own layer, which the next root must repeat. */
    private final boolean isLast;

    private final Unpacker in;

    LayerReader(Tree tree, Unpacker in, boolean isLast) {
        this.tree = tree;
        this.packs = tree.contents.packs;
        this.in = in;
        this.isLast = isLast;
    }

    void read() throws Damage {
        for (long left = in.number(); left > 0; left--) {
            int number = in.smallNumber();
            Damage.when(tree.inodes.find(number) == null, "an inode that it lacks is deleted");
            tree.inodes.remove(number);
            if (isLast) {
                tree.changes.deleted.add(number);
            }
        }
        for (long left = in.number(); left > 0; left--) {
            pack();
        }
        for (long left = in.number(); left > 0; left--) {
            inode();
        }
        for (long left = in.number(); left > 0; left--) {
            entries();
        }
    }

    private void pack() throws Damage {
        int handle = (int) number(Packs.FIRST, HIGHEST_NUMBER);
        ObjectId object = object(in);
        var pack = new Pack(object.length());
        pack.handle = handle;
        pack.object = object;
        packs.table.put(handle, pack);
        if (isLast) {
            packs.unindexed.add(pack);
        }
    }

    static ObjectId object(Unpacker in) throws Damage {
        var object = ObjectId.readFrom(ByteBuffer.wrap(in.bytes(ObjectId.BYTES)));
        Damage.when(object.length() <= 0 || object.length() > Pack.MAX_BYTES, "an object has an impossible size");
        return object;
    }

    private void inode() throws Damage {
        int number = (int) number(Tree.ROOT, HIGHEST_NUMBER);
        int mode = (int) number(0, Inode.TYPE | Inode.PERMISSIONS);
        long flags = number(0, LayerWriter.ALL_FLAGS);
        int uid = in.smallNumber();
        int gid = in.smallNumber();
        long modified = signed();
        long changed = modified + signed();
        long accessed = modified + signed();
        boolean hasBirth = (flags & LayerWriter.HAS_BIRTH) != 0;
        long born = hasBirth ? modified + signed() : changed;
        tree.storesBirths |= hasBirth;
        String target = (mode & Inode.TYPE) == Inode.SYMLINK ? text() : "";
        Inode inode = tree.inodes.find(number);
        if (inode == null) {
            inode = make(mode, target);
            inode.number = number;
            inode.isIndexed = !isLast;
            tree.inodes.put(number, inode);
        }
        Damage.when(((inode.mode ^ mode) & Inode.TYPE) != 0, "an inode changes its type");
        inode.mode = mode;
        inode.uid = uid;
        inode.gid = gid;
        inode.modified = modified;
        inode.changed = changed;
        inode.accessed = accessed;
        inode.born = born;
        if (isLast) {
            tree.changes.inodes.add(inode);
        }
        if (inode instanceof Folder folder) {
            folder.isPlaceholder = (flags & LayerWriter.IS_PLACEHOLDER) != 0;
        } else if (inode instanceof RegularFile file) {
            file.isDatabase = (flags & LayerWriter.IS_DATABASE) != 0;
            file.size = number(0, Long.MAX_VALUE);
            Extents.Batch batch = file.extents.new Batch();
            long end = 0;
            for (long left = in.number(); left > 0; left--) {
                end = range(file, end, batch);
            }
            batch.finish();
        }
    }

    private static Inode make(int mode, String target) throws Damage {
        return switch (mode & Inode.TYPE) {
            case Inode.REGULAR -> new RegularFile(mode);
            case Inode.FOLDER -> new Folder(mode);
            case Inode.SYMLINK -> new Symlink(target);
            case Inode.FIFO, Inode.SOCKET -> new Inode(mode);
            default -> throw new Damage("an inode has an unknown type");
        };
    }

    /** Returns its end. */
    private long range(RegularFile file, long lowest, Extents.Batch batch) throws Damage {
        long from = number(lowest, Long.MAX_VALUE - 1);
        long width = number(0, Long.MAX_VALUE - from);
        long to = width == 0 ? Long.MAX_VALUE : from + width;
        ExtentList extents = batch.replace(from, to);
        long end = from;
        for (long left = in.number(); left > 0; left--) {
            long start = end + number(0, to - end);
            int length = (int) number(1, Math.min(Pack.MAX_BYTES, to - start));
            int handle = (int) number(0, HIGHEST_NUMBER);
            if (handle == Packs.FRESH) {
                Damage.when(!isLast, "a stored layer holds a file's bytes");
                extents.add(start, tree.contents.append(file, start, ByteBuffer.wrap(in.bytes(length)), length));
            } else {
                extents.add(start, Span.of(handle, (int) number(0, Pack.MAX_BYTES - length), length));
            }
            end = start + length;
        }
        if (isLast) {
            tree.changes.markRange(file, from, to);
        }
        return to;
    }

    private void entries() throws Damage {
        if (!(tree.inodes.find(in.number()) instanceof Folder folder)) {
            throw new Damage("an entry is in no folder");
        }
        for (long left = in.number(); left > 0; left--) {
            String name = text();
            long number = in.number();
            Inode inode = tree.inodes.find(number);
            Damage.when(!Tree.isName(name) || name.length() > Tree.LONGEST_NAME, "an entry has an illegal name");
            Damage.when(inode == null && number != 0, "an entry names an inode that it lacks");
            Entry old = folder.entry(name);
            if (old != null) {
                folder.remove(old);
            }
            if (inode != null) {
                folder.add(name, inode);
            }
            if (isLast) {
                tree.changes.name(folder, name, old != null, inode != null);
            }
        }
    }

    /** After the last layer: works out every count, and checks that the inodes are one tree whose bytes all exist. */
    static void finish(Tree tree) throws Damage {
        if (!(tree.inodes.find(Tree.ROOT) instanceof Folder root)) {
            throw new Damage("it has no root");
        }
        root.names = 1;
        for (var folders = new ArrayDeque<>(List.of(root)); !folders.isEmpty(); ) {
            for (Entry entry : folders.remove().entries()) {
                Damage.when(tree.inodes.find(entry.inode.number) != entry.inode, "an entry names a deleted inode");
                tree.count(entry, 1);
                if (entry.inode instanceof Folder folder) {
                    Damage.when(folder.names > 1, "a folder has two names");
                    folders.add(folder);
                }
            }
        }
        Packs packs = tree.contents.packs;
        boolean[] lacksBytes = {false};
        for (Inode inode : tree.inodes.all()) {
            Damage.when(inode.names == 0, "an inode has no name");
            tree.count(inode, 1);
            if (inode instanceof RegularFile file) {
                file.extents.visit(0, Long.MAX_VALUE, (start, span) -> {
                    Pack pack = packs.table.find(Span.handle(span));
                    int end = Span.offset(span) + Span.length(span);
                    if ((Span.handle(span) >= Packs.FIRST && (pack == null || end > pack.size))
                            || (Span.handle(span) == Packs.FRESH && start + Span.length(span) > file.size)) {
                        lacksBytes[0] = true;
                    } else {
                        tree.contents.count(file, span, 1);
                        tree.usage.extents++;
                    }
                });
            }
        }
        Damage.when(lacksBytes[0], "an extent lies outside its pack or its file");
        for (Pack pack : packs.table.all()) {
            if (pack.live == 0) {
                // Layers still mention packs that were dropped after they were written.
                packs.table.remove(pack.handle);
                packs.unindexed.remove(pack);
            } else {
                packs.stored(pack, pack.object());
                packs.storedBytes += pack.size;
            }
        }
        for (Inode inode : tree.inodes.all()) {
            if (inode instanceof RegularFile file) {
                unpackPastEnd(tree, file);
            }
        }
    }

    /** The cleaner of 0.7.0 could move zeros that were set aside past a file's end into a pack. They are set aside again. */
    private static void unpackPastEnd(Tree tree, RegularFile file) {
        var packed = new ExtentList();
        file.extents.visit(file.size, Long.MAX_VALUE, (start, span) -> {
            if (Span.handle(span) != Packs.ZEROS) {
                packed.add(start, span);
            }
        });
        packed.forEach((start, span) -> {
            tree.contents.punch(file, start, start + Span.length(span));
            tree.contents.reserve(file, start, start + Span.length(span));
        });
    }

    private long number(long lowest, long highest) throws Damage {
        long value = in.number();
        Damage.when(value < lowest || value > highest, "a number is out of range");
        return value;
    }

    private long signed() {
        long value = in.number();
        return value >>> 1 ^ -(value & 1);
    }

    private String text() {
        return new String(in.bytes(in.smallNumber()), ISO_8859_1);
    }
}
