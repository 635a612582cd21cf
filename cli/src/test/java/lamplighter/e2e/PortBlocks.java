package lamplighter.e2e;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives no port to two tests, even in different JVMs. A port is free for a while before its node binds it, and again
 * during a restart, so a probe alone will not do. A JVM takes a block of ports by listening on the first until it exits.
 */
final class PortBlocks {
    private static final int SIZE = 50;

    /** Below the ephemeral range, so that no outgoing connection takes a port between the probe and its use. */
    private static final int FIRST = 10_000;

    private static final int END = 20_000;

    /** Kept, because a socket that is collected is closed. */
    private static final List<ServerSocket> CLAIMS = new ArrayList<>();

    private static final List<Integer> UNUSED = new ArrayList<>();

    private PortBlocks() {}

    static synchronized int freePort() {
        while (true) {
            if (UNUSED.isEmpty()) {
                int first = claim();
                IntStream.range(first, first + SIZE - 1).forEach(UNUSED::add);
            }
            // Probed only now: a block lasts for minutes, and other programs know nothing of the claim.
            int port = UNUSED.removeFirst();
            if (isFree(port)) {
                return port;
            }
        }
    }

    /** Takes a whole block, and returns the first port in it that a test may use. */
    static synchronized int claim() {
        for (int port = FIRST; port < END; port += SIZE) {
            try {
                CLAIMS.add(listen(port));
                return port + 1;
            } catch (IOException _) {
                // Taken: try the next.
            }
        }
        throw new IllegalStateException("no block of ports is free between " + FIRST + " and " + END);
    }

    private static boolean isFree(int port) {
        try (var _ = listen(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.1"));
    }
}
