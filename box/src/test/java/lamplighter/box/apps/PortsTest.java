package lamplighter.box.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PortsTest {
    @Test
    void portIsKeptFromOtherAgentsUntilItIsFreeAndReleased() throws IOException {
        var reservation = Ports.parse("28000-31999").reserve().orElseThrow();
        Ports otherAgent = Ports.parse(reservation.port() + "-" + reservation.port());
        assertThat(otherAgent.reserve()).as("before the app listens").isEmpty();

        try (var _ = new ServerSocket(reservation.port(), 1, InetAddress.getLoopbackAddress())) {
            reservation.close();
            assertThat(otherAgent.reserve()).as("while a leftover listens").isEmpty();
        }

        try (var next = otherAgent.reserve().orElseThrow()) {
            assertThat(next.port()).isEqualTo(reservation.port());
        }
    }

    @Test
    void portOfAnAppThatHasJustEndedIsBetterThanNone() throws IOException {
        int port;
        try (var reservation = Ports.parse("28000-31999").reserve().orElseThrow();
                var app = new ServerSocket(reservation.port(), 1, InetAddress.getLoopbackAddress());
                var client = new Socket(InetAddress.getLoopbackAddress(), reservation.port())) {
            port = reservation.port();
            app.accept().close(); // Closing first leaves the app's end in TIME_WAIT.
            assertThat(client.getInputStream().read()).isNegative();
        }

        try (var again = Ports.parse(port + "-" + port).reserve().orElseThrow()) {
            assertThat(again.port()).isEqualTo(port);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "3000", "80-90", "4000-3000", "3000-70000", "a-b", "3000-4000-5000"})
    void badRangeIsRefused(String range) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Ports.parse(range))
                .withMessageContaining("is not a range");
    }
}
