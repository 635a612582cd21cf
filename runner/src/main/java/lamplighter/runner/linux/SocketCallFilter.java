package lamplighter.runner.linux;

import static lamplighter.runner.linux.Seccomp.answer;
import static lamplighter.runner.linux.Seccomp.ifEqual;
import static lamplighter.runner.linux.Seccomp.load;

import java.io.IOException;

/**
 * Keeps 32-bit x86 code from making sockets through {@code socketcall}, whose arguments no filter can see. Any program could otherwise
 * make a kind that its network namespace does not confine, such as a vsock. A runtime's filter cannot say this: libseccomp allows that
 * call wherever it allows one kind of socket.
 */
public final class SocketCallFilter {
    private static final int I386 = 0x40000003;
    private static final int SOCKETCALL = 102;
    private static final int SYS_SOCKET = 1;
    private static final int SYS_SOCKETPAIR = 8;
    private static final int RET_ENOSYS = 0x50000 | 38;

    private static final ThreadLocal<Boolean> IS_INSTALLED = ThreadLocal.withInitial(() -> false);

    private SocketCallFilter() {}

    /** For good, on the calling thread and on all that it starts. It needs root. */
    public static void install() throws IOException {
        if (!IS_INSTALLED.get()
                && Seccomp.install(
                                0,
                                load(Seccomp.ARCHITECTURE),
                                ifEqual(I386, 0, 6),
                                load(Seccomp.CALL),
                                ifEqual(SOCKETCALL, 0, 4),
                                load(Seccomp.FIRST_ARGUMENT),
                                ifEqual(SYS_SOCKET, 1, 0),
                                ifEqual(SYS_SOCKETPAIR, 0, 1),
                                answer(RET_ENOSYS),
                                answer(Seccomp.ALLOW))
                        < 0) {
            throw new IOException("the kernel refused a seccomp filter");
        }
        IS_INSTALLED.set(true);
    }
}
