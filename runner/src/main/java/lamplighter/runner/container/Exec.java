package lamplighter.runner.container;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lamplighter.node.NetworkNamespace;
import lamplighter.runner.cgroups.ExecCgroup;
import lamplighter.runner.linux.SocketCallFilter;
import lamplighter.runner.tools.UserNamespace;

/**
 * Starts a further command in a running container. The runtime does that from within the run's {@link Sandbox}, as it started the app,
 * so the command has the app's namespaces, user, variables, folder, capabilities and filter of system calls. It dies with the container.
 */
public final class Exec {
    /** What runc exits with when it fails itself. */
    private static final int RUNTIME_FAILED = 255;

    /** What a shell exits with when it finds no such program. */
    private static final int NOT_STARTED = 127;

    private Exec() {}

    /**
     * The process exits with the command's status, once nothing holds the command's output open. If the sandbox's id has passed to
     * another process, the runtime finds no container of this name there.
     *
     * <p>It blocks, and puts a filter on the calling thread for good.
     */
    public static Process start(
            ContainerSettings settings, NetworkNamespace sandbox, ExecCgroup cgroup, List<String> command)
            throws IOException {
        var line = new ArrayList<>(List.of(settings.runtime(), "--root", Bundle.RUNTIME_STATE, "exec"));
        line.addAll(List.of("--pid-file", pidFile(cgroup), cgroup.runsName()));
        line.addAll(command);
        ProcessBuilder builder = UserNamespace.joining(sandbox.pid(), line);
        builder.environment().put("GOMAXPROCS", "1");
        SocketCallFilter.install();
        return cgroup.spawn(builder);
    }

    /** Tells a command that never started from one that exited with the runtime's own status for that. */
    public static int statusOf(int runtimesStatus, NetworkNamespace sandbox, ExecCgroup cgroup) {
        return runtimesStatus == RUNTIME_FAILED && Files.notExists(pidFileIn(sandbox, cgroup), NOFOLLOW_LINKS)
                ? NOT_STARTED
                : runtimesStatus;
    }

    /** Once the command's processes are gone. */
    public static void clearUp(NetworkNamespace sandbox, ExecCgroup cgroup) {
        var _ = pidFileIn(sandbox, cgroup).toFile().delete();
    }

    /** The runtime writes it once the command has started. */
    private static String pidFile(ExecCgroup cgroup) {
        return Bundle.FOLDER + "/" + cgroup.name();
    }

    private static Path pidFileIn(NetworkNamespace sandbox, ExecCgroup cgroup) {
        return Path.of("/proc/" + sandbox.pid() + "/root" + pidFile(cgroup));
    }
}
