package lamplighter.runner.network;

import static java.util.Objects.requireNonNull;
import static lamplighter.node.Netlink.attribute;
import static lamplighter.node.Netlink.attributes;
import static lamplighter.node.Netlink.nested;

import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lamplighter.node.Netlink;
import lamplighter.runner.sockets.Redials;
import lamplighter.runner.sockets.UnsentData.Ends;

/** The machine's table of tracked connections. It would keep a dead container's for five days, and so would their peers. */
final class Flows {
    private static final int CT_GET = 0x101;
    private static final int CT_DELETE = 0x102;
    private static final byte[] OF_IPV4 = {2, 0, 0, 0};
    private static final int CTA_TUPLE_ORIG = 1;
    private static final int CTA_TUPLE_REPLY = 2;
    private static final int CTA_STATUS = 3;
    private static final int CTA_PROTOINFO = 4;
    private static final int CTA_STATUS_MASK = 26;
    private static final int CTA_TUPLE_IP = 1;
    private static final int CTA_TUPLE_PROTO = 2;
    private static final int CTA_IP_V4_SRC = 1;
    private static final int CTA_IP_V4_DST = 2;
    private static final int CTA_PROTO_SRC_PORT = 2;
    private static final int CTA_PROTO_DST_PORT = 3;
    private static final int CTA_PROTOINFO_TCP = 1;
    private static final int CTA_PROTOINFO_TCP_STATE = 1;
    private static final byte[] IPS_SRC_NAT = Ints.toByteArray(1 << 4);

    /** ESTABLISHED, FIN_WAIT and LAST_ACK: nothing shows that the peer has heard a close. */
    private static final Set<Integer> OPEN_STATES = Set.of(3, 4, 6);

    /**
     * @param inside as the container saw it
     * @param outside the machine's address and port, as the peer saw them
     * @param key the kernel's name for it
     */
    record Flow(Ends inside, InetSocketAddress outside, boolean seemsOpen, ByteBuffer key) {}

    private Flows() {}

    /** Those that were given the machine's address in place of one of these. */
    static List<Flow> from(Predicate<InetAddress> containers) throws IOException {
        List<Flow> found = new ArrayList<>();
        try (var kernel = new Netlink(Netlink.NETFILTER)) {
            kernel.ask(
                    CT_GET,
                    Netlink.DUMP,
                    entry -> {
                        Map<Integer, ByteBuffer> fields = attributes(entry, OF_IPV4.length);
                        if (containers.test(addressIn(field(fields, CTA_TUPLE_ORIG), CTA_IP_V4_SRC))) {
                            found.add(flowOf(fields));
                        }
                    },
                    OF_IPV4,
                    attribute(CTA_STATUS, IPS_SRC_NAT),
                    attribute(CTA_STATUS_MASK, IPS_SRC_NAT));
        }
        return found;
    }

    /**
     * Frees them, once their links are gone, and tells each peer that may still think its connection open.
     *
     * @param reset those that have been sent a reset, which may have been lost
     */
    static void end(List<Flow> flows, Set<Ends> reset, Redials redials) throws IOException {
        try (var kernel = new Netlink(Netlink.NETFILTER)) {
            for (Flow flow : flows) {
                byte[] key = new byte[flow.key().limit()];
                flow.key().get(0, key);
                try {
                    kernel.order(CT_DELETE, 0, OF_IPV4, nested(CTA_TUPLE_ORIG, key));
                } catch (Netlink.Refusal e) {
                    if (!e.isAbsent()) {
                        throw e;
                    }
                }
                // Only now, or the machine would give the redial another port.
                if (flow.seemsOpen() || reset.contains(flow.inside())) {
                    redials.add(flow.outside(), flow.inside().peer());
                }
            }
        }
    }

    private static Flow flowOf(Map<Integer, ByteBuffer> fields) {
        ByteBuffer sent = field(fields, CTA_TUPLE_ORIG);
        ByteBuffer info = fields.get(CTA_PROTOINFO);
        ByteBuffer tcp = info == null ? null : attributes(info, 0).get(CTA_PROTOINFO_TCP);
        return new Flow(
                new Ends(
                        endIn(sent, CTA_IP_V4_SRC, CTA_PROTO_SRC_PORT), endIn(sent, CTA_IP_V4_DST, CTA_PROTO_DST_PORT)),
                endIn(field(fields, CTA_TUPLE_REPLY), CTA_IP_V4_DST, CTA_PROTO_DST_PORT),
                tcp != null
                        && OPEN_STATES.contains(
                                (int) field(tcp, CTA_PROTOINFO_TCP_STATE).get(0)),
                ByteBuffer.allocate(sent.limit()).put(0, sent, 0, sent.limit()));
    }

    private static InetSocketAddress endIn(ByteBuffer tuple, int address, int port) {
        ByteBuffer number = attributes(field(tuple, CTA_TUPLE_PROTO), 0).get(port);
        return new InetSocketAddress(
                addressIn(tuple, address),
                number == null ? 0 : number.order(ByteOrder.BIG_ENDIAN).getChar(0));
    }

    private static InetAddress addressIn(ByteBuffer tuple, int which) {
        return InetAddresses.fromInteger(field(field(tuple, CTA_TUPLE_IP), which)
                .order(ByteOrder.BIG_ENDIAN)
                .getInt(0));
    }

    private static ByteBuffer field(ByteBuffer parent, int type) {
        return field(attributes(parent, 0), type);
    }

    private static ByteBuffer field(Map<Integer, ByteBuffer> fields, int type) {
        return requireNonNull(fields.get(type));
    }
}
