package lamplighter.drill.fleet;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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

    private final Launcher launcher;
    private final Role role;
    private final String pool;
    private final List<Node> nodes;
    private final List<String> arguments;
    private final Consumer<String> trouble;
    private final AtomicBoolean reserved = new AtomicBoolean();
    private volatile @Nullable Process process;
    private volatile @Nullable Process meantToRun;
    private volatile List<ProcessHandle> frozen = List.of();

    Machine(
            Launcher launcher,
            Role role,
            String pool,
            List<Node> nodes,
            List<String> arguments,
            Consumer<String> trouble) {
        this.launcher = launcher;
        this.role = role;
        this.pool = pool;
        this.nodes = nodes;
        this.arguments = arguments;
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

    /** Starts it, and waits until {@code answers}. */
    void start(BooleanSupplier answers) throws InterruptedException {
        Process started = launcher.start(name(), arguments);
        process = started;
        long deadline = Time.now() + LONGEST_START;
        while (!answers.getAsBoolean()) {
            if (!started.isAlive() || Time.now() > deadline) {
                throw launcher.failure(role + " " + name() + " did not start", name());
            }
            Time.sleep(25 * Time.MILLISECOND);
        }
        meantToRun = started;
        var _ = started.onExit().thenRun(() -> {
            if (started.equals(meantToRun) && !launcher.isClosed()) {
                trouble.accept(role + " " + name() + " exited " + started.exitValue() + " unasked");
            }
        });
    }

    /** Stops the agent, its guard and its apps where they stand. Their sockets stay open and say nothing. */
    public void freeze(ProcessTree tree) {
        frozen = tree.family(living());
        frozen.forEach(Signal.STOP::sendTo);
        frozen.stream().skip(1).forEach(launcher::froze);
    }

    public void thaw() {
        frozen.forEach(Signal.CONT::sendTo);
        frozen = List.of();
    }

    /** SIGKILL to the agent alone. */
    public void kill(ProcessTree tree) {
        end(Signal.KILL, tree);
    }

    public void terminate(ProcessTree tree) {
        end(Signal.TERM, tree);
    }

    private void end(Signal signal, ProcessTree tree) {
        meantToRun = null;
        launcher.adopt(tree.family(current().toHandle()));
        signal.sendTo(living());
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
    Optional<ProcessHandle> running() {
        return Optional.ofNullable(meantToRun)
                .filter(started -> started.isAlive() && frozen.isEmpty())
                .map(Process::toHandle);
    }

    /** A fault that hits nothing must not be recorded as if it had. */
    private ProcessHandle living() {
        ProcessHandle handle = current().toHandle();
        if (!handle.isAlive()) {
            throw launcher.failure(role + " " + name() + " cannot be signalled", name());
        }
        return handle;
    }

    private Process current() {
        return Objects.requireNonNull(process, "never started");
    }
}
