package lamplighter.runner.network;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static lamplighter.node.Netlink.struct;
import static lamplighter.node.SystemCall.O_CLOEXEC;
import static lamplighter.node.SystemCall.SOCK_DGRAM;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import lamplighter.node.SystemCall;

/**
 * Tells a held container its next hop's address by ARP, so that its queued packets leave. Unlike an order through netlink, that waits
 * for no lock, and so cannot take effect long after the lease was looked at. It is made in the router's namespace. Any thread may call.
 */
final class NextHop {
    private static final short AF_PACKET = 17;
    private static final byte[] ARP = {8, 6};

    /** Ethernet, IPv4, the lengths of their addresses, and a reply. */
    private static final byte[] REPLY = {0, 1, 8, 0, 6, 4, 0, 2};

    private static final byte[] MAC = Links.bytesOfMac(Links.MAC);

    /** With no protocol, it receives nothing. */
    private final SystemCall.Descriptor socket = SystemCall.SOCKET.descriptor(AF_PACKET, SOCK_DGRAM | O_CLOEXEC, 0);

    NextHop() throws IOException {}

    /** @param link the index of the router's end */
    void announce(int link, InetAddress container) throws IOException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment reply = arena.allocateFrom(
                    JAVA_BYTE, Bytes.concat(REPLY, MAC, Links.bytesOf(Links.NEXT_HOP), MAC, container.getAddress()));
            // A struct sockaddr_ll, an iovec and a msghdr.
            MemorySegment to = arena.allocateFrom(
                    JAVA_BYTE,
                    struct(20)
                            .putShort(AF_PACKET)
                            .put(ARP)
                            .putInt(link)
                            .put(11, (byte) MAC.length)
                            .put(12, MAC)
                            .array());
            MemorySegment parts = arena.allocateFrom(JAVA_LONG, reply.address(), reply.byteSize());
            MemorySegment message =
                    arena.allocateFrom(JAVA_LONG, to.address(), to.byteSize(), parts.address(), 1, 0, 0, 0);
            SystemCall.SENDMSG.call(socket.number(), message, 0);
        }
    }
}
