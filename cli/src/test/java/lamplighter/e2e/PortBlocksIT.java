package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

/** A test that is given another program's port takes that program's answers for those of its own node. */
class PortBlocksIT {
    @Test
    @SuppressWarnings("LockOnNonEnclosingClassLiteral") // Tests that run beside it must not take the next port.
    void aPortThatWasTakenAfterItsBlockWasClaimedIsPassedOver() throws IOException {
        synchronized (PortBlocks.class) {
            try (var stranger = listenJustAfterAFreePort()) {
                assertThat(PortBlocks.freePort()).isNotEqualTo(stranger.getLocalPort());
            }
        }
    }

    private static ServerSocket listenJustAfterAFreePort() {
        while (true) {
            try {
                return new ServerSocket(PortBlocks.freePort() + 1, 1, InetAddress.ofLiteral("127.0.0.1"));
            } catch (IOException _) {
                // Taken already: try the next.
            }
        }
    }
}
