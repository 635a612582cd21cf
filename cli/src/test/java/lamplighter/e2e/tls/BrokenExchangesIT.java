package lamplighter.e2e.tls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lamplighter.e2e.tls.TerminatorsIT.curl;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import lamplighter.e2e.Cluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Each recipe in {@code deploy/tls}, when its edge or its visitor hangs up. The edge is a stand-in, and the client prefers HTTP/2. */
@Timeout(180)
@ParameterizedClass
@ValueSource(strings = {"caddy", "nginx", "haproxy"})
class BrokenExchangesIT {
    private static final String SHOP = "shop.demo.example";
    private static final String PART = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\npart\r\n";

    private final AtomicInteger unanswered = new AtomicInteger();
    private final AtomicInteger streamsEnded = new AtomicInteger();

    @AutoClose
    private ServerSocket edge;

    @AutoClose
    private Terminator terminator;

    @Parameter
    String name;

    @BeforeEach
    void start(@TempDir Path dir) throws Exception {
        edge = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
        Thread.startVirtualThread(this::accept);
        String address = "127.0.0.1:" + edge.getLocalPort();
        terminator = Terminator.named(name, dir, address, address);
        curl(terminator, SHOP, "--fail").orFail();
    }

    @Test
    void aRequestIsNotSentAgainWhenTheEdgeHangsUpOnIt() throws Exception {
        assertThat(curl(terminator, SHOP, "--fail", "--request-target", "/hang-up")
                        .exit())
                .isNotZero();

        assertThat(unanswered).hasValue(1);
    }

    @Test
    void aReplyThatIsCutDoesNotLookWhole() throws Exception {
        assertThat(curl(terminator, SHOP, "--request-target", "/cut").exit()).isNotZero();
    }

    @Test
    void aClientThatCouldNotSeeACutIsRefused() throws Exception {
        assertThat(curl(terminator, SHOP, "--http1.0", "--no-alpn", "--include", "--request-target", "/cut")
                        .orFail())
                .containsPattern("^HTTP/1.[01] 505");
    }

    @Test
    void aVisitorWhoLeavesAQuietStreamFreesItsPlace() throws Exception {
        var _ = curl(terminator, SHOP, "--request-target", "/stream", "--max-time", "3");

        await().atMost(Cluster.PATIENCE).until(() -> streamsEnded.get() == 1);
    }

    private void accept() {
        try {
            while (true) {
                Socket socket = edge.accept();
                Thread.startVirtualThread(() -> serve(socket));
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private void serve(Socket socket) {
        String target = "";
        try (socket) {
            var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            for (List<String> head = head(in); !head.isEmpty(); head = head(in)) {
                target = head.getFirst().split(" ", -1)[1];
                if (target.equals("/hang-up")) {
                    unanswered.incrementAndGet();
                    return;
                }
                boolean inPart = target.equals("/cut") || target.equals("/stream");
                socket.getOutputStream()
                        .write((inPart ? PART : "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n").getBytes(UTF_8));
                if (target.equals("/cut")) {
                    Thread.sleep(300); // So that the terminator has begun its own reply.
                    return;
                }
            }
        } catch (IOException | UncheckedIOException | InterruptedException _) {
            // A reset ends it as a close does.
        } finally {
            streamsEnded.addAndGet(target.equals("/stream") ? 1 : 0);
        }
    }

    private static List<String> head(BufferedReader in) {
        return in.lines().takeWhile(line -> !line.isEmpty()).toList();
    }
}
