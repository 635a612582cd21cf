package lamplighter.protocol.kernel.time;

import java.time.Duration;

/**
 * How long a volume has kept its runs waiting since it was loaded, and how much work they asked of it. No figure ever falls.
 *
 * @param waited waits that overlap count once
 * @param inCalls the part of that in which a call on a file waited. In the rest only output was held, which the app may not have waited for.
 * @param saves for how many saves output was held
 * @param movedBytes what was read and written, with a least amount for each call and for each wait for the bucket
 */
public record Waits(Duration waited, Duration inCalls, long saves, long movedBytes) {
    public static final Waits NONE = new Waits(Duration.ZERO, Duration.ZERO, 0, 0);
}
