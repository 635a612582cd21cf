package lamplighter.volume.tree;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lamplighter.protocol.kernel.packed.Packer;
import lamplighter.protocol.kernel.packed.Unpacker;
import lamplighter.volume.ObjectId;

/**
 * Stores a tree as layers, each of which changes the one before it. The last layer is in the <i>root</i>, which a head carries, and holds
 * the newest bytes of files too. So a small save needs no object. The other layers are objects, which the root lists.
 *
 * <pre>
 * root   format, bytes, files, list of objects, layer (see {@link LayerWriter})
 * </pre>
 *
 * The objects, one after another, are the earlier layers. Once they are many, or mostly outdated, one layer replaces them all.
 */
public final class Index {
    /** Every save repeats these, and sealing them costs a put and later a delete (journal/volume-file-system.md). */
    static final int MOST_INLINE_BYTES = 192 << 10;

    /** What a layer takes for each, at most, beside its text. */
    static final int MOST_BYTES_PER_INODE = 74;

    static final int MOST_BYTES_PER_NAME = 6;

    private static final int FORMAT = 1;
    private static final int MOST_ROOT_CHANGES = 16 << 10;

    /** How many more objects than its bytes need an index may have. */
    private static final int MOST_SMALL_OBJECTS = 15;

    private final Tree tree;
    private final List<ObjectId> objects;

    private Index(Tree tree, List<ObjectId> objects) {
        this.tree = tree;
        this.objects = objects;
    }

    /** What the earlier layers of that root are made of. */
    public static List<Piece> layersOf(byte[] root) throws Damage {
        var pieces = new ArrayList<Piece>();
        try {
            int position = 0;
            for (ObjectId object : root.length == 0 ? List.<ObjectId>of() : objectsOf(new Unpacker(root))) {
                pieces.add(new Piece(object, 0, object.length(), position));
                position = Math.addExact(position, object.length());
            }
        } catch (IndexOutOfBoundsException | ArithmeticException e) {
            throw new Damage(e);
        }
        return pieces;
    }

    /** What a tree holds, as its {@link Quota} counts that. */
    public record Size(long bytes, long files) {}

    /** It needs none of the layers. */
    public static Size sizeOf(byte[] root) throws Damage {
        try {
            return root.length == 0 ? new Size(0, 0) : sizeOf(new Unpacker(root));
        } catch (IndexOutOfBoundsException | ArithmeticException e) {
            throw new Damage(e);
        }
    }

    /** About what the root's tree will take of the heap, by the measure of {@link Usage#memory}. It needs none of the layers. */
    public static long memoryOf(byte[] root) throws Damage {
        return Usage.memoryOf(sizeOf(root).files(), Piece.extentOf(layersOf(root)));
    }

    private static Size sizeOf(Unpacker root) throws Damage {
        Damage.when(root.number() != FORMAT, "its format is not this release's");
        return new Size(root.number(), root.number());
    }

    private static List<ObjectId> objectsOf(Unpacker root) throws Damage {
        var _ = sizeOf(root);
        var objects = new ArrayList<ObjectId>();
        for (long left = root.number(); left > 0; left--) {
            objects.add(LayerReader.object(root));
        }
        return objects;
    }

    /**
     * @param root empty for a volume that has never been saved
     * @param layers the bytes of {@link #layersOf}
     * @param clock gives files their times
     */
    public static Index read(byte[] root, byte[] layers, LongSupplier clock) throws Damage {
        if (root.length == 0) {
            return empty(clock);
        }
        var tree = new Tree(clock);
        try {
            var last = new Unpacker(root);
            List<ObjectId> objects = objectsOf(last);
            for (var earlier = new Unpacker(layers); earlier.hasMore(); ) {
                new LayerReader(tree, earlier, false).read();
            }
            new LayerReader(tree, last, true).read();
            Damage.when(last.hasMore(), "its root is too long");
            LayerReader.finish(tree);
            return new Index(tree, objects);
        } catch (IndexOutOfBoundsException | ArithmeticException e) {
            throw new Damage(e);
        }
    }

