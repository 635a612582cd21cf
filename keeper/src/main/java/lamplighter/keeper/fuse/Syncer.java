package lamplighter.keeper.fuse;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static lamplighter.node.SystemCall.O_CLOEXEC;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import lamplighter.keeper.loop.Loop;
import lamplighter.node.SystemCall;

/**
 * A thread that calls {@code fsync} on files of the keeper's own mount, so that the kernel sends the pages that mappings have changed.
 *
 * <p>No signal ends that call. If this thread shared the keeper's descriptors, a killed keeper would keep {@code /dev/fuse} open, and
 * the thread and every app would wait for ever. So it has a table of its own, with only the mount's root, the loop's bell, the JDK's classes and standard error.
 * <b>It must therefore neither log nor load a class of ours.</b>
 */
final class Syncer {
    private static final int CLOSE_RANGE_UNSHARE = 2;
    private static final int O_NONBLOCK = 04000;
    private static final int STDERR = 2;
    private static final int MOST_SEARCHED = 1024;
    private static final int FILEID_INO64_GEN = 0x81;
    private static final int HANDLE_BYTES = 12;
    private static final int STACK_BYTES = 256 << 10;
    private static final Job END = new Job(new int[0], new HashMap<>(), () -> {});

    private record Job(int[] inodes, Map<Integer, String> failures, Runnable done) {}

    private final BlockingQueue<Job> jobs = new LinkedBlockingQueue<>();
    private final Loop loop;
    private final int root;
    private final int thread;

    /** @param root a descriptor of the mount's root. The thread has its own copy by the time that this returns. */
    Syncer(int root, Loop loop) throws IOException {
        this.root = root;
        this.loop = loop;
        var started = new CompletableFuture<Integer>();
        Thread.ofPlatform().daemon().name("syncer").stackSize(STACK_BYTES).start(() -> run(started));
        try {
            thread = started.join();
        } catch (CompletionException e) {
            throw new IOException(e.getCause());
        }
    }

    /** Its id, as the kernel gives it in each request. */
    int thread() {
        return thread;
    }

    /** @param failures is given the reason for each inode that could not be synced, before {@code done} runs on the loop */
    void sync(int[] inodes, Map<Integer, String> failures, Runnable done) {
        jobs.add(new Job(inodes, failures, done));
    }

    void close() {
        jobs.add(END);
    }

    private void run(CompletableFuture<Integer> started) {
        try {
            // This fails, and so loads every class of ours that a later call can need.
            var _ = new SystemCall.Descriptor(-1);
            syncAll(-1, new Job(new int[1], new HashMap<>(), END.done()));
            keepOnly(STDERR, classesOfTheJdk(), root, loop.bell());
            started.complete((int) SystemCall.GETTID.call());
            for (Job job = jobs.take(); job.inodes().length > 0; job = jobs.take()) {
                syncAll(root, job);
                loop.execute(job.done());
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            started.completeExceptionally(e);
        }
    }

    /** What it opens then gets the numbers 0 and 1, so that no app's file can ever be taken for one that the JVM has open. */
    private static void keepOnly(int... kept) throws IOException {
        Arrays.sort(kept);
        SystemCall.CLOSE_RANGE.call(kept[kept.length - 1] + 1, Integer.MAX_VALUE, CLOSE_RANGE_UNSHARE);
        int from = 0;
        for (int descriptor : kept) {
            if (from < descriptor) {
                SystemCall.CLOSE_RANGE.call(from, descriptor - 1, 0);
            }
            from = descriptor + 1;
        }
    }

    /** The JVM reads its own classes through this descriptor, on whichever thread first needs one. It is among the first that it opens. */
    private static int classesOfTheJdk() throws IOException {
        for (int descriptor = STDERR + 1; descriptor < MOST_SEARCHED; descriptor++) {
            try {
                String target = Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor))
                        .toString();
                if (target.endsWith("/lib/modules") || target.endsWith("/lib/modules (deleted)")) {
                    return descriptor;
                }
            } catch (NoSuchFileException _) {
                // It is not open.
            }
        }
        throw new IOException("the JVM does not have its lib/modules open");
    }

    private static void syncAll(int root, Job job) {
        try (var arena = Arena.ofConfined();
                var mount = SystemCall.OPENAT.descriptor(root, ".", O_CLOEXEC)) {
            for (int inode : job.inodes()) {
                // By its number, since the app may rename it meanwhile. By then the number may be a FIFO's.
                var handle = arena.allocateFrom(JAVA_INT, HANDLE_BYTES, FILEID_INO64_GEN, 0, inode, 0);
                try (var file =
                        SystemCall.OPEN_BY_HANDLE_AT.descriptor(mount.number(), handle, O_NONBLOCK | O_CLOEXEC)) {
                    SystemCall.FSYNC.call(file.number());
                } catch (IOException e) {
                    job.failures().put(inode, e.toString());
                }
            }
        } catch (IOException e) {
            for (int inode : job.inodes()) {
                job.failures().put(inode, e.toString());
            }
        }
    }
}
