package lamplighter.runner.sockets;

import static lamplighter.node.SystemCall.O_CLOEXEC;
import static lamplighter.node.SystemCall.SOCK_DGRAM;

import com.google.common.primitives.Shorts;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import lamplighter.runner.linux.Libc;
import lamplighter.runner.linux.Linux;
import org.jspecify.annotations.Nullable;

/**
 * Asks the kernel about the TCP sockets of this network namespace, through sock_diag(7). A question that fails finds no
 * socket. One thread only.
 */
public final class SocketTable implements AutoCloseable {
    private static final Libc SOCKET = new Libc("socket");
    private static final Libc SEND = new Libc("send");
    private static final Libc RECV = new Libc("recv");

    private static final byte AF_INET = 2;
    private static final byte AF_INET6 = 10;
    private static final int AF_NETLINK = 16;
    private static final int NETLINK_SOCK_DIAG = 4;
    private static final short NLMSG_DONE = 3;
    private static final short SOCK_DIAG_BY_FAMILY = 20;
    private static final short SOCK_DESTROY = 21;
    private static final short REQUEST_ONE = 1;
    private static final short REQUEST_ALL = 0x301;
    static final byte IPPROTO_TCP = 6;
    private static final int TCP_FIN_WAIT1 = 4;
    private static final int TCP_TIME_WAIT = 6;
    private static final int TCP_LISTEN = 10;
    private static final int MSG_DONTWAIT = 0x40;
    private static final int ALL_STATES = 0xfff;
    private static final int CONNECTED_STATES = ALL_STATES & ~(1 << TCP_LISTEN) & ~(1 << TCP_TIME_WAIT);
    private static final short INET_DIAG_INFO = 2;
    private static final short INET_DIAG_CGROUP_ID = 21;
    private static final short INET_DIAG_REQ_SK_BPF_STORAGES = (short) 0x8002;
    private static final short INET_DIAG_SK_BPF_STORAGES = (short) 0x8014;

    /** FIN_WAIT1, LAST_ACK and CLOSING: its peer has not acknowledged its close. */
    private static final int CLOSING_STATES = (1 << TCP_FIN_WAIT1) | (1 << 9) | (1 << 11);

    // In a struct nlmsghdr with the struct inet_diag_req_v2 or inet_diag_msg that follows it.
    private static final int TYPE = 4;
    private static final int FAMILY = 16;
    private static final int STATE = 17;
    private static final int ID = 20;
    private static final int ID_BYTES = 48;
    private static final int PORT = 20;
    private static final int PEERS_PORT = 22;
    private static final int ADDRESS = 24;
    private static final int PEERS_ADDRESS = 40;
    private static final int UNREAD = 72;
    private static final int UNDELIVERED = 76;
    private static final int INODE = 84;
    private static final int ATTRIBUTES = 88;
    private static final int ADDRESS_BYTES = 16;

    // In a struct tcp_info.
    private static final int BYTES_ACKED = 120;

    /** Null for a table that is kept, whose questions are frequent and need no count of delivered bytes. */
    private final @Nullable Arena brief;

    private final MemorySegment message;
    private final ByteBuffer bytes;
    private final int socket = SOCKET.call(AF_NETLINK, SOCK_DGRAM | O_CLOEXEC, NETLINK_SOCK_DIAG);

    /**
     * @param cgroup the id of the one in which the socket was made, or its listener; 0 for a connection that is half made
     * @param unread of a connection, the bytes that wait to be read. Its peer's close counts as one
     * @param undelivered those that it has written, and its peer has yet to get. Its own close counts as one
     * @param delivered those that its peer has got, if the table is {@link #brief()}
     */
    record Entry(
            InetAddress address,
            InetSocketAddress peer,
            boolean listens,
            long inode,
            long cgroup,
            int unread,
            int undelivered,
            long delivered) {}

    /**
     * @param stamp what follows its mark, or 0 if it has none
     * @param id the kernel's name for it, which no later socket has
     * @param closedFirst whether it is closed, and its peer is not
     */
    record Connection(
            InetSocketAddress address, Entry entry, long stamp, byte family, ByteBuffer id, boolean closedFirst) {}

    public SocketTable() {
        this(null);
    }

    private SocketTable(@Nullable Arena brief) {
        this.brief = brief;
        message = (brief == null ? Arena.ofAuto() : brief).allocate(32 * 1024, Long.BYTES);
        bytes = message.asByteBuffer().order(ByteOrder.nativeOrder());
    }

