package lamplighter.e2e.containers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lamplighter.e2e.Cluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.List;
import lamplighter.e2e.Daemon;
import lamplighter.runner.network.Destination;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No packet of a container overtakes a write to its volume. Its peer and its name server are in this test's own network namespace. */
class VolumePacketsIT {
    private static final int MILLIS = (int) PATIENCE.toMillis();

    /** For what must not happen. A loaded machine can only make such a test pass. */
    private static final int SILENCE_MILLIS = 500;

    private static final String CONNECT = "nc " + Machine.OWN + " 81";

    private VolumeBox box;
    private ServerSocket peer;

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        TestImages.assumeContainersCanRun();
        TestImages.sh("ip address replace $1/32 dev lo", Machine.OWN);
        peer = new ServerSocket(81, 10, InetAddress.ofLiteral(Machine.OWN));
        peer.setSoTimeout(MILLIS);
        box = new VolumeBox(dir, Destination.parse(Machine.OWN + ":81"));
    }

    @AfterEach
    void stop() throws IOException {
        peer.close();
        box.close();
    }

    @Test
    void dataAndLookupsWaitForEarlierWritesAndAcknowledgementsDoNot() throws IOException {
        VolumeBox.Volume volume = box.open("shop");
        volume.lazy = List.of("*.log");
        VolumeBox.Container app = volume.start("/data");
        try (var names = new DatagramSocket(53, InetAddress.ofLiteral(VolumeBox.NAME_SERVER));
                Socket _ = app.begin(CONNECT + " -e sh");
                Socket session = peer.accept()) {
            box.bucket.setCut(true);
            tell(session, "echo a >/data/a.log; echo lazy");
            assertThat(hear(session, MILLIS)).isEqualTo("lazy");

            tell(
                    session,
                    "echo a >/data/a; echo wrote; nslookup shop.example >/dev/null & head -c 20000000 >/data/a.log");
            await().atMost(PATIENCE).until(() -> app.sh("pidof head").matches("\\d+"));
            session.getOutputStream().write(new byte[8_000_000]);
            await().atMost(PATIENCE).until(() -> Long.parseLong(app.sh("wc -c </data/a.log")) > 7_000_000);

            assertThatThrownBy(() -> hear(session, SILENCE_MILLIS)).isInstanceOf(SocketTimeoutException.class);
            assertThatThrownBy(() -> hear(names, SILENCE_MILLIS)).isInstanceOf(SocketTimeoutException.class);
            box.bucket.setCut(false);
            assertThat(hear(session, MILLIS)).isEqualTo("wrote");
            assertThat(volume.counters().saved())
                    .isGreaterThanOrEqualTo(volume.counters().written());
            hear(names, MILLIS);
        }
    }

    @Test
    void whatARunSentLastArrivesOnceSavedEvenAfterItsVolumeIsClosed() throws IOException {
        VolumeBox.Volume volume = box.open("shop");
        VolumeBox.Container app = volume.start("/data");
        try (Socket _ = app.begin(CONNECT + " -e sh");
                Socket session = peer.accept()) {
            box.bucket.setCut(true);
            tell(session, "echo a >/data/a; head -c 20000 /dev/zero; : >/sent");
            await().atMost(PATIENCE).until(() -> app.sh("ls /sent").equals("/sent"));
            app.kill();
            assertThatThrownBy(() -> hear(session, SILENCE_MILLIS)).isInstanceOf(SocketTimeoutException.class);

            box.bucket.setCut(false);
            volume.close();

            session.setSoTimeout(MILLIS);
            assertThat(session.getInputStream().readAllBytes()).hasSize(20_000);
        }
    }

    @Test
    void nothingThatWaitedPassesOnceTheKeeperIsDeadAndItsPeerIsReset() throws IOException {
        VolumeBox.Container app = box.open("shop").start("/data");
        try (Socket _ = app.begin(CONNECT + " -e sh");
                Socket session = peer.accept()) {
            box.bucket.setCut(true);
            tell(session, "echo a >/data/a; echo wrote; : >/sent");
            await().atMost(PATIENCE).until(() -> app.sh("ls /sent").equals("/sent"));

            Daemon.signal("KILL", List.of(box.keeper().orElseThrow()));
            app.end();

            // Any byte that had arrived would be read first.
            session.setSoTimeout(MILLIS / 4);
            assertThatThrownBy(session.getInputStream()::read).hasMessageContaining("reset");
        }
    }

    private static void tell(Socket session, String script) throws IOException {
        session.getOutputStream().write((script + "\n").getBytes(UTF_8));
    }

    private static String hear(Socket session, int millis) throws IOException {
        session.setSoTimeout(millis);
        return new BufferedReader(new InputStreamReader(session.getInputStream(), UTF_8)).readLine();
    }

    private static void hear(DatagramSocket names, int millis) throws IOException {
        names.setSoTimeout(millis);
        names.receive(new DatagramPacket(new byte[512], 512));
    }
}
