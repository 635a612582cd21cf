package lamplighter.keeper.packets;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static lamplighter.node.Netlink.attribute;
import static lamplighter.node.Netlink.nested;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import lamplighter.keeper.loop.Buffer;
import lamplighter.keeper.loop.Syscalls;
import lamplighter.node.Descriptors;
import lamplighter.node.Netlink;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.SystemCall;
import org.jspecify.annotations.Nullable;

/**
 * The kernel's queue of all that leaves a network namespace, which has only IPv4 beyond its loopback. Nothing passes without a verdict:
 * packets are dropped while the queue is full, and for good once its socket is closed, as by the keeper's death.
 *
 * <p>The rule has iptables' {@code NFQUEUE} as its target, since some kernels lack the {@code queue} of nftables. The library of nftables
 * cannot write such a rule, and a program would add milliseconds to each wake.
 */
final class PacketQueue {
    private static final int MOST_PACKETS = 4096;

    /** The kernel doubles it, and counts about 1 KiB for each notice. */
    private static final int SOCKET_BYTES = 2 << 20;

    private static final int SO_RCVBUFFORCE = 33;
    private static final int ENOBUFS = 105;

    /** The longest header of IPv4, and the fixed part of TCP's. */
    private static final int COPIED_BYTES = 80;

    private static final int SMALL_BYTES = 1500;

    /** Less than a full one, even through a tunnel. */
    private static final int SMALL_SEGMENT_BYTES = 1200;

    /** DNS, and HTTP and DNS over QUIC. */
    private static final Set<Integer> ANSWERING_PORTS = Set.of(53, 443, 853);

    private static final int PACKET = 0x300;
    private static final int VERDICT = 0x301;
    private static final int CONFIG = 0x302;
    private static final int VERDICT_BATCH = 0x303;
    private static final int NEW_TABLE = 0xa00;
    private static final int NEW_CHAIN = 0xa03;
    private static final int NEW_RULE = 0xa06;
    private static final int DELETE_RULES = 0xa08;

    /** {@code struct nfgenmsg}, for queue 0. */
    private static final byte[] IPV4 = {2, 0, 0, 0};

    private static final byte[] TABLE = attribute(1, "volume");
    private static final String CHAIN = "gate";

    private final Netlink socket;
    private final Syscalls calls;
    private final OneWayStreams streams = new OneWayStreams();
    private int lastId;

    /**
     * @param isBareAck whether it is TCP's acknowledgement and no more
     * @param isOneWay whether it is small and awaits no answer, such as a metric or a line for syslog. A datagram is judged by its port.
     */
    record Packet(int id, boolean isBareAck, boolean isOneWay) {}

    /** @param namespace a file such as {@code /proc/PID/ns/net} */
    PacketQueue(String namespace, Syscalls calls) throws IOException {
        this.calls = calls;
        try (var there = SystemCall.open(namespace)) {
            socket = NetworkNamespace.inside(there, () -> Netlink.nonBlocking(Netlink.NETFILTER));
        }
        try {
            bind();
            addRule();
        } catch (IOException e) {
            close();
            throw new IOException(
                    "its packets cannot be held. Linux needs NFQUEUE and nft_compat: " + e.getMessage(), e);
        }
    }

    private void bind() throws IOException {
        try (var arena = Arena.ofConfined()) {
            var size = arena.allocateFrom(JAVA_INT, SOCKET_BYTES);
            SystemCall.SETSOCKOPT.call(descriptor(), SystemCall.SOL_SOCKET, SO_RCVBUFFORCE, size, size.byteSize());
        }
        byte[] bind = attribute(1, new byte[] {1, 0, 0, 0});
        byte[] copyHeaders = attribute(2, Ints.toByteArray(COPIED_BYTES), new byte[] {2});
        // The last two keep a packet of up to 64 KiB whole, so that it needs one verdict.
        socket.order(CONFIG, 0, IPV4, bind, copyHeaders, number(3, MOST_PACKETS), number(4, 4), number(5, 4));
    }

