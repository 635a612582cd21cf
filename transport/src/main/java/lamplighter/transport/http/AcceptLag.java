package lamplighter.transport.http;

import java.time.Duration;

/**
 * Whether an app accepts connections more slowly than its requests come. A trial is a {@link Probe} on a new connection.
 * The app lags if it goes on answering others while that waits. An app that is only blocked answers nobody.
 */
final class AcceptLag {
    private static final long TRIAL_GAP = Duration.ofMillis(250).toNanos();

    /** Replies that are closer together count as one. */
    private static final long TURN = Duration.ofMillis(50).toNanos();

    private static final int MOST_TURNS = 5;
    private static final int MOST_DIALS = 8;

    /** Reuse ends the lag, and so hides whether it is still needed. */
    private static final long REMEMBERED = Duration.ofSeconds(30).toNanos();

    private long lagsUntil = System.nanoTime();
    private long nextTrial = lagsUntil;
    private long lastTurn;
    private boolean onTrial;
    private int turns;
    private int dials;

    boolean lagsAt(long now) {
        return now - lagsUntil < 0;
    }

    /** The app has ended a reply. Returns whether a trial begins. */
    boolean replied(long now) {
        if (onTrial && now - lastTurn >= TURN) {
            lastTurn = now;
            if (++turns >= MOST_TURNS) {
                lagsUntil = now + REMEMBERED;
            }
        }
        return !lagsAt(now) && now - nextTrial >= 0 && beginTrial(now);
    }

    /** False if one is under way. */
    boolean beginTrial(long now) {
        if (onTrial) {
            return false;
        }
        onTrial = true;
        turns = 0;
        dials = 0;
        lastTurn = now;
        nextTrial = now + TRIAL_GAP;
        return true;
    }

    /** Whether one more connection may queue behind the trial. */
    boolean takesDial() {
        dials = Math.min(dials, MOST_DIALS) + 1;
        return dials <= MOST_DIALS;
    }

    void trialEnded() {
        onTrial = false;
    }
}
