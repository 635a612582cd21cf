package lamplighter.protocol.membership;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * What a beat says of one app that is awake or in trouble. It is a few seconds old, and never decides who may serve.
 *
 * @param perMinute requests, averaged over about the last minute
 * @param open requests and streams in flight
 * @param lasting those of them that a move would have to cut
 * @param trouble why its requests fail, or null
 */
public record AppLoad(
        String app,
        int slot,
        int perMinute,
        int open,
        int lasting,
        @Nullable String trouble) {
    /** A beat lists at most this many: those in trouble, and then the busiest. */
    public static final int MOST_LISTED = 128;

    public AppLoad {
        requireNonNull(app);
    }
}
