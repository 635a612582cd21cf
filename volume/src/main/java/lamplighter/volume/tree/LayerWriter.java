package lamplighter.volume.tree;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Range;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.packed.Packer;
import lamplighter.volume.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Writes one layer of an index. This is a stored format. A number takes seven bits to a byte, a text is its length and its bytes, and
 * a list is its length and its members.
 *
 * <pre>
 * layer   list of deleted inodes' numbers, list of packs, list of inodes, list of folders
 * pack    handle, the 20 bytes of its {@link ObjectId}
 * inode   number, mode, flags, uid, gid, modified, changed - modified, accessed - modified (all three zigzag),
 *         born - modified (zigzag) if flag 4 says so, and then for a symbolic link its target, or for a regular file its size
 *         and a list of ranges, in order
 * range   start, length or 0 for no end, and the list of all extents in it
 * extent  distance from the last one's end (at first, the range's start), length, handle, and then the offset in the pack,
 *         or for handle 1 the bytes themselves. Handle 0 is zeros.
 * folder  number, list of (name, inode's number or 0 if the name is gone)
 * </pre>
 *
 * An inode without a time of birth counts as born at its last change. That is never too early, so no clean-up by age takes it too soon.
 */
final class LayerWriter {
    static final int IS_DATABASE = 1;
    static final int IS_PLACEHOLDER = 2;
    static final int HAS_BIRTH = 4;
    static final int ALL_FLAGS = IS_DATABASE | IS_PLACEHOLDER | HAS_BIRTH;

    private static final Set<Range<Long>> WHOLE_FILE = Set.of(Range.closedOpen(0L, Long.MAX_VALUE));

    private final Tree tree;
    private final Packer out;
    private final Consumer<byte[]> objects;
    private final boolean isWhole;

    /** How many bytes of files have been written. */
    private int inlineBytes;

    /**
     * @param objects takes each object's worth from the start of {@code out}, since a layer can be as large as the tree
     * @param isWhole true for a first layer, and false for the changes since the last
     */
    private LayerWriter(Tree tree, Packer out, Consumer<byte[]> objects, boolean isWhole) {
        this.objects = objects;
        this.tree = tree;
        this.out = out;
        this.isWhole = isWhole;
    }

    static void writeWhole(Tree tree, Packer out, Consumer<byte[]> objects) {
        List<Inode> named =
                tree.inodes.all().stream().filter(inode -> inode.names > 0).toList();
        new LayerWriter(tree, out, objects, true).write(List.of(), tree.contents.packs.table.all(), named);
    }

    /** Returns how much of what it wrote is files' bytes. */
    static int writeChanges(Tree tree, Packer out, Consumer<byte[]> objects) {
        var writer = new LayerWriter(tree, out, objects, false);
        writer.write(tree.changes.deleted, tree.contents.packs.unindexed, tree.changes.inodes);
        return writer.inlineBytes;
    }

    private void write(List<Integer> deleted, Collection<Pack> packs, Collection<Inode> inodes) {
        out.number(deleted.size());
        deleted.forEach(out::number);
        out.number(packs.size());
        for (Pack pack : packs) {
            out.number(pack.handle);
            object(out, pack.object());
        }
        out.number(inodes.size());
        inodes.forEach(this::inode);
        List<Inode> folders = inodes.stream().filter(Folder.class::isInstance).toList();
        out.number(folders.size());
        folders.forEach(folder -> entries((Folder) folder));
        passOn();
    }

    private void passOn() {
        while (out.size() >= Pack.MAX_BYTES) {
            objects.accept(out.take(Pack.MAX_BYTES));
        }
    }

    private void inode(Inode inode) {
        passOn();
        boolean hasBirth = tree.storesBirths && inode.born != inode.changed;
        out.number(inode.number);
        out.number(inode.mode);
        out.number((inode instanceof RegularFile file && file.isDatabase ? IS_DATABASE : 0)
                | (inode instanceof Folder folder && folder.isPlaceholder ? IS_PLACEHOLDER : 0)
                | (hasBirth ? HAS_BIRTH : 0));
        out.number(inode.uid);
        out.number(inode.gid);
        signed(inode.modified);
        signed(inode.changed - inode.modified);
        signed(inode.accessed - inode.modified);
        if (hasBirth) {
            signed(inode.born - inode.modified);
        }
        if (inode instanceof Symlink link) {
            text(link.target());
        } else if (inode instanceof RegularFile file) {
            out.number(file.size);
            Set<Range<Long>> ranges = rangesOf(file);
            out.number(ranges.size());
            ranges.forEach(range -> range(file, range.lowerEndpoint(), range.upperEndpoint()));
        }
    }

    private Set<Range<Long>> rangesOf(RegularFile file) {
        return isWhole || !file.isIndexed ? WHOLE_FILE : tree.changes.ranges.of(file);
    }

    private void range(RegularFile file, long from, long to) {
        out.number(from);
        out.number(to == Long.MAX_VALUE ? 0 : to - from);
        long[] count = {0};
        file.extents.visit(from, to, (_, _) -> count[0]++);
        out.number(count[0]);
        long[] end = {from};
        file.extents.visit(from, to, (start, span) -> {
            out.number(start - end[0]);
            out.number(Span.length(span));
            out.number(Span.handle(span));
            if (Span.handle(span) == Packs.FRESH) {
                out.bytes(tree.contents.freshBytes(span));
                inlineBytes += Span.length(span);
            } else {
                out.number(Span.offset(span));
            }
            end[0] = start + Span.length(span);
            passOn();
        });
    }

    private void entries(Folder folder) {
        out.number(folder.number);
        if (isWhole || !folder.isIndexed) {
            out.number(folder.entries().size());
            folder.oldestFirst().forEach(entry -> entry(entry.name, entry.inode));
        } else {
            Set<String> names =
                    tree.changes.names.getOrDefault(folder, Map.of()).keySet();
            out.number(names.size());
            names.forEach(name -> entry(name, folder.child(name)));
        }
    }

    private void entry(String name, @Nullable Inode inode) {
        passOn();
        text(name);
        out.number(inode == null ? 0 : inode.number);
    }

    static void object(Packer out, ObjectId object) {
        out.bytes(object.writeTo(ByteBuffer.allocate(ObjectId.BYTES)).array());
    }

    private void signed(long value) {
        out.number(value << 1 ^ value >> 63);
    }

    private void text(String text) {
        out.number(text.length());
        out.bytes(text.getBytes(ISO_8859_1));
    }
}
