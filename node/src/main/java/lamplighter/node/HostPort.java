package lamplighter.node;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code HOST:PORT} or {@code [IPV6]:PORT}. Without a host it means loopback; port 0 means any free one. */
public record HostPort(String host, int port) {
    private static final Pattern FORM = Pattern.compile("(?:(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9._-]*)):)?([0-9]{1,5})");

    public static HostPort parse(String text) {
        Matcher match = FORM.matcher(text);
        if (!match.matches() || Integer.parseInt(match.group(3)) > 65535) {
            throw new IllegalArgumentException("'" + text + "' is not HOST:PORT, such as 127.0.0.1:8080 or [::1]:8080");
        }
        String host = match.group(1) != null ? match.group(1) : match.group(2);
        return new HostPort(host == null || host.isEmpty() ? "127.0.0.1" : host, Integer.parseInt(match.group(3)));
    }

    public static HostPort of(InetSocketAddress address) {
        return new HostPort(address.getHostString(), address.getPort());
    }

    /** Looks the host up, which may block. */
    public InetSocketAddress resolve() {
        var address = new InetSocketAddress(host, port);
        if (address.isUnresolved()) {
            throw new IllegalArgumentException("cannot find the host in " + this);
        }
        return address;
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    /** For an option. */
    public static final class Converter extends Parsing<HostPort> {
        public Converter() {
            super(HostPort::parse);
        }
    }
}
