package lamplighter.operator;

import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.app.Suspension;
import lamplighter.protocol.state.app.Versions;

/** After a restore or a loss, an app's versions are numbered on from an old number. A caller's tag must not take a later one for the one that it read. */
public final class FreshTags {
    private FreshTags() {}

    /** @param format the cluster's. Format 3 cannot store this. */
    public static Versions give(Versions versions, int format, Session session) {
        return format < Format.V4
                ? versions
                : versions.withSuspension(Suspension.restoredAt(
                        versions.suspension(), session.rosters().storeClock()));
    }
}