    /** {@code table ip volume { chain gate { type filter hook postrouting priority 0; oif != lo NFQUEUE } }} */
    private void addRule() throws IOException {
        byte[] postrouting = nested(4, number(1, 4), number(2, 0));
        byte[] loadLink = expression("meta", number(1, 1), number(2, 5));
        byte[] isNotLoopback = expression("cmp", number(1, 1), number(2, 1), nested(3, attribute(1, 1)));
        byte[] queue = expression("target", attribute(1, "NFQUEUE"), number(2, 0), attribute(3, new byte[8]));
        socket.orderTables(List.of(
                new Netlink.Order(NEW_TABLE, Netlink.CREATE, IPV4, TABLE),
                new Netlink.Order(NEW_CHAIN, Netlink.CREATE, IPV4, TABLE, attribute(3, CHAIN), postrouting),
                new Netlink.Order(
                        NEW_RULE,
                        Netlink.CREATE,
                        IPV4,
                        TABLE,
                        attribute(2, CHAIN),
                        nested(4, loadLink, isNotLoopback, queue))));
    }

    int descriptor() {
        return socket.descriptor();
    }

    /** Null if the kernel has told of no more. */
    @Nullable
    Packet next() {
        try (var notice = Buffer.borrow()) {
            ByteBuffer bytes = notice.bytes();
            while (true) {
                int length =
                        calls.read(descriptor(), notice.address(), bytes.clear().capacity());
                if (length < 0 && length != -ENOBUFS) {
                    return null;
                }
                if (length > 0 && bytes.getShort(4) == PACKET) {
                    Map<Integer, ByteBuffer> fields = Netlink.attributes(bytes.limit(length), 20);
                    lastId = inNetworkOrder(fields.get(1)).getInt(0);
                    ByteBuffer ip = inNetworkOrder(fields.get(10));
                    boolean isBareAck = isBareAck(ip);
                    return new Packet(lastId, isBareAck, !isBareAck && isOneWay(ip));
                }
            }
        }
    }

    private static ByteBuffer inNetworkOrder(@Nullable ByteBuffer field) {
        return Objects.requireNonNull(field).order(ByteOrder.BIG_ENDIAN);
    }

    private static boolean isBareAck(ByteBuffer ip) {
        int tcp = (ip.get(0) & 0xf) * 4;
        return isWholeTcp(ip, tcp)
                && (ip.get(tcp + 13) & 0x3f) == 0x10
                && ip.getChar(2) == tcp + (ip.get(tcp + 12) >> 4 & 0xf) * 4;
    }

    private static boolean isWholeTcp(ByteBuffer ip, int tcp) {
        return ip.get(9) == 6 && (ip.getShort(6) & 0x3fff) == 0 && ip.limit() >= tcp + 20;
    }

    private boolean isOneWay(ByteBuffer ip) {
        int next = (ip.get(0) & 0xf) * 4;
        if (isWholeTcp(ip, next)) {
            return streams.isOneWay(ip, next, ip.getChar(2) < SMALL_SEGMENT_BYTES);
        }
        boolean isWholeUdp = ip.get(9) == 17 && (ip.getShort(6) & 0x3fff) == 0 && ip.limit() >= next + 8;
        return isWholeUdp && ip.getChar(2) <= SMALL_BYTES && !ANSWERING_PORTS.contains((int) ip.getChar(next + 2));
    }

    void pass(int id) {
        accept(VERDICT, id);
    }

    void passUpTo(int id) {
        accept(VERDICT_BATCH, id);
    }

    /** The kernel answers only if the packet has gone meanwhile, as with its link, and {@link #next} skips that. */
    private void accept(int kind, int id) {
        try (var message = Buffer.borrow()) {
            ByteBuffer bytes = message.bytes();
            new Netlink.Order(kind, 0, IPV4, attribute(2, Ints.toByteArray(1), Ints.toByteArray(id))).writeTo(bytes, 0);
            calls.write(descriptor(), message.address(), bytes.position());
        }
    }

    /** Every packet passes from now on, also once this is closed. */
    void remove() throws IOException {
        socket.orderTables(List.of(new Netlink.Order(DELETE_RULES, 0, IPV4, TABLE, attribute(2, CHAIN))));
        passUpTo(lastId + Integer.MAX_VALUE / 2);
    }

    /** After a {@link #remove}, the kernel takes some 20 ms over it, which the next run's mount must not wait for. */
    void close() {
        Thread.ofPlatform().daemon().name("close-queue").start(() -> Descriptors.close(descriptor()));
    }

    private static byte[] expression(String name, byte[]... fields) {
        return nested(1, attribute(1, name), nested(2, fields));
    }

    private static byte[] number(int type, int value) {
        return attribute(type, Ints.toByteArray(value));
    }
}
