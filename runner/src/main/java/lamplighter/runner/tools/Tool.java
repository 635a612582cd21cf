package lamplighter.runner.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import lamplighter.runner.linux.Secrets;

/** Runs programs to their end, on a thread that may wait. A failure carries the program's own words. */
public final class Tool {
    /** Strangers choose what a tool says, and many run at once in a small heap. */
    private static final int MOST_OUTPUT_BYTES = 16 << 10;

    private static final int MOST_MESSAGE_CHARS = 600;

    /** Between two calls of a {@link Watch}. */
    public static final Duration LOOK_GAP = Duration.ofMillis(50);

    /** Called again and again while the program runs. If it throws, the program is killed. */
    @FunctionalInterface
    public interface Watch {
        Watch NONE = () -> {};

        void check() throws IOException;

        /** Waits so long, and checks as often as for a program. */
        default void checkFor(Duration time) throws IOException {
            for (Duration left = time; left.isPositive(); left = left.minus(LOOK_GAP)) {
                Uninterruptibles.sleepUninterruptibly(LOOK_GAP);
                check();
            }
        }
    }

    /** Reads an output to its end, and returns the little that is kept of it. */
    @FunctionalInterface
    public interface Summary {
        Summary END = Tool::lastBytes;

        byte[] of(InputStream output) throws IOException;
    }

    /** The program ran to its end, and its exit status was not 0. */
    public static final class Failure extends IOException {
        private static final long serialVersionUID = 1;

        private final byte[] output;

        private Failure(String complaint, byte[] output) {
            super(complaint);
            this.output = output;
        }
    }

    /** For a shell: it takes its share of the CPU, and gives up the descriptor by which it did. */
    public static final String STEP_DOWN = "echo 0 >&9 && exec 9>&- || exit 126\n";

    private final List<String> prefix;
    private final String entrance;
    private final List<String> ranking;

    /** @param prefix comes before each command line, and executes it */
    public Tool(List<String> prefix) {
        this(prefix, "/dev/null", List.of());
    }

    /** @param entrance the file of the cgroup that gives the programs their share of the CPU. They enter it after the prefix. */
    public Tool(List<String> prefix, String entrance) {
        this(prefix, entrance, opening(entrance, STEP_DOWN));
    }

    private Tool(List<String> prefix, String entrance, List<String> ranking) {
        this.prefix = prefix;
        this.entrance = entrance;
        this.ranking = ranking;
    }

    private static List<String> opening(String entrance, String then) {
        return List.of("/bin/sh", "-c", "exec 9>\"$0\" || exit 126\n" + then + "exec \"$@\"", entrance);
    }

    /** For a program that takes the kernel's locks first. It begins at the guard's rank, and must {@link #STEP_DOWN} before it reads a stranger's bytes. */
    public Tool unranked() {
        return new Tool(prefix, entrance, opening(entrance, ""));
    }

    /** For a program whose output tells how it fared. It fails only if there is none. */
    public byte[] runWhateverItsStatus(List<String> command, String input, Duration limit, Watch watch)
            throws IOException {
        try {
            return run(command, input, limit, watch);
        } catch (Failure e) {
            if (e.output.length == 0) {
                throw e;
            }
            return e.output;
        }
    }

    /** Returns the end of its standard output. The program does not outlive this process. */
    public byte[] run(List<String> command, String input, Duration limit, Watch watch) throws IOException {
        return run(command, input, limit, watch, Summary.END);
    }

    public byte[] run(List<String> command, String input, Duration limit, Watch watch, Summary summary)
            throws IOException {
        var line = new ArrayList<>(List.of("setpriv", "--pdeathsig=KILL", "--"));
        line.addAll(prefix);
        line.addAll(ranking);
        line.addAll(command);
        Process process = Secrets.withProxy(new ProcessBuilder(line)).start();
        try {
            FutureTask<byte[]> output = collect(process.getInputStream(), summary);
            FutureTask<byte[]> errors = collect(process.getErrorStream(), Summary.END);
            try (OutputStream in = process.getOutputStream()) {
                in.write(input.getBytes(UTF_8));
            } catch (IOException _) {
                // It has exited, and will say why.
            }
            // Counted in looks, so that a pause of the whole box is not held against the program.
            for (long looks = limit.dividedBy(LOOK_GAP); !process.waitFor(LOOK_GAP.toMillis(), MILLISECONDS); looks--) {
                if (looks == 0) {
                    throw new IOException("no result within " + limit.toSeconds() + " s");
                }
                watch.check();
            }
            if (process.exitValue() != 0) {
                throw new Failure(complaint(errors.get(), process.exitValue()), output.get());
            }
            return output.get();
        } catch (InterruptedException | ExecutionException e) {
            throw new IOException(e);
        } finally {
            process.destroyForcibly().onExit().join();
        }
    }

    private static byte[] lastBytes(InputStream stream) throws IOException {
        byte[] kept = {};
        while (true) {
            byte[] more = stream.readNBytes(MOST_OUTPUT_BYTES);
            if (more.length == 0) {
                return kept;
            }
            byte[] both = Bytes.concat(kept, more);
            kept = Arrays.copyOfRange(both, Math.max(0, both.length - MOST_OUTPUT_BYTES), both.length);
        }
    }

    private static FutureTask<byte[]> collect(InputStream stream, Summary summary) {
        var task = new FutureTask<>(() -> {
            try (stream) {
                return summary.of(stream);
            }
        });
        Thread.ofPlatform().daemon().name("tool-output").start(task);
        return task;
    }

    /** On one line, since an image's author or a registry chooses some of the words. */
    private static String complaint(byte[] errors, int status) {
        String text =
                new String(errors, UTF_8).replaceAll("[\\p{Cntrl} ]+", " ").strip();
        return text.isEmpty()
                ? "exit status " + status
                : text.substring(Math.max(0, text.length() - MOST_MESSAGE_CHARS));
    }
}
