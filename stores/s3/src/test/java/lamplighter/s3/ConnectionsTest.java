package lamplighter.s3;

import static lamplighter.s3.ScriptedServer.error;
import static lamplighter.s3.ScriptedServer.reply;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Clock;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.http.SdkHttpMethod;

/** The store's name has two addresses. */
@Timeout(60)
class ConnectionsTest {
    private final InetAddress[] addresses = {InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.3")};
    private final ServerSocket listener = new ServerSocket(0, 16, addresses[0]);
    private final ScriptedServer first = new ScriptedServer(listener);
    private final ScriptedServer second =
            new ScriptedServer(new ServerSocket(listener.getLocalPort(), 16, addresses[1]));
    private final StoreConfig config = Client.config(first.endpoint("http://store.test"), Client.S3, null, null);
    private volatile InetAddress[] named = addresses;
    private final Connections connections = new Connections(Client.LOOP, config, _ -> named, HttpBucket.UNPOOLED);

    ConnectionsTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        first.close();
        second.close();
    }

    private Promise<Reply> send() {
        Promise<Reply> reply = Client.LOOP.newPromise();
        var request = Client.S3
                .credentials()
                .resolve()
                .sign(
                        new Request(SdkHttpMethod.GET, "roster", Map.of(), Map.of()),
                        config.address(),
                        Clock.systemUTC());
        Client.LOOP.execute(() -> connections.send(request, false, reply));
        return reply;
    }

    private int status() {
        return send().syncUninterruptibly().getNow().status();
    }

    @Test
    void anAddressThatAnswersWithErrorsIsLeftUntilTheOtherFailsToo() {
        first.script = _ -> error(500, "InternalError");
        assertThat(new int[] {status(), status(), status()}).containsExactly(500, 204, 204);

        first.script = _ -> reply(204, "");
        second.script = _ -> error(502, "BadGateway");
        assertThat(new int[] {status(), status(), status()}).containsExactly(502, 204, 204);
    }

    @Test
    void theNextCopyOfAStalledCallGoesElsewhere() throws InterruptedException {
        var end = new CountDownLatch(1);
        first.script = _ -> {
            end.await();
            return reply(204, "");
        };
        var stalled = send();
        while (first.requests.isEmpty()) {
            Thread.sleep(10);
        }
        Thread.sleep(Copies.STALLED.plusMillis(100));

        assertThat(status()).isEqualTo(204);
        assertThat(stalled.isDone()).isFalse();
        end.countDown();
    }

    @Test
    void aCallThatCannotConnectGoesOnToTheNextAddress() throws IOException {
        first.close();
        assertThat(status()).isEqualTo(204);
    }

    @Test
    void aThrottleIsNoFaultOfTheAddress() {
        first.script = _ -> error(503, "SlowDown");
        assertThat(new int[] {status(), status()}).containsExactly(503, 503);
        assertThat(first.connections).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"503, SlowDownRead", "404, NoRoute", "404, NoSuchBucket", "403, AccessDenied"})
    void anAddressThatNeverGivesAVerdictIsLeft(int status, String code) {
        first.script = _ -> error(status, code);
        assertThat(new int[] {status(), status(), status(), status(), status()})
                .containsExactly(status, status, status, 204, 204);
    }

    @Test
    void aWorkingAddressIsLeftSoonAfterItHasLeftDns() throws InterruptedException {
        status();
        named = new InetAddress[] {addresses[1]};
        while (second.requests.isEmpty()) {
            assertThat(status()).isEqualTo(204);
            Thread.sleep(200);
        }
    }
}
