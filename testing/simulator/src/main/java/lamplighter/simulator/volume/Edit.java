package lamplighter.simulator.volume;

import java.util.List;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.volume.Retention;
import lamplighter.volume.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * An edit that somebody has ordered.
 *
 * @param imported the tree that it uploaded, if any
 */
record Edit(VolumeEdit order, @Nullable Tree imported) {
    /** A snapshot alone, or one with the restore of another. */
    static Edit among(Site site, List<Snapshot> snapshots, SeededRandom random) {
        return site.savesKept.ordered(new Edit(
                new VolumeEdit(
                        newId(site, random),
                        snapshots.isEmpty() ? null : random.oneOf(snapshots).id(),
                        null),
                null));
    }

    /** Half are of a kind of which only two are kept, so an edit may push out the very snapshot that it restores. */
    static String newId(Site site, SeededRandom random) {
        if (random.nextBoolean()) {
            return site.newName("kept");
        }
        String id = Retention.COPY.id(site.newName("of"));
        site.snapshotsHold.dropOrdered(id);
        return id;
    }
}
