package lamplighter.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import lamplighter.node.Node;
import lamplighter.node.Role;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.s3.Dialect;
import lamplighter.s3.Location;
import lamplighter.s3.StoreConfig;

/** A cluster's stored objects, for tests that inspect or damage them. */
public final class StoredObjects implements AutoCloseable {
    public static final Map<String, String> KEYS = Map.of(
            "AWS_ACCESS_KEY_ID", "devkey",
            "AWS_SECRET_ACCESS_KEY", "devsecret123",
            "AWS_REGION", "us-east-1",
            "AWS_EC2_METADATA_DISABLED", "true");

    private final Node node;

    StoredObjects(String endpoint) {
        var config = StoreConfig.of(Location.parse(Cluster.BUCKET), URI.create(endpoint), Dialect.PLAIN, KEYS);
        node = new Node(Role.CLI, "test", config, Clock.systemUTC());
    }

    /** The keys under the prefix, with their tags. */
    public SortedMap<String, String> tags(String prefix) {
        var tags = new TreeMap<String, String>();
        call(context -> Futures.list(context, prefix))
                .entries()
                .forEach(entry -> tags.put(entry.key(), entry.tag().value()));
        return tags;
    }

    public String text(String key) {
        return new String(bytes(key), UTF_8);
    }

    public byte[] bytes(String key) {
        return call(context -> Futures.object(context, key)).orElseThrow().body();
    }

    /** Replaces the object, whoever else is writing it. It keeps a binding's generation, or the store would refuse. */
    public void overwrite(String key, String body) {
        ConditionalWrite.Outcome outcome;
        do {
            GetResult.Found found =
                    call(context -> Futures.object(context, key)).orElseThrow();
            OptionalLong generation = key.startsWith(Binding.PREFIX)
                    ? OptionalLong.of(Json.decode(found.body(), Binding.class)
                            .orElseThrow()
                            .generation())
                    : OptionalLong.empty();
            outcome = call(
                    context -> Futures.write(context, new Write(key, found.tag(), body.getBytes(UTF_8), generation)));
        } while (outcome instanceof ConditionalWrite.Lost);
    }

    public void create(String key, byte[] body) {
        call(context -> Futures.write(context, new Write(key, null, body)));
    }

    public void delete(String key) {
        call(context -> Futures.delete(context, key));
    }

    public void createBucket() {
        node.bucketAdmin().createIfMissing();
    }

    /** Each file beneath the folder becomes an object. */
    public void createBucketFrom(Path folder) throws IOException {
        createBucket();
        try (var files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                create(folder.relativize(file).toString(), Files.readAllBytes(file));
            }
        }
    }

    @Override
    public void close() {
        node.close();
    }

    private <T> T call(Function<Context, CompletableFuture<T>> action) {
        return completedFuture(node.context())
                .thenComposeAsync(action, node.context().scheduler())
                .orTimeout(Cluster.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join();
    }
}
