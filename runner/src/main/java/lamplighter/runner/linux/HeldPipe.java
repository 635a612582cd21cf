package lamplighter.runner.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static lamplighter.node.SystemCall.AT_FDCWD;
import static lamplighter.node.SystemCall.O_CLOEXEC;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.Optional;
import lamplighter.node.SystemCall;

/** A copy of the end at which another process reads a pipe or a socket. While it is open, no writer dies of that one's exit. */
public final class HeldPipe implements AutoCloseable {
    private static final Libc FCNTL = new Libc("fcntl");
    private static final Libc POLL = new Libc("poll");
    private static final Libc VMSPLICE = new Libc("vmsplice");
    private static final Libc RECV = new Libc("recv");

    private static final int F_GETFL = 3;
    private static final int F_GETPIPE_SZ = 1032;
    private static final int O_ACCMODE = 3;
    private static final int SPLICE_F_NONBLOCK = 2;
    private static final int MSG_DONTWAIT = 0x40;
    private static final int O_PATH = 0x20_0000;
    private static final int PIPE_BYTES = 65_536;
    private static final short POLLIN = 1;
    private static final int POLL_MILLIS = 50;

    private final int descriptor;
    private final boolean isSocket;

    /** If so, that thread closes the descriptor, so that it never reads another file of the same number. */
    private boolean isDrained;

    private volatile boolean isClosed;

    private HeldPipe(int descriptor, boolean isSocket) {
        this.descriptor = descriptor;
        this.isSocket = isSocket;
    }

    /**
     * Empty unless that descriptor still has that {@linkplain Manners#stream name}, and is a socket or a pipe that it can only read.
     * For a socket or a FIFO it takes the right to trace the process.
     */
    public static Optional<HeldPipe> inputOf(int pid, int itsDescriptor, String name) {
        boolean isSocket = name.startsWith("socket:");
        int copy = name.startsWith("pipe:") ? reopen(pid, itsDescriptor, name) : copy(pid, itsDescriptor);
        if (hasName(copy, name)
                && (isSocket || (FCNTL.call(copy, F_GETPIPE_SZ) > 0 && (FCNTL.call(copy, F_GETFL) & O_ACCMODE) == 0))) {
            return Optional.of(new HeldPipe(copy, isSocket));
        }
        Linux.close(copy);
        return Optional.empty();
    }

    /** The name is checked before anything is opened for reading, which for a file could wait for a disk. */
    private static int reopen(int pid, int itsDescriptor, String name) {
        try (var place = SystemCall.OPENAT.descriptor(
                AT_FDCWD, "/proc/%d/fd/%d".formatted(pid, itsDescriptor), O_PATH | O_CLOEXEC)) {
            return hasName(place.number(), name) ? Linux.open(Path.of("/proc/self/fd/" + place.number())) : -1;
        } catch (IOException _) {
            return -1;
        }
    }

    private static int copy(int pid, int itsDescriptor) {
        try (var process = new FollowedProcess(pid)) {
            return process.copyOf(itsDescriptor);
        }
    }

    private static boolean hasName(int own, String name) {
        return Manners.stream((int) ProcessHandle.current().pid(), own).equals(Optional.of(name));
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
            long buffer = arena.allocate(PIPE_BYTES).address();
            var vector = arena.allocateFrom(JAVA_LONG, buffer, PIPE_BYTES);
            var awaited = arena.allocateFrom(JAVA_INT, descriptor, 0);
            awaited.set(JAVA_SHORT, Integer.BYTES, POLLIN);
            while (!isClosed) {
                POLL.call(awaited.address(), 1, POLL_MILLIS);
                int dropped = isSocket
                        ? RECV.call(descriptor, buffer, PIPE_BYTES, MSG_DONTWAIT)
                        : VMSPLICE.call(descriptor, vector.address(), 1, SPLICE_F_NONBLOCK);
                if (dropped <= 0) {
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
