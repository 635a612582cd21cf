package lamplighter.runner.run;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;

/** Keeps a disk that stalls, or a lock of the kernel, from the thread that starts and stops every run. No piece of work waits for another. */
public final class DiskWork {
    /** With so many waiting, more work fails at once. */
    private static final int MOST_AT_ONCE = 512;

    private static final Executor WORKERS = new ThreadPoolExecutor(
            0,
            MOST_AT_ONCE,
            60,
            SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("disk-work").factory());

    @FunctionalInterface
    public interface Work<T> {
        T run() throws IOException;
    }

    private DiskWork() {}

    /** Does the work elsewhere, and later calls back on that thread: with its result, or with why it failed. */
    public static <T> void run(Work<T> work, Executor thread, Consumer<T> done, Consumer<String> failed) {
        try {
            WORKERS.execute(() -> {
                try {
                    T result = work.run();
                    thread.execute(() -> done.accept(result));
                } catch (IOException | RuntimeException | StackOverflowError | OutOfMemoryError e) {
                    thread.execute(() -> failed.accept(requireNonNullElse(e.getMessage(), e.toString())));
                }
            });
        } catch (RejectedExecutionException | OutOfMemoryError noThread) {
            thread.execute(() -> failed.accept("the box has no thread left to wait for its disk"));
        }
    }
}
