package lamplighter.store;

import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import lamplighter.store.faults.Faults;
import lamplighter.store.http.Limits;
import lamplighter.store.s3.Credentials;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a {@link Store} starts with.
 *
 * @param domain the host {@code BUCKET.domain} names a bucket
 * @param tls with it, the port also serves HTTPS
 */
public record StoreConfig(
        InetSocketAddress listen,
        @Nullable SslContext tls,
        Path data,
        Credentials credentials,
        String domain,
        Faults faults,
        @Nullable Path auditLog,
        Limits limits,
        InstantSource clock) {
    static final String DEFAULT_DOMAIN = "localhost";

    /** A free port on loopback, with no faults and no audit log. */
    public static StoreConfig local(Path data, String accessKey, String secretKey) {
        return new StoreConfig(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                null,
                data,
                new Credentials(accessKey, secretKey),
                DEFAULT_DOMAIN,
                Faults.NONE,
                null,
                Limits.forThisHeap(Limits.DEFAULT_CONNECTIONS),
                InstantSource.system());
    }
}
