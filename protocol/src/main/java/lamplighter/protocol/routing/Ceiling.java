package lamplighter.protocol.routing;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;

/**
 * What an edge has learnt from a box's refusal for lack of room, so that it can make the next refusals itself (rule 34).
 *
 * <p>A box takes an app's request while the app has fewer open than there are places left. So it refuses once the app's requests
 * and all of the box's add up to its limit. The edge applies that rule to its own requests: it stays a little below the sum at which
 * it was refused, and then rises ever faster, until it is refused again or the ceiling lapses. The box still has a queue to work on.
 *
 * @param ofApp how many requests this edge had open for the app
 * @param ofBox the same for all apps of the box
 */
record Ceiling(LocalTick refusedAt, int ofApp, int ofBox) {
    /** By then the ceiling is back at the sum that was refused. */
    private static final Duration DOUBLES_IN = Duration.ofMillis(500);

    private static final Duration LASTS = Duration.ofSeconds(3);
    private static final double OF_THE_APPS = 0.25;

    boolean admits(int appHas, int boxHas, LocalTick now) {
        double step = Math.max(1, OF_THE_APPS * ofApp);
        double rise = StrictMath.pow(2, (double) now.since(refusedAt).toNanos() / DOUBLES_IN.toNanos());
        return hasLapsed(now) || appHas + boxHas < ofApp + ofBox + Math.floor(step * (rise - 2));
    }

    /** Those who waited get half of the app's room. After the lapse that share keeps doubling, so that they do not all go at once. */
    boolean admitsBacklog(int backlogHas, LocalTick now) {
        double rise =
                StrictMath.pow(2, (double) now.leftAt(refusedAt.plus(LASTS)).toNanos() / DOUBLES_IN.toNanos());
        return backlogHas + 1 <= (ofApp / 2.0 + 1) * rise;
    }

    boolean hasLapsed(LocalTick now) {
        return refusedAt.plus(LASTS).isBefore(now);
    }
}
