package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Want;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.JobResult.Status;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link App}'s schedule is owed. Each of its times gets tries until one exits with status 0 or listens, and no more than the
 * definition allows, on whichever boxes they run. A time that comes during a try is skipped.
 *
 * <p>An app that has listened stays a server until a version sets {@code job-timeout}. A server's runs are no tries: its schedule only
 * wakes it, and a new version that does not listen has failed.
 */
final class Job {
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(10);
    private static final int MOST_DOUBLINGS = 5;

    /** In what is stored of an app before any of its times. */
    private static final StoreTime NO_TIME = new StoreTime(0);

    /** As an agent passes it to its successor. */
    record Saved(@Nullable StoreTime due, @Nullable JobResult last, boolean running, LocalTick pausesUntil) {}

    private final BoxContext box;
    private final AppTenure tenure;
    private final NextVersion versions;
    private final Scheduler clock;

    /** A time that has come, and has had no try on this box. */
    private @Nullable StoreTime due;

    /** Null until the app's state has been read, if not for longer. */
    private @Nullable JobResult last;

    private boolean isRead;
    private boolean running;
    private LocalTick pausesUntil = LocalTick.LONG_AGO;

    Job(BoxContext box, AppTenure tenure, NextVersion versions) {
        this.box = box;
        this.tenure = tenure;
        this.versions = versions;
        clock = box.host.traffic();
    }

    void comes(StoreTime time) {
        if (!running) {
            due = time;
        } else if (!requireNonNull(last).covers(time)) {
            record(last.skipping(time)); // Or the app's next box would make up for it.
        }
    }

    /** No run of the app is left, so a try that the bucket calls running has been lost. */
    void stateWasRead() {
        isRead = true;
        last = last == null ? tenure.lastJob() : last;
        if (last != null && last.status() == Status.RUNNING) {
            record(last.ended(Status.INTERRUPTED, 0, "its box died, or lost the app"));
        }
    }

    private boolean isOwed() {
        return isNewTime() || (last != null && !last.isSettled());
    }

    /** Whether the app's run is a try. */
    boolean isRunning() {
        return running;
    }

    /** Between two tries. */
    boolean isPausing() {
        return !isNewTime() && isOwed() && clock.now().isBefore(pausesUntil);
    }

    /** Whether that version may be a job's. */
    boolean mayBe(Definition version) {
        return isScheduled(version) && !listens(version) && (version.setsJobTimeout() || !wasServer());
    }

    /** Whether a run of that version, which has not listened, is done if it exits with status 0. One that has served may have done so. */
    boolean mayFinish(Definition version) {
        return mayBe(version) || (isScheduled(version) && versions.hasServed(version)) || mayBeAgain(version);
    }

    /** A rollback takes no keys, so it could not say with {@code job-timeout} that it returns to a job. */
    private boolean mayBeAgain(Definition version) {
        return isScheduled(version) && versions.goesBack(version);
    }

    private static boolean isScheduled(Definition version) {
        return version.schedule().isPresent() && !version.alwaysOn().orElse(false);
    }

    /** Whether that version is to be taken for a job, which only its schedule, a deploy or a visitor may start. */
    boolean is(Definition version) {
        return mayBe(version) && !hasListened();
    }

    /** The same, but false until the app's state has shown whether it has ever listened. */
    boolean isKnownToBe(Definition version) {
        return (isRead || hasResult()) && is(version);
    }

    /** Whether a run with a schedule has shown the app to be a server. */
    private boolean hasListened() {
        return last != null && last.status() == Status.LISTENED;
    }

    /** The same, even if a later version's tries have failed since. With no schedule, a version can have served only by listening. */
    private boolean wasServer() {
        return last != null
                ? last.wasServer()
                : versions.lastProven().filter(one -> !isScheduled(one)).isPresent();
    }

    boolean hasResult() {
        return last != null;
    }

    /** Whether a run of that version is a try. */
    boolean wouldTry(Definition run) {
        return isOwed() && mayBe(run);
    }

    /** A run of that version is starting. */
    void tryIfOwed(Definition run) {
        if (!running && wouldTry(run)) {
            record(nextTry(run));
            running = true;
            due = null;
        }
    }

    /**
     * Whether a run that has not listened has the job's time limit, and not the box's for a start. A server that hangs would be down
     * for as long. So a try has it, and a deploy's or a visitor's run only if the app is known to be a job.
     */
    boolean hasOwnLimit(Definition run) {
        boolean isKnown = run.setsJobTimeout() || (last != null && last.status() == Status.SUCCEEDED);
        return running || (isKnown && mayBe(run));
    }

