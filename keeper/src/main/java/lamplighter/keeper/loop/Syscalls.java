package lamplighter.keeper.loop;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import lamplighter.node.SystemCall;

/**
 * The calls that one thread makes for every request. Each returns minus the error's number if it fails. {@link
 * lamplighter.node.SystemCall} would allocate native memory for each, and throw for errors that are routine here.
 */
@SuppressWarnings("restricted")
public final class Syscalls {
    public static final int EINTR = 4;
    public static final int EAGAIN = 11;

    /** The same on every architecture. */
    private static final int OPENAT2 = 437;

    private static final int RESOLVE_CACHED = 0x20;
    private static final int RWF_NOWAIT = 8;

    private static final MethodHandle CALL = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.captureCallState("errno"));
    private static final MemorySegment READ = function("read");
    private static final MemorySegment WRITE = function("write");
    private static final MemorySegment SYSCALL = function("syscall");
    private static final MemorySegment PREADV2 = function("preadv2");
    private static final MemorySegment CLOSE = function("close");
    private static final MemorySegment POLL = function("poll");
    private static final MemorySegment EVENTFD = function("eventfd");

    private final MemorySegment errno = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());

    /** A {@code struct open_how} or a {@code struct iovec}. */
    private final MemorySegment struct = Arena.ofAuto().allocate(JAVA_LONG, 3);

    public int read(int descriptor, long address, int length) {
        return call(READ, descriptor, address, length, 0, 0);
    }

    public int write(int descriptor, long address, int length) {
        return call(WRITE, descriptor, address, length, 0, 0);
    }

    /**
     * @param path the address of a string that ends with a zero
     * @param mayWait false to fail if the kernel would have to ask a disk
     */
    public int open(long path, int flags, boolean mayWait) {
        return call(
                SYSCALL,
                OPENAT2,
                SystemCall.AT_FDCWD,
                path,
                struct(flags, 0, mayWait ? 0 : RESOLVE_CACHED),
                struct.byteSize());
    }

    /** @param mayWait false to read only what the kernel has in memory */
    public int pread(int descriptor, long address, int length, long offset, boolean mayWait) {
        return call(PREADV2, descriptor, struct(address, length, 0), 1, offset, mayWait ? 0 : RWF_NOWAIT);
    }

    private long struct(long first, long second, long third) {
        struct.setAtIndex(JAVA_LONG, 0, first);
        struct.setAtIndex(JAVA_LONG, 1, second);
        struct.setAtIndex(JAVA_LONG, 2, third);
        return struct.address();
    }

    public void close(int descriptor) {
        var _ = call(CLOSE, descriptor, 0, 0, 0, 0);
    }

    int poll(long address, int count, int millis) {
        return call(POLL, address, count, millis, 0, 0);
    }

    int eventfd(int flags) {
        return call(EVENTFD, 0, flags, 0, 0, 0);
    }

    private int call(MemorySegment function, long first, long second, long third, long fourth, long fifth) {
        try {
            int result = (int) CALL.invokeExact(function, errno, first, second, third, fourth, fifth);
            return result < 0 ? -errno.get(JAVA_INT, 0) : result;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static MemorySegment function(String name) {
        return Linker.nativeLinker().defaultLookup().findOrThrow(name);
    }
}
