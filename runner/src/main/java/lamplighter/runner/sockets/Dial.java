package lamplighter.runner.sockets;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static lamplighter.node.SystemCall.O_CLOEXEC;
import static lamplighter.node.SystemCall.SOL_SOCKET;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteOrder;
import lamplighter.runner.linux.Libc;
import lamplighter.runner.linux.Linux;

/**
 * One try to connect from a given port, even if connections to other peers use it. The kernel shares ports out that way, and on a
 * busy machine few are ever free. It does not block, and a try that fails here has no answer.
 */
final class Dial {
    private static final Libc SOCKET = new Libc("socket");
    private static final Libc BIND = new Libc("bind");
    private static final Libc CONNECT = new Libc("connect");
    private static final Libc GETPEERNAME = new Libc("getpeername");
    private static final Libc GETSOCKOPT = new Libc("getsockopt");
    private static final Libc SETSOCKOPT = new Libc("setsockopt");

    private static final int SOCK_STREAM_NONBLOCK = 0x801;
    private static final int SO_ERROR = 4;
    private static final int TCP_REPAIR = 19;
    private static final int EPIPE = 32;
    private static final int ECONNRESET = 104;
    private static final int ECONNREFUSED = 111;
    private static final int SOCKADDR_BYTES = 28;

    private final int socket;

    Dial(InetSocketAddress address, InetSocketAddress peer) {
        socket = SOCKET.call(SocketTable.familyOf(peer), SOCK_STREAM_NONBLOCK | O_CLOEXEC, 0);
        try (var arena = Arena.ofConfined()) {
            setRepair(arena, 1); // A socket under repair may bind any port, but would connect without a packet.
            int bound = BIND.call(socket, sockaddr(arena, address), SOCKADDR_BYTES);
            setRepair(arena, 0);
            if (bound == 0) {
                CONNECT.call(socket, sockaddr(arena, peer), SOCKADDR_BYTES);
            }
        }
    }

    /** Whether the peer has taken the connection, or reset it. A reset is told only once. */
    boolean hasAnswer() {
        try (var arena = Arena.ofConfined()) {
            MemorySegment answer = arena.allocate(SOCKADDR_BYTES, Integer.BYTES);
            long size = arena.allocateFrom(JAVA_INT, SOCKADDR_BYTES).address();
            if (GETPEERNAME.call(socket, answer.address(), size) == 0) {
                return true;
            }
            GETSOCKOPT.call(socket, SOL_SOCKET, SO_ERROR, answer.address(), size);
            int error = answer.get(JAVA_INT, 0);
            return error == ECONNREFUSED || error == ECONNRESET || error == EPIPE;
        }
    }

    /** Once. */
    void hangUp() {
        Linux.close(socket);
    }

    private void setRepair(Arena arena, int value) {
        SETSOCKOPT.call(
                socket,
                SocketTable.IPPROTO_TCP,
                TCP_REPAIR,
                arena.allocateFrom(JAVA_INT, value).address(),
                Integer.BYTES);
    }

    private static long sockaddr(Arena arena, InetSocketAddress address) {
        MemorySegment struct = arena.allocate(SOCKADDR_BYTES, Integer.BYTES);
        struct.asByteBuffer()
                .putShort(2, (short) address.getPort())
                .put(
                        address.getAddress() instanceof Inet4Address ? 4 : 8,
                        address.getAddress().getAddress())
                .order(ByteOrder.nativeOrder())
                .putShort(0, SocketTable.familyOf(address));
        return struct.address();
    }
}
