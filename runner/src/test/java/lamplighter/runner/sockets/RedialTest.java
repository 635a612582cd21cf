package lamplighter.runner.sockets;

import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RedialTest {
    @BeforeEach
    void asRoot() {
        assumeTrue(System.getProperty("user.name").equals("root"), "only root can bind a port that is in use");
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "::1"})
    void itReachesThePeerThoughAnotherConnectionHasItsPort(String host) throws Exception {
        var address = InetAddress.ofLiteral(host);
        assumeTrue(NetworkInterface.getByInetAddress(address) != null);
        try (var database = new ServerSocket(0, 50, address);
                var elsewhere = new ServerSocket(0, 50, address);
                var other = new Socket(address, elsewhere.getLocalPort())) {
            redial(other, database.getLocalPort());

            database.setSoTimeout(60_000);
            try (Socket call = database.accept()) {
                assertThat(call.getPort()).isEqualTo(other.getLocalPort());
            }
        }
    }

    @Test
    void aRefusalIsAnAnswer() throws Exception {
        try (var own = new Socket();
                var deaf = new Socket()) {
            own.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            deaf.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

            redial(own, deaf.getLocalPort());
        }
    }

    /** The address is not this machine's, so no try has an answer. */
    @Test
    void itsTimeDoesNotRunOutWhileTheBoxMayBeCutOff() {
        Redial old = Redial.named("192.0.2.77 40000 127.0.0.1 9 1").orElseThrow();

        assertThat(old.tryAgain(Instant.MAX)).isTrue();
        assertThat(old.tryAgain(Instant.MIN)).isFalse();
    }

    /** Fails unless it has an answer. */
    private static void redial(Socket from, int port) throws Exception {
        var redial = new Redial(
                (InetSocketAddress) from.getLocalSocketAddress(), new InetSocketAddress(from.getLocalAddress(), port));
        eventually("it has an answer", () -> !redial.tryAgain(Instant.MIN));
    }
}