    public static Index empty(LongSupplier clock) {
        return new Index(Tree.empty(clock), new ArrayList<>());
    }

    public Tree tree() {
        return tree;
    }

    /** Every object that the tree needs: its layers and its packs. */
    public Set<ObjectId> objects() {
        var all = new HashSet<>(tree.contents.packs.objects());
        all.addAll(objects);
        return all;
    }

    /** The size of the earlier layers. */
    public long storedBytes() {
        long sum = 0;
        for (ObjectId object : objects) {
            sum += object.length();
        }
        return sum;
    }

    /** A root that shows the tree as it is now. It needs every object that the sink has been given and not told to drop. */
    public byte[] cut(ObjectSink sink) {
        if (tree.contents.freshLive() > MOST_INLINE_BYTES) {
            tree.contents.seal();
        }
        tree.contents.trim();
        tree.flush(sink);
        Packer root = rootStart();
        long[] beyond = {0};
        int inline = LayerWriter.writeChanges(tree, root, tooMuch -> beyond[0] += tooMuch.length);
        long changes = beyond[0] + root.size() - inline;
        if (changes <= MOST_ROOT_CHANGES && !isOutdated(0)) {
            return root.toBytes();
        }
        return cutLayer(sink, changes);
    }

    /** The objects that hold files' bytes. */
    public Set<ObjectId> packs() {
        return new TreeSet<>(tree.contents.packs.objects());
    }

    /** A root for the same tree in another volume, which has a copy of each of the {@link #packs}, and gets one new layer. */
    public byte[] cutOnto(Map<ObjectId, ObjectId> copies, ObjectSink sink) {
        tree.contents.packs.rename(copies);
        objects.clear();
        tree.contents.seal();
        tree.flush(sink);
        addLayer(sink, true);
        return rootAlone();
    }

    private byte[] cutLayer(ObjectSink sink, long aboutBytes) {
        tree.contents.seal();
        tree.flush(sink);
        addLayer(sink, isOutdated(aboutBytes) || objects.size() - storedBytes() / Pack.MAX_BYTES >= MOST_SMALL_OBJECTS);
        return rootAlone();
    }

    private byte[] rootAlone() {
        Packer root = rootStart();
        LayerWriter.writeChanges(tree, root, _ -> {
            throw new IllegalStateException("a root with no changes is larger than an object");
        });
        return root.toBytes();
    }

    private Packer rootStart() {
        var root = new Packer();
        root.number(FORMAT);
        root.number(tree.usage.bytes());
        root.number(tree.usage.files());
        root.number(objects.size());
        objects.forEach(object -> LayerWriter.object(root, object));
        return root;
    }

    /** The estimate is more than a whole layer can take, so that one which was just written is never outdated. */
    private boolean isOutdated(long moreBytes) {
        Usage usage = tree.usage;
        long whole = (long) MOST_BYTES_PER_INODE * usage.inodes
                + (long) MOST_BYTES_PER_NAME * usage.names
                + usage.text
                + 16 * usage.extents;
        return storedBytes() + moreBytes > MOST_ROOT_CHANGES + whole + 24L * tree.contents.packs.table.size();
    }

    private void addLayer(ObjectSink sink, boolean isWhole) {
        var layer = new Packer();
        Consumer<byte[]> store = bytes -> objects.add(sink.add(bytes));
        if (isWhole) {
            objects.forEach(sink::drop);
            objects.clear();
            LayerWriter.writeWhole(tree, layer, store);
        } else {
            LayerWriter.writeChanges(tree, layer, store);
        }
        if (layer.size() > 0) {
            store.accept(layer.toBytes());
        }
        tree.changes.inodes.forEach(inode -> inode.isIndexed = true);
        tree.changes = new Changes();
        tree.contents.packs.unindexed.clear();
    }
}
