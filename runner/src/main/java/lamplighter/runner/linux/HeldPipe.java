package lamplighter.runner.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.util.Optional;

/** A copy of the end at which another process reads a pipe. While it is open, no writer dies of that one's exit. */
public final class HeldPipe implements AutoCloseable {
    private static final Libc FCNTL = new Libc("fcntl");
    private static final Libc POLL = new Libc("poll");
    private static final Libc VMSPLICE = new Libc("vmsplice");

    private static final int F_GETFL = 3;
    private static final int F_GETPIPE_SZ = 1032;
    private static final int O_ACCMODE = 3;
    private static final int SPLICE_F_NONBLOCK = 2;
    private static final int PIPE_BYTES = 65_536;
    private static final short POLLIN = 1;
    private static final int POLL_MILLIS = 50;

    private final int descriptor;

    /** If so, that thread closes the descriptor, so that it never reads another file of the same number. */
    private boolean isDrained;

    private volatile boolean isClosed;

    private HeldPipe(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Empty unless that descriptor is a pipe that it can only read, and this process may trace it. */
    public static Optional<HeldPipe> inputOf(int pid, int itsDescriptor) {
        try (var process = new FollowedProcess(pid)) {
            int copy = process.copyOf(itsDescriptor);
            if (FCNTL.call(copy, F_GETPIPE_SZ) > 0 && (FCNTL.call(copy, F_GETFL) & O_ACCMODE) == 0) {
                return Optional.of(new HeldPipe(copy));
            }
            Linux.close(copy);
            return Optional.empty();
        }
    }

    /** From now on drops whatever comes, on a thread of its own. With no room for one, it lets the pipe break. */
    public void drain() {
        if (isDrained || isClosed) {
            return;
        }
        try {
            Thread.ofPlatform().daemon().name("held-pipe").start(this::dropUntilClosed);
            isDrained = true;
        } catch (OutOfMemoryError _) {
            close();
        }
    }

    /** A read could block for ever, and the flag against that is shared with the app. */
    private void dropUntilClosed() {
        try (var arena = Arena.ofConfined()) {
            var vector =
                    arena.allocateFrom(JAVA_LONG, arena.allocate(PIPE_BYTES).address(), PIPE_BYTES);
            var awaited = arena.allocateFrom(JAVA_INT, descriptor, 0);
            awaited.set(JAVA_SHORT, Integer.BYTES, POLLIN);
            while (!isClosed) {
                POLL.call(awaited.address(), 1, POLL_MILLIS);
                if (VMSPLICE.call(descriptor, vector.address(), 1, SPLICE_F_NONBLOCK) <= 0) {
                    POLL.call(0, 0, 1); // Sleeps, since the poll of a pipe with no writer returns at once.
                }
            }
        } finally {
            Linux.close(descriptor);
        }
    }

    @Override
    public void close() {
        if (!isDrained && !isClosed) {
            Linux.close(descriptor);
        }
        isClosed = true;
    }
}
