package lamplighter.runner.linux;

import static lamplighter.node.SystemCall.AF_UNIX;
import static lamplighter.node.SystemCall.O_CLOEXEC;
import static lamplighter.node.SystemCall.SOCK_DGRAM;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.SystemCall;

/** Finds the other end of a Unix socket, through sock_diag(7). Unlike a pipe's, its two ends have different names. */
public final class SocketPairs {
    private static final Pattern SOCKET = Pattern.compile("socket:\\[(\\d+)]");

    private static final int AF_NETLINK = 16;
    private static final int NETLINK_SOCK_DIAG = 4;
    private static final int SOCK_NONBLOCK = 0x800;
    private static final short SOCK_DIAG_BY_FAMILY = 20;
    private static final short REQUEST_ONE = 1;
    private static final int UDIAG_SHOW_PEER = 4;
    private static final short UNIX_DIAG_PEER = 2;

    // In a struct nlmsghdr with the struct unix_diag_req that follows it, or the unix_diag_msg and its first attribute.
    private static final int REQUEST_BYTES = 40;
    private static final int TYPE = 4;
    private static final int ATTRIBUTE_TYPE = 34;
    private static final int PEER = 36;

    private SocketPairs() {}

    /** @param stream a name from {@link Manners#stream}, of that process */
    public static Optional<String> otherEnd(int pid, String stream) {
        Matcher socket = SOCKET.matcher(stream);
        if (!socket.matches()) {
            return Optional.empty();
        }
        int inode = Integer.parseUnsignedInt(socket.group(1));
        try {
            return Files.isSameFile(Path.of("/proc/" + pid + "/ns/net"), Path.of("/proc/thread-self/ns/net"))
                    ? ask(inode)
                    : NetworkNamespace.of(pid).inside(() -> ask(inode));
        } catch (IOException _) {
            return Optional.empty(); // It has just ended.
        }
    }

    private static Optional<String> ask(int inode) throws IOException {
        try (var arena = Arena.ofConfined();
                var kernel = SystemCall.SOCKET.descriptor(
                        AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | O_CLOEXEC, NETLINK_SOCK_DIAG)) {
            MemorySegment message = arena.allocate(256, Long.BYTES);
            ByteBuffer bytes = message.asByteBuffer().order(ByteOrder.nativeOrder());
            bytes.putInt(REQUEST_BYTES)
                    .putShort(SOCK_DIAG_BY_FAMILY)
                    .putShort(REQUEST_ONE)
                    .putLong(0);
            bytes.putInt(AF_UNIX)
                    .putInt(-1)
                    .putInt(inode)
                    .putInt(UDIAG_SHOW_PEER)
                    .putLong(-1); // With any cookie.
            SystemCall.WRITE.call(kernel.number(), message, REQUEST_BYTES);
            return SystemCall.READ.call(kernel.number(), message, message.byteSize()) > PEER
                            && bytes.getShort(TYPE) == SOCK_DIAG_BY_FAMILY
                            && bytes.getShort(ATTRIBUTE_TYPE) == UNIX_DIAG_PEER
                    ? Optional.of("socket:[%s]".formatted(Integer.toUnsignedString(bytes.getInt(PEER))))
                    : Optional.empty();
        }
    }
}
