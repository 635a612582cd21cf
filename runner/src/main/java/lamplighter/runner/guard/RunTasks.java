package lamplighter.runner.guard;

import static java.lang.System.Logger.Level.ERROR;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.run.Ending;
import org.jspecify.annotations.Nullable;

/**
 * The runs' thread, as one run uses it. Its tasks read what a customer chose, so one that throws kills that run and spares the guard.
 * Killing a run reads nothing of the customer's. If that throws, nobody could confirm that the run is gone, so the guard halts.
 */
final class RunTasks implements Scheduler {
    private static final System.Logger LOG = System.getLogger(RunTasks.class.getName());

    private final Scheduler thread;
    private @Nullable GuardedRun run;

    RunTasks(Scheduler thread) {
        this.thread = thread;
    }

    void belongTo(GuardedRun own) {
        run = own;
    }

    @Override
    public LocalTick now() {
        return thread.now();
    }

    @Override
    public void execute(Runnable task) {
        thread.execute(() -> confine(requireNonNull(run), task));
    }

    @Override
    public Timer after(Duration delay, Runnable task) {
        return thread.after(delay, () -> confine(requireNonNull(run), task));
    }

    /** Runs the task at once. */
    static void confine(GuardedRun live, Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | StackOverflowError e) {
            if (live.isKilled()) {
                throw e;
            }
            LOG.log(ERROR, "the box failed to handle a run of app " + live.run().app() + ", so it kills that run", e);
            live.ended(Ending.other(
                    "killed, as the box failed to handle it: " + e.getClass().getSimpleName()));
        }
    }
}
