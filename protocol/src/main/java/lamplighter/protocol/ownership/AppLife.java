package lamplighter.protocol.ownership;

import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.roster.RosterHead;

/**
 * What a binding tells of one app, by which a machine knows it from a deleted app of the same name.
 *
 * <p>A deletion's version is above that of every catalog which routed to the app, and so above {@code catalog}.
 *
 * @param floor the roster's, which only a recovery raises
 * @param catalog as in {@link Binding}
 * @param deleted the version of the name's last deletion in this slot, or 0 if the slot remembers none
 * @param forgotten no deletion that the slot has forgotten had a higher version
 * @param isSuccessor whether that deletion was carried out by a release that tells the two apps apart
 */
public record AppLife(
        String app,
        String cluster,
        long floor,
        int slot,
        long catalog,
        long deleted,
        long forgotten,
        boolean isSuccessor) {

    /** Reads it from the bucket, for an app that this box does not own. Any thread may ask. */
    @FunctionalInterface
    public interface Source {
        CompletableFuture<AppLife> read();
    }

    /** What a machine keeps of it. */
    public record Mark(int slot, long catalog, long deleted) {}

    static AppLife of(String app, Binding binding, RosterHead head) {
        PurgeHistory history = PurgeHistory.of(binding);
        long deleted = binding.purged().getOrDefault(app, 0L);
        return new AppLife(
                app,
                head.cluster(),
                head.floor(),
                binding.slot(),
                binding.catalog(),
                deleted,
                history.forgotten(),
                deleted > 0 && !history.older().contains(app));
    }

    public Mark mark() {
        return new Mark(slot, catalog, deleted);
    }

    /** Whether this is the app that left that mark. If the slot may have forgotten a deletion since, it is not. */
    public boolean continues(Mark earlier) {
        if (earlier.slot() != slot) {
            return false;
        }
        return deleted > 0
                ? earlier.deleted() == deleted
                : earlier.deleted() <= forgotten && forgotten <= earlier.catalog();
    }
}
