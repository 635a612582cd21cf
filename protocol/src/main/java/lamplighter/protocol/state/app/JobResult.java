package lamplighter.protocol.state.app;

import lamplighter.protocol.kernel.Format5;
import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/**
 * What became of the latest time in an app's schedule. The owner stores it as each try begins and ends. So a later owner repeats no
 * job that is done, takes up one that is not, and goes on counting its tries.
 *
 * @param due the time in the schedule
 * @param status of the latest try, as are the version, the box and the time taken
 * @param tries those that have begun
 * @param cause null unless the latest try ended badly
 * @param wasServer whether the app has listened, in whichever version, and has not succeeded as a job since
 * @param skipped the latest time that came during one of its tries, and so is owed nothing
 */
public record JobResult(
        StoreTime due,
        Status status,
        int tries,
        int triesLeft,
        long version,
        String box,
        long tookMillis,
        @Nullable String cause,
        boolean wasServer,
        @Format5 @Nullable StoreTime skipped) {
    public enum Status {
        RUNNING,
        /** It exited with status 0. */
        SUCCEEDED,
        FAILED,
        TIMED_OUT,
        /** It was stopped, or its box died. */
        INTERRUPTED,
        /** This version is a server, and no job. So nothing is stored of its later wakes. */
        LISTENED
    }

    /** Whether nothing more is to happen for that time. */
    public boolean isSettled() {
        return status != Status.RUNNING && triesLeft == 0;
    }

    /** False if it only says that the app is a server, or has ceased to be one. */
    public boolean isOfATry() {
        return status != Status.LISTENED && (status != Status.SUCCEEDED || tries > 0);
    }

    public JobResult ended(Status how, long millis, @Nullable String why) {
        boolean isDone = how == Status.SUCCEEDED || how == Status.LISTENED;
        return new JobResult(
                due,
                how,
                tries,
                isDone ? 0 : triesLeft,
                version,
                box,
                millis,
                why,
                isDone ? how == Status.LISTENED : wasServer,
                skipped);
    }

    public JobResult withTries(int begun, int left) {
        return new JobResult(due, status, begun, left, version, box, tookMillis, cause, wasServer, skipped);
    }

    public JobResult skipping(@Nullable StoreTime time) {
        return new JobResult(due, status, tries, triesLeft, version, box, tookMillis, cause, wasServer, time);
    }

    /** Whether that time has been dealt with, or is being. */
    public boolean covers(StoreTime time) {
        return time.equals(due) || time.equals(skipped);
    }
}
