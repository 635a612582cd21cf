package lamplighter.runner.container;

import java.io.IOException;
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
        var line =
                new ArrayList<>(List.of(settings.runtime(), "--root", Bundle.RUNTIME_STATE, "exec", cgroup.runsName()));
        line.addAll(command);
        ProcessBuilder builder = UserNamespace.joining(sandbox.pid(), line);
        builder.environment().put("GOMAXPROCS", "1");
        SocketCallFilter.install();
        return cgroup.spawn(builder);
    }
}