    /** One that this thread will soon close. */
    @SuppressWarnings("MustBeClosedChecker") // The table closes its arena.
    static SocketTable brief() throws IOException {
        var table = new SocketTable(Arena.ofConfined());
        if (table.socket < 0) {
            table.close();
            throw new IOException("too many files are open to ask about a socket");
        }
        return table;
    }

    /** Fails unless the kernel says as much about a socket as the box must know, since no app could get a request. */
    public static void check(boolean withCgroups) throws IOException {
        try (var table = new SocketTable();
                var trial = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            if (table.listeners((InetSocketAddress) trial.getLocalSocketAddress()).stream()
                    .noneMatch(entry -> !withCgroups || entry.cgroup() != 0)) {
                throw new IOException(
                        "the kernel does not say whose a socket is, so the box could not tell an app from a"
                                + " program that took its port. It needs AF_NETLINK, the module tcp_diag and CONFIG_SOCK_CGROUP_DATA");
            }
        }
    }

    @Override
    public void close() {
        Linux.close(socket);
        if (brief != null) {
            brief.close();
        }
    }

    /** The socket that gets what the client sends to that address: their connection's, or else a listener. It is quick. */
    Optional<Entry> receiver(InetSocketAddress server, InetSocketAddress client) {
        return ask(REQUEST_ONE, familyOf(server), ALL_STATES, server, client)
                        && receive() >= ATTRIBUTES
                        && bytes.getShort(TYPE) == SOCK_DIAG_BY_FAMILY
                ? Optional.of(entryAt(0))
                : Optional.empty();
    }

    /** All that could take a connection to that address. The kernel looks at every listener of the machine for this. */
    List<Entry> listeners(InetSocketAddress server) {
        return all(1 << TCP_LISTEN, server);
    }

    /** On any address. */
    List<Connection> allListeners() {
        List<Connection> found = new ArrayList<>();
        var _ = listConnections(0, 1 << TCP_LISTEN, found);
        return found;
    }

    /** The server's ends of its connections. The kernel looks at every connection of the machine for this. */
    List<Entry> connections(InetSocketAddress server) {
        return all(CONNECTED_STATES, server);
    }

    /** Each says whether a BPF program has left that mark on it. The kernel looks at every connection of the machine for this. */
    List<Connection> closing(long mark, boolean alsoOpen) {
        List<Connection> found = new ArrayList<>();
        var _ = listConnections(mark, alsoOpen ? CONNECTED_STATES : CLOSING_STATES, found);
        return found;
    }

    /** As {@link #closing}, for a caller who must miss none. */
    List<Connection> allClosing() throws IOException {
        List<Connection> found = new ArrayList<>();
        if (!listConnections(0, CLOSING_STATES, found)) {
            throw new IOException("the kernel did not list its sockets");
        }
        return found;
    }

    /** False unless the list is whole. */
    private boolean listConnections(long mark, int states, List<Connection> found) {
        boolean isWhole = true;
        for (byte family : new byte[] {AF_INET, AF_INET6}) {
            begin(SOCK_DIAG_BY_FAMILY, REQUEST_ALL, family, states);
            bytes.put(new byte[ID_BYTES]).putShort((short) Integer.BYTES).putShort(INET_DIAG_REQ_SK_BPF_STORAGES);
            isWhole &= send()
                    && readList(at -> {
                        Entry entry = entryAt(at);
                        var address = new InetSocketAddress(entry.address(), portAt(at, PORT));
                        var id = ByteBuffer.allocate(ID_BYTES).put(0, bytes, at + ID, ID_BYTES);
                        boolean closedFirst = bytes.get(at + STATE) == TCP_FIN_WAIT1;
                        found.add(new Connection(address, entry, stampAt(at, mark), family, id, closedFirst));
                    });
        }
        return isWhole;
    }

    /** Discards it, and sends its peer one reset. A kernel without CONFIG_INET_DIAG_DESTROY leaves it to time out. */
    void reset(Connection connection) {
        begin(SOCK_DESTROY, REQUEST_ONE, connection.family(), ALL_STATES);
        bytes.put(connection.id().duplicate());
        if (send()) {
            receive(); // Any refusal, or it would pass for the next answer.
        }
    }

    private List<Entry> all(int states, InetSocketAddress server) {
        List<Entry> found = new ArrayList<>();
        if (!list(AF_INET, states, server, found) || !list(AF_INET6, states, server, found)) {
            return List.of();
        }
        found.removeIf(entry ->
                !entry.address().isAnyLocalAddress() && !entry.address().equals(server.getAddress()));
        return found;
    }

