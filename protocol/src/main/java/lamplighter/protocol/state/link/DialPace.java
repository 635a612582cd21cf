package lamplighter.protocol.state.link;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** When a box that dials out pings an edge, gives its connection up, and dials again. */
public final class DialPace {
    public static final Duration PING_EVERY = Duration.ofSeconds(1);

    /** A box counts pings, and not time, so that a pause of its own is not held against the edge. */
    public static final int MOST_UNANSWERED = 3;

    /** For the handshake, and the read of the edge's key. */
    public static final int PINGS_TO_OPEN = 10;

    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(100);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

    /** So an edge that restarts waits for its boxes for a small part of the time that it was away. */
    private static final int ABSENCE_PER_PAUSE = 8;

    /** Edges that have stopped stay listed. Beyond this many, they share the attempts that this many would get. */
    private static final int ABSENT_AT_FULL_PACE = 8;

    private DialPace() {}

    /** Before the next attempt on an edge that has been away for so long, and is one of so many that are. */
    public static Duration pause(Duration absence, int absentEdges, RandomGenerator random) {
        int shares = Math.max(1, Math.ceilDiv(absentEdges, ABSENT_AT_FULL_PACE));
        long most = Math.clamp(
                absence.toNanos() / ABSENCE_PER_PAUSE,
                SHORTEST_PAUSE.toNanos() * shares,
                LONGEST_PAUSE.toNanos() * shares);
        return Duration.ofNanos(random.nextLong(most / 2, most));
    }
}
