package lamplighter.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static lamplighter.node.SystemCall.AF_UNIX;
import static lamplighter.node.SystemCall.SOCK_DGRAM;
import static lamplighter.node.SystemCall.SOL_SOCKET;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.ConnectException;

/**
 * Another process's network namespace. A socket that is made inside it stays there, so root can dial or listen on a
 * loopback that nobody else can reach.
 *
 * <p>It never stands for another namespace, even once its process's id is used again: the kernel gives each a cookie
 * that no later one gets, and every entry checks it.
 */
public record NetworkNamespace(long pid, long cookie) {
    private static final int CLONE_NEWNET = 0x40000000;
    private static final int SO_NETNS_COOKIE = 71;
    private static final String OWN = "/proc/thread-self/ns/net";

    /** What is done inside. A process that it starts stays inside, and so would a thread. */
    @FunctionalInterface
    public interface Action<T> {
        T call() throws IOException;
    }

    /** A namespace that is held open, with the way back for the thread that opened it. The namespace lasts until this is closed. */
    public record Door(SystemCall.Descriptor there, SystemCall.Descriptor home) implements AutoCloseable {
        /** As {@link NetworkNamespace#inside(Action)}, in two system calls where that makes nine. */
        public <T> T inside(Action<T> action) throws IOException {
            SystemCall.SETNS.call(there.number(), CLONE_NEWNET);
            try {
                return action.call();
            } finally {
                returnTo(home);
            }
        }

        @Override
        public void close() throws IOException {
            try (home) {
                there.close();
            }
        }
    }

    /** The one that this process is in now. */
    public static NetworkNamespace of(long pid) throws IOException {
        return new NetworkNamespace(pid, enter(pid, NetworkNamespace::currentCookie));
    }

    /** Reads what {@link #toString} wrote. */
    public static NetworkNamespace parse(String text) {
        int dot = text.indexOf('.');
        return new NetworkNamespace(Long.parseLong(text.substring(0, dot)), Long.parseLong(text.substring(dot + 1)));
    }

    /**
     * Moves the calling thread inside for the length of the action. Not for a virtual thread, which may change carriers.
     *
     * @throws ConnectException if the namespace's process has ended
     */
    public <T> T inside(Action<T> action) throws IOException {
        return enter(pid, () -> {
            if (currentCookie() != cookie) {
                throw ended();
            }
            return action.call();
        });
    }

    /**
     * For a thread that will enter it often.
     *
     * @throws ConnectException if the namespace's process has ended
     */
    public Door door() throws IOException {
        SystemCall.Descriptor there = open(pid);
        try {
            if (inside(there, NetworkNamespace::currentCookie) != cookie) {
                throw ended();
            }
            return new Door(there, SystemCall.open(OWN));
        } catch (IOException e) {
            there.close();
            throw e;
        }
    }

    /** Makes a new one, which lasts while the result or a socket in it is open. Not for a virtual thread. */
    public static SystemCall.Descriptor create() throws IOException {
        return away(() -> SystemCall.UNSHARE.call(CLONE_NEWNET), () -> SystemCall.open(OWN));
    }

    /** As {@link #inside(Action)}, for one that is held open. */
    public static <T> T inside(SystemCall.Descriptor there, Action<T> action) throws IOException {
        return away(() -> SystemCall.SETNS.call(there.number(), CLONE_NEWNET), action);
    }

    private static <T> T enter(long pid, Action<T> action) throws IOException {
        try (var there = open(pid)) {
            return inside(there, action);
        }
    }

    private static <T> T away(Action<Long> move, Action<T> action) throws IOException {
        try (var home = SystemCall.open(OWN)) {
            var _ = move.call();
            try {
                return action.call();
            } finally {
                returnTo(home);
            }
        }
    }

    private static SystemCall.Descriptor open(long pid) throws IOException {
        try {
            return SystemCall.open("/proc/" + pid + "/ns/net");
        } catch (SystemCall.Failure e) {
            throw e.isShortage() ? e : ended();
        }
    }

    /** A thread that stayed behind would give its next connections, other apps' too, to this namespace. */
    private static void returnTo(SystemCall.Descriptor home) {
        try {
            SystemCall.SETNS.call(home.number(), CLONE_NEWNET);
        } catch (IOException e) {
            System.err.println("cannot leave an app's network namespace: " + e.getMessage());
            Runtime.getRuntime().halt(1);
        }
    }

    private static long currentCookie() throws IOException {
        try (var arena = Arena.ofConfined();
                var socket = SystemCall.SOCKET.descriptor(AF_UNIX, SOCK_DGRAM | SystemCall.O_CLOEXEC, 0)) {
            MemorySegment value = arena.allocate(JAVA_LONG);
            MemorySegment length = arena.allocateFrom(JAVA_INT, Long.BYTES);
            SystemCall.GETSOCKOPT.call(socket.number(), SOL_SOCKET, SO_NETNS_COOKIE, value, length);
            return value.get(JAVA_LONG, 0);
        }
    }

    private static ConnectException ended() {
        return new ConnectException("Connection refused: the network namespace is gone");
    }

    @Override
    public String toString() {
        return pid + "." + cookie;
    }
}
