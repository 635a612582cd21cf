package lamplighter.keeper.loop;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The calls that one thread makes for every request. Each returns minus the error's number if it fails. {@link
 * lamplighter.node.SystemCall} would allocate native memory for each, and throw for errors that are routine here.
 */
@SuppressWarnings("restricted")
public final class Syscalls {
    public static final int EINTR = 4;
    public static final int EAGAIN = 11;

    private static final MethodHandle CALL = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.captureCallState("errno"));
    private static final MemorySegment READ = function("read");
    private static final MemorySegment WRITE = function("write");
    private static final MemorySegment OPEN = function("open");
    private static final MemorySegment PREAD = function("pread");
    private static final MemorySegment CLOSE = function("close");
    private static final MemorySegment POLL = function("poll");
    private static final MemorySegment EVENTFD = function("eventfd");

    private final MemorySegment errno = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());

    public int read(int descriptor, long address, int length) {
        return call(READ, descriptor, address, length, 0);
    }

    public int write(int descriptor, long address, int length) {
        return call(WRITE, descriptor, address, length, 0);
    }

    /** @param path the address of a string that ends with a zero */
    public int open(long path, int flags) {
        return call(OPEN, path, flags, 0, 0);
    }

    public int pread(int descriptor, long address, int length, long offset) {
        return call(PREAD, descriptor, address, length, offset);
    }

    public void close(int descriptor) {
        var _ = call(CLOSE, descriptor, 0, 0, 0);
    }

    int poll(long address, int count, int millis) {
        return call(POLL, address, count, millis, 0);
    }

    int eventfd(int flags) {
        return call(EVENTFD, 0, flags, 0, 0);
    }

    private int call(MemorySegment function, long first, long second, long third, long fourth) {
        try {
            int result = (int) CALL.invokeExact(function, errno, first, second, third, fourth);
            return result < 0 ? -errno.get(JAVA_INT, 0) : result;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static MemorySegment function(String name) {
        return Linker.nativeLinker().defaultLookup().findOrThrow(name);
    }
}
