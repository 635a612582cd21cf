package lamplighter.runner.process;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.linux.Linux;
import lamplighter.runner.linux.ProcessStat;

/** Runs one of the operator's short-lived programs, such as a driver or a health check, within a time limit. */
public final class Program {
    private static final Redirect LOG = openLog();

    private Program() {}

    /**
     * For a program's standard error. It leads to this process's own, which drops what is not read in time. A program
     * that wrote there itself would hang when the log's reader stalls, and die of SIGPIPE when it has gone.
     */
    public static Redirect log() {
        return LOG;
    }

    /** Its absolute path, as a shell would find it with this process's {@code PATH}. */
    public static Optional<String> find(String name) {
        Stream<Path> candidates = name.contains("/")
                ? Stream.of(Path.of(name))
                : Stream.of(System.getenv().getOrDefault("PATH", "").split(":")).map(folder -> Path.of(folder, name));
        return candidates
                .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
                .findFirst()
                .map(file -> file.toAbsolutePath().toString());
    }

    private static Redirect openLog() {
        try {
            Pipe pipe = Pipe.open();
            var output = new FileInputStream(Pipe.path(pipe.readEnd()).toFile());
            Linux.close(pipe.readEnd());
            Pipe.startReader(() -> copyToLog(output));
            return pipe.redirect();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void copyToLog(InputStream output) {
        var lines = new Lines(line -> System.err.println(line));
        byte[] bytes = new byte[1024];
        try (output) {
            for (int length = output.read(bytes); length >= 0; length = output.read(bytes)) {
                lines.takeAll(bytes, 0, length);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Starts the program. Later, on the scheduler, the callback gets how it failed, or nothing if it exited with 0.
     *
     * @return a way to kill the program and its children early, which counts as a failure
     */
    public static Runnable run(
            ProcessBuilder builder, Duration timeout, Scheduler scheduler, Consumer<Optional<String>> ended) {
        Process process;
        try {
            process = start(builder);
            process.getOutputStream().close();
        } catch (IOException e) {
            scheduler.execute(() -> ended.accept(Optional.of("could not be run: " + e.getMessage())));
            return () -> {};
        }
        var deadline = scheduler.now().plus(timeout);
        var timer = scheduler.after(timeout, () -> killTree(process.toHandle()));
        Runnable exited = () -> {
            timer.cancel();
            String failure = scheduler.now().isBefore(deadline)
                    ? "exited with status " + process.exitValue()
                    : "did not finish within " + timeout.toMillis() + " ms";
            ended.accept(process.exitValue() == 0 ? Optional.empty() : Optional.of(failure));
        };
        var _ = process.onExit().thenRunAsync(exited, scheduler);
        return () -> killTree(process.toHandle());
    }

    /** The JDK needs a thread to wait for each process, and throws an {@link Error} when there is no room for one. */
    public static Process start(ProcessBuilder builder) throws IOException {
        try {
            return builder.start();
        } catch (OutOfMemoryError noThread) {
            throw new IOException(noThread.getMessage(), noThread);
        }
    }

    public static void killTree(ProcessHandle process) {
        if (process.isAlive()) {
            List<ProcessHandle> children = ProcessStat.descendants(process);
            process.destroyForcibly();
            children.forEach(ProcessHandle::destroyForcibly);
        }
    }
}
