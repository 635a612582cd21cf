package lamplighter.runner.process;

import static java.lang.System.Logger.Level.INFO;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Copies an app's output into the log, a line at a time under its name. Longer lines than 4 KiB are split between characters. An app that
 * writes more than 1,000 lines a second is made to wait, so that it cannot crowd out the box's own lines.
 */
public final class AppOutput {
    private static final System.Logger LOG = System.getLogger("lamplighter.app");
    private static final int MAX_LINE_BYTES = 4096;
    private static final int MOST_FURTHER_BYTES = 3;
    private static final int LINES_PER_BURST = 100;
    private static final Duration BURST = Duration.ofMillis(100);

    private AppOutput() {}

    public static Pipe open(String app) throws IOException {
        return open(app, _ -> false);
    }

    /** @param takes is offered each line first, on the pipe's thread, and then an empty one at the end */
    public static Pipe open(String app, Predicate<String> takes) throws IOException {
        return open(() -> app, takes, () -> true);
    }

    /**
     * For a pipe that is made before its app is known.
     *
     * @param mayLog is asked before each line. While it blocks, the output waits in the pipe.
     */
    public static Pipe open(Supplier<String> app, BooleanSupplier mayLog) throws IOException {
        return open(app, _ -> false, mayLog);
    }

    private static Pipe open(Supplier<String> app, Predicate<String> takes, BooleanSupplier mayLog) throws IOException {
        return new Pipe(output -> {
            try (output) {
                copy(output, line -> {
                    if ((line.isEmpty() || !takes.test(line)) && mayLog.getAsBoolean()) {
                        LOG.log(INFO, "app " + app.get() + ": " + line);
                    }
                });
            } catch (IOException | InterruptedException e) {
                LOG.log(INFO, "app " + app.get() + ": its output ended: " + e.getMessage());
            }
            var _ = takes.test("");
        });
    }

    static void copy(InputStream output, Consumer<String> log) throws IOException, InterruptedException {
        long burstEnds = System.nanoTime() + BURST.toNanos();
        var line = new ByteArrayOutputStream();
        boolean more = true;
        for (long lines = 1; more; lines++) {
            boolean isRestOfLine = line.size() >= MAX_LINE_BYTES;
            more = readLine(output, line);
            if (line.size() > 0 || (more && !isRestOfLine)) {
                log.accept(line.toString(UTF_8).stripTrailing());
            }
            if (lines % LINES_PER_BURST == 0) {
                Thread.sleep(Duration.ofNanos(burstEnds - System.nanoTime()));
                burstEnds = System.nanoTime() + BURST.toNanos();
            }
        }
    }

    /** Returns false at the end of the output. Control characters become spaces, so an app cannot forge a line. */
    static boolean readLine(InputStream output, ByteArrayOutputStream line) throws IOException {
        line.reset();
        int owed = 0; // The bytes that the last character of UTF-8 still lacks.
        while (line.size() < MAX_LINE_BYTES + (owed > 0 ? MOST_FURTHER_BYTES : 0)) {
            int next = output.read();
            if (next < 0 || next == '\n') {
                return next >= 0;
            }
            owed = next >= 0xF0 ? 3 : next >= 0xE0 ? 2 : next >= 0xC0 ? 1 : next >= 0x80 ? owed - 1 : 0;
            line.write(next < ' ' ? ' ' : next);
        }
        return true;
    }
}
