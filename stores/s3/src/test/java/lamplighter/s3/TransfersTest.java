package lamplighter.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.ProgressivePromise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import org.junit.jupiter.api.Test;

class TransfersTest {
    private static final int STEP = 32 << 10;
    private static final int STEPS = 110;

    private final EmbeddedChannel time = new EmbeddedChannel();

    @Test
    void aCallIsGivenUpOrSentAgainOnlyOnceItHasStoppedMoving() {
        time.freezeTime();
        var transfers = new Transfers(time.eventLoop());
        ProgressivePromise<Reply> reply = time.eventLoop().newProgressivePromise();
        transfers.watch("PUT a", true, Caller.TIMEOUT, reply);
        assertThat(transfers.isMoving("PUT a")).isFalse();

        for (int second = 0; second < 4; second++) {
            reply.tryProgress(second, -1);
            pass(1000);
        }
        assertThat(transfers.isMoving("PUT a")).isTrue();
        assertThat(transfers.isLinkFull(true)).isTrue();
        assertThat(transfers.isLinkFull(false)).isFalse();

        pass(8000);
        assertThat(transfers.isMoving("PUT a")).isFalse();
        assertThat(transfers.isLinkFull(true)).isFalse();
        assertThat(reply.isDone()).isFalse();
        pass(1000);
        assertThat(reply.cause()).hasMessageContaining("no reply within");
    }

    @Test
    void aPutAndAGetFinishOverALinkThatNeedsLongerThanTheTimeout() throws IOException {
        try (var listener = new ServerSocket()) {
            listener.setReceiveBufferSize(STEP);
            listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            var client = new Client(URI.create("http://127.0.0.1:" + listener.getLocalPort()));

            var put =
                    client.<PutResult>start((s3, reply) -> s3.put(new Write("a", null, new byte[STEP * STEPS]), reply));
            var get = client.<GetResult>start((s3, reply) -> s3.get("b", null, reply));
            for (int i = 0; i < 2; i++) {
                Socket socket = listener.accept();
                Thread.startVirtualThread(() -> serveSlowly(socket));
            }

            assertThat(put.join()).isInstanceOf(PutResult.Applied.class);
            assertThat(get.join()).isInstanceOf(GetResult.Found.class);
        }
    }

    private static void serveSlowly(Socket socket) {
        try (socket) {
            var head = new StringBuilder();
            while (!head.toString().endsWith("\r\n\r\n")) {
                head.append((char) socket.getInputStream().readNBytes(1)[0]);
            }
            boolean isPut = head.charAt(0) == 'P';
            byte[] reply = ScriptedServer.reply(
                            200,
                            isPut ? "" : "x".repeat(STEP * STEPS),
                            "ETag: \"1\"",
                            "x-amz-request-id: 1",
                            ScriptedServer.DATE.replace("Date", "Last-Modified"))
                    .getBytes(ISO_8859_1);
            int sent = 0;
            for (int i = 0; i < STEPS; i++) {
                Thread.sleep(100);
                if (isPut) {
                    socket.getInputStream().readNBytes(STEP);
                } else {
                    socket.getOutputStream().write(reply, sent, STEP);
                    sent += STEP;
                }
            }
            socket.getOutputStream().write(reply, sent, reply.length - sent);
        } catch (IOException | InterruptedException _) {
            // The client has given up, which the test reports.
        }
    }

    private void pass(int millis) {
        time.advanceTimeBy(millis, MILLISECONDS);
        time.runPendingTasks();
    }
}
