package lamplighter.operator;

import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.Suspension;
import lamplighter.protocol.state.app.Versions;
import org.jspecify.annotations.Nullable;

/** After a restore or a loss, an app's versions are numbered on from an old number. A caller's tag must not take a later one for the one that it read. */
public final class FreshTags {
    private FreshTags() {}

    /**
     * An app's suspension, as its next change must leave it. A recovery rewrites no app's count, which may have gone back with the disk.
     * So the first change after a recovery lifts it.
     *
     * @param recovered the catalog's version at the last recovery, which is no lower than the store's clock was then
     */
    public static @Nullable Suspension forChange(@Nullable Suspension last, long recovered, int format) {
        return format >= Format.V4 && (last == null ? 0 : last.changes()) < recovered
                ? Suspension.restoredAt(last, new StoreTime(recovered))
                : last;
    }

    /** @param format the cluster's. Format 3 cannot store this. */
    public static Versions give(Versions versions, int format, Session session) {
        return format < Format.V4
                ? versions
                : versions.withSuspension(Suspension.restoredAt(
                        versions.suspension(), session.rosters().storeClock()));
    }
}
