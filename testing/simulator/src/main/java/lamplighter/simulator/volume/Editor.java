package lamplighter.simulator.volume;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.volume.EditResult;
import lamplighter.volume.ObjectId;
import lamplighter.volume.ReadResult;
import lamplighter.volume.SaveResult;
import lamplighter.volume.Staging;
import lamplighter.volume.StoredObject;
import lamplighter.volume.View;
import lamplighter.volume.VolumeStore;

/** An operator's command, which asks no owner: it edits whatever head it has read, however long ago. */
final class Editor extends Actor {
    private final VolumeStore store = volumeStore();

    Editor(Site site) {
        super(site, "editor");
    }

    Editor restore() {
        process.execute(() ->
                read(view -> edit(view, Edit.among(site, random.chance(0.3) ? List.of() : view.snapshots(), random))));
        return this;
    }

    /** @param upload how long that takes */
    Editor importTree(Duration upload) {
        process.execute(() -> read(first -> {
            Staging staging = store.stage(first);
            var blocks = new TreeMap<Integer, ObjectId>();
            var objects = new ArrayList<StoredObject>();
            for (int block = random.between(0, 3); block >= 0; block--) {
                byte[] content = ByteBuffer.allocate(Long.BYTES)
                        .putLong(random.nextLong())
                        .array();
                objects.add(staging.make(content));
                blocks.put(block, objects.getLast().id());
                site.rightBytes.added(objects.getLast().id(), content);
            }
            Tree tree = site.rightBytes.next(Tree.EMPTY, blocks);
            Futures.then(
                    process,
                    Fanout.each(objects, 2, staging::put)
                            .thenCompose(_ -> staging.finish(tree.root(), blocks.values(), Edit.newId(site, random))),
                    order -> process.after(
                            upload, () -> read(view -> edit(view, site.savesKept.ordered(new Edit(order, tree))))));
        }));
        return this;
    }

    private void read(Consumer<View> then) {
        store.read(site.floor, hearing("a read", result -> {
            if (result instanceof ReadResult.Found(View view)) {
                then.accept(view);
            }
        }));
    }

    private void edit(View view, Edit edit) {
        store.edit(view, edit.order(), new StoreTime(0), hearing(edit.order().toString(), result -> {
            if (result instanceof EditResult.Made) {
                site.count(edit.imported() != null ? Outcome.IMPORTED : Outcome.EDITED);
                if (site.isWhole()) {
                    site.snapshotsHold.confirmed(edit.order().snapshot(), site.rightBytes.treeOf(view));
                }
            } else if (result instanceof SaveResult.Refused) {
                site.count(Outcome.EDIT_REFUSED);
            }
        }));
    }
}
