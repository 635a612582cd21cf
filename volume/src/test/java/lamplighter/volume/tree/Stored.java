package lamplighter.volume.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.volume.ObjectId;

/** A tree with its objects, each of which is deleted the moment that it is dropped. */
final class Stored implements ObjectSink {
    final Map<ObjectId, byte[]> objects = new HashMap<>();
    Index index;
    Tree tree;
    private int serial;
    private long clock;

    Stored() throws Damage {
        load(new byte[0]);
    }

    @Override
    public ObjectId add(byte[] body) {
        var id = new ObjectId(1, serial++, 7, body.length);
        objects.put(id, body.clone());
        return id;
    }

    @Override
    public void drop(ObjectId object) {
        assertThat(objects.remove(object)).isNotNull();
    }

    /** Goes on from that root, as a new owner would. */
    void load(byte[] root) throws Damage {
        index = read(root);
        tree = index.tree();
        tree.setQuota(new Quota(1 << 30, 100_000));
        tree.flush(this);
        objects.keySet().retainAll(index.objects());
    }

    Index read(byte[] root) throws Damage {
        return Index.read(root, bytes(Index.layersOf(root)), () -> clock += 1001);
    }

    byte[] bytes(List<Piece> pieces) {
        var out = ByteBuffer.allocate(Piece.extentOf(pieces));
        fill(pieces, out);
        return out.array();
    }

    void fill(List<Piece> pieces, ByteBuffer out) {
        pieces.forEach(piece -> out.put(piece.position(), objects.get(piece.object()), piece.offset(), piece.length()));
    }

    byte[] content(Tree of, RegularFile file) {
        // Not zeros, as a buffer that was used before would not be.
        var out = ByteBuffer.allocate((int) file.size());
        Arrays.fill(out.array(), (byte) '?');
        List<Piece> pieces = of.data().read(file, 0, out);
        fill(pieces, out);
        pieces.forEach(of.data()::release);
        return out.array();
    }

    RegularFile create(String name) throws Refusal {
        return (RegularFile) tree.create(tree.root(), name, Inode.REGULAR | 0644, Owner.ROOT);
    }

    void write(RegularFile file, long offset, byte[] bytes) throws Refusal {
        tree.data().write(file, offset, ByteBuffer.wrap(bytes), false);
        tree.flush(this);
    }

    /** One step. False if there was nothing to do. */
    boolean clean() {
        Rewrite rewrite = Rewrite.plan(tree, Rewrite.Effort.THOROUGH, this);
        if (rewrite != null) {
            rewrite.apply(add(bytes(rewrite.pieces())));
            tree.flush(this);
        }
        return rewrite != null;
    }
}
