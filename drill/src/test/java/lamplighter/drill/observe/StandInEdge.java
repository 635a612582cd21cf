package lamplighter.drill.observe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/** An edge whose requests hang until a box is named to answer them. One that hangs is never answered. */
final class StandInEdge implements AutoCloseable {
    final Semaphore arrivals = new Semaphore(0);
    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
    private volatile Directory.Owner owner;

    StandInEdge() throws IOException {
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::handle);
        server.start();
    }

    InetSocketAddress address() {
        return server.getAddress();
    }

    void answerFrom(String box, long generation) {
        owner = new Directory.Owner(box, generation);
    }

    private void handle(HttpExchange exchange) throws IOException {
        Directory.Owner answering = owner;
        arrivals.release();
        if (answering != null) {
            byte[] body = """
                    {"app": "%s", "box": "%s", "generation": %d, "count": 0}""".formatted(
                            exchange.getRequestHeaders().getFirst("Host"), answering.box(), answering.generation())
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
