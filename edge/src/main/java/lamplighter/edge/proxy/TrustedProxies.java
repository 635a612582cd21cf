package lamplighter.edge.proxy;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import lamplighter.transport.http.ClientKind;
import lamplighter.transport.http.Headers;

/** Writes {@code X-Forwarded-*}. Only a trusted proxy's own account of the client is kept; anyone else's is dropped. */
public final class TrustedProxies {
    public static final TrustedProxies NONE = new TrustedProxies(List.of());

    static final AsciiString FOR = AsciiString.cached("X-Forwarded-For");
    private static final AsciiString HOST = AsciiString.cached("X-Forwarded-Host");
    private static final AsciiString PROTO = AsciiString.cached("X-Forwarded-Proto");
    private static final AsciiString HTTP = AsciiString.cached("http");

    /** From a proxy that cannot drop its visitor's headers by prefix: the names of those that it has set itself. */
    private static final AsciiString ONLY = AsciiString.cached("X-Forwarded-Only");

    /** From a proxy that reads past a 103. */
    private static final AsciiString EARLY_HINTS = AsciiString.cached("X-Forwarded-Early-Hints");

    /** From a proxy that goes on with an upload once its reply has begun. */
    private static final AsciiString FULL_DUPLEX = AsciiString.cached("X-Forwarded-Full-Duplex");

    private final List<IpSubnetFilterRule> networks;

    private TrustedProxies(List<IpSubnetFilterRule> networks) {
        this.networks = networks;
    }

    /** Reads {@code CIDR,...}. A bare address stands for itself. */
    public static TrustedProxies parse(String text) {
        List<IpSubnetFilterRule> networks = new ArrayList<>();
        for (String each : text.isBlank() ? new String[0] : text.split(",", -1)) {
            networks.add(network(each.strip()));
        }
        return new TrustedProxies(List.copyOf(networks));
    }

    private static IpSubnetFilterRule network(String text) {
        String[] parts = text.split("/", 2);
        try {
            InetAddress address = InetAddress.ofLiteral(parts[0]);
            if (address instanceof Inet4Address && !NetUtil.isValidIpV4Address(parts[0])) {
                throw new IllegalArgumentException("a shortened address");
            }
            int bits = parts.length == 2 ? Integer.parseInt(parts[1]) : 8 * address.getAddress().length;
            return new IpSubnetFilterRule(address, bits, IpFilterRuleType.ACCEPT);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("'" + text + "' is not a network, such as 10.0.0.0/8 or fd00::/8", e);
        }
    }

    /** Returns what the peer is. A proxy can hide, so only a trusted one that asks for them gets early hints. */
    ClientKind describeClient(HttpHeaders headers, InetSocketAddress peer, String host) {
        String address = NetUtil.toAddressString(peer.getAddress());
        if (!trusts(peer)) {
            boolean isProxy = Headers.dropIf(headers, Headers::describesClient) || Headers.cameVia(headers);
            headers.add(FOR, address).add(HOST, host).add(PROTO, HTTP);
            return isProxy ? new ClientKind(true, false, false) : ClientKind.VISITOR;
        }
        Headers.dropIf(headers, name -> Headers.describesClient(name) && !Headers.isPlain(name));
        if (headers.contains(ONLY)) {
            // The list may be a visitor's, passed on by a proxy that does not know it. It must not hide who that is.
            headers.add(ONLY, List.of(FOR, HOST, PROTO));
            Headers.dropIf(headers, name -> Headers.describesClient(name) && !headers.containsValue(ONLY, name, true));
        }
        List<String> chain = new ArrayList<>(headers.getAll(FOR));
        chain.add(address);
        headers.set(FOR, String.join(", ", chain));
        if (!headers.contains(HOST)) {
            headers.add(HOST, host);
        }
        if (!headers.contains(PROTO)) {
            headers.add(PROTO, HTTP);
        }
        return new ClientKind(true, takeFlag(headers, EARLY_HINTS), takeFlag(headers, FULL_DUPLEX));
    }

    private static boolean takeFlag(HttpHeaders headers, AsciiString name) {
        boolean isOn = headers.contains(name, "on", true);
        headers.remove(name);
        return isOn;
    }

    private boolean trusts(InetSocketAddress peer) {
        for (IpSubnetFilterRule network : networks) {
            if (network.matches(peer)) {
                return true;
            }
        }
        return false;
    }
}