    /** False unless the list is whole. */
    private boolean list(byte family, int states, InetSocketAddress server, List<Entry> found) {
        return ask(REQUEST_ALL, family, states, server, new InetSocketAddress(0))
                && readList(at -> found.add(entryAt(at)));
    }

    private boolean readList(IntConsumer entryStarts) {
        for (int length = receive(); length > 0; length = receive()) {
            for (int at = 0; at < length; at += aligned(bytes.getInt(at))) {
                if (bytes.getShort(at + TYPE) != SOCK_DIAG_BY_FAMILY) {
                    return bytes.getShort(at + TYPE) == NLMSG_DONE && bytes.getInt(at + FAMILY) == 0;
                }
                entryStarts.accept(at);
            }
        }
        return false;
    }

    private boolean ask(short how, byte family, int states, InetSocketAddress server, InetSocketAddress client) {
        begin(SOCK_DIAG_BY_FAMILY, how, family, states);
        bytes.order(ByteOrder.BIG_ENDIAN).putShort((short) server.getPort()).putShort((short) client.getPort());
        bytes.order(ByteOrder.nativeOrder());
        bytes.put(Arrays.copyOf(server.getAddress().getAddress(), ADDRESS_BYTES));
        bytes.put(Arrays.copyOf(client.getAddress().getAddress(), ADDRESS_BYTES));
        bytes.putInt(0).putLong(-1); // On any interface, with any cookie.
        return send();
    }

    private void begin(short type, short how, byte family, int states) {
        bytes.clear().putInt(0).putShort(type).putShort(how).putLong(0);
        bytes.put(family)
                .put(IPPROTO_TCP)
                .put((byte) (brief == null ? 0 : 1 << (INET_DIAG_INFO - 1)))
                .put((byte) 0)
                .putInt(states); // Only a list heeds the states.
    }

    private boolean send() {
        bytes.putInt(0, bytes.position());
        return SEND.call(socket, message.address(), bytes.position(), MSG_DONTWAIT) > 0;
    }

    /** The kernel has answered by the time that the last call returned, so there is nothing to wait for. */
    private int receive() {
        return RECV.call(socket, message.address(), message.byteSize(), MSG_DONTWAIT);
    }

    private Entry entryAt(int start) {
        long cgroup = 0;
        long delivered = 0;
        for (int at = start + ATTRIBUTES; at < start + bytes.getInt(start); at += aligned(bytes.getShort(at))) {
            if (bytes.getShort(at + Short.BYTES) == INET_DIAG_CGROUP_ID) {
                cgroup = bytes.getLong(at + Integer.BYTES);
            } else if (bytes.getShort(at + Short.BYTES) == INET_DIAG_INFO) {
                delivered = bytes.getLong(at + Integer.BYTES + BYTES_ACKED);
            }
        }
        return new Entry(
                addressAt(start, ADDRESS),
                new InetSocketAddress(addressAt(start, PEERS_ADDRESS), portAt(start, PEERS_PORT)),
                bytes.get(start + STATE) == TCP_LISTEN,
                Integer.toUnsignedLong(bytes.getInt(start + INODE)),
                cgroup,
                bytes.getInt(start + UNREAD),
                bytes.getInt(start + UNDELIVERED),
                delivered);
    }

    /** The mark is long enough to be told from whatever else programs keep there. */
    private long stampAt(int start, long mark) {
        for (int at = start + ATTRIBUTES; at < start + bytes.getInt(start); at += aligned(bytes.getShort(at))) {
            if (bytes.getShort(at + Short.BYTES) == INET_DIAG_SK_BPF_STORAGES) {
                return IntStream.rangeClosed(at, at + bytes.getShort(at) - 2 * Long.BYTES)
                        .filter(place -> bytes.getLong(place) == mark)
                        .mapToLong(place -> bytes.getLong(place + Long.BYTES))
                        .findFirst()
                        .orElse(0);
            }
        }
        return 0;
    }

    private int portAt(int start, int field) {
        return Short.toUnsignedInt(Shorts.fromBytes(bytes.get(start + field), bytes.get(start + field + 1)));
    }

    private InetAddress addressAt(int start, int field) {
        byte[] address = new byte[bytes.get(start + FAMILY) == AF_INET ? Integer.BYTES : ADDRESS_BYTES];
        bytes.get(start + field, address);
        try {
            return InetAddress.getByAddress(address);
        } catch (UnknownHostException e) {
            throw new IllegalStateException(e);
        }
    }

    static byte familyOf(InetSocketAddress address) {
        return address.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6;
    }

    private static int aligned(int length) {
        return (length + 3) & ~3;
    }
}
