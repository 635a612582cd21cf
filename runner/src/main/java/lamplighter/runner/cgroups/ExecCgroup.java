package lamplighter.runner.cgroups;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import lamplighter.runner.linux.ProcessStat;
import lamplighter.runner.process.ProcessGroups;
import lamplighter.runner.run.Members;

/**
 * Holds the processes of one command of {@code apps exec}. It lies beneath its run's cgroup, so the guard freezes and kills them with
 * the app, and they count against the app's limits. Any thread may use it.
 */
public final class ExecCgroup {
    private static final Duration LOOK_GAP = Duration.ofMillis(10);

    /** The one that enters the sandbox, and its child, the runtime. */
    private static final int CARRIERS = 2;

    private final Cgroup run;
    private final Cgroup own;
    private final ProcessGroups groups;
    private final ExecInput input;
    private final SpareReaders spareReaders = new SpareReaders();

    /** @throws IOException also if the run is gone */
    public ExecCgroup(Members.OfCgroup members, int nice) throws IOException {
        run = new Cgroup(members.folder(), members.legacy());
        own = new Cgroup(run.unified(), Map.of())
                .child(RunCgroup.MAIN + "/" + BoxCgroup.uniqueName("exec"))
                .create();
        groups = new ProcessGroups(nice);
        try {
            input = new ExecInput(own);
        } catch (IOException e) {
            var _ = own.remove();
            throw e;
        }
    }

    /** In place of the process's own stream. */
    public OutputStream input() {
        return input;
    }

    /** Comes before the first byte of input. It waits until the runtime has made its pipes, which it does before any process. */
    public void prepareForInput(Process spawned) throws InterruptedException {
        while (spawned.isAlive() && own.processes().size() <= CARRIERS) {
            Thread.sleep(LOOK_GAP);
        }
        ProcessStat.childrenOf(spawned.pid()).forEach(spareReaders::addFor);
    }

    /** No other command has had it. */
    public String name() {
        return own.name();
    }

    /** That of the run's enclosure. */
    public String runsName() {
        return run.name();
    }

    /** The process enters before it executes the builder's command. */
    public Process spawn(ProcessBuilder builder) throws IOException {
        var entrances = new ArrayList<>(List.of(own.unified() + "/cgroup.procs"));
        entrances.addAll(run.legacyEntrances());
        return groups.spawnUntied(List.of(), builder.redirectInput(input.readEnd()), entrances);
    }

    /** Nothing can be spawned afterwards. */
    public void kill() {
        own.kill(); // First, or the command would take the runtime's death for the end of its input.
        groups.kill();
    }

    /** Kills what is left, and waits until that is gone. */
    public void remove() throws IOException, InterruptedException {
        kill();
        while (groups.hasLeader() || !own.remove()) {
            Thread.sleep(LOOK_GAP);
            own.kill();
        }
        spareReaders.close();
        input.discard();
    }
}
