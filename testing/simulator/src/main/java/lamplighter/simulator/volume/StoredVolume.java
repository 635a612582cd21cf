package lamplighter.simulator.volume;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.simulator.check.Violation;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.kernel.VirtualProcess;
import lamplighter.simulator.store.ObjectTable;
import lamplighter.volume.Ending;
import lamplighter.volume.Mark;
import lamplighter.volume.ObjectId;
import lamplighter.volume.ReadResult;
import lamplighter.volume.Snapshot;
import lamplighter.volume.View;
import lamplighter.volume.VolumeStore;
import org.jspecify.annotations.Nullable;

/** What the bucket truly holds of the volume at one instant. */
record StoredVolume(Tree tree, Map<String, Tree> snapshots, View view) {
    /** Reads it with the code that ships, through a bucket that answers at once and never lies. Null if there is no head. */
    static @Nullable StoredVolume in(Site site) {
        var process = new VirtualProcess(site.world, "checker", site.trueClock);
        process.kill(); // So no timer of a read ever runs.
        var context = new Context(process, new Peek(site.table()), new SeededRandom(0), (_, _) -> {});
        View view = found(reply -> new VolumeStore(context, Site.VOLUME).read(Mark.NEW, reply));
        if (view == null) {
            return null;
        }
        Map<String, Tree> snapshots = new TreeMap<>();
        for (Snapshot snapshot : view.snapshots()) {
            View kept = found(reply -> view.snapshot(snapshot.id(), reply));
            snapshots.put(snapshot.id(), site.rightBytes.treeOf(requireNonNull(kept)));
        }
        return new StoredVolume(site.rightBytes.treeOf(view), snapshots, view);
    }

    /** The objects that the tree and the snapshots use. */
    Set<ObjectId> needed() {
        Set<ObjectId> needed = new HashSet<>(tree.blocks().values());
        snapshots.values().forEach(kept -> needed.addAll(kept.blocks().values()));
        view.snapshots().forEach(snapshot -> needed.add(snapshot.object()));
        return needed;
    }

    private static @Nullable View found(Consumer<Consumer<ReadResult>> read) {
        List<ReadResult> results = new ArrayList<>();
        read.accept(results::add);
        return switch (results.getFirst()) {
            case ReadResult.Found(View view) -> view;
            case ReadResult.Absent() -> null;
            case Ending.StateLost(String reason) -> throw new Violation(ObjectsKept.class, reason);
        };
    }

    private record Peek(ObjectTable table) implements Bucket {
        private static final StoreTime ANY_TIME = new StoreTime(0);

        @Override
        public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
            var found = table.peek(key);
            reply.accept(
                    found == null
                            ? new GetResult.Missing(ANY_TIME)
                            : new GetResult.Found(found.body(), found.tag(), ANY_TIME, ANY_TIME));
        }

        /** Only ever asked to confirm a 404. */
        @Override
        public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
            reply.accept(new ListResult.Page(List.of(), null, ANY_TIME));
        }

        @Override
        public void put(Write write, Consumer<PutResult> reply) {
            throw new IllegalStateException("a reader wrote " + write.key());
        }

        @Override
        public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
            throw new IllegalStateException("a reader deleted " + key);
        }
    }
}
