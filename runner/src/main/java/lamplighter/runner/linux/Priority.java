package lamplighter.runner.linux;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;

/**
 * Ranks the guard above the agent, and the agent above the apps, so that busy apps delay neither a freeze nor a beat.
 *
 * <p>Outside a cgroup with a CPU controller, Linux shares a core among <em>sessions</em> first ("autogroups"), and a
 * process's nice value counts only within its session. So both are set. Only root can raise either.
 */
public final class Priority {
    private static final Libc GETSID = new Libc("getsid");
    private static final Libc GETPRIORITY = new Libc("getpriority");
    private static final Libc SETPRIORITY = new Libc("setpriority");
    private static final int PRIO_PROCESS = 0;
    private static final Path SESSION = Path.of("/proc/self/autogroup");

    private static final int GUARD_NICE = -20;
    /** From the agent to its apps, which then have about a ninth of its weight each. */
    private static final int GAP = 10;

    private static final int LOWEST = 19;

    private Priority() {}

    /**
     * Raises this agent if it can, and returns the nice value for its apps. Lowering them instead ranks them below every
     * other program on the machine too, and on a busy one they starve. See journal/isolation.md.
     */
    public static int raiseAgent() {
        boolean raised = isRaised() || (nice() == 0 && trySetSession(-GAP) && trySetThreads(-GAP));
        return raised ? 0 : Math.min(LOWEST, Math.max(0, nice()) + GAP);
    }

    /** As an agent is from its start, if an upgrade started it. */
    private static boolean isRaised() {
        try {
            return nice() == -GAP && Files.readString(SESSION).strip().endsWith(" nice " + -GAP);
        } catch (IOException e) {
            return e instanceof NoSuchFileException;
        }
    }

    /** Whether a guard of this agent could be raised. It is tried on a thread that then ends. */
    public static boolean canRaiseGuard() {
        return CompletableFuture.supplyAsync(
                        () -> SETPRIORITY.call(PRIO_PROCESS, 0, GUARD_NICE) == 0,
                        trial -> Thread.ofPlatform().start(trial))
                .join();
    }

    public static void raiseGuard() {
        trySetSession(GUARD_NICE);
        trySetThreads(GUARD_NICE);
    }

    /** The calling thread's nice value. */
    public static int nice() {
        return GETPRIORITY.call(PRIO_PROCESS, 0);
    }

    /** Later threads and children inherit it. */
    private static boolean trySetThreads(int nice) {
        for (String thread : requireNonNull(new File("/proc/self/task").list())) {
            SETPRIORITY.call(PRIO_PROCESS, Integer.parseInt(thread), nice);
        }
        return nice() == nice;
    }

    private static boolean trySetSession(int nice) {
        try (var file = FileChannel.open(SESSION, StandardOpenOption.WRITE)) {
            // A session that this process does not lead may be a whole login.
            return GETSID.call(0) == ProcessHandle.current().pid()
                    && file.write(US_ASCII.encode(Integer.toString(nice))) > 0;
        } catch (IOException e) {
            return e instanceof NoSuchFileException; // Such a kernel does not rank sessions.
        }
    }
}
