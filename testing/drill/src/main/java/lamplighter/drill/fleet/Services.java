package lamplighter.drill.fleet;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import lamplighter.drill.observe.Http;
import lamplighter.drill.record.Time;

/** What a container fleet needs from outside: a real registry, and a server that its apps can call. */
final class Services implements AutoCloseable {
    private static final long LONGEST_START = 60 * Time.SECOND;

    private final InetSocketAddress registryAddress;
    private final Process registry;
    private final HttpServer server;

    Services(Launcher launcher, InetSocketAddress registryAddress, InetSocketAddress serverAddress, Path work)
            throws IOException, InterruptedException {
        this.registryAddress = registryAddress;
        Path config = Files.writeString(
                work.resolve("registry.yml"), """
                version: 0.1
                log: {level: warn}
                storage: {filesystem: {rootdirectory: "%s"}}
                http: {addr: "%s"}
                """.formatted(work.resolve("registry"), Addresses.text(registryAddress)));
        registry = launcher.start("registry", List.of("docker-registry", "serve", config.toString()), Map.of());
        try (var http = new Http("registry", Time.SECOND, 1)) {
            long deadline = Time.now() + LONGEST_START;
            while (!http.call(Http.Request.get(registryAddress, "/v2/")).ok()) {
                if (!registry.isAlive() || Time.now() > deadline) {
                    throw launcher.failure("docker-registry did not start", "registry");
                }
                Time.sleep(25 * Time.MILLISECOND);
            }
        }
        server = HttpServer.create(serverAddress, 0, "/", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.start();
    }

    /** For the program that makes the images. */
    List<String> addresses() {
        return List.of(
                "--registry=" + Addresses.text(registryAddress),
                "--service=http://" + Addresses.text(server.getAddress()) + "/");
    }

    String boxFlag() {
        return "--app-allow=" + Addresses.text(server.getAddress());
    }

    /** It takes connections from now on, and answers none. */
    void freezeRegistry() {
        Signal.STOP.sendTo(registry.toHandle());
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
