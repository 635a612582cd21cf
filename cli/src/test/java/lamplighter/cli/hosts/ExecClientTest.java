package lamplighter.cli.hosts;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.transport.http.ExecMessages;
import org.junit.jupiter.api.Test;

class ExecClientTest {
    private static final String KEY = "Sec-WebSocket-Key: ";
    private static final byte[] ONE_BYTE_OF_OUTPUT = {(byte) 0x82, 2, ExecMessages.STDOUT, 'x'};

    @Test
    void aCutThatComesWhileOutputIsWrittenIsNoSilence() throws Exception {
        var client = new ExecClient();
        HttpClient http = HttpClient.newHttpClient();
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<WebSocket> opened = http.newWebSocketBuilder()
                    .buildAsync(URI.create("ws://127.0.0.1:" + server.getLocalPort()), client);
            Socket edge = server.accept();
            greet(edge);
            WebSocket socket = opened.join();
            edge.getOutputStream().write(ONE_BYTE_OF_OUTPUT);
            var slowOutput = new OutputStream() {
                @Override
                public void write(int piece) throws IOException {
                    edge.shutdownOutput();
                    // The client must see the end now. A loaded machine can only make this test pass.
                    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                    edge.close();
                }
            };

            ExecMessages.End end = client.follow(
                    socket,
                    new ExecMessages.Start(List.of("cat")),
                    InputStream.nullInputStream(),
                    slowOutput,
                    slowOutput);

            assertThat(end.error()).contains("cut off");
        } finally {
            http.shutdownNow();
        }
    }

    private static void greet(Socket edge) throws Exception {
        String key = new BufferedReader(new InputStreamReader(edge.getInputStream(), US_ASCII))
                .lines()
                .filter(line -> line.startsWith(KEY))
                .findFirst()
                .orElseThrow()
                .substring(KEY.length());
        byte[] proof = MessageDigest.getInstance("SHA-1")
                .digest((key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(US_ASCII));
        edge.getOutputStream()
                .write(
                        ("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: "
                                        + Base64.getEncoder().encodeToString(proof) + "\r\n\r\n")
                                .getBytes(US_ASCII));
    }
}
