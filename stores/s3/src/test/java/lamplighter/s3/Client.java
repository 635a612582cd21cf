package lamplighter.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/** An {@link HttpBucket} that a test can wait for. */
final class Client {
    static final AwsCredentialsProvider KEYS = () -> AwsBasicCredentials.create("id", "secret");
    static final S3Api S3 = new S3Api("r", () -> KEYS, Dialect.PLAIN);
    static final Location LOCATION = Location.parse("s3://fleet/prod");
    static final EventLoop LOOP = new MultiThreadIoEventLoopGroup(
                    1, new DefaultThreadFactory("test", true), NioIoHandler.newFactory())
            .next();

    private final HttpBucket bucket;

    Client(URI endpoint) {
        this(endpoint, Dialect.PLAIN);
    }

    Client(URI endpoint, Dialect dialect) {
        this(config(endpoint, new S3Api("eu-west-1", () -> KEYS, dialect), null, null));
    }

    Client(URI endpoint, Supplier<AwsCredentialsProvider> credentials) {
        this(config(endpoint, new S3Api("r", credentials, Dialect.PLAIN), null, null));
    }

    static StoreConfig config(URI endpoint, S3Api api, Path caBundle, Proxy proxy) {
        return new StoreConfig(
                LOCATION,
                endpoint,
                Address.of(LOCATION.bucket(), endpoint, api.dialect().virtualHost()),
                api,
                caBundle,
                proxy);
    }

    Client(StoreConfig config) {
        Clock clock = Clock.fixed(Instant.parse("2027-01-05T12:10:00Z"), ZoneOffset.UTC);
        bucket = new HttpBucket(config, "lamplighter/box/b1", clock, LOOP, LOOP);
    }

    <R> CompletableFuture<R> start(BiConsumer<HttpBucket, Consumer<R>> call) {
        var result = new CompletableFuture<R>();
        LOOP.execute(() -> call.accept(bucket, result::complete));
        return result.orTimeout(60, SECONDS);
    }

    <R> R call(BiConsumer<HttpBucket, Consumer<R>> call) {
        return start(call).join();
    }

    BucketAdmin admin() {
        return bucket.admin();
    }

    GetResult get() {
        return call((s3, reply) -> s3.get("roster", null, reply));
    }

    PutResult create() {
        return call((s3, reply) -> s3.put(new Write("roster", null, "x".getBytes(UTF_8)), reply));
    }

    DeleteResult delete() {
        return call((s3, reply) -> s3.delete("roster", reply));
    }
}
