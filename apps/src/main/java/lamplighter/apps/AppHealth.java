package lamplighter.apps;

import java.time.Duration;
import java.util.List;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.Definition;
import org.jspecify.annotations.Nullable;

/**
 * Judges one app on this box by what its requests meet (rule 15): whether it must pause before its next start, what to
 * report of it, and when to try it on another box. Only an answer, or a scheduled job's success, shows that it works.
 */
final class AppHealth {
    /** Runs in a row that fail with no answer before the app is moved: fewer if the app has never answered here. */
    private static final int FAILURES_IF_NEW = 2;

    private static final int FAILURES_IF_PROVEN = 5;

    /** A failure that took this long is not tried twice here. */
    private static final Duration SLOW_FAILURE = Duration.ofSeconds(10);

    /** After this long without room another box is asked for, and again as often. Requests wait for it until the second span is over. */
    private static final Duration FULL_BEFORE_MOVE = Duration.ofSeconds(1);

    private static final Duration FULL_BEFORE_REFUSAL = Duration.ofSeconds(8);

    /** The box counts as having stayed full if it was found so at least this often. */
    private static final Duration STILL_FULL = Duration.ofSeconds(30);

    private static final int MOST_REASON_CHARS = 160;

    private final AppTenure tenure;

    private final Scheduler clock;
    private final RestartBackoff backoff = new RestartBackoff();

    /** That of its latest run. */
    private long version;

    private boolean hasEverAnswered;
    private boolean runHasAnswered;
    private boolean owesAnswer;

    private boolean lacksImage;
    private int failuresInARow;
    private @Nullable String trouble;
    private LocalTick fullSince = LocalTick.LONG_AGO;
    private LocalTick lastFull = LocalTick.LONG_AGO;
    private LocalTick askedForRoom = LocalTick.LONG_AGO;

    AppHealth(AppTenure tenure, Scheduler clock) {
        this.tenure = tenure;
        this.clock = clock;
    }

    boolean isPausing() {
        return backoff.isWaiting(clock.now());
    }

    boolean failedLastTime() {
        return failuresInARow > 0;
    }

    @Nullable
    String trouble() {
        List<String> boxes = trouble == null ? List.of() : tenure.failedOn();
        return boxes.isEmpty() ? trouble : trouble + "; it failed on " + String.join(" and ", boxes) + " too";
    }

    void foundNoImage(Definition run) {
        launched(run);
        lacksImage = true;
    }

    void launched(Definition run) {
        lacksImage = false;
        version = run.version();
        runHasAnswered = false;
        owesAnswer = false;
        trouble = isTurnedAway() ? null : trouble;
        lastFull = LocalTick.LONG_AGO;
    }

    /** Whether the run has stayed up for long with no request, which is all that can be known of it. */
    boolean hasRunUnaskedSince(LocalTick startedAt) {
        return !runHasAnswered
                && !owesAnswer
                && startedAt.plus(RestartBackoff.STABLE).isBefore(clock.now());
    }

    boolean isTurnedAway() {
        return !lastFull.plus(STILL_FULL).isBefore(clock.now()) && !askedForRoom.isBefore(fullSince);
    }

    void answered() {
        owesAnswer = false;
        if (!runHasAnswered) {
            runHasAnswered = true;
            hasEverAnswered = true;
            failuresInARow = 0;
            trouble = null;
            tenure.started(version);
        }
    }

    void leftUnanswered() {
        owesAnswer = true;
    }

    /** Returns the pause before the next start. A run that served, and whose end cost no request, earns none. */
    Duration failed(String cause, LocalTick startedAt, boolean hadListened, boolean hadRequests) {
        if (runHasAnswered && !owesAnswer && !hadRequests) {
            backoff.reset();
            return Duration.ZERO;
        }
        LocalTick now = clock.now();
        Duration pause = pauseAfter(cause, startedAt, hadListened);
        if (!runHasAnswered) {
            failuresInARow += now.since(startedAt).compareTo(SLOW_FAILURE) >= 0 ? 2 : 1;
            if (failuresInARow >= (hasEverAnswered ? FAILURES_IF_PROVEN : FAILURES_IF_NEW)) {
                tenure.cannotStart(version, now.since(startedAt), shortened(cause), lacksImage);
            }
        }
        return pause;
    }

    /** As {@link #failed}, but it counts towards no move. */
    Duration pauseAfter(String cause, LocalTick startedAt, boolean hadListened) {
        Duration pause = backoff.failed(startedAt, clock.now(), hadListened);
        if (pause.isPositive() || !runHasAnswered) {
            trouble = (hadListened ? "it keeps failing: " : "it does not start: ") + shortened(cause);
            tenure.noteFault(trouble);
        }
        return pause;
    }

    static String shortened(String cause) {
        return cause.substring(0, Math.min(cause.length(), MOST_REASON_CHARS));
    }

    /** Returns whether its requests are to be refused. */
    boolean foundNoRoom(String why) {
        LocalTick now = clock.now();
        fullSince = lastFull.plus(STILL_FULL).isBefore(now) ? now : fullSince;
        lastFull = now;
        if (fullSince.plus(FULL_BEFORE_MOVE).isBefore(now)
                && askedForRoom.plus(FULL_BEFORE_MOVE).isBefore(now)) {
            askedForRoom = now;
            trouble = why;
            tenure.foundNoRoom();
        }
        return fullSince.plus(FULL_BEFORE_REFUSAL).isBefore(now);
    }

    /** The version that found no room is no longer wanted. */
    void forgetLackOfRoom() {
        lastFull = LocalTick.LONG_AGO;
        trouble = null;
    }

    void forgetFailures() {
        backoff.reset();
        failuresInARow = 0;
        trouble = null;
        tenure.noteFault(null);
    }
}