    boolean isOverdue(WatchedRun run) {
        return (running || run.isWorking())
                && !clock.now()
                        .isBefore(run.launchedAt
                                .plus(run.definition().jobTimeout())
                                .plus(run.excusedSinceLaunch()));
    }

    /** Drops the wants that are no reason to run. A job runs for its schedule, and not because its last box had it awake. */
    void review(Wants wants, Definition next) {
        if (!isOwed()) {
            wants.remove(Want.SCHEDULE);
        }
        if (is(next)) {
            wants.remove(Want.ALWAYS_ON);
            wants.remove(Want.VISITOR);
            wants.remove(Want.FAILOVER);
            if (hasResult()) {
                wants.remove(Want.RETURN);
            }
        }
    }

    /** A run has listened or succeeded. That settles what is owed, even if the run was started for another reason. */
    void met(Status how, WatchedRun run) {
        if (running) {
            record(endTry(run, how, null));
        } else if (isOwed() && !(how == Status.LISTENED && listens(run.definition()))) {
            record(nextTry(run.definition()).ended(how, 0, null));
        } else if (how == Status.LISTENED) {
            listensAs(run.definition());
        } else if (wasServer() && (mayBe(run.definition()) || mayBeAgain(run.definition()))) {
            recordBetweenTimes(Status.SUCCEEDED, run.definition());
        }
        due = null;
    }

    /** That version is a server's. Nothing is stored unless its schedule, or an old result, could have the app taken for a job. */
    void listensAs(Definition version) {
        if ((isScheduled(version) || hasResult()) && !hasListened() && !isOwed()) {
            recordBetweenTimes(Status.LISTENED, version);
        }
    }

    /** Stores whether the app is a server, as a run that was no try has shown. */
    private void recordBetweenTimes(Status how, Definition version) {
        StoreTime time = last == null ? NO_TIME : last.due();
        StoreTime skipped = last == null ? null : last.skipped();
        record(new JobResult(time, how, 0, 0, version.version(), box.name(), 0, null, how == Status.LISTENED, skipped));
    }

    /**
     * Returns the pause before the next try, if there is one.
     *
     * @param wasStopped whether the box ended it, through no fault of its own
     */
    Duration tryFailed(WatchedRun run, String why, boolean wasStopped, AppRun.Exit exit) {
        boolean counts = exit != AppRun.Exit.UNAVAILABLE; // Otherwise none of its code has run.
        Status how = wasStopped ? Status.INTERRUPTED : isOverdue(run) ? Status.TIMED_OUT : Status.FAILED;
        JobResult result = endTry(run, how, AppHealth.shortened(why));
        record(counts ? result : result.withTries(result.tries() - 1, result.triesLeft() + 1));
        Duration pause = counts && isOwed()
                ? FIRST_PAUSE.multipliedBy(1L << Math.min(result.tries() - 1, MOST_DOUBLINGS))
                : Duration.ZERO;
        pausesUntil = clock.now().plus(pause);
        return pause;
    }

    /** The app has no schedule any more. A try that is running may finish. */
    void callOff() {
        due = null;
        if (last != null && last.triesLeft() > 0) {
            record(last.withTries(last.tries(), 0));
        }
    }

    static String timedOut(Definition run) {
        return "it did not finish within its job-timeout of " + Spans.text(run.jobTimeout());
    }

    Saved save() {
        return new Saved(due, last, running, pausesUntil);
    }

    void restore(Saved saved) {
        due = saved.due();
        running = saved.running();
        pausesUntil = saved.pausesUntil();
        if (saved.last() != null) {
            record(saved.last()); // The last agent may not have stored it.
        }
    }

    private boolean isNewTime() {
        return due != null && (last == null || !last.covers(due));
    }

    private boolean listens(Definition run) {
        return hasListened() && requireNonNull(last).version() == run.version();
    }

    private JobResult nextTry(Definition run) {
        StoreTime time =
                isNewTime() ? requireNonNull(due) : requireNonNull(last).due();
        int tries = isNewTime() ? 1 : requireNonNull(last).tries() + 1;
        return new JobResult(
                time,
                Status.RUNNING,
                tries,
                Math.max(0, run.jobTries() - tries),
                run.version(),
                box.name(),
                0,
                null,
                wasServer(),
                isNewTime() ? null : requireNonNull(last).skipped());
    }

    private JobResult endTry(WatchedRun run, Status how, @Nullable String why) {
        Duration took = clock.now().since(run.launchedAt);
        running = false;
        return requireNonNull(last).ended(how, took.toMillis(), why);
    }

    private void record(JobResult result) {
        last = result;
        tenure.jobChanged(result);
    }
}
