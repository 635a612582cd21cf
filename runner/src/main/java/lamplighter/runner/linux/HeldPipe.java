package lamplighter.runner.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.util.Optional;

/** A copy of the end at which another process reads a pipe. While it is open, no writer dies of that one's exit. */
public final class HeldPipe implements AutoCloseable {
    private static final Libc FCNTL = new Libc("fcntl");
    private static final Libc VMSPLICE = new Libc("vmsplice");

    private static final int F_GETFL = 3;
    private static final int F_GETPIPE_SZ = 1032;
    private static final int O_ACCMODE = 3;
    private static final int SPLICE_F_NONBLOCK = 2;
    private static final int PIPE_BYTES = 65_536;

    private final int descriptor;

    private HeldPipe(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Empty unless its standard input is a pipe that it can only read, and this process may trace it. */
    public static Optional<HeldPipe> inputOf(int pid) {
        try (var process = new FollowedProcess(pid)) {
            int copy = process.copyOf(0);
            if (FCNTL.call(copy, F_GETPIPE_SZ) > 0 && (FCNTL.call(copy, F_GETFL) & O_ACCMODE) == 0) {
                return Optional.of(new HeldPipe(copy));
            }
            Linux.close(copy);
            return Optional.empty();
        }
    }

    /** Drops what is in it. A read could block, and the flag against that is shared with the app. */
    public void drain() {
        try (var arena = Arena.ofConfined()) {
            var vector =
                    arena.allocateFrom(JAVA_LONG, arena.allocate(PIPE_BYTES).address(), PIPE_BYTES);
            VMSPLICE.call(descriptor, vector.address(), 1, SPLICE_F_NONBLOCK);
        }
    }

    @Override
    public void close() {
        Linux.close(descriptor);
    }
}
