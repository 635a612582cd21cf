package lamplighter.runner.guard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static lamplighter.runner.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import lamplighter.node.NetworkNamespace;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The test is an app's database. The app keeps one connection idle, and has written more to the other than has been read. */
class LateDataTest {
    private static final int WRITTEN = 100_000;

    @TempDir
    Path folder;

    @AutoClose
    private GuardFixture fixture;

    @AutoClose
    private ServerSocket database;

    @AutoClose
    private Socket idle;

    @AutoClose
    private Socket busy;

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "::1"})
    void aKilledAppsSocketsCloseAndSendNoDataAfterTheLease(String address) throws Exception {
        connect(address);
        lapse();
        fixture.tell(runs -> runs.kill(1));
        eventually("it is gone", () -> fixture.gone.containsKey(1));
        fixture.lease("next", ofHours(1));

        assertThat(idle.getInputStream().read()).isEqualTo(-1);
        assertThat(readToTheEnd()).isLessThan(WRITTEN);
    }

    @Test
    void aStoppedAppsDataArrivesThoughItsRunIsGone() throws Exception {
        connect("127.0.0.1");
        stop();

        assertThat(readToTheEnd()).isEqualTo(WRITTEN);
    }

    @Test
    void butNotOnceItsSuccessorMayAct() throws Exception {
        connect("127.0.0.1");
        stop();

        fixture.tell(runs -> runs.cut(1, true));
        eventually("the guard says that a successor may act", () -> fixture.silent.contains(1));

        assertThat(readToTheEnd()).isLessThan(WRITTEN);
    }

    @Test
    void andThoughItsBoxThenLeaves() throws Exception {
        connect("127.0.0.1");
        stop();
        fixture.giveUpTheLease();

        assertThat(readToTheEnd()).isEqualTo(WRITTEN);
    }

    @Test
    void butNotIfTheLeaseHadLapsed() throws Exception {
        connect("127.0.0.1");
        stop();
        lapse();
        fixture.giveUpTheLease();

        assertThat(readToTheEnd()).isLessThan(WRITTEN);
    }

    @Test
    void unlessItResumes() throws Exception {
        connect("127.0.0.1");
        stop();
        int rest = lapseAndHoldTheRest();
        GuardFixture.ofCommand(folder, "").close(); // A guard that ends looks at its neighbours' sockets too.

        fixture.setLapsed(false);

        assertThat(readToTheEnd()).isEqualTo(rest);
    }

    @Test
    void andThoughItsBoxLeavesAsItResumes() throws Exception {
        connect("127.0.0.1");
        stop();
        int rest = lapseAndHoldTheRest();

        fixture.setLapsed(false);
        fixture.giveUpTheLease();
        endTheGuard();

        assertThat(readToTheEnd()).isEqualTo(rest);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ifItCannotResumeTheSocketIsNotLeftToTimeOut(boolean isGivenUp) throws Exception {
        connect("127.0.0.1");
        stop();
        int rest = lapseAndHoldTheRest();

        if (isGivenUp) {
            fixture.giveUpTheLease();
        } else {
            fixture.lease("next", ofHours(1));
        }

        eventually("it is reset", () -> appsSocket().isEmpty());
        assertThat(readToTheEnd()).isLessThan(rest);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/G561-lapse-drops-a-stopped-apps-data.md", withExceptions = Gap.class)
    void aStoppedAppsDataOutlastsALapseOfAnyLength() throws Exception {
        connect("127.0.0.1", 40_000);
        stop();
        int rest = lapseAndHoldTheRest();
        awaitTheSocketsTimeout();

        fixture.setLapsed(false);

        if (readToTheEnd() < rest) {
            throw new Gap();
        }
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    @Test
    void aGuardThatEndsLeavesNoConnectionOpen() throws Exception {
        connect("127.0.0.1");
        lapse();
        endTheGuard();

        assertThat(readToTheEnd()).isLessThan(WRITTEN);
    }

    /** As in an upgrade, where that may be the end of a reply. */
    @Test
    void aGuardThatIsDismissedDuringTheLeaseLetsAnEndedAppsDataGo() throws Exception {
        connect("127.0.0.1");
        fixture.dismiss();
        lapse();
        endTheGuard();

        assertThat(readToTheEnd()).isEqualTo(WRITTEN);
    }

    @Test
    void aFrozenAppsDataWaitsForTheLeaseToResume() throws Exception {
        connect("127.0.0.1");
        int rest = lapseAndHoldTheRest();

        fixture.setLapsed(false);

        busy.setSoTimeout(60_000);
        assertThat(busy.getInputStream().readNBytes(rest)).hasSize(rest);
    }

    /** It is thawed once TCP's own next try is over 45 s away. */
    @Test
    void andThenLeavesThoughTcpHasBackedOff() throws Exception {
        connect("127.0.0.1");
        int rest = lapseAndHoldTheRest();
        for (int looks = 0; !appsSocket().matches("(?s).*timer:.\\w+,(\\dmin|(4[6-9]|5\\d)sec).*"); looks++) {
            assertThat(looks).isLessThan(300);
            Thread.sleep(1000);
        }

        fixture.setLapsed(false);

        busy.setSoTimeout(40_000);
        assertThat(busy.getInputStream().readNBytes(rest)).hasSize(rest);
    }

    /** As a container's socket is. Its route puts TCP's own next try 100 s away. */
    @Test
    void likewiseFromANetworkNamespaceOfItsOwn() throws Exception {
        fixture = GuardFixture.ofCommand(folder, """
            PATH=$PATH:/usr/sbin
            exec unshare --net sh -c 'ip link set lo up
            ip route change local 127.0.0.1 dev lo table local rto_min 100s
            echo $$ >pid
            until [ -e listening ]; do sleep 0.05; done
            exec /usr/bin/python3 -c "$0" >written' '
            import socket, time
            busy = socket.create_connection(("127.0.0.1", 5432))
            busy.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
            print(busy.send(bytes(100_000)), flush=True)
            time.sleep(600)'
            """);
        fixture.lease(ofHours(1));
        fixture.start(1, "shop");
        eventually("it has its namespace", () -> !fixture.lines("pid").isEmpty());
        database = NetworkNamespace.of(Long.parseLong(fixture.lines("pid").getFirst()))
                .inside(ServerSocketChannel::open)
                .socket();
        database.setReceiveBufferSize(4096);
        database.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 5432));
        Files.createFile(folder.resolve("listening"));
        busy = database.accept();
        eventually("it has written", () -> fixture.lines("written").contains("" + WRITTEN));
        int rest = lapseAndHoldTheRest();
        var listings = new Semaphore(0);
        fixture.beforeListing = listings::release;
        listings.acquire(2);

        fixture.setLapsed(false);

        busy.setSoTimeout(60_000);
        assertThat(busy.getInputStream().readNBytes(rest)).hasSize(rest);
    }

    @Test
    void ifTheKernelGivesUpOnThatDataTheDatabaseIsTold() throws Exception {
        connect("127.0.0.1", 40_000);
        lapse();

        assertThat(readToTheEnd()).isLessThan(WRITTEN);
    }

    @Test
    void evenIfItDoesSoAsTheGuardListsTheSockets() throws Exception {
        connect("127.0.0.1", 40_000);
        int rest = lapseAndHoldTheRest();
        var listings = new Semaphore(1);
        fixture.beforeListing = listings::acquireUninterruptibly;
        try {
            eventually("one listing is over, and the next waits", listings::hasQueuedThreads);
            awaitTheSocketsTimeout();
        } finally {
            listings.release(1000);
        }

        assertThat(readToTheEnd()).isLessThan(rest);
    }

    /** As when a machine wakes from a pause, the app is neither frozen nor killed. */
    @Test
    void noDataLeavesAfterTheLeaseThoughTheGuardDoesNotRun() throws Exception {
        connect("127.0.0.1");

        int read = fixture.whileStalledPastTheLease(this::readUntilSilence);

        assertThat(read).isLessThan(WRITTEN);
    }

    private void connect(String address) throws Exception {
        connect(address, 0);
    }

    private void connect(String address, int timeoutMillis) throws Exception {
        assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral(address)) != null);
        database = new ServerSocket();
        database.setReceiveBufferSize(4096);
        database.setSoTimeout(60_000);
        database.bind(new InetSocketAddress(address, 0));
        fixture = GuardFixture.ofCommand(folder, """
            exec /usr/bin/python3 -c '
            import socket, time
            idle, busy = [socket.create_connection(("%s", %d)) for _ in range(2)]
            busy.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
            busy.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, %d)
            print(busy.send(bytes(100_000)), flush=True)
            time.sleep(600)' >written
            """.formatted(address, database.getLocalPort(), timeoutMillis));
        fixture.lease(ofHours(1));
        fixture.start(1, "shop");
        idle = database.accept();
        idle.setSoTimeout(60_000);
        busy = database.accept();
        eventually("it has written", () -> fixture.lines("written").contains("" + WRITTEN));
    }

    private void stop() throws Exception {
        fixture.tell(runs -> runs.stop(1));
        eventually("it is gone", () -> fixture.gone.containsKey(1));
    }

    private void lapse() throws Exception {
        fixture.setLapsed(true);
        eventually("it is frozen", () -> fixture.killAt == null);
    }

    /** Returns how many bytes the filter holds back. */
    private int lapseAndHoldTheRest() throws Exception {
        lapse();
        int rest = WRITTEN - readUntilSilence();
        assertThat(rest).isPositive();
        return rest;
    }

    private void endTheGuard() {
        try (var _ = fixture) {
            fixture = null;
        }
    }

    /** The states leave out a redial, which has the same ports. */
    private String appsSocket() throws IOException {
        String ends = "sport = " + busy.getPort() + " and dport = " + busy.getLocalPort();
        return new String(
                new ProcessBuilder("ss", "-Htno", "state", "established", "state", "fin-wait-1", ends)
                        .start()
                        .getInputStream()
                        .readAllBytes(),
                UTF_8);
    }

    private void awaitTheSocketsTimeout() throws Exception {
        eventually("the kernel gives up", ofMinutes(3), () -> appsSocket().isEmpty());
    }

    /** Fails if the connection stays open. */
    private int readToTheEnd() throws IOException {
        busy.setSoTimeout(120_000);
        var received = new ByteArrayOutputStream();
        try {
            busy.getInputStream().transferTo(received);
        } catch (SocketException _) {
            // A reset ends it too.
        }
        return received.size();
    }

    private int readUntilSilence() throws IOException {
        busy.setSoTimeout(2000);
        int count = 0;
        try {
            while (busy.getInputStream().read() >= 0) {
                count++;
            }
        } catch (SocketTimeoutException _) {
            // That is the silence.
        }
        return count;
    }
}
