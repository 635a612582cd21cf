package lamplighter.operator.volumes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.volume.ObjectId;
import lamplighter.volume.Staging;
import lamplighter.volume.StoredObject;
import lamplighter.volume.tree.Damage;
import lamplighter.volume.tree.Index;
import lamplighter.volume.tree.ObjectSink;
import lamplighter.volume.tree.Piece;

/** One version of a volume, with every object that it uses in local files. */
public record VolumeCopy(byte[] root, ObjectFiles files) {
    private static final int PUTS_AT_ONCE = 32;

    /** A new one each time. Times of files are never set through it. */
    public Index index() throws Damage {
        List<Piece> pieces = Index.layersOf(root);
        var layers = ByteBuffer.allocate(pieces.stream().mapToInt(Piece::length).sum());
        pieces.forEach(piece -> layers.put(files.read(piece.object())));
        return Index.read(root, layers.array(), () -> 0);
    }

    /** As {@link #index}, for a copy that is known to be sound. */
    public Index soundIndex() {
        try {
            return index();
        } catch (Damage damage) {
            throw new IllegalStateException("the copy of a volume has changed: " + damage.getMessage(), damage);
        }
    }

    /** Each object gets a new name, since a delete of its old one may still land. */
    public Upload upload(Download.Meter meter) {
        return staging -> into(staging, meter);
    }

    private CompletableFuture<Upload.Result> into(Staging staging, Download.Meter meter) {
        if (root.length == 0) {
            return completedFuture(new Upload.Result(root, List.of()));
        }
        Index index = soundIndex();
        meter.add(0, index.packs().stream().mapToLong(ObjectId::length).sum());
        var copies = new HashMap<ObjectId, ObjectId>();
        return Fanout.each(index.packs(), PUTS_AT_ONCE, pack -> {
                    StoredObject copy = staging.make(files.read(pack));
                    copies.put(pack, copy.id());
                    return staging.put(copy).thenRun(() -> meter.add(pack.length(), 0));
                })
                .thenCompose(_ -> {
                    var last = new ArrayList<StoredObject>();
                    byte[] renamed = index.cutOnto(copies, new ObjectSink() {
                        @Override
                        public ObjectId add(byte[] body) {
                            last.add(staging.make(body));
                            return last.getLast().id();
                        }

                        @Override
                        public void drop(ObjectId object) {
                            throw new IllegalStateException("a copy has no object to drop");
                        }
                    });
                    return Fanout.each(last, PUTS_AT_ONCE, staging::put)
                            .thenApply(_ -> new Upload.Result(renamed, index.objects()));
                });
    }
}
