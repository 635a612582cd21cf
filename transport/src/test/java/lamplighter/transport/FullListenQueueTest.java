package lamplighter.transport;

import static lamplighter.transport.RelayTest.GET;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import lamplighter.transport.http.Upstream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests wait for an app that is slow to accept, and that promises nothing about its connections. */
class FullListenQueueTest {
    private static final String OK = RelayTest.OK.replace(RelayTest.KEPT, "");

    @AutoClose
    private final Chain chain = new Chain();

    @AutoClose
    private final ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

    private final List<RawClient> clients = new ArrayList<>();
    private final Semaphore reused = new Semaphore(0);
    private final AtomicInteger lost = new AtomicInteger();

    private interface Worker {
        void serve(Socket connection) throws IOException, InterruptedException;
    }

    FullListenQueueTest() throws IOException {
        var app = Upstream.app("busy", "127.0.0.1:" + port.getLocalPort());
        chain.onBox = exchange -> exchange.forward(app);
    }

    @AfterEach
    void closeClients() throws IOException {
        for (RawClient client : clients) {
            client.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {GET, "POST / HTTP/1.1\nHost: a\nContent-Length: 2\n\nhi"})
    void everyRequestIsAnsweredOnAConnectionOfItsOwn(String request) throws Exception {
        queueUp(40, request);
        startWorkers(2, connection -> {
            try {
                answerAll(connection);
            } finally {
                Thread.sleep(300); // So that the queue stays full.
            }
        });

        allAreAnswered();
        assertThat(reused.availablePermits()).isZero();
    }

    @Test
    void workersThatCloseWithoutSayingSoLoseNoRequest() throws Exception {
        queueUp(60, GET);
        startWorkers(3, connection -> answerOneAndClose(connection, 20));

        allAreAnswered();
        assertThat(lost).hasValue(0);
    }

    @Test
    void norDoesOneThatStallsBeforeItCloses() throws Exception {
        queueUp(6, GET);
        startWorkers(1, connection -> answerOneAndClose(connection, 400));

        allAreAnswered();
        assertThat(lost).hasValue(0);
    }

    private void queueUp(int requests, String request) throws IOException, InterruptedException {
        while (clients.size() < requests) {
            clients.add(chain.client().send(request));
        }
        Thread.sleep(1000);
    }

    private void allAreAnswered() throws IOException {
        for (RawClient client : clients) {
            assertThat(client.read().status()).isEqualTo(200);
        }
    }

    /** Each serves one connection at a time. */
    private void startWorkers(int count, Worker worker) {
        for (int i = 0; i < count; i++) {
            Thread.ofPlatform().daemon().start(() -> {
                while (!port.isClosed()) {
                    try (Socket connection = port.accept()) {
                        worker.serve(connection);
                    } catch (IOException | InterruptedException _) {
                        // The box has closed the connection, or the test is over.
                    }
                }
            });
        }
    }

    private void answerAll(Socket socket) throws IOException {
        var connection = new RawClient(socket);
        connection.read();
        while (true) {
            connection.send(OK).read();
            reused.release();
        }
    }

    private void answerOneAndClose(Socket socket, long afterMillis) throws IOException, InterruptedException {
        var connection = new RawClient(socket);
        connection.read();
        connection.send(OK);
        Thread.sleep(afterMillis);
        lost.addAndGet(socket.getInputStream().available());
    }
}
