package lamplighter.box.apps;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static lamplighter.box.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.Scanner;
import java.util.TreeMap;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Symptoms;
import lamplighter.runner.run.Ending;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The box stands in for a sender that has left on hearing the status. The test plays the sender and the app. */
@Timeout(120)
class DeliveryTest {
    /** It fits in the app's socket, so TCP shows nothing of how it is read. */
    private static final int BODY = 50_000;

    @AutoClose
    private final AppFixture fixture = new AppFixture();

    @AutoClose
    private final ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());

    @AutoClose
    private Socket sender;

    @AutoClose
    private Socket app;

    DeliveryTest() throws IOException {}

    /** Node takes the end of its input for an abort, and drops what it has buffered. */
    @Test
    void anAppHearsOfThatOnlyOnceItHasEndedItsReply() throws Exception {
        acknowledge(BODY);
        sender.close();

        assertThat(app.getInputStream().readNBytes(BODY)).hasSize(BODY);
        app.setSoTimeout(2000);
        assertThatThrownBy(app.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

        app.setSoTimeout(0);
        app.getOutputStream().write("0\r\n\r\n".getBytes(US_ASCII));
        assertThat(app.getInputStream().read()).isEqualTo(-1);
        assertThat(fixture.tenure.symptoms).isEmpty();
    }

    @Test
    void theRequestCountsForAsLongAsTheAppReadsFromItsSocketThoughItWritesMeanwhile() throws Exception {
        fixture.drainTimeout = Duration.ofSeconds(2);
        acknowledge(BODY);
        sender.close();

        eventually("the box has surveyed its apps", () -> !fixture.apps.load().isEmpty());
        for (int left = BODY; left > 0; left -= 1000) {
            assertThat(fixture.apps.load()).anyMatch(load -> load.open() == 1);
            assertThat(app.getInputStream().readNBytes(1000)).hasSize(1000);
            app.getOutputStream().write("1\r\n.\r\n".getBytes(US_ASCII));
            Thread.sleep(150);
        }
        app.getOutputStream().write("0\r\n\r\n".getBytes(US_ASCII));

        eventually("no request is open", () -> fixture.apps.load().stream().allMatch(load -> load.open() == 0));
    }

    /** As Node does, which takes the rest of the body out of its socket long before it has stored that. */
    @Test
    void anAppThatWasSlowToReadHasAsLongAgainForItsOwnBuffer() throws Exception {
        fixture.drainTimeout = Duration.ofSeconds(1);
        acknowledge(BODY);
        sender.close();

        for (int left = BODY; left > 0; left -= 500) {
            assertThat(app.getInputStream().readNBytes(500)).hasSize(500);
            Thread.sleep(100);
        }

        assertThat(isHungUpOnWhileItReportsProgress()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"50000, text/plain", "50000, text/event-stream", "100, text/plain", "100, text/event-stream"})
    void oneWhoseBufferTookAllAtOnceIsKeptAwakeAndConnected(int length, String type) throws Exception {
        fixture.drainTimeout = Duration.ofMillis(200);
        readAllAndBeLeft(length, type);

        assertThat(isHungUpOnWhileItReportsProgress()).isFalse();
        eventually("it counts", () -> fixture.apps.load().stream().anyMatch(load -> load.open() == 1));
        assertThat(fixture.tenure.symptoms).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/slow-app-loses-its-own-buffer.md", withExceptions = Gap.class)
    void evenIfItKeepsAnotherVisitorWaiting() throws Exception {
        readAllAndBeLeft(100, "text/plain");

        var _ = fixture.get("shop");

        try (var _ = acceptRequest()) {
            for (int round = 0; round < 20; round++) {
                if (isHungUpOnWhileItReportsProgress()) {
                    throw new Gap();
                }
            }
        }
    }

    @Test
    void aDownloadLearnsThatItsVisitorHasGoneAndItsOwnerIsTold() throws Exception {
        fixture.drainTimeout = Duration.ofSeconds(1);
        readAllAndBeLeft(100, "text/csv");
        byte[] chunk = ("4000\r\n" + "x".repeat(0x4000) + "\r\n").getBytes(US_ASCII);

        assertThatThrownBy(() -> {
                    while (true) {
                        app.getOutputStream().write(chunk);
                        Thread.sleep(5);
                    }
                })
                .isInstanceOf(IOException.class);

        eventually("it is noted", () -> fixture.tenure.symptoms.contains(Symptoms.Kind.CUT_UPLOAD));
    }

    @Test
    void soDoesAnyStreamWhileItsAppAnswersNobodyElse() throws Exception {
        readAllAndBeLeft(100, "application/x-ndjson");

        var _ = fixture.get("shop");

        try (var _ = acceptRequest()) {
            for (int round = 1; !isHungUpOnWhileItReportsProgress(); round++) {
                assertThat(round).as("rounds of three seconds").isLessThan(20);
            }
        }
        assertThat(fixture.tenure.symptoms).contains(Symptoms.Kind.CUT_UPLOAD);
    }

    @Test
    void aWithheldAnswerOfAnAppThatDiesDuringTheUploadIsNoSuccess() throws Exception {
        fixture.listensAtOnce = false;
        sender = fixture.open().sendOnSocket("shop", "/", "Content-Length: " + 2 * BODY + "\r\n");
        sender.getOutputStream().write(new byte[BODY]);
        AppFixture.FakeRun run = fixture.nextRun();
        run.announce(server.getLocalPort());
        app = acceptRequest();
        assertThat(app.getInputStream().readNBytes(BODY)).hasSize(BODY);
        app.getOutputStream().write("HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n".getBytes(US_ASCII));

        run.end(Ending.other("killed"));
        app.close();

        assertThat(new Scanner(sender.getInputStream(), US_ASCII).nextLine()).startsWith("HTTP/1.1 502");
    }

    private void readAllAndBeLeft(int length, String type) throws Exception {
        acknowledge(length, type);
        assertThat(app.getInputStream().readNBytes(length)).hasSize(length);
        sender.close();
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    private boolean isHungUpOnWhileItReportsProgress() throws InterruptedException {
        try {
            for (int i = 0; i < 30; i++) {
                app.getOutputStream().write("1\r\n.\r\n".getBytes(US_ASCII));
                Thread.sleep(100);
            }
            return false;
        } catch (IOException _) {
            return true;
        }
    }

    /** The edge still has half of the body. */
    @Test
    void aLapseThatOutlastsEveryHeldReplyCutsNoneOfTheBody() throws Exception {
        acknowledge(2 * BODY);
        var other = fixture.get("shop");
        try (var _ = acceptRequest()) {
            fixture.tenure.leaseRunning = false;
            fixture.apps.freeze();
            assertThat(other.get().statusCode()).isEqualTo(504);
        }
        fixture.tenure.leaseRunning = true;
        fixture.apps.thaw();

        sender.getOutputStream().write(new byte[BODY]);
        sender.close();

        assertThat(app.getInputStream().readNBytes(2 * BODY)).hasSize(2 * BODY);
    }

    @Test
    void norDoesAVolumeThatCannotBeSaved() throws Exception {
        var keeper = new UnsavingKeeper(fixture.traffic);
        fixture.keeper = keeper;
        fixture.tenure.app("shop").state = new AppTenure.State.Known(
                null,
                new Definition(1, new TreeMap<>(Map.of("volume", "/data"))),
                null,
                new AppVolume("shop-1", null, 1));
        acknowledge(2 * BODY);
        keeper.written = 1;
        app.getOutputStream().write("1\r\n.\r\n".getBytes(US_ASCII));
        var other = fixture.get("shop");
        try (var second = acceptRequest()) {
            second.getOutputStream().write("HTTP/1.1 204 No Content\r\n\r\n".getBytes(US_ASCII));
            assertThat(other.get().statusCode()).isEqualTo(503);
        }

        sender.getOutputStream().write(new byte[BODY]);
        sender.close();

        assertThat(app.getInputStream().readNBytes(2 * BODY)).hasSize(2 * BODY);
    }

    private void acknowledge(int length) throws Exception {
        acknowledge(length, "text/plain");
    }

    /** Leaves up to {@link #BODY} bytes sent and unread. */
    private void acknowledge(int length, String type) throws Exception {
        fixture.listensAtOnce = false;
        sender = fixture.open().sendOnSocket("shop", "/", "Content-Length: " + length + "\r\n");
        sender.getOutputStream().write(new byte[Math.min(length, BODY)]);
        fixture.nextRun().announce(server.getLocalPort());
        app = acceptRequest();
        String head = "HTTP/1.1 200 OK\r\nContent-Type: " + type + "\r\nTransfer-Encoding: chunked\r\n\r\n";
        app.getOutputStream().write(head.getBytes(US_ASCII));
        assertThat(new Scanner(sender.getInputStream(), US_ASCII).findWithinHorizon("HTTP/1.1 200", 0))
                .isNotNull();
    }

    /** Reads just its head. The box first connects only to see that the app listens. */
    private Socket acceptRequest() throws IOException {
        Socket next = server.accept();
        InputStream input = next.getInputStream();
        var head = new StringBuilder();
        while (!head.toString().endsWith("\r\n\r\n")) {
            int one = input.read();
            if (one < 0) {
                next.close();
                return acceptRequest();
            }
            head.append((char) one);
        }
        return next;
    }
}
