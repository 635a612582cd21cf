package lamplighter.apps;

import java.time.Duration;

/**
 * How long a box waits for its apps.
 *
 * @param start for an app to listen
 * @param idle from an app's last request until it is put to sleep
 * @param drain for admitted requests to finish in a handover
 * @param stop for an app to exit when asked
 */
public record AppTimeouts(Duration start, Duration idle, Duration drain, Duration stop) {
    public static final AppTimeouts DEFAULT = new AppTimeouts(
            Duration.ofSeconds(30), Duration.ofMinutes(5), Duration.ofSeconds(10), Duration.ofSeconds(3));
}
