package lamplighter.box.apps;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import lamplighter.runner.cgroups.ExecCgroup;
import lamplighter.transport.http.ExecMessages;
import org.jspecify.annotations.Nullable;

/** One command in a container, with a thread for each of its pipes, so that none delays the agent. Any thread may call. */
final class ExecProcess {
    private static final int PIECE_BYTES = 32 << 10;

    /** @param bytes null for the end of the input */
    private record Input(byte @Nullable [] bytes, Runnable taken) {}

    /** The caller bounds it, by reading no more until its pieces are taken. */
    private final BlockingQueue<Input> input = new LinkedBlockingQueue<>();

    private @Nullable ExecCgroup cgroup;
    private boolean isKilled;

    /**
     * Blocks until the command has exited and its output has ended, and returns its status. What it left running is gone by then, and
     * also after a failure. The calling thread is of no use afterwards.
     *
     * @param output is given each piece, behind the number of its stream, and blocks while the caller is behind
     */
    int run(ExecPlace place, List<String> command, Consumer<byte[]> output) throws IOException, InterruptedException {
        ExecCgroup own = place.newCgroup();
        try {
            synchronized (this) {
                if (isKilled) {
                    throw new IOException("it was ended as it started");
                }
                cgroup = own;
            }
            return place.statusOf(own, follow(place.start(own, command), own, output));
        } catch (ExecutionException
                | UncheckedIOException
                | OutOfMemoryError e) { // The last, if there is no room for a thread.
            throw new IOException(e.getMessage(), e);
        } finally {
            place.remove(own);
        }
    }

    private int follow(Process process, ExecCgroup own, Consumer<byte[]> output)
            throws IOException, InterruptedException, ExecutionException {
        Thread feeder = Thread.ofPlatform().daemon().name("exec-input").start(() -> feed(process, own));
        try {
            var errors = new FutureTask<>(() -> copy(process.getErrorStream(), ExecMessages.STDERR, output));
            Thread.ofPlatform().daemon().name("exec-errors").start(errors);
            var _ = copy(process.getInputStream(), ExecMessages.STDOUT, output);
            var _ = errors.get();
            return process.waitFor();
        } finally {
            feeder.interrupt();
        }
    }

    private static long copy(InputStream pipe, byte stream, Consumer<byte[]> output) throws IOException {
        byte[] piece = new byte[1 + PIECE_BYTES];
        piece[0] = stream;
        long total = 0;
        try (pipe) {
            for (int count; (count = pipe.read(piece, 1, PIECE_BYTES)) >= 0; total += count) {
                output.accept(Arrays.copyOf(piece, 1 + count));
            }
        }
        return total;
    }

    private void feed(Process process, ExecCgroup own) {
        try (OutputStream pipe = own.input()) {
            Input next = input.take();
            if (next.bytes() != null) {
                own.prepareForInput(process);
            }
            for (; next.bytes() != null; next = input.take()) {
                pipe.write(next.bytes());
                pipe.flush();
                next.taken().run();
            }
        } catch (IOException | InterruptedException _) {
            // The command has ended.
        }
    }

    /** @param taken runs on another thread once the pipe has the bytes, and never if the command ends first */
    void write(byte[] bytes, Runnable taken) {
        input.add(new Input(bytes, taken));
    }

    void endInput() {
        input.add(new Input(null, () -> {}));
    }

    /** It blocks, since the kernel has one lock for all cgroups. */
    void kill() {
        ExecCgroup own;
        synchronized (this) {
            isKilled = true;
            own = cgroup;
        }
        if (own != null) {
            own.kill();
        }
    }
}
