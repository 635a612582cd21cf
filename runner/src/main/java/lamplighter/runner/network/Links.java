package lamplighter.runner.network;

import static java.util.Comparator.comparingInt;
import static lamplighter.node.Netlink.CREATE;
import static lamplighter.node.Netlink.attribute;
import static lamplighter.node.Netlink.attributes;
import static lamplighter.node.Netlink.nested;
import static lamplighter.node.Netlink.struct;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.Inet4Address;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import lamplighter.node.Netlink;
import lamplighter.node.SystemCall;
import org.jspecify.annotations.Nullable;

/** The links and routes of the network namespace in which it was opened, through rtnetlink(7). Forking {@code ip} would cost each sandbox more than the rest of its network. */
final class Links implements AutoCloseable {
    static final int LOOPBACK = 1;

    private static final int RTM_NEWLINK = 16;
    private static final int RTM_DELLINK = 17;
    private static final int RTM_GETLINK = 18;
    private static final int RTM_NEWADDR = 20;
    private static final int RTM_NEWROUTE = 24;
    private static final int RTM_GETROUTE = 26;
    private static final int RTM_NEWNEIGH = 28;
    private static final int NLM_F_REPLACE = 0x100;
    private static final int NLM_F_EXCL = 0x200;
    private static final int IFLA_ADDRESS = 1;
    private static final int IFLA_IFNAME = 3;
    private static final int IFLA_MTU = 4;
    private static final int IFLA_LINKINFO = 18;
    private static final int IFLA_GROUP = 27;
    private static final int IFLA_NET_NS_FD = 28;
    private static final int IFLA_INFO_KIND = 1;
    private static final int IFLA_INFO_DATA = 2;
    private static final int VETH_INFO_PEER = 1;
    private static final int IFA_LOCAL = 2;
    private static final int NDA_DST = 1;
    private static final int NDA_LLADDR = 2;
    private static final int RTA_DST = 1;
    private static final int RTA_OIF = 4;
    private static final int RTA_GATEWAY = 5;
    private static final int RTA_PREFSRC = 7;
    private static final int RTA_METRICS = 8;
    private static final int RTAX_MTU = 2;
    private static final int IFF_UP = 1;
    private static final int RTNH_F_ONLINK = 4;
    private static final short NUD_NONE = 0;
    private static final short NUD_PERMANENT = 0x80;

    /** The kernel neither collects such a neighbour nor counts it among the machine's. */
    private static final byte NTF_EXT_LEARNED = 0x10;

    private static final byte AF_INET = 2;
    private static final byte RT_TABLE_MAIN = (byte) 254;
    private static final byte RTPROT_STATIC = 4;
    private static final byte RTN_UNICAST = 1;

    /** Stands for the other end of whichever link it is used on. No device has it. */
    static final String NEXT_HOP = "169.254.64.1";

    /** Both ends of every link have it. */
    static final String MAC = "02:00:00:00:00:01";

    private final Netlink kernel = new Netlink(Netlink.ROUTE);

    /**
     * @param link its index, or 0 if the route has several
     * @param source the address that it gives the namespace's own connections, if it names one
     */
    record Route(Destination to, int link, @Nullable String source) {}

    Links() throws IOException {}

    /** Makes a veth pair, with its second end in that namespace. Both are down. */
    void addPair(String name, String peer, SystemCall.Descriptor peersNamespace) throws IOException {
        byte[] mac = attribute(IFLA_ADDRESS, bytesOfMac(MAC));
        byte[] otherEnd = attribute(
                VETH_INFO_PEER,
                link(0, 0),
                attribute(IFLA_IFNAME, peer),
                mac,
                attribute(IFLA_NET_NS_FD, peersNamespace.number()));
        kernel.order(
                RTM_NEWLINK,
                CREATE | NLM_F_EXCL,
                link(0, 0),
                attribute(IFLA_IFNAME, name),
                mac,
                nested(IFLA_LINKINFO, attribute(IFLA_INFO_KIND, "veth"), nested(IFLA_INFO_DATA, otherEnd)));
    }

    int indexOf(String name) throws IOException {
        var index = new AtomicInteger();
        kernel.ask(RTM_GETLINK, 0, found -> index.set(found.getInt(4)), link(0, 0), attribute(IFLA_IFNAME, name));
        return index.get();
    }

    void setUp(int index) throws IOException {
        kernel.order(RTM_NEWLINK, 0, link(index, IFF_UP));
    }

    void setGroup(int index, int group) throws IOException {
        kernel.order(RTM_NEWLINK, 0, link(index, 0), attribute(IFLA_GROUP, group));
    }

    void addAddress(int index, String address) throws IOException {
        byte[] header = struct(8).put(AF_INET).put((byte) 32).putInt(4, index).array();
        kernel.order(RTM_NEWADDR, CREATE, header, attribute(IFA_LOCAL, bytesOf(address)));
    }

