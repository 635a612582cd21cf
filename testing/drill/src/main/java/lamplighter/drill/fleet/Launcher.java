package lamplighter.drill.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Starts {@code lamplighter} processes, and ends every one of them and their descendants when closed, or on Ctrl-C. */
final class Launcher implements AutoCloseable {
    private static final int LOG_LINES_SHOWN = 40;
    private static final int COMMAND_MINUTES = 20;

    private final Path logs;
    private final Map<String, String> environment;
    private final Set<ProcessHandle> started = ConcurrentHashMap.newKeySet();
    private final ReentrantReadWriteLock closing = new ReentrantReadWriteLock();
    private final OrphanReaper reaper = new OrphanReaper();
    private volatile boolean closed;

    Launcher(Path logs, Map<String, String> environment) throws IOException {
        this.logs = Files.createDirectories(logs);
        this.environment = environment;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "drill-cleanup"));
    }

    /**
     * Starts a node, and appends its output to the log of that name. It gets a session of its own: Linux shares the CPU
     * out by session, and wakes the stopped members of a process group when the shell that made it exits.
     */
    Process start(String log, List<String> commandLine, Map<String, String> variables) {
        var command = new ArrayList<>(List.of("setsid"));
        command.addAll(commandLine);
        var builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile(log).toFile()));
        builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        builder.environment().putAll(environment);
        builder.environment().putAll(variables);
        closing.readLock().lock();
        try {
            if (closed) {
                throw new DrillFailure("the drill is stopping");
            }
            Process process = builder.start();
            started.add(process.toHandle());
            reaper.inTheEnd(Signal.KILL, process.toHandle());
            return process;
        } catch (IOException e) {
            throw new DrillFailure("cannot start " + commandLine.getFirst() + ": " + e.getMessage());
        } finally {
            closing.readLock().unlock();
        }
    }

    /** Runs a command to its end. */
    void run(List<String> commandLine) throws InterruptedException {
        Process process = start("commands", commandLine, Map.of());
        boolean ended = process.waitFor(COMMAND_MINUTES, TimeUnit.MINUTES);
        if (!ended || process.exitValue() != 0) {
            String how = ended ? "exited " + process.exitValue() : "did not end";
            throw failure("`" + String.join(" ", commandLine.subList(0, 3)) + " ...` " + how, "commands");
        }
        started.remove(process.toHandle());
    }

    /** Keeps track of processes that are about to lose their parent. */
    void adopt(Collection<ProcessHandle> processes) {
        started.addAll(processes);
    }

    /** Makes sure that a guard or an app does not stay frozen for ever. */
    void froze(ProcessHandle descendant) {
        reaper.inTheEnd(Signal.CONT, descendant);
    }

    boolean isClosed() {
        return closed;
    }

    /** A failure that quotes the end of a log. */
    DrillFailure failure(String what, String log) {
        try {
            // An app's output need not be UTF-8.
            List<String> lines =
                    new String(Files.readAllBytes(logFile(log)), UTF_8).lines().toList();
            List<String> last = lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size());
            return new DrillFailure(what + "; " + logFile(log) + " ends:\n  " + String.join("\n  ", last));
        } catch (IOException e) {
            return new DrillFailure(what + "; see " + logFile(log));
        }
    }

    private Path logFile(String log) {
        return logs.resolve(log + ".log");
    }

    /** Everything is frozen first, so that no guard reacts to its agent's end and nothing new is started. */
    @Override
    public void close() {
        closing.writeLock().lock();
        try {
            closed = true;
            int known;
            do {
                started.removeIf(process -> !process.isAlive());
                started.forEach(Signal.STOP::sendTo);
                known = started.size();
                ProcessTree tree = ProcessTree.scan();
                List.copyOf(started).forEach(process -> started.addAll(tree.family(process)));
            } while (started.size() > known);
            started.forEach(Signal.KILL::sendTo);
            reaper.dismiss();
            started.clear();
        } finally {
            closing.writeLock().unlock();
        }
    }
}
