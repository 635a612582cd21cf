package lamplighter.runner.process;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lamplighter.runner.linux.Priority;
import lamplighter.runner.linux.ProcessStat;
import lamplighter.runner.linux.Signal;
import lamplighter.runner.linux.Tether;

/** The process groups of one run: those that were started for it, and those that it has made. Each is on a {@link Tether}. Any thread may call. */
public final class ProcessGroups {
    /**
     * When memory runs out, the kernel is to kill a start, then an app that serves, and only then agent or guard. It adds a score to each
     * process's share of the memory, in thousandths. Raising one takes no privilege, nor does taking that back.
     */
    private static final String STARTING_SCORE = "1000";

    private static final String SERVING_SCORE = "500";

    /** A process that forks as its score is lowered may pass the old one on. */
    private static final int MOST_PASSES = 4;

    private static final String SCORE = """
            echo "$1" 2>/dev/null >/proc/self/oom_score_adj
            shift
            exec "$@"
            """;

    private static final String ENTER = """
            while [ "$1" != -- ]; do echo 0 >"$1" || exit 126; shift; done
            echo "$2" 2>/dev/null >/proc/self/autogroup
            shift 2
            exec "$@"
            """;

    /** Each takes two descriptors. Further ones are left to the kill of the cgroup. */
    private static final int MOST_FOUND = 16;

    /** Every run has left it. */
    private static final int OWN_SESSION =
            ProcessStat.of((int) ProcessHandle.current().pid()).orElseThrow().session();

    private final int nice;
    private final List<Process> leaders = new CopyOnWriteArrayList<>();
    private final List<Tether> tethers = new ArrayList<>();
    private final Map<Integer, Tether> found = new HashMap<>();
    private boolean killed;
    private String score = STARTING_SCORE;

    public ProcessGroups(int nice) {
        this.nice = nice;
    }

    /**
     * @param first executes the rest of the line, before the process gives up the guard's rank
     * @param entrances files of cgroups, which the process enters before it executes the command
     */
    public synchronized Process spawn(List<String> first, ProcessBuilder builder, List<String> entrances)
            throws IOException {
        checkAlive();
        tethers.add(new Tether());
        Process leader = spawnUntied(first, builder, entrances);
        tethers.getLast().tie(leader.pid());
        return leader;
    }

    /** As {@link #spawn}, for a process that something else will end if this one dies. */
    public synchronized Process spawnUntied(List<String> first, ProcessBuilder builder, List<String> entrances)
            throws IOException {
        checkAlive();
        var line = new ArrayList<>(List.of("setsid", "/bin/sh", "-c", SCORE, "sh", score));
        line.addAll(first);
        line.addAll(List.of("/bin/sh", "-c", ENTER, "sh"));
        line.addAll(entrances);
        line.addAll(List.of("--", Integer.toString(nice), "nice", "-n", Integer.toString(nice - Priority.nice())));
        line.addAll(builder.command());
        Process leader = Program.start(builder.command(line));
        leaders.add(leader);
        return leader;
    }

    private void checkAlive() throws IOException {
        if (killed) {
            throw new IOException("the run has been killed");
        }
    }

    /** The run's start is over, so its processes are no longer the first to be killed for memory. */
    public synchronized void promote(Supplier<List<Integer>> processes) {
        score = SERVING_SCORE;
        boolean lowered = true;
        for (int pass = 0; lowered && pass < MOST_PASSES; pass++) {
            lowered = false;
            for (int pid : processes.get()) {
                lowered |= lowerScore(pid);
            }
        }
    }

    private static boolean lowerScore(int pid) {
        Path file = Path.of("/proc/" + pid, "oom_score_adj");
        try {
            if (!Files.readString(file).strip().equals(STARTING_SCORE)) {
                return false;
            }
            Files.writeString(file, SERVING_SCORE);
            return true;
        } catch (IOException goneOrAnothers) {
            return false;
        }
    }

    /** Ties the groups that those processes of the run have made, as a daemon does. It leaves alone one that a stranger may be in. */
    public synchronized void tieGroupsOf(List<Integer> processes) throws IOException {
        if (killed) {
            return;
        }
        for (int group : List.copyOf(found.keySet())) {
            if (!Signal.NONE.sendToGroup(group)) {
                requireNonNull(found.remove(group)).close();
            }
        }
        for (int pid : processes) {
            if (found.size() == MOST_FOUND) {
                return;
            }
            int group = ProcessStat.of(pid)
                    .filter(stat -> stat.session() != OWN_SESSION)
                    .map(ProcessStat::group)
                    .orElse(0);
            // A driver's daemon may start an app in the daemon's own group.
            if (group > 0 && !isTied(group) && (group == pid || descendsFromThisProcess(pid))) {
                var tether = new Tether();
                found.put(group, tether);
                tether.tie(group);
            }
        }
    }

    private boolean isTied(int group) {
        return found.containsKey(group) || leaders.stream().anyMatch(leader -> leader.pid() == group);
    }

    /** As all do that a run has forked, since the guard adopts orphans. Each run began a session, and no group reaches beyond one. */
    private static boolean descendsFromThisProcess(int pid) {
        return Stream.iterate(ProcessHandle.of(pid), Optional::isPresent, next -> next.flatMap(ProcessHandle::parent))
                .anyMatch(Optional.of(ProcessHandle.current())::equals);
    }

    public List<Process> leaders() {
        return List.copyOf(leaders);
    }

    /** A leader may not have begun its group or entered its cgroup yet, so nothing else would find it. */
    public boolean hasLeader() {
        return leaders.stream().anyMatch(Process::isAlive);
    }

    public synchronized void kill() {
        killed = true;
        leaders.forEach(leader -> leader.toHandle().destroyForcibly());
        tethers.forEach(Tether::close);
        tethers.clear();
        found.values().forEach(Tether::close);
        found.clear();
    }
}
