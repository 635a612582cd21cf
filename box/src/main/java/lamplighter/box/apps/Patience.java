package lamplighter.box.apps;

import java.time.Duration;

/**
 * How long a box waits for its apps.
 *
 * @param idle from an app's last request until it is put to sleep
 * @param drain for admitted requests to finish in a handover
 */
public record Patience(Duration idle, Duration drain) {}
