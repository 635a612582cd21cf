package lamplighter.box.apps;

import lamplighter.transport.http.Shares;
import org.jspecify.annotations.Nullable;

/** A box's room for requests. Those that wait for a move have places of their own, or they would shut out the ones that need not. */
final class RequestPlaces {
    /** A request that waits has no reply to buffer, which is what takes the memory. */
    private static final int WAITING_PER_SERVED = 4;

    private final Shares served;
    private final Shares waiting;

    RequestPlaces(int maxRequests) {
        served = new Shares(1, () -> maxRequests);
        waiting = new Shares(1, () -> Math.clamp((long) WAITING_PER_SERVED * maxRequests, 0, Integer.MAX_VALUE));
    }

    /** Null if the app has its share. */
    Shares.@Nullable Place take(String app, boolean toWait) {
        return (toWait ? waiting : served).take(app);
    }
}
