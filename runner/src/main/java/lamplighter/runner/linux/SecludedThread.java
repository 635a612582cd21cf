package lamplighter.runner.linux;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * A thread with a table of descriptors to itself. What it opens is closed as soon as the process is killed. The shared table
 * lasts until the last thread is out of the kernel, which a stalled disk can put off for good, and each fork copies it.
 *
 * <p>Its tasks must not block, log or load a class of ours: the descriptors of the log and the jars mean nothing there.
 */
final class SecludedThread {
    private static final System.Logger LOG = System.getLogger(SecludedThread.class.getName());
    private static final Libc SYSCALL = new Libc("syscall");
    private static final int CLOSE_RANGE = 436;
    private static final int CLOSE_RANGE_UNSHARE = 2;

    private final Executor thread;
    private boolean isSecluded;

    SecludedThread(String name) {
        thread = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name(name).factory());
    }

    /** Its ends can be used only within {@link #run}. */
    int[] pipe() throws IOException {
        seclude();
        return openPipe();
    }

    /** Call it before any task opens a descriptor. */
    synchronized void seclude() throws IOException {
        if (!isSecluded) {
            close(openPipe()); // Loads the classes while that can be done.
            if (!CompletableFuture.supplyAsync(SecludedThread::leaveSharedTable, thread)
                    .join()) {
                LOG.log(WARNING, "close_range was refused, so apps may outlive a guard that is slow to die");
            }
            isSecluded = true;
        }
    }

    /** Copies the table, and closes all but the standard streams and the file from which the JVM reads its own classes. */
    private static boolean leaveSharedTable() {
        if (SYSCALL.call(CLOSE_RANGE, Integer.MAX_VALUE, Integer.MAX_VALUE, CLOSE_RANGE_UNSHARE) != 0) {
            return false;
        }
        for (File link : requireNonNull(new File("/proc/thread-self/fd").listFiles())) {
            int descriptor = Integer.parseInt(link.getName());
            try {
                String target = Files.readSymbolicLink(link.toPath()).toString();
                if (descriptor > 2 && !target.contains("/lib/modules")) {
                    Linux.close(descriptor);
                }
            } catch (IOException _) {
                // The listing's own, which is closed.
            }
        }
        return true;
    }

    private int[] openPipe() throws IOException {
        try {
            return CompletableFuture.supplyAsync(SecludedThread::uncheckedPipe, thread)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof UncheckedIOException failure ? failure.getCause() : new IOException(e);
        }
    }

    private static int[] uncheckedPipe() {
        try {
            return Linux.pipe();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void close(int[] descriptors) {
        run(() -> IntStream.of(descriptors).forEach(Linux::close));
    }

    /** Waits for the task. */
    void run(Runnable task) {
        CompletableFuture.runAsync(task, thread).join();
    }
}