    /**
     * Sets the link up, and sends that prefix over it in frames for that MAC address. It may be repeated. The neighbour is permanent,
     * because by default a whole machine may learn only 1,024.
     *
     * @param mtu 0 for the link's own
     */
    void route(String prefix, int bits, int index, String mac, int mtu) throws IOException {
        setUp(index);
        setNextHop(index, mac);
        byte[] header = struct(12)
                .put(new byte[] {AF_INET, (byte) bits, 0, 0, RT_TABLE_MAIN, RTPROT_STATIC, 0, RTN_UNICAST})
                .putInt(RTNH_F_ONLINK)
                .array();
        kernel.order(
                RTM_NEWROUTE,
                CREATE | NLM_F_REPLACE,
                header,
                attribute(RTA_DST, bytesOf(prefix)),
                attribute(RTA_GATEWAY, bytesOf(NEXT_HOP)),
                attribute(RTA_OIF, index),
                attribute(RTA_METRICS, attribute(RTAX_MTU, mtu)));
    }

    /** Packets that have waited for it leave at once. */
    void setNextHop(int index, String mac) throws IOException {
        replaceNextHop(index, NUD_PERMANENT, (byte) 0, attribute(NDA_LLADDR, bytesOfMac(mac)));
    }

    /** The link's packets then wait in the kernel while it asks for the next hop's address, which nobody answers. */
    void forgetNextHop(int index) throws IOException {
        replaceNextHop(index, NUD_NONE, NTF_EXT_LEARNED, new byte[0]);
    }

    private void replaceNextHop(int index, short state, byte flags, byte[] mac) throws IOException {
        byte[] neighbour = struct(12)
                .put(AF_INET)
                .putInt(4, index)
                .putShort(8, state)
                .put(10, flags)
                .array();
        kernel.order(RTM_NEWNEIGH, CREATE | NLM_F_REPLACE, neighbour, attribute(NDA_DST, bytesOf(NEXT_HOP)), mac);
    }

    /** Those of the main table, in the order in which the kernel tries them. */
    List<Route> routes() throws IOException {
        List<Route> found = new ArrayList<>();
        kernel.ask(
                RTM_GETROUTE,
                Netlink.DUMP,
                entry -> {
                    if (entry.get(4) == RT_TABLE_MAIN && entry.get(7) == RTN_UNICAST) {
                        found.add(routeOf(entry.get(1), attributes(entry, 12)));
                    }
                },
                struct(12).put(AF_INET).array());
        found.sort(comparingInt(route -> -route.to().bits())); // Those of one prefix come by their metric.
        return found;
    }

    private static Route routeOf(int bits, Map<Integer, ByteBuffer> fields) {
        ByteBuffer prefix = fields.get(RTA_DST);
        ByteBuffer link = fields.get(RTA_OIF);
        ByteBuffer source = fields.get(RTA_PREFSRC);
        return new Route(
                new Destination(prefix == null ? "0.0.0.0" : textOf(prefix), bits, 0),
                link == null ? 0 : link.getInt(0),
                source == null ? null : textOf(source));
    }

    private static String textOf(ByteBuffer address) {
        return InetAddresses.fromInteger(address.order(ByteOrder.BIG_ENDIAN).getInt(0))
                .getHostAddress();
    }

    /** Of the links that are up, if it is between those two. */
    int smallestMtu(int least, int most) throws IOException {
        var smallest = new AtomicInteger(most);
        kernel.ask(
                RTM_GETLINK,
                Netlink.DUMP,
                entry -> {
                    ByteBuffer mtu = attributes(entry, 16).get(IFLA_MTU);
                    if (mtu != null && (entry.getInt(8) & IFF_UP) != 0 && mtu.getInt(0) >= least) {
                        smallest.accumulateAndGet(mtu.getInt(0), Math::min);
                    }
                },
                link(0, 0));
        return smallest.get();
    }

    /** With its other end, if it exists. */
    void remove(String name) throws IOException {
        remove(attribute(IFLA_IFNAME, name));
    }

    /** All its links at once, which takes the kernel no longer than one. */
    void removeGroup(int group) throws IOException {
        remove(attribute(IFLA_GROUP, group));
    }

    private void remove(byte[] which) throws IOException {
        try {
            kernel.order(RTM_DELLINK, 0, link(0, 0), which);
        } catch (Netlink.Refusal e) {
            if (!e.isAbsent()) {
                throw e;
            }
        }
    }

    /** A struct ifinfomsg that sets those flags. */
    private static byte[] link(int index, int flags) {
        return struct(16).putInt(0).putInt(index).putInt(flags).putInt(flags).array();
    }

    static byte[] bytesOf(String address) {
        return Inet4Address.ofLiteral(address).getAddress();
    }

    static byte[] bytesOfMac(String mac) {
        return HexFormat.ofDelimiter(":").parseHex(mac);
    }

    @Override
    public void close() throws IOException {
        kernel.close();
    }
}
