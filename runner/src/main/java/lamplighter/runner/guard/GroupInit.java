package lamplighter.runner.guard;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import lamplighter.runner.linux.Counters;
import lamplighter.runner.linux.Manners;
import lamplighter.runner.linux.ProcessStat;
import lamplighter.runner.linux.StopSignal;

/**
 * An init that signals its child's whole process group, above npm or a shell with no trap, as in {@code dumb-init npm start}. The app
 * would get the init's signal, and then npm's, or the one that dumb-init sends when its child dies. Neither does anything else at a
 * stop, so the guard signals the rest in their place.
 *
 * @param relays the init, and each npm beneath it
 * @param hasShell whether a shell with no trap comes next. Docker then kills the app at once, so it counts on no signal of the init's.
 */
record GroupInit(List<ProcessHandle> relays, int group, boolean hasShell) {
    /** Other options may change the signal, or where it goes. */
    private static final Pattern COMMAND =
            Pattern.compile("(?s)(\\S*/)?(dumb-init|tini(-static)?( -s)? -g( -s)?)( --)? [^-].*");

    /** @param processes oldest first */
    static Optional<GroupInit> among(List<ProcessHandle> processes, StopSignal signal) {
        ProcessHandle init = processes.stream()
                .filter(process -> !isPlainShell(process, signal))
                .findFirst()
                .orElse(null);
        // The name comes first, since another program's command line may have to wait for its volume.
        if (init == null
                || !Manners.program((int) init.pid()).matches("dumb-init|tini(-static)?")
                || !COMMAND.matcher(read(init, "cmdline").replace('\0', ' ')).matches()) {
            return Optional.empty();
        }
        List<ProcessHandle> relays = new ArrayList<>(List.of(init));
        Optional<ProcessHandle> next = firstChild(init, processes);
        int group = next.map(child -> (int) child.pid()).orElse(0);
        while (next.isPresent() && read(next.get(), "comm").startsWith("npm ")) {
            relays.add(next.get());
            next = firstChild(next.get(), processes);
        }
        return next.filter(last -> ProcessStat.of((int) last.pid())
                        .filter(stat -> stat.group() == group)
                        .isPresent())
                .map(last -> new GroupInit(relays, group, isPlainShell(last, signal)))
                .filter(found -> found.hasShell || relays.size() > 1);
    }

    /** Before the shell dies, since that makes dumb-init signal the group. */
    void silence() {
        if (hasShell) {
            relays.getFirst().destroyForcibly();
        }
    }

    /** Whether that process would get the init's signal under Docker, and have time to act on it. */
    boolean reaches(ProcessStat process) {
        return !hasShell && process.group() == group;
    }

    private static boolean isPlainShell(ProcessHandle process, StopSignal signal) {
        int pid = (int) process.pid();
        return Manners.isShell(pid) && !Manners.catches(pid, signal) && !Manners.catches(pid, StopSignal.TERM);
    }

    private static Optional<ProcessHandle> firstChild(ProcessHandle parent, List<ProcessHandle> processes) {
        List<Integer> children = ProcessStat.childrenOf(parent.pid());
        return processes.stream()
                .filter(process -> children.contains((int) process.pid()))
                .findFirst();
    }

    private static String read(ProcessHandle process, String file) {
        return Counters.of(Path.of("/proc/" + process.pid()), file).text().strip();
    }
}
