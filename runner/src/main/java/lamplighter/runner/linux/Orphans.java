package lamplighter.runner.linux;

import static lamplighter.node.SystemCall.PR_SET_CHILD_SUBREAPER;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import lamplighter.protocol.kernel.time.Scheduler;

/** Keeps the daemons that apps start among the box's descendants, and clears them away, which a container's init may not. */
public final class Orphans {
    private static final Libc PRCTL = new Libc("prctl");
    private static final Libc WAITPID = new Libc("waitpid");
    private static final int WNOHANG = 1;

    /** Until it is cleared away, a daemon that has exited looks alive to a script that waits for it with {@code kill -0}. */
    private static final Duration REAP_GAP = Duration.ofMillis(100);

    /** The kernel gives orphans to the main thread, on which the JVM starts no process of its own. */
    private static final Path MAIN_THREAD =
            Path.of("/proc/self/task/" + ProcessHandle.current().pid());

    private Orphans() {}

    public static void adopt(Scheduler scheduler) {
        if (Files.exists(MAIN_THREAD.resolve("children")) && PRCTL.call(PR_SET_CHILD_SUBREAPER, 1) == 0) {
            keepReaping(scheduler);
        }
    }

    public static List<Integer> adopted() {
        return ProcessStat.children(MAIN_THREAD);
    }

    private static void keepReaping(Scheduler scheduler) {
        adopted().forEach(pid -> WAITPID.call(pid, 0, WNOHANG));
        scheduler.after(REAP_GAP, () -> keepReaping(scheduler));
    }
}
