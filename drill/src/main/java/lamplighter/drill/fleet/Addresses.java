package lamplighter.drill.fleet;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Gives each node a loopback address of its own, in a block 127.N.0.0/16 that this drill holds by listening on its first
 * address. So two drills never collide, and the ports lie below the range that outgoing connections use.
 */
final class Addresses implements AutoCloseable {
    private static final int CLAIM_PORT = 21_000;
    private static final int FIRST_BLOCK = 100;
    private static final int LAST_BLOCK = 250;
    private static final int HOSTS_PER_SUBNET = 250;

    private final int block;
    private final ServerSocket claim;
    private final AtomicInteger used = new AtomicInteger(1);

    /** One node's address. */
    record Host(String ip) {
        InetSocketAddress listen() {
            return new InetSocketAddress(ip, CLAIM_PORT + 1);
        }

        InetSocketAddress admin() {
            return new InetSocketAddress(ip, CLAIM_PORT + 2);
        }

        InetSocketAddress relay() {
            return new InetSocketAddress(ip, CLAIM_PORT + 3);
        }
    }

    private Addresses(int block) throws IOException {
        this.block = block;
        claim = new ServerSocket(CLAIM_PORT, 1, InetAddress.ofLiteral(ip(0)));
    }

    /** Starts from a block chosen by process id, away from the one whose drill ended a moment ago. */
    static Addresses claim() {
        int blocks = LAST_BLOCK - FIRST_BLOCK + 1;
        String refusal = "";
        for (int i = 0; i < blocks; i++) {
            try {
                return new Addresses(
                        FIRST_BLOCK + (int) ((ProcessHandle.current().pid() + i) % blocks));
            } catch (IOException e) {
                refusal = String.valueOf(e.getMessage());
            }
        }
        throw new DrillFailure(
                "cannot listen on any 127.N.0.1:" + CLAIM_PORT + " (" + refusal + "); drills need Linux");
    }

    Host next() {
        return new Host(ip(used.getAndIncrement()));
    }

    static String text(InetSocketAddress address) {
        return address.getHostString() + ":" + address.getPort();
    }

    private String ip(int number) {
        return "127." + block + "." + number / HOSTS_PER_SUBNET + "." + (number % HOSTS_PER_SUBNET + 1);
    }

    @Override
    public void close() throws IOException {
        claim.close();
    }
}
