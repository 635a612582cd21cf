package lamplighter.store;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import lamplighter.store.disk.Committer;
import lamplighter.store.disk.Disk;
import lamplighter.store.http.HttpServer;
import lamplighter.store.s3.Buckets;

/**
 * A running store. To have one inside a test:
 *
 * {@snippet :
 * try (var store = Store.start(directory, "devkey", "devsecret123")) {
 *     URI endpoint = store.endpoint();
 * }
 * }
 */
public final class Store implements AutoCloseable {
    private final Disk disk;
    private final Committer committer;
    private final HttpServer server;
    private final URI endpoint;
    private final CompletableFuture<Throwable> failure;
    private boolean closed;

    private Store(
            StoreConfig config,
            Disk disk,
            Committer committer,
            HttpServer server,
            CompletableFuture<Throwable> failure) {
        this.disk = disk;
        this.committer = committer;
        this.server = server;
        String host = config.listen().getHostString();
        this.endpoint = URI.create((config.tls() == null ? "http://" : "https://")
                + (host.contains(":") ? "[" + host + "]" : host) + ":" + server.port());
        this.failure = failure;
    }

    /** Starts on a free port of loopback, with no faults. */
    public static Store start(Path data, String accessKey, String secretKey) throws IOException {
        return start(StoreConfig.local(data, accessKey, secretKey));
    }

    public static Store start(StoreConfig config) throws IOException {
        var failure = new CompletableFuture<Throwable>();
        Disk disk = Disk.open(config.data());
        Committer committer = null;
        try {
            committer = Committer.start(disk, config.auditLog(), config.clock(), failure::complete);
            var service = new Service(config, new Buckets(disk, committer));
            var server = HttpServer.start(config.listen(), config.tls(), service, config.limits(), config.clock());
            return new Store(config, disk, committer, server, failure);
        } catch (IOException e) {
            if (committer != null) {
                committer.close();
            }
            disk.close();
            throw e;
        }
    }

    public URI endpoint() {
        return endpoint;
    }

    /** Waits until the store can no longer write, and returns why. */
    Throwable awaitFailure() {
        return failure.join();
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            server.close();
            committer.close();
            disk.close();
        }
    }
}
