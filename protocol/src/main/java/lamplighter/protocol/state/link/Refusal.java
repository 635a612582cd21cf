package lamplighter.protocol.state.link;

import java.util.Locale;

/** Why a request was not given to an app. */
public enum Refusal {
    UNKNOWN_HOSTNAME,
    /** The hostname's box is dead, and no heir has claimed it yet. */
    NO_OWNER,
    /** The hostname's box does not answer the edge, or has no lease. */
    BOX_SILENT,
    /** The box does not hold the slot at that generation. */
    NOT_OWNER,
    /** The box's lease is not running. */
    LEASE_LAPSED,
    /** The slot is being handed over. */
    MOVING,
    /** The edge routed by a catalog in which the hostname may still be another app's. */
    STALE_CATALOG,
    /** The edge has not read the roster and the catalog yet. */
    STARTING,
    BUCKET_AWAY,
    /** The app is starting, and the edge has not said that the request may wait at the box. No client is told this. */
    WAKING,
    /** The box has no room to start the app. Only an edge that keeps a line for it is told this, and its clients hear of overload. */
    NO_ROOM,
    /** The box takes no new connection. */
    UNREACHABLE,
    /** There is no place left to hold the request in. */
    OVERLOADED,
    /** The bucket is not trusted until {@code recover}. */
    DAMAGED;

    /** As it appears in {@code Lamplighter-Refused} and in metrics. */
    public String text() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
