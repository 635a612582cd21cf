package lamplighter.box.apps;

import java.io.IOException;
import java.util.List;
import lamplighter.node.NetworkNamespace;
import lamplighter.runner.cgroups.ExecCgroup;
import lamplighter.runner.container.ContainerSettings;
import lamplighter.runner.container.Exec;
import lamplighter.runner.run.Members;

/** One running container, as {@code apps exec} needs to know it. Its methods block. */
public record ExecPlace(ContainerSettings settings, NetworkNamespace sandbox, Members.OfCgroup members, int nice) {
    ExecCgroup newCgroup() throws IOException {
        return new ExecCgroup(members, nice);
    }

    Process start(ExecCgroup cgroup, List<String> command) throws IOException {
        return Exec.start(settings, sandbox, cgroup, command);
    }

    int statusOf(ExecCgroup cgroup, int runtimesStatus) {
        return Exec.statusOf(runtimesStatus, sandbox, cgroup);
    }

    void remove(ExecCgroup cgroup) throws IOException, InterruptedException {
        cgroup.remove();
        Exec.clearUp(sandbox, cgroup);
    }
}
