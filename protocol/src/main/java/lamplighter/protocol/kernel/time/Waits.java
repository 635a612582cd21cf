package lamplighter.protocol.kernel.time;

import java.time.Duration;

/**
 * How long a volume has kept its runs waiting since it was loaded, and how much work they asked of it. Neither figure ever falls.
 *
 * @param waited waits that overlap count once
 * @param movedBytes what was read and written, with a least amount for each call and for each wait for the bucket
 */
public record Waits(Duration waited, long movedBytes) {
    public static final Waits NONE = new Waits(Duration.ZERO, 0);
}
