package lamplighter.runner.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.OptionalInt;

/** Another's child. Once its parent has reaped it, only Linux 6.15 and later remember how it ended. */
public final class FollowedProcess implements AutoCloseable {
    private static final Libc SYSCALL = new Libc("syscall");
    private static final Libc IOCTL = new Libc("ioctl");
    private static final Libc GETSOCKOPT = new Libc("getsockopt");
    private static final Libc SETSOCKOPT = new Libc("setsockopt");

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CORK = 3;
    private static final int PIDFD_OPEN = 434;
    private static final int PIDFD_GETFD = 438;
    private static final int FIONREAD = 0x541B;
    private static final long PIDFD_GET_INFO = 0xC040FF0BL;
    private static final long PIDFD_INFO_EXIT = 8;
    private static final int SIGNAL_BITS = 0x7f;

    // In a struct pidfd_info.
    private static final int INFO_BYTES = 64;
    private static final int EXIT_CODE = 60;

    private final int pid;
    private final int descriptor;

    public FollowedProcess(int pid) {
        this.pid = pid;
        descriptor = SYSCALL.call(PIDFD_OPEN, pid, 0);
    }

    /** Whether a signal is known to have ended it. That shows before its death closes its sockets. */
    public boolean wasKilled() {
        // In this order, since it may be reaped in between.
        int unreaped = ProcessStat.of(pid)
                .filter(ProcessStat::exiting)
                .map(ProcessStat::waitStatus)
                .orElse(0);
        try (var arena = Arena.ofConfined()) {
            MemorySegment info = arena.allocate(INFO_BYTES, Long.BYTES);
            info.set(JAVA_LONG, 0, PIDFD_INFO_EXIT);
            boolean reaped = IOCTL.call(descriptor, PIDFD_GET_INFO, info.address()) == 0
                    && (info.get(JAVA_LONG, 0) & PIDFD_INFO_EXIT) != 0;
            return ((reaped ? info.get(JAVA_INT, EXIT_CODE) : unreaped) & SIGNAL_BITS) != 0;
        }
    }

    /** How many bytes wait in one of its sockets. Empty unless this process may trace it. */
    public OptionalInt unreadIn(int itsDescriptor) {
        int copy = copyOf(itsDescriptor);
        try (var arena = Arena.ofConfined()) {
            MemorySegment count = arena.allocate(JAVA_INT);
            return IOCTL.call(copy, FIONREAD, count.address()) == 0
                    ? OptionalInt.of(count.get(JAVA_INT, 0))
                    : OptionalInt.empty();
        } finally {
            Linux.close(copy);
        }
    }

    /** Has one of its TCP sockets send now what waits in it, as setting its cork does, even to no change. It takes the right to trace. */
    public void push(int itsDescriptor) {
        int copy = copyOf(itsDescriptor);
        try (var arena = Arena.ofConfined()) {
            long cork = arena.allocate(JAVA_INT).address();
            long size = arena.allocateFrom(JAVA_INT, Integer.BYTES).address();
            if (GETSOCKOPT.call(copy, IPPROTO_TCP, TCP_CORK, cork, size) == 0) {
                var _ = SETSOCKOPT.call(copy, IPPROTO_TCP, TCP_CORK, cork, Integer.BYTES);
            }
        } finally {
            Linux.close(copy);
        }
    }

    /** Negative if it fails. */
    int copyOf(int itsDescriptor) {
        return SYSCALL.call(PIDFD_GETFD, descriptor, itsDescriptor, 0);
    }

    @Override
    public void close() {
        Linux.close(descriptor);
    }
}
