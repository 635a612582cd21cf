package lamplighter.simulator.volume;

import java.util.List;
import lamplighter.volume.FetchResult;
import lamplighter.volume.ObjectId;
import lamplighter.volume.ReadResult;
import lamplighter.volume.View;

/** A collector or a backup. Neither owns the volume. */
final class Bystander extends Actor {
    private static final int MOST_READS = 20;

    Bystander(Site site, String kind) {
        super(site, kind);
    }

    Bystander collect() {
        process.execute(() -> volumeStore()
                .collect(hearing(
                        "a collection", done -> site.count(done ? Outcome.COLLECTED : Outcome.COLLECTION_GIVEN_UP))));
        return this;
    }

    /** Reads a snapshot slowly, or the present version if there is none. */
    Bystander backUp() {
        process.execute(() -> volumeStore().read(site.floor, hearing("a read", result -> {
            if (!(result instanceof ReadResult.Found(View view))) {
                return;
            }
            if (view.snapshots().isEmpty()) {
                readSome(view, MOST_READS, () -> {});
                return;
            }
            String id = random.oneOf(view.snapshots()).id();
            view.snapshot(id, hearing("a read of " + id, kept -> read(id, kept)));
        })));
        return this;
    }

    private void read(String id, ReadResult result) {
        Runnable gone = () -> {
            site.count(Outcome.SNAPSHOT_GONE);
            if (site.isWhole()) {
                site.snapshotsHold.unreadable(id);
            }
        };
        if (result instanceof ReadResult.Found(View kept)) {
            site.count(Outcome.SNAPSHOT_READ);
            if (site.isWhole()) {
                site.snapshotsHold.read(id, site.rightBytes.treeOf(kept));
            }
            readSome(kept, MOST_READS, gone);
        } else {
            gone.run();
        }
    }

    private void readSome(View view, int left, Runnable outdated) {
        List<ObjectId> objects =
                List.copyOf(site.rightBytes.treeOf(view).blocks().values());
        if (left > 0 && !objects.isEmpty()) {
            fetch(view, random.oneOf(objects), result -> {
                if (result instanceof FetchResult.Outdated) {
                    outdated.run();
                } else {
                    process.after(random.seconds(0.01, 20), () -> readSome(view, left - 1, outdated));
                }
            });
        }
    }
}
