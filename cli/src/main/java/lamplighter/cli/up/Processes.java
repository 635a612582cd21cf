package lamplighter.cli.up;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import lamplighter.node.DurableFiles;
import lamplighter.runner.linux.Signal;

/** The processes that {@code up} starts, each with a log of its own. Closing stops them, the first one last. */
final class Processes implements AutoCloseable {
    private static final Duration TO_START = Duration.ofMinutes(5);
    private static final Duration TO_STOP = Duration.ofSeconds(10);

    /** As in a box's unit. The box gives up by itself before that. */
    private static final Duration TO_STOP_APPS = Duration.ofMinutes(11);

    /** Ctrl-C reaches the whole process group, and would stop the store before the boxes have sealed their beats. */
    private static final List<String> DEAF_TO_CTRL_C = List.of("/bin/sh", "-c", "trap '' INT; exec \"$@\"", "sh");

    private final Path home;
    private final CompletableFuture<Void> stop;
    private final Map<String, String> environment = new LinkedHashMap<>();
    private final Map<String, Process> nodes = new LinkedHashMap<>();
    private final Map<String, List<String>> commands = new HashMap<>();
    private final Set<Process> withApps = new HashSet<>();
    private final Map<String, Long> earlierLogBytes = new HashMap<>();

    Processes(Path home, CompletableFuture<Void> stop) throws IOException {
        this.home = home;
        this.stop = stop;
        Files.createDirectories(home.resolve("logs"));
    }

    static String launcher() {
        String launcher = System.getProperty("lamplighter.launcher");
        if (launcher == null) {
            throw new IllegalStateException("start this command through bin/lamplighter");
        }
        return launcher;
    }

    /** Gives these variables to every process, and saves them for a shell in a file that only this user can read. */
    void export(Map<String, String> variables, Path file) throws IOException {
        environment.putAll(variables);
        Files.deleteIfExists(file);
        Files.createFile(file, DurableFiles.PRIVATE);
        Files.write(
                file,
                variables.entrySet().stream()
                        .map(variable -> "export " + variable.getKey() + "=" + Shell.quote(variable.getValue()))
                        .toList());
    }

    /** Starts a node that runs until it is stopped. While it does, its process id is in {@code NAME.pid}. */
    void start(String name, List<String> arguments) throws IOException {
        earlierLogBytes.put(name, log(name).toFile().length());
        Process process = launch(name, arguments);
        nodes.put(name, process);
        Path pidFile = Files.writeString(home.resolve(name + ".pid"), process.pid() + "\n");
        var _ = process.onExit().thenRun(pidFile.toFile()::delete);
        pidFile.toFile().deleteOnExit();
        commands.put(name, arguments);
    }

    /** That node is given as long to stop as its apps may need to save. */
    void mayHaveAppsToStop(String name) {
        withApps.add(requireNonNull(nodes.get(name)));
    }

    /** Runs a command to its end, and fails if it does. */
    void run(String name, List<String> arguments) throws IOException, InterruptedException {
        Process process = launch(name, arguments);
        try {
            await(name + " to finish", () -> !process.isAlive());
        } finally {
            process.destroy();
        }
        if (process.exitValue() != 0) {
            throw failure(name);
        }
    }

    /** Waits for the condition, but not for a fleet that has lost a node or been told to stop. */
    void await(String what, BooleanSupplier condition) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + TO_START.toNanos();
        while (!condition.getAsBoolean()) {
            if (stop.isDone()) {
                throw new CancellationException();
            }
            for (var node : nodes.entrySet()) {
                if (!node.getValue().isAlive()) {
                    throw failure(node.getKey());
                }
            }
            if (System.nanoTime() - deadline > 0) {
                throw new IllegalStateException(
                        "gave up waiting for " + what + "; the logs are in " + home.resolve("logs"));
            }
            Thread.sleep(50);
        }
    }

    /** Whether a node has printed the text since it was started. */
    boolean hasPrinted(String name, String text) {
        try (var log = Files.newInputStream(log(name))) {
            log.skipNBytes(requireNonNull(earlierLogBytes.get(name)));
            return new String(log.readAllBytes(), UTF_8).contains(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    long pid(String name) {
        return requireNonNull(nodes.get(name)).pid();
    }

    /** A node that ends is left so, since the user most likely killed it to see what happens. */
    void reportExits(PrintWriter err) {
        nodes.forEach((name, process) -> {
            var _ = process.onExit().thenRun(() -> {
                if (!stop.isDone()) {
                    err.printf(
                            "%s has exited. To start it again:%n  %s%n",
                            name, Shell.lamplighter(requireNonNull(commands.get(name))));
                }
            });
        });
    }

    @Override
    public void close() {
        stop.complete(null);
        List<Process> all = List.copyOf(nodes.values());
        stopAll(all.stream().skip(1).toList());
        stopAll(all.stream().limit(1).toList());
    }

    private void stopAll(List<Process> processes) {
        processes.stream()
                .filter(Process::isAlive) // A dead one's id may be a stranger's by now.
                .map(this::stop)
                .toList()
                .forEach(CompletableFuture::join);
    }

    private CompletableFuture<Void> stop(Process process) {
        // A box's guard is its child, and ends after it.
        List<ProcessHandle> family = Stream.concat(Stream.of(process.toHandle()), process.descendants())
                .toList();
        process.destroy();
        Signal.CONT.sendTo(process.pid()); // The user may have paused it to see what happens.
        Duration patience = withApps.contains(process) ? TO_STOP_APPS : Duration.ZERO;
        return process.onExit()
                .completeOnTimeout(process, patience.toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(_ -> CompletableFuture.allOf(
                                family.stream().map(ProcessHandle::onExit).toArray(CompletableFuture<?>[]::new))
                        .completeOnTimeout(null, TO_STOP.toMillis(), TimeUnit.MILLISECONDS))
                .thenRun(() -> family.forEach(ProcessHandle::destroyForcibly));
    }

    private Process launch(String name, List<String> arguments) throws IOException {
        var command = new ArrayList<>(DEAF_TO_CTRL_C);
        command.add(System.getProperty("lamplighter.installed", launcher()));
        command.addAll(arguments);
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log(name).toFile()));
        builder.environment().remove("AWS_SESSION_TOKEN");
        builder.environment().putAll(environment);
        Process process = builder.start();
        process.getOutputStream().close();
        return process;
    }

    private IllegalStateException failure(String name) throws IOException {
        List<String> lines = Files.readAllLines(log(name));
        return new IllegalStateException("%s failed: %s (see %s)"
                .formatted(name, lines.isEmpty() ? "it said nothing" : lines.getLast(), log(name)));
    }

    private Path log(String name) {
        return home.resolve("logs").resolve(name + ".log");
    }
}
