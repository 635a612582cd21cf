package lamplighter.drill.fleet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.drill.record.RecordDir;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Role;
import org.jspecify.annotations.Nullable;

/** One process and its descendants, which stand for a machine. It runs one node, or several boxes. */
public final class Machine {
    private static final long LONGEST_START = 300 * Time.SECOND;
    private static final int LONGEST_EXIT_MINUTES = 10;
    private static final int SIGNALLED = 128;
    private static final String JAVA_OPTIONS = "LAMPLIGHTER_JAVA_OPTS";

    private final Launcher launcher;
    private final Role role;
    private final String pool;
    private final List<Node> nodes;
    private final List<String> arguments;
    private final String javaOptions;
    private final Consumer<String> trouble;
    private final AtomicBoolean reserved = new AtomicBoolean();
    private volatile @Nullable Process process;
    private volatile @Nullable Process meantToRun;

    /** Each process that a fault has stopped, and whether it was stopped before. */
    private final SequencedMap<ProcessHandle, Boolean> frozen = new LinkedHashMap<>();

    /** Which of a machine's processes a fault hits. An edge or the store counts as an agent. */
    public enum Part {
        AGENT,
        GUARD,
        AGENT_AND_GUARD,
        ALL
    }

    Machine(
            Launcher launcher,
            Role role,
            String pool,
            List<Node> nodes,
            List<String> arguments,
            String javaOptions,
            Consumer<String> trouble) {
        this.launcher = launcher;
        this.role = role;
        this.pool = pool;
        this.nodes = nodes;
        this.arguments = arguments;
        this.javaOptions = javaOptions;
        this.trouble = trouble;
    }

    public Role role() {
        return role;
    }

    public String pool() {
        return pool;
    }

    public List<Node> nodes() {
        return nodes;
    }

    /** Its first node's name, which is also its log's. */
    public String name() {
        return nodes.getFirst().name();
    }

    public boolean isRunning() {
        return running().isPresent();
    }

    /** Whether it runs, and no event has taken it as a target. */
    public boolean isFree() {
        return !reserved.get() && isRunning();
    }

    /** Keeps other events from signalling it, until {@link #release}. */
    public void reserve() {
        reserved.set(true);
    }

    public void release() {
        reserved.set(false);
    }

    /** Starts the process with those words before its arguments, and these variables beside the fleet's. */
    void launch(List<String> program, Map<String, String> environment) {
        var commandLine = new ArrayList<>(program);
        commandLine.addAll(arguments);
        var variables = new HashMap<>(environment);
        variables.put(JAVA_OPTIONS, System.getenv().getOrDefault(JAVA_OPTIONS, "") + " " + javaOptions);
        process = launcher.start(name(), commandLine, variables);
    }

    /** Waits until {@code answers}. From then on, an exit that no signal asked for is trouble. */
    void await(BooleanSupplier answers) throws InterruptedException {
        Process started = current();
        long deadline = Time.now() + LONGEST_START;
        while (!answers.getAsBoolean()) {
            if (!started.isAlive()) {
                throw exited(started, "as it started");
            } else if (Time.now() > deadline) {
                throw launcher.failure(role + " " + name() + " did not start", name());
            }
            Time.sleep(25 * Time.MILLISECOND);
        }
        meantToRun = started;
        var _ = started.onExit().thenRun(() -> {
            if (started.equals(meantToRun) && !launcher.isClosed()) {
                trouble.accept(String.valueOf(exited(started, "unasked").getMessage()));
            }
        });
    }

    /** It quotes the log, which may be gone by the time that anybody reads the report. */
    private DrillFailure exited(Process ended, String how) {
        return launcher.failure("%s %s exited %d %s".formatted(role, name(), ended.exitValue(), how), name());
    }

    /** A fault that hits nothing must not be recorded as if it had. */
    public void requireAlive() {
        if (!current().isAlive()) {
            throw launcher.failure(role + " " + name() + " cannot be signalled", name());
        }
    }

    /** Parents come first. There are none once the agent has ended. */
    List<ProcessHandle> processes(Part part, ProcessTree tree) {
        ProcessHandle agent = current().toHandle();
        if (!agent.isAlive()) {
            return List.of();
        }
        return tree.family(agent).stream()
                .filter(member -> switch (part) {
                    case AGENT -> member.equals(agent);
                    case GUARD -> ProcessTree.isGuard(member);
                    case AGENT_AND_GUARD -> member.equals(agent) || ProcessTree.isGuard(member);
                    case ALL -> true;
                })
                .toList();
    }

    /**
     * Stops those processes where they stand. Their sockets stay open and say nothing. Returns whether any was new, since
     * one may have been started after the tree was scanned.
     */
    public synchronized boolean freeze(Part part, ProcessTree tree) {
        int before = frozen.size();
        for (ProcessHandle member : processes(part, tree)) {
            frozen.computeIfAbsent(member, ProcessTree::isStopped);
            Signal.STOP.sendTo(member);
            if (member.pid() != current().pid()) {
                launcher.froze(member);
            }
        }
        return frozen.size() > before;
    }

    void freeze(Part part) {
        boolean foundMore = true;
        while (foundMore) {
            foundMore = freeze(part, ProcessTree.scan());
        }
    }

    synchronized boolean hasFrozen(ProcessHandle member) {
        return frozen.containsKey(member);
    }

    /** Apps go on first, as they may after a real pause. Those that their guard had stopped stay so. */
    public synchronized void thaw() {
        frozen.reversed().forEach((member, wasStopped) -> {
            if (!wasStopped) {
                Signal.CONT.sendTo(member);
            }
        });
        frozen.clear();
    }

    /** SIGKILL to all of them at one moment, so that none reacts to another's end. */
    public synchronized void kill(Part part) {
        freeze(part);
        abandon(ProcessTree.scan());
        frozen.keySet().forEach(Signal.KILL::sendTo);
        frozen.clear();
    }

    /** SIGKILL to the agent alone. */
    public void kill(ProcessTree tree) {
        abandon(tree);
        Signal.KILL.sendTo(current().toHandle());
    }

    public void terminate(ProcessTree tree) {
        abandon(tree);
        Signal.TERM.sendTo(current().toHandle());
    }

    private void abandon(ProcessTree tree) {
        meantToRun = null;
        launcher.adopt(processes(Part.ALL, tree));
    }

    /** Completes with the exit code, or with minus the number of the signal that ended it. */
    CompletableFuture<Integer> onExit() {
        return current()
                .onExit()
                .thenApply(Process::exitValue)
                .thenApply(code -> code > SIGNALLED ? SIGNALLED - code : code);
    }

    /** Waits for the process to end, and gives its exit code. */
    public int awaitExit() throws InterruptedException {
        if (!current().waitFor(LONGEST_EXIT_MINUTES, TimeUnit.MINUTES)) {
            throw launcher.failure(role + " " + name() + " did not exit", name());
        }
        return current().exitValue();
    }

    public void wipeDisk() throws IOException {
        for (Node node : nodes) {
            RecordDir.deleteTree(node.data());
        }
    }

    /** The process, unless it is starting, frozen, draining or gone. */
    synchronized Optional<ProcessHandle> running() {
        return Optional.ofNullable(meantToRun)
                .filter(started -> started.isAlive() && frozen.isEmpty())
                .map(Process::toHandle);
    }

    private Process current() {
        return Objects.requireNonNull(process, "never started");
    }
}
