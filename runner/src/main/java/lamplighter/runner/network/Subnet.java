package lamplighter.runner.network;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.util.Optional;

/**
 * The addresses of one box's containers, and the names of what leads to them. They are from 253.0.0.0/8, which is reserved
 * (RFC 1112), so they hide no address that a container or the machine could want.
 *
 * @param number below {@link #COUNT}
 */
record Subnet(int number) {
    static final int COUNT = 1024;
    static final int BITS = 18;
    static final int SIZE = 1 << (32 - BITS);
    static final String LINK_PREFIX = "lamplighter";

    private static final int FIRST = 253 << 24;

    static Optional<Subnet> around(InetAddress address) {
        int value = InetAddresses.coerceToInteger(address);
        return (value & 0xff00_0000) == FIRST ? Optional.of(new Subnet((value - FIRST) / SIZE)) : Optional.empty();
    }

    InetAddress address(int offset) {
        return InetAddresses.fromInteger(FIRST + number * SIZE + offset);
    }

    String start() {
        return address(0).getHostAddress();
    }

    /** Of its link on the machine, and of its tables there. A link's name may have 15 letters. */
    String name() {
        return LINK_PREFIX + number;
    }
}
