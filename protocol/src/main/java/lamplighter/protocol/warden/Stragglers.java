package lamplighter.protocol.warden;

import java.time.Duration;
import lamplighter.protocol.time.LocalTick;

/**
 * The beats that a warden sees resume after a long silence. After an outage they come in a wave, which lasts for as long
 * as the living have trouble getting through.
 */
final class Stragglers {
    /** A page that takes longer was refused or lost, as a beat might have been, so its time does not count. */
    private static final Duration PROMPT = Duration.ofSeconds(1);

    private static final Duration LEAST_LULL = Duration.ofMillis(1500);

    private LocalTick listedAt = LocalTick.LONG_AGO;
    private Duration lull = LEAST_LULL;

    /** For each page of the listing, before its stragglers. */
    void listed(LocalTick now) {
        if (now.isBefore(listedAt.plus(PROMPT))) {
            lull = lull.plus(now.since(listedAt));
        }
        listedAt = now;
    }

    void arrived() {
        lull = Duration.ZERO;
    }

    boolean areStillComing() {
        return lull.compareTo(LEAST_LULL) < 0;
    }
}
