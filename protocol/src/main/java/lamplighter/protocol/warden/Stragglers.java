package lamplighter.protocol.warden;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;

/**
 * The beats that a warden sees resume after a long silence. After an outage they come in a wave, which lasts for as long
 * as the living have trouble getting through. Once it has ebbed, a slow or throttling bucket is no excuse for silence.
 */
final class Stragglers {
    /** Fewer say nothing of the rest: under a tight throttle they are the lucky ones. */
    private static final int WAVE = 20;

    /** A page that takes longer was refused or lost, as a beat might have been, so its time does not count. */
    private static final Duration PROMPT = Duration.ofSeconds(1);

    private static final Duration OUTAGE = Duration.ofSeconds(4);

    /** The more slowly the last of a wave came, the longer the next may take. */
    private static final double LULL_PER_TAIL = 1.5;

    private static final Duration LEAST_LULL = Duration.ofMillis(1500);

    private final Deque<LocalTick> latest = new ArrayDeque<>();
    private LocalTick listedAt = LocalTick.LONG_AGO;
    private Duration lull = LEAST_LULL;

    /** For each page of the listing, before its stragglers. */
    void listed(LocalTick now) {
        if (!now.isBefore(listedAt.plus(OUTAGE))) {
            latest.clear();
        } else if (now.isBefore(listedAt.plus(PROMPT))) {
            lull = lull.plus(now.since(listedAt));
        }
        listedAt = now;
    }

    void arrived(LocalTick now) {
        lull = Duration.ZERO;
        latest.addLast(now);
        if (latest.size() > WAVE) {
            latest.removeFirst();
        }
    }

    boolean areStillComing() {
        return lull.compareTo(LEAST_LULL) < 0;
    }

    /** How much of the lull that shows a wave to be over has passed, from 0. Only a wave since that time counts. */
    double ebb(Duration grace, LocalTick since) {
        if (latest.size() < WAVE || !since.isBefore(latest.getFirst())) {
            return 0;
        }
        Duration tail = latest.getLast().since(latest.getFirst());
        return (double) lull.toNanos()
                / Spans.max(grace, Spans.times(tail, LULL_PER_TAIL)).toNanos();
    }
}
