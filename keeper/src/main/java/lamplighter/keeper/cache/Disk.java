package lamplighter.keeper.cache;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads and changes the cache's files on threads of its own. A save needs no disk, so a disk that stalls must not stop a volume: it would pass for a
 * hung keeper, which cannot even be killed while a thread waits for that disk. Until the disk answers again, volumes do without the cache.
 */
final class Disk {
    private static final System.Logger LOG = System.getLogger(Disk.class.getName());
    private static final int PATIENCE_SECONDS = 5;

    /** Files beyond these stay on the disk, and the next keeper counts them. */
    private static final int MOST_POSTPONED = 1 << 16;

    /** At most one thread for each caller. */
    private final Executor threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("cache").factory());

    private final AtomicInteger overdue = new AtomicInteger();
    private final Queue<Runnable> postponed = new LinkedBlockingQueue<>(MOST_POSTPONED);

    boolean isStalled() {
        return overdue.get() > 0;
    }

    /** Returns once the change is made, or the disk has stalled. It is then made later. */
    void change(Runnable change) {
        if (isStalled()) {
            postponed.offer(change);
            if (!isStalled()) {
                threads.execute(this::catchUp);
            }
            return;
        }
        var made = CompletableFuture.runAsync(change, threads);
        try {
            Uninterruptibles.getUninterruptibly(made, PATIENCE_SECONDS, SECONDS);
        } catch (TimeoutException _) {
            if (overdue.getAndIncrement() == 0) {
                LOG.log(WARNING, "the disk of the volumes' cache has stalled, so their reads go to the bucket");
            }
            var _ = made.whenCompleteAsync(
                    (_, _) -> {
                        overdue.decrementAndGet();
                        catchUp();
                    },
                    threads);
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause());
        }
    }

    private void catchUp() {
        for (Runnable change = postponed.poll(); change != null; change = postponed.poll()) {
            change.run();
        }
    }
}
