package lamplighter.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Locale;

/** Linux's calls that the JDK lacks, by their numbers on x86-64 and on AArch64. */
@SuppressWarnings("restricted")
public enum SystemCall {
    ACCEPT4(288, 242),
    BIND(49, 200),
    CHDIR(80, 49),
    CLOSE(3, 57),
    CLOSE_RANGE(436, 436),
    CONNECT(42, 203),
    DUP3(292, 24),
    FSCONFIG(431, 431),
    FSMOUNT(432, 432),
    FSOPEN(430, 430),
    FSYNC(74, 82),
    GETEUID(107, 175),
    GETSOCKOPT(55, 209),
    GETTID(186, 178),
    LISTEN(50, 201),
    LSETXATTR(189, 6),
    LGETXATTR(192, 9),
    MEMFD_CREATE(319, 279),
    MKNODAT(259, 33),
    MOUNT(165, 40),
    MOUNT_SETATTR(442, 442),
    MOVE_MOUNT(429, 429),
    OPEN_BY_HANDLE_AT(304, 265),
    OPEN_TREE(428, 428),
    OPENAT(257, 56),
    OPENAT2(437, 437),
    PPOLL(271, 73),
    PRCTL(157, 167),
    READ(0, 63),
    RECVMSG(47, 212),
    RT_SIGPROCMASK(14, 135),
    SENDMSG(46, 211),
    SET_ROBUST_LIST(273, 99),
    SETNS(308, 268),
    SETSOCKOPT(54, 208),
    SHUTDOWN(48, 210),
    SOCKET(41, 198),
    STATFS(137, 43),
    STATX(332, 291),
    UMOUNT2(166, 39),
    UNLINKAT(263, 35),
    UNSHARE(272, 97),
    WAIT4(61, 260),
    WRITE(1, 64);

    public static final int AT_FDCWD = -100;
    public static final int O_CLOEXEC = 0x80000;
    public static final int O_NOFOLLOW = isArm() ? 0x8000 : 0x20000;
    public static final short AF_UNIX = 1;
    public static final int SOCK_DGRAM = 2;
    public static final int SOL_SOCKET = 1;
    public static final int PR_SET_CHILD_SUBREAPER = 36;

    private static final MethodHandle SYSCALL = link(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1),
            Linker.Option.captureCallState("errno"));
    private static final MethodHandle STRERROR = link("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));

    private static final int EINTR = 4;

    private final long number;

    SystemCall(int onX86, int onArm) {
        number = isArm() ? onArm : onX86;
    }

    private static boolean isArm() {
        return System.getProperty("os.arch").equals("aarch64");
    }

    /** The kernel refused. The message names the call and the reason. */
    public static final class Failure extends IOException {
        private static final long serialVersionUID = 1;
        private static final int ENOENT = 2;
        private static final int ENOMEM = 12;
        private static final int EEXIST = 17;
        private static final int ENFILE = 23;
        private static final int EMFILE = 24;

        private final int errno;

        private Failure(String message, int errno) {
            super(message);
            this.errno = errno;
        }

        public boolean isAbsent() {
            return errno == ENOENT;
        }

        public boolean isAlreadyThere() {
            return errno == EEXIST;
        }

        /** Whether the caller lacked memory or descriptors, which says nothing of what it asked for. */
        boolean isShortage() {
            return errno == ENOMEM || errno == ENFILE || errno == EMFILE;
        }
    }

    /** An open file. Close it once. */
    public record Descriptor(int number) implements AutoCloseable {
        @Override
        public void close() throws Failure {
            CLOSE.call(number);
        }
    }

    /** For reading. */
    public static Descriptor open(String path) throws Failure {
        return OPENAT.descriptor(AT_FDCWD, path, O_CLOEXEC);
    }

    /** As {@link #call}, for one that opens a file. */
    public Descriptor descriptor(Object... arguments) throws Failure {
        return new Descriptor((int) call(arguments));
    }

    /** Takes up to five numbers, memory segments, strings or paths. */
    public long call(Object... arguments) throws Failure {
        try (var arena = Arena.ofConfined()) {
            long[] words = new long[5];
            for (int i = 0; i < arguments.length; i++) {
                words[i] = switch (arguments[i]) {
                    case Number value -> value.longValue();
                    case MemorySegment memory -> memory.address();
                    case Object text -> arena.allocateFrom(text.toString()).address();
                };
            }
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            long result = (long) SYSCALL.invokeExact(state, number, words[0], words[1], words[2], words[3], words[4]);
            if (result >= 0) {
                return result;
            }
            int errno = state.get(JAVA_INT, 0);
            if (errno == EINTR && this != CLOSE) {
                return call(arguments);
            }
            throw new Failure(name().toLowerCase(Locale.ROOT) + ": " + describe(errno), errno);
        } catch (Failure | RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    static String describe(int errno) {
        try {
            return ((MemorySegment) STRERROR.invokeExact(errno))
                    .reinterpret(Integer.MAX_VALUE)
                    .getString(0);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static MethodHandle link(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }
}
