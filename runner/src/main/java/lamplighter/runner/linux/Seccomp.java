package lamplighter.runner.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Writes and installs filters of system calls (seccomp(2)). Each step is a struct sock_filter. */
public final class Seccomp {
    public static final boolean IS_ARM = System.getProperty("os.arch").equals("aarch64");

    // In a struct seccomp_data.
    static final int CALL = 0;
    static final int ARCHITECTURE = 4;
    static final int FIRST_ARGUMENT = 16;

    static final int ALLOW = 0x7fff0000;

    private static final Libc SYSCALL = new Libc("syscall");
    private static final int SECCOMP = IS_ARM ? 277 : 317;
    private static final int SET_MODE_FILTER = 1;

    /** Without it, older kernels would slow the app down with their defences against speculation. */
    private static final int FLAG_SPEC_ALLOW = 4;

    private Seccomp() {}

    static long load(int field) {
        return step(0x20, 0, 0, field);
    }

    /** The jumps count the steps to skip. */
    static long ifEqual(int value, int ifSo, int ifNot) {
        return step(0x15, ifSo, ifNot, value);
    }

    static long answer(int verdict) {
        return step(0x06, 0, 0, verdict);
    }

    private static long step(int code, int ifSo, int ifNot, int value) {
        return code | (long) ifSo << 16 | (long) ifNot << 24 | (long) value << 32;
    }

    /** For good, on the calling thread and on all that it starts. The result is negative if the kernel refuses. */
    static int install(int flags, long... steps) {
        try (var arena = Arena.ofConfined()) {
            MemorySegment program = arena.allocateFrom(
                    JAVA_LONG,
                    steps.length,
                    arena.allocateFrom(JAVA_LONG, steps).address());
            return SYSCALL.call(SECCOMP, SET_MODE_FILTER, flags | FLAG_SPEC_ALLOW, program.address());
        }
    }
}
