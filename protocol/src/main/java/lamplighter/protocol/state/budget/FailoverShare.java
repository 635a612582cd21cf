package lamplighter.protocol.state.budget;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;

/**
 * A box's part of a failover's claims: its own, out of all the roster's standbys. A box hears only of the seals that give it slots, and
 * would take the fleet's work for less than it is. But every box sees the same standbys, so these parts add up to one.
 */
final class FailoverShare {
    private int own;
    private int all;
    private LocalTick doneAt = LocalTick.LONG_AGO;

    /**
     * A standby leaves the roster before its claim is made, so both counts stay at their highest until the fleet should be done.
     *
     * @param needs how long the fleet takes to claim that many standbys' slots
     */
    void follow(int claims, int standbys, Duration needs, LocalTick now) {
        boolean goesOn = now.isBefore(doneAt);
        own = Math.max(claims, goesOn ? own : 0);
        all = Math.max(standbys, goesOn ? all : 0);
        doneAt = doneAt.orLater(now.plus(needs));
    }

    /** 1 unless other boxes have claims to make too. */
    double at(LocalTick now) {
        return now.isBefore(doneAt) && own < all ? (double) own / all : 1;
    }
}
