package lamplighter.protocol.state.link;

import java.time.Duration;
import lamplighter.protocol.state.app.AppId;

/**
 * Asks a box, in a call to {@link #SERVICE}, for an app's lines after the one with that generation and position.
 *
 * @param waitMillis how long the box may wait for a line
 */
public record OutputQuery(AppId app, long generation, long position, long waitMillis) {
    public static final String SERVICE = "output";

    public static final Duration LONGEST_WAIT = Duration.ofSeconds(1);

    /** A query that has had no answer for this long will get none. */
    public static final Duration TIMEOUT = Duration.ofSeconds(4);

    public OutputQuery {
        waitMillis = Math.clamp(waitMillis, 0, LONGEST_WAIT.toMillis());
    }

    public boolean names(long linesGeneration, long linesPosition) {
        return linesGeneration == generation && linesPosition == position;
    }

    /** A generation belongs to one box, so the two numbers order an app's lines across the fleet. */
    public boolean wants(long linesGeneration, long linesPosition) {
        return linesGeneration > generation || (linesGeneration == generation && linesPosition > position);
    }
}
